package io.kindb.partition.leader;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Table;
import io.kindb.partition.protocol.Fence;
import io.kindb.partition.protocol.PartitionResponse;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The relations of one catalog that a partition refuses because of {@link Fence#incompleteIds}. */
final class IncompleteRelations {
  private final long catalogVersion;
  private final List<Fence.IdRange> ranges;
  private final Map<Integer, String> readCausesById = new TreeMap<>();

  /** Includes the tables whose writes consult an incomplete index. */
  private final Map<Integer, String> writeCausesById = new TreeMap<>();

  IncompleteRelations(Catalog catalog, List<Fence.IdRange> ranges) {
    this.ranges = ranges;
    catalogVersion = catalog.version();
    for (ForeignKey key : catalog.foreignKeys()) {
      if (isIncomplete(key.reverseIndexId())) {
        String cause = "the index of foreign key \"%s\"".formatted(key.name());
        addCause(key.reverseIndexId(), cause);
        writeCausesById.put(key.parentTableId(), cause);
      }
    }
    catalog.tables().forEach(this::addTable);
  }

  boolean matchesInputs(long version, List<Fence.IdRange> currentRanges) {
    return catalogVersion == version && ranges.equals(currentRanges);
  }

  /** Returns null unless an access to {@code keys} depends on an incomplete relation. */
  @Nullable PartitionResponse findRefusal(
      Stream<byte[]> keys, boolean isWrite, boolean isLossCommitted) {
    Map<Integer, String> causesById = isWrite ? writeCausesById : readCausesById;
    return keys.flatMap(key -> Stream.ofNullable(causesById.get(Keys.getRelationId(key))))
        .findFirst()
        .<PartitionResponse>map(
            cause ->
                isLossCommitted
                    ? new PartitionResponse.IncompleteRelation(cause)
                    : new PartitionResponse.PartitionBehind())
        .orElse(null);
  }

  List<String> listCauses() {
    return writeCausesById.values().stream().distinct().toList();
  }

  private void addTable(Table table) {
    if (isIncomplete(table.id())) {
      addCause(table.id(), "table \"%s\"".formatted(table.name()));
      if (table.name().startsWith(Table.INCOMPLETE_NAME_PREFIX)) {
        readCausesById.remove(table.id());
      }
    }
    for (Index index : table.indexes()) {
      if (isIncomplete(index.id())) {
        String cause =
            readCausesById.getOrDefault(index.id(), "index \"%s\"".formatted(index.name()));
        addCause(index.id(), cause);
        writeCausesById.putIfAbsent(table.id(), cause);
      }
    }
  }

  private void addCause(int relationId, String cause) {
    readCausesById.put(relationId, cause);
    writeCausesById.put(relationId, cause);
  }

  private boolean isIncomplete(int relationId) {
    return ranges.stream().anyMatch(range -> range.containsId(relationId));
  }
}
