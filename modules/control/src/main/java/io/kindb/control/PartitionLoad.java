package io.kindb.control;

import io.kindb.runtime.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a partition's leader has measured.
 *
 * @param operationsPerSecond the recent reads and commits of clients, or null if the leader is new
 * @param dataBytes the estimated disk space of its replica
 * @param excesses empty unless the partition is much larger than the others
 */
public record PartitionLoad(
    int partitionId,
    @Nullable Long operationsPerSecond,
    long dataBytes,
    @Since(7) List<Excess> excesses) {
  /** A table or index that has much more of its data here than in other partitions. */
  @Since(7)
  public record Excess(int relationId, long dataBytes) {}

  public PartitionLoad(int partitionId, @Nullable Long operationsPerSecond, long dataBytes) {
    this(partitionId, operationsPerSecond, dataBytes, List.of());
  }
}
