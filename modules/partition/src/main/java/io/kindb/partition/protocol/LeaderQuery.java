package io.kindb.partition.protocol;

import io.kindb.runtime.Service;
import io.kindb.runtime.Since;
import io.kindb.runtime.codec.RecordCodec;

/** Asks an event loop for the probable leaders of the partitions of which it holds a replica. */
@Since(6)
public record LeaderQuery() {
  public static final Service<LeaderQuery, Answer> SERVICE =
      new Service<>(28, RecordCodec.create(LeaderQuery.class), RecordCodec.create(Answer.class));

  /** The arrays have equal lengths. A replica that knows no leader has {@code NO_NODE}. */
  @Since(6)
  public record Answer(int[] partitionIds, int[] leaderNodeIds) {}
}
