package io.kindb.control.node;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Index;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Table;
import io.kindb.control.PartitionLoad;
import io.kindb.control.PartitionStatus;
import io.kindb.replication.node.ReplicationNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Finds the tables and indexes that make one partition much larger than the others. All keys with
 * one first column lie in one partition, which nothing can split.
 */
final class RelationExcesses {
  private static final long MIN_EXCESS_BYTES = 8 << 20;

  /** Each costs an estimate for every relation. */
  private static final int MAX_PARTITION_COUNT = 8;

  private static final int MAX_LINE_COUNT = 10;

  /** The limit of docs/planning.md. */
  private static final long MAX_VALUE_BYTES = 2L << 30;

  private RelationExcesses() {}

  /** Returns {@code loads}, which are those of one node's leaders, with their excesses. Blocks. */
  static List<PartitionLoad> addExcesses(
      List<PartitionLoad> loads, Supplier<Set<Integer>> relationIds, ReplicationNode replication) {
    var sorted = new ArrayList<>(loads);
    sorted.sort(Comparator.comparingLong(PartitionLoad::dataBytes).reversed());
    long medianBytes = sorted.get(sorted.size() / 2).dataBytes();
    long minBytes = Math.max(MIN_EXCESS_BYTES, medianBytes / 2);
    for (int index = 0; index < Math.min(sorted.size(), MAX_PARTITION_COUNT); index++) {
      PartitionLoad load = sorted.get(index);
      long excessBytes = load.dataBytes() - medianBytes;
      if (excessBytes >= minBytes) {
        // A busy parent often has two indexes, or an index and co-located rows.
        List<PartitionLoad.Excess> excesses =
            relationIds.get().stream()
                .map(id -> measureRelation(load.partitionId(), id, replication))
                .filter(excess -> excess.dataBytes() >= Math.max(minBytes, excessBytes / 8))
                .toList();
        sorted.set(
            index,
            new PartitionLoad(
                load.partitionId(), load.operationsPerSecond(), load.dataBytes(), excesses));
      }
    }
    return sorted;
  }

  private static PartitionLoad.Excess measureRelation(
      int partitionId, int relationId, ReplicationNode replication) {
    return new PartitionLoad.Excess(
        relationId,
        replication.estimateRangeBytes(
            Keys.createRelationPrefix(partitionId, relationId),
            Keys.createRelationPrefix(partitionId, relationId + 1)));
  }

  /** Returns a line for each of the largest excesses. */
  static List<String> describeExcesses(List<PartitionStatus> partitions, Catalog catalog) {
    record Found(int partitionId, PartitionLoad.Excess excess) {}
    return partitions.stream()
        .flatMap(
            partition ->
                partition.listExcesses().stream()
                    .map(excess -> new Found(partition.partitionId(), excess)))
        .sorted(Comparator.comparingLong(found -> -found.excess.dataBytes()))
        .limit(MAX_LINE_COUNT)
        .flatMap(
            found ->
                describeRelation(catalog, found.excess.relationId()).stream()
                    .map(
                        name ->
                            "%s%s has %d MB in partition %d, far more than in others; one value cannot be split"
                                .formatted(
                                    found.excess.dataBytes() > MAX_VALUE_BYTES
                                        ? "Warning: "
                                        : "Uneven: ",
                                    name,
                                    found.excess.dataBytes() >> 20,
                                    found.partitionId)))
        .toList();
  }

  /** A reverse index may have no name. Yields nothing for a relation that has been dropped. */
  private static Optional<String> describeRelation(Catalog catalog, int relationId) {
    for (Table table : catalog.tables()) {
      if (table.id() == relationId) {
        return Optional.of("table " + table.name());
      }
      for (Index index : table.indexes()) {
        if (index.id() == relationId) {
          return Optional.of(
              index.name().isEmpty()
                  ? "the foreign key on %s (%s)"
                      .formatted(
                          table.name(), table.columns().get(index.columnIds().getFirst()).name())
                  : "index %s on %s".formatted(index.name(), table.name()));
        }
      }
    }
    return Optional.empty();
  }
}
