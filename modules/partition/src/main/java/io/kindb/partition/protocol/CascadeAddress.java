package io.kindb.partition.protocol;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Names a cascade, and tells where its root tombstones are.
 *
 * @param id the transaction that deleted the roots
 * @param rootPartitionId the partition of all roots, or {@link #ANY_PARTITION}
 */
public record CascadeAddress(TransactionId id, int rootPartitionId) {
  /** For a transaction with several participants. */
  public static final int ANY_PARTITION = 0;

  /** Returns the partitions that may hold a root. */
  public List<Integer> listRootPartitionIds(int partitionCount) {
    return rootPartitionId != ANY_PARTITION
        ? List.of(rootPartitionId)
        : IntStream.rangeClosed(1, partitionCount).boxed().toList();
  }
}
