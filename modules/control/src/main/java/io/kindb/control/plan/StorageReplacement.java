package io.kindb.control.plan;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.RowConversion;
import io.kindb.catalog.Table;
import io.kindb.control.SchemaChange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The catalog in each {@link Phase} of a change that may truncate or rewrite tables. Such a table
 * gets new storage: it and its indexes get new ids. It switches from its base definition to its
 * target definition in one version, with the foreign keys at both its ends. All other elements
 * follow a {@link CatalogTransition}.
 *
 * <p>An {@linkplain TableRewrite online rewrite} fills the copy in earlier versions, so only its
 * last changes are left for these phases.
 *
 * <p>The table is read-only from the first phase until every version that reads the old storage has
 * drained, so no acknowledged write is lost or missed. From before a copy until after the switch
 * its foreign keys are suspended, so that no cascade changes it either. A foreign key that the copy
 * may violate is validated through a guarded <em>shadow key</em> on the copy.
 */
final class StorageReplacement {
  private final Catalog base;
  private final Catalog target;
  private final CatalogTransition transition;
  private final boolean rewritesOnline;

  /** The target definitions of the truncated and rewritten tables. */
  private final NavigableMap<Integer, Table> replacedTables = new TreeMap<>();

  private final NavigableMap<Integer, TableRewrite> rewrites = new TreeMap<>();
  private final Map<Integer, Integer> newIds = new TreeMap<>();

  /** The keys of the target that are validated on a copy, by the id of their shadow key. */
  private final NavigableMap<Integer, ForeignKey> keysToValidate = new TreeMap<>();

  /**
   * The keys that have a shadow key, by its id: those above, and those whose entries are checked.
   */
  private final NavigableMap<Integer, ForeignKey> shadowedKeys = new TreeMap<>();

  /** The tables, by their new ids, whose entries are checked for their size after SET NULL. */
  private final Set<Integer> sizeCheckedTableIds = new TreeSet<>();

  private int nextId;

  /** {@code target} is that of {@code change}, completed with its reverse indexes. */
  StorageReplacement(Catalog base, Catalog target, SchemaChange change, boolean rewritesOnline) {
    this.rewritesOnline = rewritesOnline;
    this.base = base;
    this.target = target;
    nextId = target.nextId();
    NavigableMap<Integer, Table> baseTables = Elements.mapById(base.tables(), Table::id);
    for (Table table : target.tables()) {
      Table baseTable = baseTables.get(table.id());
      if (baseTable != null) {
        addTable(baseTable, table, change);
      }
    }
    for (ForeignKey key : target.foreignKeys()) {
      if (isReplaced(key)) {
        addKey(key, baseTables.containsKey(key.childTableId()));
      }
    }
    transition = new CatalogTransition(base, createUnreplacedTarget(baseTables));
  }

  /** Returns the ids of the new storage, by the target's ids of the tables and indexes. */
  Map<Integer, Integer> getNewIds() {
    return Collections.unmodifiableMap(newIds);
  }

  /** See {@link TableRewrite#changesValues}. */
  boolean changesValues(ForeignKey key) {
    return rewrites.values().stream().anyMatch(rewrite -> rewrite.changesValues(key));
  }

  Catalog computeCatalog(Phase phase) {
    if (replacedTables.isEmpty()) {
      return transition.computeCatalog(phase);
    }
    // The new definition may use the target's sequences, which appear with its other elements.
    Catalog catalog =
        transition.computeCatalog(phase == Phase.SWITCH_STORAGE ? Phase.PUBLISH : phase);
    NavigableMap<Integer, Table> tables = Elements.mapById(catalog.tables(), Table::id);
    NavigableMap<Integer, ForeignKey> keys =
        Elements.mapById(catalog.foreignKeys(), ForeignKey::id);
    if (phase.isReversible()) {
      prepareSwitch(phase, tables, keys);
    } else {
      applySwitch(phase, tables, keys);
    }
    return Elements.withContents(catalog, nextId, tables.values(), keys.values());
  }

  /** Returns the catalog of the versions of {@link #listOnlinePasses}. */
  Catalog computeOnlineCatalog() {
    Catalog catalog = transition.computeCatalog(Phase.ADD_DELETE_ONLY);
    NavigableMap<Integer, Table> tables = Elements.mapById(catalog.tables(), Table::id);
    addCopies(tables, TableRewrite::isOnline);
    return Elements.withContents(catalog, nextId, tables.values(), catalog.foreignKeys());
  }

  /** Returns the works of each version that precedes the first phase. */
  List<List<Work>> listOnlinePasses() {
    var passes = new ArrayList<List<Work>>();
    for (TableRewrite rewrite : rewrites.values()) {
      passes.addAll(rewrite.listOnlinePasses(this::getNewId, List.copyOf(keysToValidate.values())));
    }
    return passes;
  }

  /** Returns the base, but with the ids that the change has used still reserved. */
  Catalog computeRolledBackCatalog() {
    Catalog catalog = transition.computeRolledBackCatalog();
    return Elements.withContents(catalog, nextId, catalog.tables(), catalog.foreignKeys());
  }

  List<Work> listWorks(Phase phase) {
    var works = new ArrayList<>(transition.listWorks(phase));
    if (phase == Phase.ADD_WRITE_ONLY) {
      List<ForeignKey> keys = List.copyOf(keysToValidate.values());
      rewrites.values().forEach(rewrite -> works.addAll(rewrite.listWorks(this::getNewId, keys)));
    } else if (phase == Phase.ADD_GUARDED) {
      sizeCheckedTableIds.forEach(
          id -> works.add(new Work.ValidateRows(id, List.of(), List.of(), List.of())));
      keysToValidate.forEach((id, key) -> works.add(new Work.ValidateReferences(id, key.name())));
    }
    return works;
  }

  private void addTable(Table baseTable, Table table, SchemaChange change) {
    RowConversion declaredConversion = change.conversionsByTableId().get(table.id());
    boolean truncated = change.truncatedTableIds().contains(table.id());
    if (!truncated
        && declaredConversion == null
        && baseTable.primaryKeyColumnIds().equals(table.primaryKeyColumnIds())) {
      return;
    }
    replacedTables.put(table.id(), table);
    newIds.put(table.id(), nextId++);
    table.indexes().forEach(index -> newIds.put(index.id(), nextId++));
    if (!truncated) {
      RowConversion conversion =
          Objects.requireNonNullElse(declaredConversion, RowConversion.createIdentity(baseTable));
      int scratchId = conversion.isRepeatable(table.primaryKeyColumnIds()) ? 0 : nextId++;
      int firstMarkerId = 0;
      if (rewritesOnline && TableRewrite.keepsKeys(baseTable, table, conversion)) {
        firstMarkerId = nextId;
        nextId += TableRewrite.MARKER_RELATION_COUNT;
      }
      rewrites.put(
          table.id(), new TableRewrite(baseTable, table, conversion, scratchId, firstMarkerId));
    }
  }

  private void addKey(ForeignKey key, boolean childExists) {
    boolean hasUncheckedRows =
        replacedTables.containsKey(key.childTableId())
            ? rewrites.containsKey(key.childTableId())
            : childExists && base.foreignKeys().stream().noneMatch(old -> old.id() == key.id());
    boolean checksSizes = hasUncheckedRows && Elements.mayEnlargeEntries(target, key);
    if (checksSizes) {
      sizeCheckedTableIds.add(newIds.getOrDefault(key.childTableId(), key.childTableId()));
    }
    if (needsValidation(key)) {
      keysToValidate.put(nextId, key);
    }
    if (checksSizes || needsValidation(key)) {
      shadowedKeys.put(nextId++, key);
    }
  }

  private boolean needsValidation(ForeignKey key) {
    return key.validated()
        && (changesValues(key)
            || base.foreignKeys().stream()
                .noneMatch(old -> old.id() == key.id() && old.validated()));
  }

  /** Returns the target, but with the replaced tables and their keys as they are in the base. */
  private Catalog createUnreplacedTarget(Map<Integer, Table> baseTables) {
    if (replacedTables.isEmpty()) {
      return target;
    }
    NavigableMap<Integer, Table> tables = Elements.mapById(target.tables(), Table::id);
    replacedTables.keySet().forEach(id -> tables.put(id, baseTables.get(id)));
    NavigableMap<Integer, ForeignKey> keys = Elements.mapById(target.foreignKeys(), ForeignKey::id);
    keys.values().removeIf(this::isReplaced);
    base.foreignKeys().stream().filter(this::isReplaced).forEach(key -> keys.put(key.id(), key));
    return Elements.withContents(target, target.nextId(), tables.values(), keys.values());
  }

  /**
   * Writers stop one version before the keys are suspended, because a delete that ignores a key
   * needs all its writers to treat it as blocking. For the same reason a shadow key follows the
   * backfill.
   */
  private void prepareSwitch(
      Phase phase, Map<Integer, Table> tables, Map<Integer, ForeignKey> keys) {
    for (int id : replacedTables.keySet()) {
      tables.put(id, Elements.withState(requireNonNull(tables.get(id)), ElementState.READ_ONLY));
    }
    if (phase == Phase.ADD_DELETE_ONLY) {
      addCopies(tables, TableRewrite::isOnline);
      return;
    }
    keys.replaceAll((_, key) -> suspendIfCopied(key));
    addCopies(tables, _ -> true);
    if (phase == Phase.ADD_GUARDED) {
      shadowedKeys.forEach((id, key) -> keys.put(id, createShadowKey(id, key)));
    }
  }

  private void addCopies(Map<Integer, Table> tables, Predicate<TableRewrite> filter) {
    rewrites.values().stream()
        .filter(filter)
        .map(rewrite -> createReplacement(rewrite.target(), ElementState.DELETE_ONLY))
        .forEach(copy -> tables.put(copy.id(), copy));
  }

  private void applySwitch(Phase phase, Map<Integer, Table> tables, Map<Integer, ForeignKey> keys) {
    ElementState state =
        Phase.PUBLISH.isBefore(phase) ? ElementState.PUBLIC : ElementState.READ_ONLY;
    for (Table table : replacedTables.values()) {
      tables.remove(table.id());
      tables.put(getNewId(table.id()), createReplacement(table, state));
    }
    keys.values().removeIf(this::isReplaced);
    for (ForeignKey key : target.foreignKeys()) {
      if (isReplaced(key)) {
        ForeignKey current = phase == Phase.SWITCH_STORAGE ? suspendIfCopied(key) : key;
        keys.put(key.id(), Elements.replaceRelationIds(current, newIds));
      }
    }
  }

  private boolean isReplaced(ForeignKey key) {
    return replacedTables.containsKey(key.childTableId())
        || replacedTables.containsKey(key.parentTableId());
  }

  private ForeignKey suspendIfCopied(ForeignKey key) {
    return rewrites.containsKey(key.childTableId())
        ? key.withState(ForeignKey.State.SUSPENDED)
        : key;
  }

  private ForeignKey createShadowKey(int id, ForeignKey key) {
    return Elements.replaceIds(key, id, newIds)
        .withState(ForeignKey.State.GUARDED)
        .withValidated(false);
  }

  private Table createReplacement(Table table, ElementState state) {
    List<Index> indexes =
        table.indexes().stream()
            .map(index -> Elements.withIdAndState(index, getNewId(index.id()), index.state()))
            .toList();
    return Elements.withIdAndState(
        Elements.withIndexes(table, indexes), getNewId(table.id()), state);
  }

  private int getNewId(int relationId) {
    return requireNonNull(newIds.get(relationId));
  }
}
