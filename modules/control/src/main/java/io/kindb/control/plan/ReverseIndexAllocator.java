package io.kindb.control.plan;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Completes a target catalog with reverse indexes. All foreign keys on the same columns share one,
 * which lives as long as a foreign key uses it or it has a name. A plain index that is created on
 * exactly those columns only names it.
 */
final class ReverseIndexAllocator {
  private final NavigableMap<Integer, Table> baseTables;
  private final NavigableMap<Integer, ForeignKey> foreignKeys;
  private int nextId;

  private ReverseIndexAllocator(Catalog base, Catalog target) {
    baseTables = Elements.mapById(base.tables(), Table::id);
    foreignKeys = Elements.mapById(target.foreignKeys(), ForeignKey::id);
    nextId = target.nextId();
  }

  static Catalog allocateIndexes(Catalog base, Catalog target) {
    var allocator = new ReverseIndexAllocator(base, target);
    Map<Integer, List<ForeignKey>> keysByChildId =
        target.foreignKeys().stream().collect(Collectors.groupingBy(ForeignKey::childTableId));
    var tables = new ArrayList<Table>();
    for (Table table : target.tables()) {
      tables.add(allocator.completeTable(table, keysByChildId.getOrDefault(table.id(), List.of())));
    }
    return Elements.withContents(target, allocator.nextId, tables, allocator.foreignKeys.values());
  }

  private Table completeTable(Table table, List<ForeignKey> keys) {
    NavigableMap<Integer, Index> indexes = Elements.mapById(table.indexes(), Index::id);
    Table baseTable = baseTables.get(table.id());
    List<Index> baseIndexes = baseTable == null ? List.of() : baseTable.indexes();
    indexes
        .values()
        .removeIf(index -> index.kind() == Index.Kind.REVERSE && index.name().isEmpty());
    for (ForeignKey key : keys) {
      Index index = findReverseIndex(indexes.values(), key.childColumnIds());
      if (index == null) {
        index = reuseOrCreateIndex(baseIndexes, key.childColumnIds());
        indexes.put(index.id(), index);
      }
      if (key.reverseIndexId() != index.id()) {
        foreignKeys.put(
            key.id(), Elements.replaceRelationIds(key, Map.of(key.reverseIndexId(), index.id())));
      }
    }
    shareWithNewIndexes(indexes, baseIndexes);
    List<Index> completedIndexes = List.copyOf(indexes.values());
    return completedIndexes.equals(table.indexes())
        ? table
        : Elements.withIndexes(table, completedIndexes);
  }

  private Index reuseOrCreateIndex(List<Index> baseIndexes, List<Integer> columnIds) {
    Index existing = findReverseIndex(baseIndexes, columnIds);
    return existing != null
        ? existing.withName("")
        : new Index(nextId++, "", Index.Kind.REVERSE, columnIds, false, ElementState.PUBLIC);
  }

  private static void shareWithNewIndexes(
      NavigableMap<Integer, Index> indexes, List<Index> baseIndexes) {
    for (Index index : List.copyOf(indexes.values())) {
      if (index.kind() != Index.Kind.SECONDARY
          || !index.isPlain()
          || !index.includedColumnIds().isEmpty()
          || baseIndexes.stream().anyMatch(baseIndex -> baseIndex.id() == index.id())) {
        continue;
      }
      Index reverseIndex = findReverseIndex(indexes.values(), index.columnIds());
      if (reverseIndex != null && reverseIndex.name().isEmpty()) {
        indexes.remove(index.id());
        indexes.put(reverseIndex.id(), reverseIndex.withName(index.name()));
      }
    }
  }

  private static @Nullable Index findReverseIndex(
      Collection<Index> indexes, List<Integer> columnIds) {
    return indexes.stream()
        .filter(index -> index.kind() == Index.Kind.REVERSE && index.columnIds().equals(columnIds))
        .findFirst()
        .orElse(null);
  }
}
