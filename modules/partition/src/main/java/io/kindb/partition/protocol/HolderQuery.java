package io.kindb.partition.protocol;

import io.kindb.runtime.Service;
import io.kindb.runtime.codec.RecordCodec;
import java.util.List;

/** Asks one event loop of a gateway which of its transactions {@code ids} are still running. */
public record HolderQuery(List<TransactionId> ids) {
  /** The service that carries queries. Its shard is the index of the loop. */
  public static final Service<HolderQuery, Answer> SERVICE =
      new Service<>(36, RecordCodec.create(HolderQuery.class), RecordCodec.create(Answer.class));

  /**
   * The state of the loop.
   *
   * @param endedIds the transactions that have ended, or that a previous run of the node began
   * @param lockCount the locks of the others, in all partitions
   */
  public record Answer(List<TransactionId> endedIds, long lockCount) {}
}
