package io.kindb.replication;

import io.kindb.runtime.Codec;
import io.kindb.runtime.RecordCodec;
import java.util.List;

/**
 * The members of a group.
 *
 * @param index the log index of the entry that introduced it, which orders a group's configurations
 * @param voters the node ids that vote and count towards a majority
 * @param learners the node ids that only receive the log
 * @param targetVersion the version of the latest target that a leader has acted on
 */
public record Configuration(
    long index, List<Integer> voters, List<Integer> learners, long targetVersion) {
  public static final Codec<Configuration> CODEC = RecordCodec.create(Configuration.class);

  public Configuration {
    voters = List.copyOf(voters);
    learners = List.copyOf(learners);
  }

  public boolean isVoter(int nodeId) {
    return voters.contains(nodeId);
  }

  public boolean isMember(int nodeId) {
    return voters.contains(nodeId) || learners.contains(nodeId);
  }
}
