package io.kindb.partition.protocol;

import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit.Action;
import io.kindb.runtime.Service;
import io.kindb.runtime.Since;
import io.kindb.runtime.codec.RecordCodec;

/**
 * Changes the lease of the transaction {@code age} on a node's memory for large commits. The
 * response is whether it then holds a permit.
 *
 * @param byteCount the size of its prepares for the partitions of which the node has a replica
 */
@Since(6)
public record CommitPermitRequest(TransactionId age, Action action, long byteCount) {
  public static final Service<CommitPermitRequest, Boolean> SERVICE =
      new Service<>(
          29, RecordCodec.create(CommitPermitRequest.class), RecordCodec.create(Boolean.class));

  /** One event loop grants all permits of a node. */
  public static final int SHARD = 0;

  /** A holder or waiter that sends nothing for this time is forgotten. */
  public static final long LEASE_MILLIS = 5_000;
}
