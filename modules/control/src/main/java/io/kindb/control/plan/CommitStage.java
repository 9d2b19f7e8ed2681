package io.kindb.control.plan;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CopyMark;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Table;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Plans the commit of a transaction block: the versions before its decision, the catalog under
 * which its rows are committed, and the versions that publish its view.
 *
 * <p>The rows are committed while other sessions still have the shared catalog. A session that sees
 * them, or that has waited for one of the block's locks, must not act under a definition which the
 * block has replaced. So each table that the block has made read-only or has redefined is
 * <i>locked</i> from before the decision until the publication: nobody reads or writes it, and its
 * foreign keys are suspended, so its definition can change in one version.
 */
public final class CommitStage {
  private final StagedCatalog staged;
  private final Set<Integer> writtenTableIds;

  private final NavigableMap<Integer, Table> viewTables;
  private final NavigableMap<Integer, ForeignKey> viewKeys;

  /** The tables that the block has named in DDL, and whose rows it has then accessed. */
  private final Set<Integer> copySourceIds;

  /** The changed tables whose unchecked references may mean another row after the block. */
  private final Set<Integer> repointedTableIds;

  private final Set<Integer> lockedTableIds = new TreeSet<>();

  /** Whether another session can read a row of the block, or wait for one of its locks. */
  private final boolean isObservable;

  public CommitStage(
      StagedCatalog staged,
      Set<Integer> writtenTableIds,
      Set<Integer> copySourceIds,
      Set<Integer> repointedTableIds,
      Set<Integer> timestampedTableIds,
      boolean holdsRowLocks) {
    this.repointedTableIds = repointedTableIds;
    this.staged = staged;
    this.writtenTableIds = writtenTableIds;

    viewTables = Elements.mapById(staged.view().tables(), Table::id);
    viewKeys = Elements.mapById(staged.view().foreignKeys(), ForeignKey::id);
    this.copySourceIds = copySourceIds;
    lockedTableIds.addAll(repointedTableIds);
    lockedTableIds.addAll(timestampedTableIds);
    streamReadOnlyTableIds().forEach(lockedTableIds::add);
    isObservable = holdsRowLocks || !writtenTableIds.isEmpty() || !lockedTableIds.isEmpty();
    if (isObservable) {
      lockRedefinedTables();
    }
  }

  /**
   * Returns the versions before the decision, with those that follow a decision to commit. Rows are
   * committed under a version of this batch, which is transitional, so no dump has them without the
   * view.
   */
  public BatchPlan planBatch() {
    // An unavailable partition stops a rollout. It should stop one for which no statement waits.
    List<BatchPlan.Stage> stages =
        List.of(
            new BatchPlan.Stage(staged.shared(), List.of(), /* needsVersion= */ isObservable),
            new BatchPlan.Stage(createPreparedCatalog(false), List.of()),
            new BatchPlan.Stage(createPreparedCatalog(true), List.of()));
    return BatchPlan.create(
        staged, staged.shared(), stages, raiseEpochs(listPublishedCatalogs()), List.of());
  }

  /**
   * Returns the catalog that checks the block's rows. Besides the view's rules, it has those that
   * concurrent deletes rely on: the keys that are guarded for them are strict, and the ancestor
   * check still follows the dropped keys that act for them.
   */
  public Catalog createWriterCatalog() {
    NavigableMap<Integer, Table> tables = Elements.mapById(staged.shared().tables(), Table::id);
    for (Table table : staged.view().tables()) {
      if (!isInBase(table.id())
          || writtenTableIds.contains(table.id())
          || lockedTableIds.contains(table.id())) {
        tables.put(table.id(), table);
      }
    }
    tables.keySet().removeIf(id -> writtenTableIds.contains(id) && !viewTables.containsKey(id));
    var keys = new TreeMap<Integer, ForeignKey>();
    staged.base().foreignKeys().stream()
        .filter(key -> !lockedTableIds.contains(key.childTableId()))
        .forEach(key -> keys.put(key.id(), key));
    for (ForeignKey key : viewKeys.values()) {
      boolean guarded = !isInBase(key.id()) && staged.hasStoredRows(key.childTableId());
      keys.put(key.id(), guarded ? key.withState(ForeignKey.State.PUBLIC_STRICT) : key);
    }
    return Elements.withContents(
        staged.view(), staged.view().nextId(), tables.values(), keys.values());
  }

  private Stream<Integer> streamReadOnlyTableIds() {
    return staged.shared().tables().stream()
        .filter(table -> table.state() == ElementState.READ_ONLY)
        .map(Table::id);
  }

  /** A foreign key is also replaced when its parent table is. */
  private void lockRedefinedTables() {
    staged.redefinedTableIds().stream().filter(this::isInBase).forEach(lockedTableIds::add);
    staged.base().foreignKeys().stream()
        .filter(key -> !viewKeys.containsKey(key.id()))
        .forEach(key -> lockedTableIds.add(key.childTableId()));
  }

  /**
   * Returns the shared catalog with the new tables, which their parents must know before they have
   * rows. The keys of a table without stored rows are public at once: they act only after the
   * commit.
   */
  private Catalog createPreparedCatalog(boolean keysSuspended) {
    var tables = new TreeMap<Integer, Table>();
    for (Table table : staged.shared().tables()) {
      if (isInBase(table.id())) {
        tables.put(
            table.id(),
            lockedTableIds.contains(table.id())
                ? Elements.withState(table, ElementState.LOCKED)
                : table);
      }
    }
    viewTables.forEach(
        (id, table) -> tables.putIfAbsent(id, Elements.withState(table, ElementState.DELETE_ONLY)));
    var keys = new TreeMap<Integer, ForeignKey>();
    for (ForeignKey key : staged.shared().foreignKeys()) {
      if (isInBase(key.id())) {
        boolean suspended = keysSuspended && lockedTableIds.contains(key.childTableId());
        keys.put(key.id(), suspended ? key.withState(ForeignKey.State.SUSPENDED) : key);
      } else if (viewKeys.containsKey(key.id())) {
        keys.put(key.id(), key);
      }
    }
    viewKeys.forEach(keys::putIfAbsent);
    Catalog prepared =
        Elements.withContents(
            staged.shared(), staged.view().nextId(), tables.values(), keys.values());
    return isObservable
        ? CopyMark.getMark(prepared)
            .withCommittingIds(
                CatalogDelta.compute(staged.base(), staged.view()).collectElementIds())
            .applyTo(prepared)
        : prepared;
  }

  /**
   * The first of these versions has the whole view; the others remove what it has dropped. They are
   * those of one statement that starts from a catalog in which the locked and the copied tables
   * already have their final definitions, but no foreign keys.
   */
  private List<Catalog> listPublishedCatalogs() {
    NavigableMap<Integer, Table> tables = Elements.mapById(staged.base().tables(), Table::id);
    Stream.concat(lockedTableIds.stream(), staged.copiedTableIds().stream())
        .forEach(id -> tables.compute(id, (_, _) -> viewTables.get(id)));
    List<ForeignKey> keys =
        staged.base().foreignKeys().stream()
            .filter(key -> !lockedTableIds.contains(key.childTableId()))
            .toList();
    var transition =
        new CatalogTransition(
            Elements.withContents(staged.base(), staged.base().nextId(), tables.values(), keys),
            staged.view());
    return Stream.of(Phase.values())
        .filter(phase -> !phase.isBefore(Phase.PUBLISH))
        .map(transition::computeCatalog)
        .map(this::hideDroppedTables)
        .toList();
  }

  /** A table lock does not cover the buffered writes of open transactions. */
  private List<Catalog> raiseEpochs(List<Catalog> catalogs) {
    var tableIds = new TreeSet<>(repointedTableIds);
    streamReadOnlyTableIds()
        .filter(id -> copySourceIds.contains(id) || writtenTableIds.contains(id))
        .forEach(tableIds::add);
    List<Integer> exclusiveTableIds = CopyMark.getMark(staged.shared()).exclusiveTableIds();
    return tableIds.isEmpty() && exclusiveTableIds.isEmpty()
        ? catalogs
        : catalogs.stream()
            .map(CopyMark.raiseEpochs(staged.base(), tableIds, exclusiveTableIds)::applyTo)
            .toList();
  }

  private Catalog hideDroppedTables(Catalog catalog) {
    List<Table> tables =
        catalog.tables().stream()
            .map(
                table ->
                    viewTables.containsKey(table.id())
                        ? table
                        : Elements.withState(table, ElementState.DELETE_ONLY))
            .toList();
    return Elements.withContents(catalog, catalog.nextId(), tables, catalog.foreignKeys());
  }

  private boolean isInBase(int id) {
    return id < staged.base().nextId();
  }
}
