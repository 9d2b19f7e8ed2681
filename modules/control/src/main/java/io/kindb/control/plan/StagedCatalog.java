package io.kindb.control.plan;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CopyMark;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.Index;
import io.kindb.catalog.Table;
import io.kindb.control.SchemaChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The catalogs of a transaction block between two of its statements.
 *
 * <p>Invariant: a table that is in both {@code view} and {@code shared} has the same column ids in
 * both, and all its indexes and constraints in the view are in {@code shared} as well. The
 * exceptions are the foreign keys of a table without stored rows.
 *
 * @param base the catalog before the block
 * @param view what the block's statements see, and what its commit publishes
 * @param shared what other sessions see: the base, with the block's additions in their last
 *     reversible states. It keeps what the block has added and dropped again, since a savepoint may
 *     need it.
 * @param copiedTableIds the new tables that the job has filled. The rows of any other new table are
 *     only in the block's write buffer.
 * @param changedTableIds the tables that DDL has named, and those whose definition, or a foreign
 *     key at either end of which, differs
 * @param alteredTableIds the changed tables that PostgreSQL would have locked. That excludes those
 *     which only use a changed enum.
 * @param copyIdsBySourceId for each rewritten table, the table that has taken over its rows
 * @param redefinedTableIds the existing tables with a change that is none of the {@link
 *     AdditiveChanges}
 */
public record StagedCatalog(
    Catalog base,
    Catalog view,
    Catalog shared,
    Set<Integer> copiedTableIds,
    Set<Integer> changedTableIds,
    Set<Integer> alteredTableIds,
    Map<Integer, Integer> copyIdsBySourceId,
    Set<Integer> redefinedTableIds) {
  /** Returns the catalogs of a block that has not changed {@code base}. */
  public static StagedCatalog create(Catalog base) {
    return new StagedCatalog(base, base, base, Set.of(), Set.of(), Set.of(), Map.of(), Set.of());
  }

  /**
   * Returns these catalogs, with the ids that the block has used up to {@code later} still
   * reserved.
   */
  public StagedCatalog reserveIdsOf(StagedCatalog later) {
    Catalog restored = reserveIds(shared, later.shared);
    return new StagedCatalog(
        base,
        reserveIds(view, restored),
        restored,
        copiedTableIds,
        changedTableIds,
        alteredTableIds,
        copyIdsBySourceId,
        redefinedTableIds);
  }

  /**
   * Returns the id of each altered table of the base, by that id and by those of its rewritten
   * copies.
   */
  public Map<Integer, Integer> mapToBaseIds() {
    var baseIdsByTableId = new TreeMap<Integer, Integer>();
    for (int baseId : alteredTableIds) {
      if (baseId < base.nextId()) {
        for (Integer id = baseId; id != null; id = copyIdsBySourceId.get(id)) {
          baseIdsByTableId.put(id, baseId);
        }
      }
    }
    return baseIdsByTableId;
  }

  /** Returns the tables of the base that are under LOCK TABLE. */
  public List<Integer> listLockedTableIds() {
    return CopyMark.getMark(shared).exclusiveTableIds();
  }

  /** Returns the LOCK TABLE of the unlocked tables of the base among {@code tableIds}, or null. */
  public @Nullable SchemaChange createLock(Set<Integer> tableIds) {
    List<Integer> lockedIds = listLockedTableIds();
    List<Integer> unlockedIds =
        tableIds.stream()
            .filter(id -> id < base.nextId() && !lockedIds.contains(id))
            .map(this::resolveTableId)
            .toList();
    return unlockedIds.isEmpty()
        ? null
        : new SchemaChange(view, List.of(), Map.of(), unlockedIds, unlockedIds, unlockedIds);
  }

  /** Returns the change that gives the indexes {@code indexIds} of the view new ids. */
  public SchemaChange createIndexRebuild(Set<Integer> indexIds) {
    int nextId = view.nextId();
    var tables = new ArrayList<Table>();
    for (Table table : view.tables()) {
      NavigableMap<Integer, Index> indexes = new TreeMap<>();
      for (Index index : table.indexes()) {
        int id = indexIds.contains(index.id()) ? nextId++ : index.id();
        indexes.put(id, Elements.withIdAndState(index, id, index.state()));
      }
      boolean isChanged = table.indexes().stream().map(Index::id).anyMatch(indexIds::contains);
      tables.add(isChanged ? Elements.withIndexes(table, indexes.values()) : table);
    }
    return new SchemaChange(
        Elements.withContents(view, nextId, tables, view.foreignKeys()), List.of());
  }

  /** Returns the shared catalog without read-only tables, for the block's own batches. */
  public Catalog createBackfillCatalog() {
    List<Table> tables =
        shared.tables().stream()
            .map(
                table -> table.isVisible() ? Elements.withState(table, ElementState.PUBLIC) : table)
            .toList();
    return Elements.withContents(shared, shared.nextId(), tables, shared.foreignKeys());
  }

  /** Returns the id that the table has after the block's rewrites. */
  int resolveTableId(int tableId) {
    Integer copyId = copyIdsBySourceId.get(tableId);
    return copyId == null ? tableId : resolveTableId(copyId);
  }

  boolean hasStoredRows(int tableId) {
    return tableId < base.nextId() || copiedTableIds.contains(tableId);
  }

  /** Stored rows may hold the columns that {@code later} has added, so those remain as dropped. */
  static Catalog reserveIds(Catalog catalog, Catalog later) {
    NavigableMap<Integer, Table> laterTables = Elements.mapById(later.tables(), Table::id);
    var tables = new ArrayList<Table>();
    for (Table table : catalog.tables()) {
      Table laterTable = laterTables.get(table.id());
      boolean extended = laterTable != null && laterTable.columns().size() > table.columns().size();
      tables.add(
          extended
              ? new TableTransition(table, requireNonNull(laterTable)).computeRolledBackTable()
              : table);
    }
    return Elements.withContents(
        catalog, Math.max(catalog.nextId(), later.nextId()), tables, catalog.foreignKeys());
  }
}
