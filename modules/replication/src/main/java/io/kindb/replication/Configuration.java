package io.kindb.replication;

import io.kindb.runtime.Codec;
import io.kindb.runtime.codec.RecordCodec;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The members of a group.
 *
 * <p>A <em>joint</em> configuration replaces one of an odd number of voters. It lists the old and
 * the new one among both {@code voters} and {@code learners}, because the stored format is fixed.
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

  public boolean isJoint() {
    return !learners.isEmpty() && !Collections.disjoint(voters, learners);
  }

  /**
   * Returns whether the voters that satisfy {@code filter} can decide. In a joint configuration
   * they must be a majority both before and after the replacement, so half of the voters suffice if
   * neither the old nor the new one is counted.
   */
  public boolean hasQuorum(IntPredicate filter) {
    int voterCount = 0;
    int unchangedCount = 0;
    for (int nodeId : voters) {
      if (filter.test(nodeId)) {
        voterCount++;
        unchangedCount += learners.contains(nodeId) ? 0 : 1;
      }
    }
    return 2 * voterCount > voters.size() || (2 * unchangedCount == voters.size() && isJoint());
  }

  public boolean isMember(int nodeId) {
    return voters.contains(nodeId) || learners.contains(nodeId);
  }
}
