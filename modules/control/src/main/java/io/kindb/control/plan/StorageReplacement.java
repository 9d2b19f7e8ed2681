package io.kindb.control.plan;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Gives truncated and rewritten tables new storage, by giving them and their indexes new ids.
 *
 * <p>Such a table is read-only from before the switch until every version that reads the old
 * storage has drained, so no acknowledged write is lost or missed. While a table is copied, its
 * foreign keys are guarded, so that no cascade changes it either.
 */
final class StorageReplacement {
  private final NavigableSet<Integer> replacedTableIds = new TreeSet<>();
  private final NavigableMap<Integer, Table> rewriteTargets = new TreeMap<>();
  private final Map<Integer, Integer> newIds = new TreeMap<>();
  private int nextId;

  StorageReplacement(
      Catalog base, Catalog target, CatalogTransition transition, List<Integer> truncatedTableIds) {
    nextId = target.nextId();
    replacedTableIds.addAll(truncatedTableIds);
    for (TableTransition table : transition.getAlteredTables()) {
      if (table.changesPrimaryKey()) {
        checkRewriteSupported(table, target);
        rewriteTargets.put(table.base().id(), table.target());
        replacedTableIds.add(table.base().id());
      }
    }
    Stream.concat(base.tables().stream(), target.tables().stream())
        .filter(table -> replacedTableIds.contains(table.id()))
        .forEach(this::allocateIds);
  }

  int getNextId() {
    return nextId;
  }

  /** Returns {@code catalog}, which is that of {@code phase}, with the replacement's states. */
  Catalog applyTo(Catalog catalog, Phase phase) {
    if (replacedTableIds.isEmpty()) {
      return catalog;
    }
    var tables = new ArrayList<Table>();
    for (Table table : catalog.tables()) {
      tables.addAll(
          replacedTableIds.contains(table.id()) ? computeTables(table, phase) : List.of(table));
    }
    tables.sort(Comparator.comparingInt(Table::id));
    List<ForeignKey> keys =
        catalog.foreignKeys().stream().map(key -> computeKey(key, phase)).toList();
    return Elements.withContents(catalog, nextId, tables, keys);
  }

  /** Returns the work of {@code phase}, whose catalog is {@code catalog}. */
  List<Work> listWorks(Catalog catalog, Phase phase) {
    var works = new ArrayList<Work>();
    for (Table table : catalog.tables()) {
      if (phase == Phase.ADD_GUARDED && rewriteTargets.containsKey(table.id())) {
        int copyId = getNewId(table.id());
        works.add(new Work.CopyRows(table.id(), copyId));
        if (!table.indexes().isEmpty()) {
          works.add(
              new Work.Backfill(
                  copyId, table.indexes().stream().map(index -> getNewId(index.id())).toList()));
        }
      }
    }
    return works;
  }

  private static void checkRewriteSupported(TableTransition table, Catalog target) {
    Table base = table.base();
    if (!base.columns().get(base.primaryKeyColumnIds().getFirst()).hidden()) {
      throw SqlException.createUnsupported("changing or dropping a primary key");
    }
    if (target.foreignKeys().stream().anyMatch(key -> key.parentIndexId() == base.id())) {
      throw SqlException.createUnsupported(
          "adding a primary key and a reference to it in one statement");
    }
  }

  private void allocateIds(Table table) {
    newIds.computeIfAbsent(table.id(), _ -> nextId++);
    table.indexes().forEach(index -> newIds.computeIfAbsent(index.id(), _ -> nextId++));
  }

  private int getNewId(int relationId) {
    return requireNonNull(newIds.get(relationId));
  }

  private List<Table> computeTables(Table table, Phase phase) {
    Table readOnlyTable = Elements.withState(table, ElementState.READ_ONLY);
    return switch (phase) {
      case ADD_DELETE_ONLY -> List.of(table);
      case ADD_WRITE_ONLY -> List.of(readOnlyTable);
      case ADD_GUARDED ->
          rewriteTargets.containsKey(table.id())
              ? List.of(readOnlyTable, createReplacement(table, ElementState.DELETE_ONLY))
              : List.of(readOnlyTable);
      case SWITCH_STORAGE, PUBLISH -> List.of(createReplacement(table, ElementState.READ_ONLY));
      case DROP_GUARDED, DROP_WRITE_ONLY, DROP_DELETE_ONLY, COMPLETE ->
          List.of(createReplacement(table, ElementState.PUBLIC));
    };
  }

  private Table createReplacement(Table table, ElementState state) {
    Table keySource = rewriteTargets.getOrDefault(table.id(), table);
    List<Index> indexes =
        table.indexes().stream()
            .map(index -> Elements.withIdAndState(index, getNewId(index.id()), index.state()))
            .toList();
    return new Table(
        getNewId(table.id()),
        table.name(),
        table.columns(),
        keySource.primaryKeyName(),
        keySource.primaryKeyColumnIds(),
        indexes,
        table.checks(),
        state);
  }

  private ForeignKey computeKey(ForeignKey key, Phase phase) {
    boolean guarded =
        rewriteTargets.containsKey(key.childTableId())
            && (phase == Phase.ADD_GUARDED || phase == Phase.SWITCH_STORAGE);
    ForeignKey guardedKey = guarded ? key.withState(ForeignKey.State.GUARDED) : key;
    return phase.isBefore(Phase.SWITCH_STORAGE)
        ? guardedKey
        : Elements.replaceRelationIds(guardedKey, newIds);
  }
}
