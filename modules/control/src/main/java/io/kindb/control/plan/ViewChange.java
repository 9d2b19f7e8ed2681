package io.kindb.control.plan;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.Table;
import io.kindb.control.SchemaChange;
import io.kindb.transaction.ReplacedKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The effect of one statement on a block's view of the catalog.
 *
 * <p>A truncated or rewritten table is replaced by a new one. Its foreign keys, at both ends, get
 * new ids as well, since other sessions keep the old ones until the commit.
 *
 * @param replacedTableIds the tables of the previous view that have new storage
 * @param works the statement's work on all tables, apart from the validation of references
 * @param replacedKeys the foreign keys of the previous view that have new ids
 */
record ViewChange(
    Catalog view, Set<Integer> replacedTableIds, List<Work> works, List<ReplacedKey> replacedKeys) {
  static ViewChange compute(StagedCatalog staged, SchemaChange change) {
    Catalog previous = staged.view();
    Catalog target = ReverseIndexAllocator.allocateIndexes(previous, change.target());
    var replacement = new StorageReplacement(previous, target, change, /* rewritesOnline= */ false);
    Map<Integer, Integer> reusedIds = findReusableIndexes(previous, target, staged.shared());
    var newKeyIds = new TreeMap<Integer, Integer>();
    Catalog view =
        replaceIds(
            replacement.computeCatalog(Phase.COMPLETE),
            reusedIds,
            Set.copyOf(replacement.getNewIds().values()),
            newKeyIds);
    var works = new ArrayList<Work>();
    for (Phase phase : Phase.values()) {
      for (Work work : replacement.listWorks(phase)) {
        if (work instanceof Work.Backfill(int tableId, List<Integer> indexIds)) {
          List<Integer> missingIds =
              indexIds.stream().filter(id -> !reusedIds.containsKey(id)).toList();
          works.addAll(
              missingIds.isEmpty() ? List.of() : List.of(new Work.Backfill(tableId, missingIds)));
        } else if (!(work instanceof Work.ValidateReferences)) {
          works.add(work);
        }
      }
    }
    Set<Integer> replacedTableIds = new TreeSet<>(replacement.getNewIds().keySet());
    replacedTableIds.retainAll(Elements.mapById(previous.tables(), Table::id).keySet());
    List<ReplacedKey> replacedKeys =
        previous.foreignKeys().stream()
            .filter(key -> newKeyIds.containsKey(key.id()))
            .map(
                key ->
                    new ReplacedKey(
                        key.id(),
                        requireNonNull(newKeyIds.get(key.id())),
                        replacement.changesValues(key)))
            .toList();
    return new ViewChange(view, replacedTableIds, works, replacedKeys);
  }

  /**
   * A migration changes an action by dropping a key and adding it again. Other sessions have kept
   * its reverse index meanwhile, so that needs no backfill. Returns its id by that of the new
   * index.
   */
  private static Map<Integer, Integer> findReusableIndexes(
      Catalog previous, Catalog target, Catalog shared) {
    NavigableMap<Integer, Table> sharedTables = Elements.mapById(shared.tables(), Table::id);
    var reusedIds = new TreeMap<Integer, Integer>();
    for (ForeignKey key : target.foreignKeys()) {
      Table table =
          key.reverseIndexId() < previous.nextId() ? null : sharedTables.get(key.childTableId());
      for (Index index : table == null ? List.<Index>of() : table.indexes()) {
        if (index.kind() == Index.Kind.REVERSE && index.columnIds().equals(key.childColumnIds())) {
          reusedIds.put(key.reverseIndexId(), index.id());
        }
      }
    }
    return reusedIds;
  }

  /** Adds the new id of each replaced foreign key to {@code newKeyIds}. */
  private static Catalog replaceIds(
      Catalog catalog,
      Map<Integer, Integer> reusedIds,
      Set<Integer> replacementIds,
      Map<Integer, Integer> newKeyIds) {
    int nextId = catalog.nextId();
    var keys = new TreeMap<Integer, ForeignKey>();
    for (ForeignKey key : catalog.foreignKeys()) {
      boolean replaced =
          replacementIds.contains(key.childTableId())
              || replacementIds.contains(key.parentTableId());
      if (replaced) {
        newKeyIds.put(key.id(), nextId++);
      }
      int id = newKeyIds.getOrDefault(key.id(), key.id());
      keys.put(
          id,
          replaced || reusedIds.containsKey(key.reverseIndexId())
              ? Elements.replaceIds(key, id, reusedIds)
              : key);
    }
    List<Table> tables =
        catalog.tables().stream().map(table -> replaceIndexIds(table, reusedIds)).toList();
    return Elements.withContents(catalog, nextId, tables, keys.values());
  }

  private static Table replaceIndexIds(Table table, Map<Integer, Integer> reusedIds) {
    if (reusedIds.isEmpty()) {
      return table;
    }
    return Elements.withIndexes(
        table,
        table.indexes().stream()
            .map(
                index ->
                    Elements.withIdAndState(
                        index, reusedIds.getOrDefault(index.id(), index.id()), index.state()))
            .sorted(Comparator.comparingInt(Index::id))
            .toList());
  }
}
