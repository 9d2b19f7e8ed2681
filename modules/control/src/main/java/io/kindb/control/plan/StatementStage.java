package io.kindb.control.plan;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.Column;
import io.kindb.catalog.ColumnType;
import io.kindb.catalog.CopyMark;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.Table;
import io.kindb.control.ColumnRenamer;
import io.kindb.control.SchemaChange;
import io.kindb.transaction.ReplacedKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Plans one DDL statement of a transaction block.
 *
 * <p>Its additions to tables with stored rows pass through up to three versions: indexes
 * delete-only and replaced tables read-only; everything write-only, and the keys of copied tables
 * suspended; new foreign keys guarded. A new table stays unknown to others unless such an element
 * needs it.
 *
 * <p>The job's workers read stored rows, so they do the work on the tables that the block has not
 * written. The work on the others is <i>local</i>: it runs in the block's transaction.
 */
public final class StatementStage {
  /**
   * What the statement does.
   *
   * @param unvalidatedKeyIds the foreign keys that it adds or replaces, and that are NOT VALID
   * @param needsNewSnapshot whether the block must read stored rows at a time after the batch
   */
  public record Plan(
      StagedCatalog staged,
      BatchPlan batch,
      List<Work> localCopies,
      List<Work> localValidations,
      List<Integer> unvalidatedKeyIds,
      List<ReplacedKey> replacedKeys,
      boolean needsNewSnapshot) {}

  private final StagedCatalog previous;
  private final ViewChange change;
  private final SchemaChange schemaChange;
  private final CatalogDelta delta;
  private final NavigableMap<Integer, ForeignKey> previousKeys;
  private final NavigableMap<Integer, Table> viewTables;
  private final NavigableMap<Integer, Table> sharedTables;
  private final NavigableMap<Integer, ForeignKey> sharedKeys;
  private final Set<Integer> copiedTableIds;
  private final NavigableMap<Integer, Integer> copyIdsBySourceId;
  private final Set<Integer> writtenTableIds = new TreeSet<>();
  private final List<Work> copies = new ArrayList<>();

  public StatementStage(StagedCatalog previous, SchemaChange schemaChange) {
    this.previous = previous;
    this.schemaChange = schemaChange;
    change = ViewChange.compute(previous, schemaChange);
    delta = CatalogDelta.compute(previous.view(), change.view());
    previousKeys = Elements.mapById(previous.view().foreignKeys(), ForeignKey::id);
    viewTables = Elements.mapById(change.view().tables(), Table::id);
    sharedTables = Elements.mapById(previous.shared().tables(), Table::id);
    sharedKeys = Elements.mapById(previous.shared().foreignKeys(), ForeignKey::id);
    copiedTableIds = new TreeSet<>(previous.copiedTableIds());
    copyIdsBySourceId = new TreeMap<>(previous.copyIdsBySourceId());
  }

  /**
   * Returns the catalog under which the block runs {@code localCopies}. It has their sources, and
   * their targets without the indexes and foreign keys, which are validated afterwards.
   */
  public static Catalog createCopyCatalog(
      Catalog previousView, Catalog view, List<Work> localCopies) {
    NavigableMap<Integer, Table> previousTables =
        Elements.mapById(previousView.tables(), Table::id);
    NavigableMap<Integer, Table> tables = Elements.mapById(view.tables(), Table::id);
    var keys = new ArrayList<>(view.foreignKeys());
    for (Work work : localCopies) {
      var copy = (Work.CopyRows) work;
      int targetId = copy.targetTableId();
      tables.put(copy.sourceTableId(), previousTables.get(copy.sourceTableId()));
      tables.put(targetId, Elements.withIndexes(requireNonNull(tables.get(targetId)), List.of()));
      keys.removeIf(key -> key.childTableId() == targetId || key.parentTableId() == targetId);
    }
    return Elements.withContents(view, view.nextId(), tables.values(), keys);
  }

  /** Returns {@link StagedCatalog#view} after the statement. */
  public Catalog getView() {
    return change.view();
  }

  /** Returns {@link StagedCatalog#changedTableIds} after the statement. */
  public Set<Integer> listChangedTableIds() {
    Set<Integer> tableIds = listAlteredTableIds();
    tableIds.addAll(previous.changedTableIds());
    delta.tables().forEach(table -> tableIds.add(table.id()));
    return tableIds;
  }

  /** Returns the tables in which the block's cascades must have ended before the statement. */
  public Set<Integer> listExpandedTableIds() {
    Set<Integer> tableIds = listChangedTableIds();
    tableIds.addAll(new StreamedChanges(previous, change.view()).listRepublishedTableIds());
    return tableIds;
  }

  /** Returns {@link StagedCatalog#alteredTableIds} after the statement. */
  public Set<Integer> listAlteredTableIds() {
    var tableIds = new TreeSet<>(previous.alteredTableIds());
    tableIds.addAll(schemaChange.namedTableIds());
    previous.view().tables().stream()
        .map(Table::id)
        .filter(id -> !viewTables.containsKey(id))
        .forEach(tableIds::add);
    Stream.concat(
            delta.foreignKeys().stream(),
            delta.removedIds().stream().filter(previousKeys::containsKey).map(previousKeys::get))
        .forEach(key -> tableIds.addAll(List.of(key.childTableId(), key.parentTableId())));
    return tableIds;
  }

  private Set<Integer> listRedefinedTableIds() {
    Set<Integer> tableIds = new AdditiveChanges(previous, schemaChange).listRedefinedTableIds();
    tableIds.addAll(previous.redefinedTableIds());
    return tableIds;
  }

  /** Returns the deferrable keys that are dropped, or get new ids with a replaced table. */
  public List<Integer> listRemovedDeferrableKeyIds() {
    return delta.removedIds().stream()
        .flatMap(id -> Stream.ofNullable(previousKeys.get(id)))
        .filter(ForeignKey::isDeferrable)
        .map(ForeignKey::id)
        .toList();
  }

  /** Returns the tables in {@code bufferedTableIds}, with their names before the statement. */
  public List<WrittenTable> listWrittenTables(Set<Integer> bufferedTableIds) {
    return previous.view().tables().stream()
        .filter(table -> bufferedTableIds.contains(table.id()))
        .map(table -> new WrittenTable(table.id(), table.getOid(), table.namespace(), table.name()))
        .toList();
  }

  /** See {@link StreamedChanges#checkTruncation}. */
  public void checkTruncation(List<WrittenTable> writtenTables) {
    new StreamedChanges(previous, change.view())
        .checkTruncation(schemaChange.truncatedTableIds(), writtenTables);
  }

  /** Called once. {@code bufferedTableIds} are the tables that the block has written so far. */
  public Plan planStatement(Set<Integer> bufferedTableIds, ColumnRenamer renamer) {
    writtenTableIds.addAll(bufferedTableIds);
    var works = new ArrayList<>(change.works());
    works.forEach(this::classifyCopy);
    new StreamedChanges(previous, change.view())
        .checkStatement(
            copyIdsBySourceId.keySet().stream().filter(bufferedTableIds::contains).toList());
    shareAdditions(renamer);
    delta.foreignKeys().stream()
        .filter(this::needsValidation)
        .forEach(key -> works.add(new Work.ValidateReferences(key.id(), key.name())));

    var buildWorks = new ArrayList<Work>();
    var referenceWorks = new ArrayList<Work>();
    var localValidations = new ArrayList<Work>();
    boolean needsNewSnapshot = false;
    for (Work work : works) {
      boolean readsStoredRows = listTableIds(work).stream().anyMatch(this::hasStoredRows);
      if (isLocal(work)) {
        (work instanceof Work.CopyRows ? copies : localValidations).add(work);
        needsNewSnapshot |= readsStoredRows;
      } else if (hasStoredRows(listTableIds(work).getFirst())) {
        (work instanceof Work.ValidateReferences ? referenceWorks : buildWorks)
            .add(convertToShared(work));
        needsNewSnapshot |= work instanceof Work.Backfill || work instanceof Work.CopyRows;
      }
    }
    Catalog shared = createShared(sharedTables.values(), sharedKeys.values());

    var staged =
        new StagedCatalog(
            previous.base(),
            change.view(),
            shared,
            copiedTableIds,
            listChangedTableIds(),
            listAlteredTableIds(),
            copyIdsBySourceId,
            listRedefinedTableIds());
    List<BatchPlan.Stage> stages =
        List.of(
            new BatchPlan.Stage(createDeleteOnlyCatalog(), List.of()),
            new BatchPlan.Stage(createWriteOnlyCatalog(), buildWorks),
            new BatchPlan.Stage(shared, referenceWorks));
    List<Integer> sequenceIds =
        delta.sequences().stream().map(Sequence::id).filter(this::isNew).toList();
    List<Integer> unvalidatedKeyIds =
        delta.foreignKeys().stream()
            .filter(key -> isNew(key.id()) && !key.validated())
            .map(ForeignKey::id)
            .toList();
    return new Plan(
        staged,
        BatchPlan.create(staged, previous.shared(), stages, List.of(), sequenceIds),
        copies,
        localValidations,
        unvalidatedKeyIds,
        change.replacedKeys(),
        needsNewSnapshot);
  }

  private void classifyCopy(Work work) {
    if (!(work instanceof Work.CopyRows copy)) {
      return;
    }
    copyIdsBySourceId.put(copy.sourceTableId(), copy.targetTableId());
    if (writtenTableIds.contains(copy.sourceTableId())) {
      writtenTableIds.add(copy.targetTableId());
    } else if (hasStoredRows(copy.sourceTableId())) {
      copiedTableIds.add(copy.targetTableId());
      shareTable(copy.targetTableId());
    }
    suspendKeys(copy.sourceTableId());
  }

  /** Keeps cascades out of a table that is read-only for other sessions. */
  private void suspendKeys(int tableId) {
    sharedKeys.replaceAll(
        (_, key) ->
            key.childTableId() == tableId && key.state() == ForeignKey.State.PUBLIC
                ? key.withState(ForeignKey.State.SUSPENDED)
                : key);
  }

  private void shareAdditions(ColumnRenamer renamer) {
    for (Table table : delta.tables()) {
      sharedTables.computeIfPresent(
          table.id(), (_, shared) -> SharedTables.addElements(shared, table, renamer));
    }
    List<Integer> lockedTableIds = schemaChange.lockedTableIds();
    lockedTableIds.forEach(this::suspendKeys);
    for (int tableId :
        Stream.concat(change.replacedTableIds().stream(), lockedTableIds.stream()).toList()) {
      sharedTables.computeIfPresent(
          tableId,
          (_, table) ->
              table.isVisible() ? Elements.withState(table, ElementState.READ_ONLY) : table);
    }
    for (ForeignKey key : delta.foreignKeys()) {
      if (isNew(key.id()) && hasStoredRows(key.childTableId())) {
        sharedKeys.put(key.id(), key.withState(ForeignKey.State.GUARDED).withValidated(false));
        shareTable(key.parentTableId());
      }
    }
  }

  private void shareTable(int tableId) {
    sharedTables.computeIfAbsent(
        tableId,
        _ -> Elements.withState(requireNonNull(viewTables.get(tableId)), ElementState.DELETE_ONLY));
  }

  /**
   * A validated twin vouches for the rows, unless the block has written them without it, or may
   * have deferred its checks.
   */
  private boolean needsValidation(ForeignKey key) {
    boolean written =
        writtenTableIds.contains(key.childTableId())
            || writtenTableIds.contains(key.parentTableId());
    EdgeIdentity identity = EdgeIdentity.of(key);
    return key.validated()
        && !replacesValidatedKey(key)
        && Stream.concat(
                previousKeys.values().stream(),
                written ? Stream.empty() : previous.base().foreignKeys().stream())
            .filter(
                other ->
                    other.id() == key.id() || !other.isDeferrable() || writtenTableIds.isEmpty())
            .noneMatch(other -> other.validated() && EdgeIdentity.of(other).equals(identity));
  }

  private boolean replacesValidatedKey(ForeignKey key) {
    return change.replacedKeys().stream()
        .anyMatch(
            replaced ->
                replaced.newId() == key.id()
                    && !replaced.convertsValues()
                    && requireNonNull(previousKeys.get(replaced.oldId())).validated());
  }

  /** Returns the table that {@code work} scans, followed by any other that it reads. */
  private List<Integer> listTableIds(Work work) {
    return switch (work) {
      case Work.Backfill backfill -> List.of(backfill.tableId());
      case Work.ValidateRows rows -> List.of(rows.tableId());
      case Work.ValidateUnique unique -> List.of(unique.tableId());
      case Work.CopyRows copy -> List.of(copy.sourceTableId());
      case Work.RemoveStaleEntries removal -> List.of(removal.tableId());
      case Work.RepairEntries _, Work.RepairRows _, Work.MarkChanges _, Work.CopyChanges _ ->
          throw new IllegalArgumentException("work=%s belongs to no block".formatted(work));
      case Work.ValidateReferences references -> {
        ForeignKey key =
            delta.foreignKeys().stream()
                .filter(added -> added.id() == references.foreignKeyId())
                .findFirst()
                .orElseThrow();
        yield List.of(key.childTableId(), key.parentTableId());
      }
    };
  }

  /** A backfill is never local, because the commit writes the entries of the buffered rows. */
  private boolean isLocal(Work work) {
    List<Integer> tableIds = listTableIds(work);
    int scannedId = tableIds.getFirst();
    if (work instanceof Work.Backfill
        || !(hasStoredRows(scannedId) || writtenTableIds.contains(scannedId))) {
      return false;
    }
    return tableIds.stream().anyMatch(writtenTableIds::contains)
        || (work instanceof Work.ValidateRows && hasNewColumnType(scannedId));
  }

  /** The workers would evaluate a CHECK in the type that other sessions still have. */
  private boolean hasNewColumnType(int tableId) {
    List<Column> sharedColumns = requireNonNull(sharedTables.get(tableId)).columns();
    return requireNonNull(viewTables.get(tableId)).columns().stream()
        .anyMatch(
            column -> {
              ColumnType sharedType = sharedColumns.get(column.id()).type();
              return column.type().dataType() != sharedType.dataType()
                  || (column.isVisible()
                      && !Objects.equals(column.type().enumType(), sharedType.enumType()));
            });
  }

  /** The workers need each CHECK in the column names of the shared catalog. */
  private Work convertToShared(Work work) {
    if (!(work instanceof Work.ValidateRows rows)) {
      return work;
    }
    NavigableMap<Integer, CheckConstraint> checks =
        Elements.mapById(
            requireNonNull(sharedTables.get(rows.tableId())).checks(), CheckConstraint::id);
    return rows.mapChecks(check -> requireNonNull(checks.get(check.id())));
  }

  private Catalog createDeleteOnlyCatalog() {
    var tables = new TreeMap<>(sharedTables);
    for (Table table : previous.shared().tables()) {
      tables.put(
          table.id(), SharedTables.demoteNewIndexes(requireNonNull(tables.get(table.id())), table));
    }
    return createShared(tables.values(), previous.shared().foreignKeys());
  }

  private Catalog createWriteOnlyCatalog() {
    return createShared(
        sharedTables.values(),
        sharedKeys.values().stream()
            .map(key -> isNew(key.id()) ? key.withState(ForeignKey.State.WRITE_ONLY) : key)
            .toList());
  }

  private Catalog createShared(Collection<Table> tables, Collection<ForeignKey> keys) {
    Catalog shared =
        PendingLabels.addLabels(
            Elements.withContents(previous.shared(), change.view().nextId(), tables, keys),
            change.view());
    return markExclusiveTables(PendingBounds.addBounds(shared, change.view()));
  }

  /** Other sessions know a table that the block has rewritten by its id in the base. */
  private Catalog markExclusiveTables(Catalog shared) {
    List<Integer> tableIds =
        previous.base().tables().stream()
            .map(Table::id)
            .filter(id -> schemaChange.exclusiveTableIds().contains(previous.resolveTableId(id)))
            .toList();
    return tableIds.isEmpty()
        ? shared
        : CopyMark.getMark(shared).addExclusiveTables(tableIds).applyTo(shared);
  }

  private boolean isNew(int id) {
    return id >= previous.view().nextId();
  }

  private boolean hasStoredRows(int tableId) {
    return previous.hasStoredRows(tableId) || copiedTableIds.contains(tableId);
  }
}
