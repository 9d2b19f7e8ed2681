package io.kindb.transaction.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Edge;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.CommitRequest;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.RetrySchedule;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.ColumnFill;
import io.kindb.transaction.ReplacedKey;
import io.kindb.transaction.RowFormula;
import io.kindb.transaction.RowToLock;
import io.kindb.transaction.SchemaStaging;
import io.kindb.transaction.SourceChange;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.UnlockedReads;
import io.kindb.transaction.buffer.BufferConverter;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowDelta;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.buffer.WriteBuffer;
import io.kindb.transaction.constraint.EarlierReferences;
import io.kindb.transaction.constraint.Edges;
import io.kindb.transaction.constraint.OrphanSearch;
import io.kindb.transaction.constraint.PendingConstraints;
import io.kindb.transaction.constraint.WriteScope;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The catalog under which a transaction's statements run.
 *
 * <p>Each attempt uses the node's newest version, so an idle transaction never delays a schema
 * change, and {@link SchemaAdoption} moves the buffered writes along. From its first own schema
 * change on, the transaction has a private catalog instead.
 */
final class TransactionSchema implements SchemaStaging {
  private final TransactionState state;

  /** The schema to which the buffered rows conform, or null if {@link #stagedCatalog} is newer. */
  private @Nullable Schema current;

  /** Compiled on demand, since a migration may create hundreds of tables without reading one. */
  private @Nullable Catalog stagedCatalog;

  /** The published schema under which the REPEATABLE READ snapshot was taken. */
  private @Nullable Schema snapshotSchema;

  /** The published schema on which the private catalog builds, if there is one. */
  private @Nullable Schema base;

  private Set<Integer> changedTableIds = Set.of();
  private @Nullable Schema commitSchema;
  private @Nullable Consumer<CommitRequest> decision;
  private List<byte[]> cascadeRootKeys = List.of();

  /** How many columns each changed table had at a savepoint. A rollback may keep those. */
  private final Map<Integer, Integer> savedColumnCountsByTableId = new HashMap<>(0);

  private @Nullable CopySources copySources;
  private boolean validating;
  private boolean hasReadBeforeStaging;

  /** For a batch of a block's {@link ColumnFill}, that block's version; otherwise 0. */
  private long blockVersion;

  /** For such a batch, the sources of that block. */
  private @Nullable CopySources blockSources;

  TransactionSchema(TransactionState state) {
    this.state = state;
  }

  boolean isStaging() {
    return base != null;
  }

  boolean belongsToStagingBlock() {
    return isStaging() || blockVersion != 0;
  }

  boolean followsLatestVersion() {
    return !belongsToStagingBlock() && !retainsCatalog();
  }

  /** Returns the schema of the REPEATABLE READ snapshot, or null before the first statement. */
  @Nullable Schema findSnapshotSchema() {
    return snapshotSchema;
  }

  /** Returns the schema of the next attempt at a statement of {@code kind}. */
  Schema selectSchema(CompletionMode kind) {
    if (retainsCatalog() && hasRepeatableSnapshot()) {
      return requireNonNull(snapshotSchema);
    }
    Schema latest = state.getGateway().getLatestSchema();
    if (blockVersion != 0 && latest.getVersion() > blockVersion) {
      throw SchemaStaging.createReversedError();
    }
    if (!isStaging()) {
      return latest;
    }
    Schema schema = commitSchema != null ? commitSchema : getCurrent();
    if (latest.getVersion() > schema.getVersion()) {
      throw SchemaStaging.createReversedError();
    }
    return kind == CompletionMode.RECHECK
        ? compileCatalog(schema.getCatalog(), changedTableIds)
        : schema;
  }

  /** Moves the buffered writes to a result of {@link #selectSchema}, or throws SQLSTATE 40001. */
  void adoptSchema(Schema schema) {
    if (isStaging()) {
      return;
    }
    if (retainsCatalog() && schema.getCatalog().transitional()) {
      throw new RetryException(RetryException.Reason.SCHEMA_CHANGING);
    }
    if (current != null && current.getVersion() != schema.getVersion()) {
      if (state.holdsLocks()) {
        SchemaAdoption.checkLockedTables(current, schema, state.getLocks().listRelationIds());
      }
      SchemaAdoption.moveWrites(current, state.createWriteScope(schema, new Cancellation()));
    }
    current = schema;
    if (!hasRepeatableSnapshot()) {
      snapshotSchema = schema;
    }
  }

  /** Throws if {@code table} must wait for a later version, or does not fit the snapshot. */
  void checkReadable(Schema schema, TableSchema table) {
    if (table.getTable().state() == ElementState.LOCKED) {
      throw new RetryException(RetryException.Reason.SCHEMA_CHANGING);
    }
    Schema published = base != null ? base : schema;
    if (state.getRepeatableSnapshot() != null
        && requireNonNull(snapshotSchema).getVersion() != published.getVersion()) {
      TableSchema publishedTable = published.findTable(table.getId());
      if (publishedTable != null) {
        SchemaAdoption.checkUnchanged(publishedTable, snapshotSchema);
      }
    }
  }

  /** Returns whether a statement that failed with {@code error} should wait for a later version. */
  boolean awaitsConstraint(Schema schema, SqlException error) {
    return blockVersion == 0 && PendingConstraints.isViolation(schema, error);
  }

  /** Makes this transaction a part of the block whose staged elements {@code version} holds. */
  void joinBlock(long version, CopySources sources) {
    blockVersion = version;
    blockSources = sources;
  }

  /** Returns the {@link Row#fillStamp} of this transaction's update of {@code row}. */
  long selectFillStamp(TableSchema table, Row row) {
    return blockSources == null ? 0 : blockSources.selectFillStamp(table.getId(), row);
  }

  /** Returns whether a read of the table belongs in {@link CopySources}. */
  boolean isCopySource(int tableId) {
    return copySources != null && !validating && copySources.isTracked(tableId);
  }

  /** Notes a statement's read of a table for which {@link #isCopySource} is false. */
  void recordOtherRead(int tableId) {
    if (base == null) {
      hasReadBeforeStaging = true;
    } else if (!validating && base.findTable(tableId) != null) {
      getCopySources().getFillHistory().discardFills();
    }
  }

  /** Returns whether the next statement needs a global snapshot, for {@link CopySources}. */
  boolean hasUnexportedCopySource() {
    return copySources != null && copySources.hasUnexportedTable();
  }

  /** Runs the {@link DuplicateKeyCheck} for {@code writes}, which must not be buffered. */
  Promise<Unit> checkInsertTargets(List<RowWrite> writes, Cancellation cancellation) {
    var check =
        new DuplicateKeyCheck(
            getCopySources(), state.getBuffer(), createReaderFactory(cancellation));
    return retryReads(() -> check.checkWrites(writes), cancellation);
  }

  /** Runs the {@link MissingParentCheck} for {@code writes}, which must not be buffered. */
  Promise<Unit> checkInsertParents(
      List<RowWrite> writes, SqlException violation, Cancellation cancellation) {
    MissingParentCheck check = createParentCheck(cancellation);
    return retryReads(() -> check.checkWrites(writes, violation), cancellation);
  }

  /** Runs the {@link MissingParentCheck} for the buffered rows. */
  Promise<Unit> checkDeferredParents(SqlException violation, Cancellation cancellation) {
    MissingParentCheck check = createParentCheck(cancellation);
    return retryReads(
        () -> check.checkBufferedRows(selectSchema(CompletionMode.IN_BLOCK), violation),
        cancellation);
  }

  private MissingParentCheck createParentCheck(Cancellation cancellation) {
    return new MissingParentCheck(
        getCopySources(), state.getBuffer(), createReaderFactory(cancellation));
  }

  void close() {
    if (copySources != null) {
      copySources.close();
    }
  }

  /** Records the inputs that another session can update: the published columns outside the key. */
  void recordDerivation(
      Derivations.Destination destination,
      int sourceId,
      Set<UnlockedReads.TableColumnId> usedColumns,
      Snapshot snapshot) {
    if (destination.isCopy() && sourceId != destination.tableId() && isCopySource(sourceId)) {
      getCopySources().recordInsertSource(sourceId);
    }
    TableSchema source = requireNonNull(base).findTable(sourceId);
    if (source == null
        || !isCopySource(sourceId)
        || getCopySources().isLocked(sourceId)
        || destination.isCopy() == (sourceId == destination.tableId())) {
      return;
    }
    BitSet inputIds = collectUsedIds(source, usedColumns);
    source.getTable().primaryKeyColumnIds().forEach(inputIds::clear);
    getCopySources()
        .getDerivations()
        .recordStatement(destination, sourceId, inputIds, snapshot, state.getBuffer().getSize());
  }

  /** See {@link FillHistory#recordFill}. {@code formula} is null if the fill has none. */
  void recordFill(
      Derivations.Destination destination,
      @Nullable RowFormula formula,
      FillScope scope,
      Set<UnlockedReads.TableColumnId> usedColumns,
      @Nullable Snapshot snapshot) {
    FillHistory history = getCopySources().getFillHistory();
    if (formula == null) {
      history.discardFills();
      return;
    }
    TableSchema table = getCurrent().getTable(destination.tableId());
    history.recordFill(
        table,
        requireNonNull(base).getTable(table.getId()),
        new FillHistory.Fill(formula, destination.columnIds(), collectUsedIds(table, usedColumns)),
        scope,
        snapshot);
  }

  private static BitSet collectUsedIds(
      TableSchema table, Set<UnlockedReads.TableColumnId> usedColumns) {
    var columnIds = new BitSet();
    IntStream.range(0, table.getTable().columns().size())
        .filter(id -> usedColumns.contains(new UnlockedReads.TableColumnId(table.getId(), id)))
        .forEach(columnIds::set);
    return columnIds;
  }

  /** The statements that a ROLLBACK TO has undone must not fail the commit. */
  void recordRollback(int bufferSize) {
    if (copySources != null) {
      copySources.getDerivations().discardCopiesAfter(bufferSize);
    }
  }

  @Override
  public Promise<Unit> replayFills(StatementSettings settings) {
    return needsReplay()
        ? new FillReplay(state, settings, createReaderFactory(settings.cancellation())).execute()
        : Promise.done();
  }

  @Override
  public void prepareReversal() {
    FillHistory history = getCopySources().getFillHistory();
    if (!history.listTables().isEmpty()) {
      history.prepareReversal(getCurrent());
    }
  }

  private boolean needsReplay() {
    FillHistory history = getCopySources().getFillHistory();
    return history.hasSeveralSnapshots()
        && history.listTables().stream().allMatch(fills -> fills.canReplayIn(getCurrent()))
        && writesOnlyAddedColumns();
  }

  /** Returns whether no buffered write of an altered table, direct or by a cascade, does more. */
  private boolean writesOnlyAddedColumns() {
    return state.getBuffer().listChanges().stream()
        .filter(change -> getCopySources().isTracked(change.tableId()))
        .allMatch(
            change -> change.addTo(SourceChange.NONE, getBaseTable(change)) == SourceChange.NONE);
  }

  private Table getBaseTable(RowChange change) {
    return requireNonNull(base).getTable(getCopySources().getBaseId(change.tableId())).getTable();
  }

  @Override
  public Promise<Unit> checkDerivations(Cancellation cancellation) {
    if (getCopySources().getFillHistory().isReplayed()) {
      return Promise.done();
    }
    Derivations derivations = getCopySources().getDerivations();
    return retryReads(
        () -> derivations.checkInputs(getCurrent(), createReaderFactory(cancellation)),
        cancellation);
  }

  void recordSavepoint() {
    for (int tableId : changedTableIds) {
      TableSchema table = getCurrent().findTable(tableId);
      if (table != null) {
        savedColumnCountsByTableId.merge(tableId, table.getTable().columns().size(), Math::max);
      }
    }
  }

  /**
   * Returns whether an UPDATE of these columns can be a {@link ColumnFill}. Its constraints must
   * not depend on buffered rows, and the transaction's later reads must see it.
   */
  boolean canFill(TableSchema table, IntPredicate isAssigned) {
    if (base == null
        || state.getRepeatableSnapshot() != null
        || !isWritableByOthers(table.getId())) {
      return false;
    }
    int keptCount =
        savedColumnCountsByTableId.getOrDefault(
            table.getId(), base.getTable(table.getId()).getTable().columns().size());
    return IntStream.range(0, keptCount).noneMatch(isAssigned)
        && IntStream.range(keptCount, table.getTable().columns().size()).anyMatch(isAssigned)
        && canStoreColumns(table, isAssigned);
  }

  /** Returns whether transactions under the published catalog can write and check these columns. */
  boolean canStoreColumns(TableSchema table, IntPredicate isAssigned) {
    return isWritableByOthers(table.getId())
        && !RowToLock.hasUniqueColumn(table, isAssigned::test)
        && table.getParentEdges().stream()
            .noneMatch(
                edge ->
                    state.getBuffer().mayHaveChanges(edge.getParent().getId())
                        && edge.getForeignKey().childColumnIds().stream()
                            .anyMatch(isAssigned::test));
  }

  CopySources getCopySources() {
    return requireNonNull(copySources);
  }

  /** Adds the record of the decision to the commit of a transaction that has changed the schema. */
  CommitRequest completeRequest(CommitRequest request, List<RowDelta> deltas) {
    if (decision != null) {
      cascadeRootKeys =
          deltas.stream().filter(CascadeWait::isRoot).map(delta -> delta.change().key()).toList();
      decision.accept(request);
    }
    return request;
  }

  /** Runs {@link EarlierReferences#checkRemovedKeys} in a statement of {@code kind}. */
  Promise<Unit> checkEarlierReferences(CompletionMode kind, Cancellation cancellation) {
    return !isStaging()
        ? Promise.done()
        : EarlierReferences.checkRemovedKeys(
            state.createWriteScope(selectSchema(kind), cancellation), kind.commits());
  }

  /** Completes when the deletes that reach a changed table need no tombstone. */
  Promise<Unit> expandDeletes(Cancellation cancellation) {
    return isStaging() ? expandDeletes(changedTableIds, cancellation) : Promise.done();
  }

  @Override
  public @Nullable Schema findStagedSchema() {
    return isStaging() ? getCurrent() : null;
  }

  @Override
  public void beginStaging(Catalog catalog) {
    Schema schema = compileCatalog(catalog, Set.of());
    adoptSchema(schema);
    base = schema;

    copySources = new CopySources(Row.generateStamp(state.getGateway().loop().getRandom()));
    if (hasReadBeforeStaging) {
      copySources.getFillHistory().discardFills();
    }
  }

  @Override
  public Promise<Unit> expandDeletes(Set<Integer> tableIds, Cancellation cancellation) {
    WriteBuffer buffer = state.getBuffer();
    if (buffer.getSize() == 0) {
      return Promise.done();
    }
    Schema schema = getCurrent();
    return retryReads(
            () ->
                state
                    .getExpander()
                    .expandIf(schema, cancellation, cascades -> cascades.reachesAny(tableIds)),
            cancellation)
        .map(
            unit -> {
              for (int tableId : List.copyOf(buffer.getTombstoneTableIds())) {
                if (tableIds.contains(tableId)) {
                  new BufferConverter(buffer, schema.getTable(tableId)).replaceTombstones();
                }
              }
              return unit;
            });
  }

  @Override
  public void setCatalog(
      Catalog catalog, Set<Integer> tableIds, Map<Integer, Integer> baseIdsByTableId) {
    Schema previous = state.getBuffer().getSize() == 0 ? null : getCurrent();
    current = null;
    stagedCatalog = catalog;
    changedTableIds = tableIds;
    getCopySources().setTables(baseIdsByTableId, this::isWritableByOthers, hasRepeatableSnapshot());
    FillHistory history = getCopySources().getFillHistory();
    if (!history.listTables().isEmpty()) {
      history.recordCatalog(getCurrent());
    }
    if (previous == null) {
      return;
    }
    state.getBuffer().recordDroppedTables(getCurrent());
    for (TableSchema table : getCurrent().getTables()) {
      if (state.getBuffer().mayHaveChanges(table.getId())) {
        new BufferConverter(state.getBuffer(), table)
            .convertRows(previous.findTable(table.getId()), state.getGateway().loop().getRandom());
      }
    }
  }

  @Override
  public void setCommitCatalog(Catalog catalog, Consumer<CommitRequest> commitDecision) {
    commitSchema = compileCatalog(catalog, changedTableIds);
    decision = commitDecision;
  }

  @Override
  public Promise<Unit> awaitCascades(StatementSettings settings) {
    return new CascadeWait(state.getGateway(), settings).awaitCascades(cascadeRootKeys);
  }

  @Override
  public Promise<Unit> exemptEarlierWrites(int foreignKeyId, StatementSettings settings) {
    state.getBuffer().exemptStatements(foreignKeyId);
    return checkBuffer(
        settings,
        scope -> EarlierReferences.lockParents(scope, scope.schema().getEdge(foreignKeyId)));
  }

  @Override
  public Promise<Unit> runDeferredChecks(int foreignKeyId, StatementSettings settings) {
    return checkBuffer(settings, scope -> EarlierReferences.runDeferredChecks(scope, foreignKeyId));
  }

  @Override
  public void replaceKey(ReplacedKey key) {
    state.setTiming(state.getTiming().withReplacedKey(key.oldId(), key.newId()));
  }

  @Override
  public Promise<List<Row>> confirmOrphans(
      Edge edge, List<Row> children, Cancellation cancellation) {
    WriteScope scope = state.createWriteScope(getCurrent(), cancellation);
    var orphans = new ArrayList<Row>();
    return retryReads(
            () ->
                new OrphanSearch(scope, scope).confirmOrphans(edge, children).map(orphans::addAll),
            cancellation)
        .map(_ -> orphans);
  }

  @Override
  public Promise<Unit> checkWrittenRows(Cancellation cancellation) {
    WriteScope scope = state.createWriteScope(getCurrent(), cancellation);
    return retryReads(() -> new OutdatedChangeCheck(scope).checkAllKeys(), cancellation);
  }

  @Override
  public Promise<Unit> runValidation(Supplier<Promise<Unit>> validation) {
    validating = true;
    return Promise.start(validation).andFinally(() -> validating = false);
  }

  @Override
  public SortedMap<Integer, SourceChange> describeCopySources() {
    var changesByTableId = new TreeMap<Integer, SourceChange>();
    boolean writesNewTable =
        changedTableIds.stream()
            .anyMatch(
                id -> !getCopySources().isTracked(id) && state.getBuffer().mayHaveChanges(id));
    for (int tableId : getCopySources().listSourceIds()) {
      boolean hasOutdatedCopy = getCopySources().hasOutdatedExport(tableId, writesNewTable);
      changesByTableId.put(tableId, hasOutdatedCopy ? SourceChange.INSERTS : SourceChange.NONE);
    }
    if (changesByTableId.isEmpty()) {
      return changesByTableId;
    }
    for (RowChange change : state.getBuffer().listChanges()) {
      if (getCopySources().isTracked(change.tableId())) {
        Table table = getBaseTable(change);
        changesByTableId.computeIfPresent(table.id(), (_, earlier) -> change.addTo(earlier, table));
      }
    }
    return changesByTableId;
  }

  @Override
  public Promise<Unit> checkCopySource(int tableId, Cancellation cancellation) {
    TableSchema table = requireNonNull(base).getTable(tableId);
    return retryReads(
        () -> getCopySources().checkTable(table, createReaderFactory(cancellation)), cancellation);
  }

  @Override
  public SortedSet<Integer> listWrittenTableIds() {
    return state.getBuffer().listChangedTableIds();
  }

  @Override
  public Set<Integer> listRepointedTableIds() {
    var tableIds = new TreeSet<Integer>();
    for (RowChange change : state.getBuffer().listChanges()) {
      Row oldRow = change.base();
      Row row = change.row();
      TableSchema parent = requireNonNull(base).findTable(change.tableId());
      if (oldRow != null && parent != null) {
        parent.getChildEdges().stream()
            .filter(edge -> edge.getForeignKey().isDeferrable())
            .filter(edge -> row == null || Edges.changesReferencedValues(edge, oldRow, row))
            .forEach(edge -> tableIds.add(edge.getChild().getId()));
      }
    }
    tableIds.retainAll(changedTableIds);
    return tableIds;
  }

  @Override
  public boolean holdsRowLocks() {
    return state.getLockMark() > 0;
  }

  @Override
  public boolean hasRepeatableSnapshot() {
    Snapshot snapshot = state.getRepeatableSnapshot();
    return snapshot != null && snapshot.hasNoUncertaintyInterval();
  }

  /** Runs {@code check} as a statement, unless the buffer is empty. */
  private Promise<Unit> checkBuffer(
      StatementSettings settings, Function<WriteScope, Promise<Unit>> check) {
    return state.getBuffer().getSize() == 0
        ? Promise.done()
        : new StatementRun<>(
                state,
                CompletionMode.IN_BLOCK,
                settings,
                _ -> check.apply(state.createWriteScope(getCurrent(), settings.cancellation())))
            .execute();
  }

  private Function<@Nullable Snapshot, KeyReader> createReaderFactory(Cancellation cancellation) {
    return snapshot ->
        new KeyReader(
            state.getGateway(),
            selectSchema(CompletionMode.IN_BLOCK),
            snapshot,
            state.createCancellationCheck(cancellation));
  }

  private boolean retainsCatalog() {
    Snapshot snapshot = state.getRepeatableSnapshot();
    return snapshot != null && snapshot.retainsCatalog();
  }

  private Schema getCurrent() {
    if (current == null) {
      current = compileCatalog(requireNonNull(stagedCatalog), Set.of());
    }
    return current;
  }

  private boolean isWritableByOthers(int tableId) {
    TableSchema published = state.getGateway().getLatestSchema().findTable(tableId);
    return published != null && published.getTable().state() == ElementState.PUBLIC;
  }

  /** Repeats {@code operation}, which is not a statement, while a partition asks for that. */
  private <T> Promise<Unit> retryReads(Supplier<Promise<T>> operation, Cancellation cancellation) {
    var retries = new RetrySchedule(state.getGateway());
    return Promise.repeatWhile(
        () -> {
          cancellation.throwIfCancelled();
          long version = selectSchema(CompletionMode.IN_BLOCK).getVersion();
          return Promise.start(operation)
              .handle(
                  _ -> Promise.of(false),
                  failure -> {
                    if (!(failure instanceof RetryException retry)) {
                      return Promise.failed(failure);
                    }
                    return retry.getReason() == RetryException.Reason.WRITE_CONFLICT
                        ? Promise.failed(retry.toSqlException())
                        : retries.awaitRetry(retry, version).map(_ -> true);
                  });
        });
  }

  private Schema compileCatalog(Catalog catalog, Set<Integer> netEffectTableIds) {
    return state.getGateway().getLatestSchema().compileCatalog(catalog, netEffectTableIds);
  }
}
