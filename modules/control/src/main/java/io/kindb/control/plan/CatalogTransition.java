package io.kindb.control.plan;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The catalog in each {@link Phase} of a change, and the work that the phase needs.
 *
 * <p>A created or dropped table has no rows that matter, so its own foreign keys and indexes need
 * no states: they are public while the table, if it has a parent that stays, cannot be named.
 */
final class CatalogTransition {
  private final Catalog base;
  private final Catalog target;
  private final NavigableMap<Integer, Table> baseTables;
  private final NavigableMap<Integer, Table> targetTables;
  private final List<Table> createdTables = new ArrayList<>();
  private final List<Table> droppedTables = new ArrayList<>();
  private final NavigableMap<Integer, TableTransition> alteredTables = new TreeMap<>();
  private final NavigableMap<Integer, ForeignKeyTransition> alteredKeys = new TreeMap<>();
  private final List<ForeignKey> keysOfCreatedTables = new ArrayList<>();
  private final List<ForeignKey> keysOfDroppedTables = new ArrayList<>();

  /** The tables with an added SET NULL key that may enlarge the entries of existing rows. */
  private final Set<Integer> tableIdsWithNewSetNull = new TreeSet<>();

  CatalogTransition(Catalog base, Catalog target) {
    this.base = base;
    this.target = target;
    baseTables = Elements.mapById(base.tables(), Table::id);
    targetTables = Elements.mapById(target.tables(), Table::id);
    CatalogDelta delta = CatalogDelta.compute(base, target);
    delta.tables().forEach(this::addChangedTable);
    delta.removedIds().stream()
        .filter(baseTables::containsKey)
        .map(baseTables::get)
        .forEach(droppedTables::add);
    NavigableMap<Integer, ForeignKey> baseKeys =
        Elements.mapById(base.foreignKeys(), ForeignKey::id);
    delta.foreignKeys().forEach(key -> addChangedKey(baseKeys.get(key.id()), key));
    delta.removedIds().stream()
        .filter(baseKeys::containsKey)
        .map(baseKeys::get)
        .forEach(this::addDroppedKey);
  }

  Catalog computeCatalog(Phase phase) {
    if (phase == Phase.COMPLETE) {
      return target;
    }
    var tables = new TreeMap<>(baseTables);
    NavigableMap<Integer, ForeignKey> keys = Elements.mapById(base.foreignKeys(), ForeignKey::id);
    alteredTables.forEach((id, table) -> tables.put(id, table.computeTable(phase)));
    alteredKeys.forEach((id, key) -> keys.compute(id, (_, _) -> key.computeKey(phase)));
    boolean published = !phase.isBefore(Phase.PUBLISH);
    boolean announced = hasSurvivingParent(keysOfCreatedTables);
    if (published || announced) {
      createdTables.forEach(table -> tables.put(table.id(), published ? table : hideTable(table)));
      keysOfCreatedTables.forEach(key -> keys.put(key.id(), key));
    }
    if (published && hasSurvivingParent(keysOfDroppedTables)) {
      droppedTables.forEach(table -> tables.put(table.id(), hideTable(table)));
    }
    var catalog =
        new Catalog(
            base.version(),
            target.nextId(),
            List.copyOf(tables.values()),
            List.copyOf(keys.values()),
            computeSequences(published),
            (published ? target : base).objects());
    return published ? catalog : PendingLabels.addLabels(catalog, target);
  }

  /** Returns the base, but with the ids that the change has used still reserved. */
  Catalog computeRolledBackCatalog() {
    var tables = new TreeMap<>(baseTables);
    alteredTables.forEach((id, table) -> tables.put(id, table.computeRolledBackTable()));
    return Elements.withContents(base, target.nextId(), tables.values(), base.foreignKeys());
  }

  List<Work> listWorks(Phase phase) {
    var works = new ArrayList<Work>();
    if (phase == Phase.ADD_WRITE_ONLY) {
      addRowValidations(works);
      alteredTables.values().forEach(table -> addIndexBuilds(table, works));
    } else if (phase == Phase.ADD_DEPENDENT_WRITE_ONLY) {
      for (TableTransition table : alteredTables.values()) {
        List<ForeignKey> keys = listMatchFullKeys(table, true);
        if (!keys.isEmpty()) {
          works.add(new Work.ValidateRows(table.base().id(), List.of(), List.of(), keys));
        }
      }
    } else if (phase == Phase.ADD_GUARDED) {
      alteredKeys.values().stream()
          .map(ForeignKeyTransition::findReferenceValidation)
          .filter(Objects::nonNull)
          .forEach(works::add);
    }
    return works;
  }

  private void addChangedTable(Table table) {
    Table baseTable = baseTables.get(table.id());
    if (baseTable == null) {
      createdTables.add(table);
    } else {
      alteredTables.put(table.id(), new TableTransition(baseTable, table));
    }
  }

  private void addChangedKey(@Nullable ForeignKey baseKey, ForeignKey key) {
    Table child = baseTables.get(key.childTableId());
    if (child == null) {
      keysOfCreatedTables.add(key);
      return;
    }
    ForeignKey twin = baseKey == null ? findTwin(base, key) : null;
    if (baseKey == null && needsEntrySizeValidation(key, twin)) {
      tableIdsWithNewSetNull.add(child.id());
      twin = null; // Writers must check entry sizes while existing rows are validated.
    } else if (twin != null && key.matchFull() && !twin.matchFull()) {
      twin = null; // Writers must enforce the stricter rule while existing rows are validated.
    }
    alteredTables.putIfAbsent(child.id(), new TableTransition(child, child));
    alteredKeys.put(
        key.id(), new ForeignKeyTransition(baseKey, key, twin, lacksParentIndex(baseTables, key)));
  }

  private boolean needsEntrySizeValidation(ForeignKey key, @Nullable ForeignKey twin) {
    boolean isEnforced =
        twin != null
            && twin.onDelete() == key.onDelete()
            && twin.nulledColumnIds().equals(key.nulledColumnIds());
    return !isEnforced && Elements.mayEnlargeEntries(target, key);
  }

  private void addDroppedKey(ForeignKey key) {
    if (targetTables.containsKey(key.childTableId())) {
      alteredKeys.put(
          key.id(),
          new ForeignKeyTransition(
              key, null, findTwin(target, key), lacksParentIndex(targetTables, key)));
    } else {
      keysOfDroppedTables.add(key);
    }
  }

  private static boolean lacksParentIndex(Map<Integer, Table> tables, ForeignKey key) {
    Table parent = tables.get(key.parentTableId());
    return parent != null
        && !key.referencesPrimaryKey()
        && parent.indexes().stream().noneMatch(index -> index.id() == key.parentIndexId());
  }

  private static @Nullable ForeignKey findTwin(Catalog catalog, ForeignKey key) {
    EdgeIdentity identity = EdgeIdentity.of(key);
    return catalog.foreignKeys().stream()
        .filter(other -> EdgeIdentity.of(other).equals(identity))
        .max(Comparator.comparing(ForeignKey::validated))
        .orElse(null);
  }

  private boolean hasSurvivingParent(List<ForeignKey> keys) {
    return keys.stream()
        .map(ForeignKey::parentTableId)
        .anyMatch(id -> baseTables.containsKey(id) && targetTables.containsKey(id));
  }

  private static Table hideTable(Table table) {
    return Elements.withState(table, ElementState.DELETE_ONLY);
  }

  /** A sequence outlives every version in which a column may draw from it. */
  private List<Sequence> computeSequences(boolean published) {
    NavigableMap<Integer, Sequence> sequences = Elements.mapById(base.sequences(), Sequence::id);
    if (published) {
      Set<List<Object>> targetNames =
          target.sequences().stream()
              .map(CatalogTransition::getFullName)
              .collect(Collectors.toSet());
      sequences.values().removeIf(sequence -> targetNames.contains(getFullName(sequence)));
      sequences.putAll(Elements.mapById(target.sequences(), Sequence::id));
    }
    return List.copyOf(sequences.values());
  }

  private static List<Object> getFullName(Sequence sequence) {
    return List.of(sequence.namespace(), sequence.name());
  }

  private void addRowValidations(List<Work> works) {
    for (TableTransition table : alteredTables.values()) {
      List<ForeignKey> matchFullKeys = listMatchFullKeys(table, false);
      List<Integer> columnIds = table.listColumnIdsToValidate();
      List<CheckConstraint> checks = table.listChecksToValidate();
      if (!columnIds.isEmpty()
          || !checks.isEmpty()
          || !matchFullKeys.isEmpty()
          || tableIdsWithNewSetNull.contains(table.base().id())) {
        works.add(new Work.ValidateRows(table.base().id(), columnIds, checks, matchFullKeys));
      }
    }
  }

  /** Rows are validated once writers enforce the key, which is later for a dependent one. */
  private List<ForeignKey> listMatchFullKeys(TableTransition table, boolean dependent) {
    return alteredKeys.values().stream()
        .filter(key -> key.needsMatchFullValidation() && key.dependent() == dependent)
        .map(key -> requireNonNull(key.target()))
        .filter(key -> key.childTableId() == table.base().id())
        .toList();
  }

  private static void addIndexBuilds(TableTransition table, List<Work> works) {
    List<Index> indexes = table.listAddedIndexes();
    if (!indexes.isEmpty()) {
      works.add(new Work.Backfill(table.base().id(), indexes.stream().map(Index::id).toList()));
    }
    indexes.stream()
        .filter(index -> index.kind() == Index.Kind.UNIQUE)
        .forEach(index -> works.add(new Work.ValidateUnique(table.base().id(), index.id())));
  }
}
