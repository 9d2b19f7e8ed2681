package io.kindb.transaction.execution;

import static io.kindb.runtime.Invariants.checkLocalInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.catalog.ElementState;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.RowPatch;
import io.kindb.catalog.RowProjection;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.LockTarget;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.lock.LockSettings;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.ConflictToLock;
import io.kindb.transaction.PendingDeleteKey;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.RowCursor;
import io.kindb.transaction.RowToLock;
import io.kindb.transaction.ScanRange;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.TargetFilter;
import io.kindb.transaction.UnlockedReads;
import io.kindb.transaction.ValueCursor;
import io.kindb.transaction.WaitPolicy;
import io.kindb.transaction.buffer.RowReader;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.constraint.DeletedAncestorCheck;
import io.kindb.transaction.constraint.Edges;
import io.kindb.transaction.constraint.InsertPlan;
import io.kindb.transaction.constraint.WriteScope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One run of a statement's body: its reads at one snapshot, and the writes that it asks for. */
final class StatementAttempt implements RowAccess {

  /**
   * The catalog and the number of the transaction's writing statements when a snapshot was pinned.
   */
  record PinnedView(Schema schema, int statementCount, Set<Integer> expandedTableIds) {}

  private final TransactionState state;
  private final Schema schema;

  /** {@code schema}, without scans of the indexes that a fixed snapshot lacks. */
  private final Schema planSchema;

  private final Cancellation cancellation;
  private final LockSettings lockSettings;
  private final AttemptMode.Access access;
  private final Snapshot snapshot;
  private final KeyReader keys;
  private final RowReader reader;

  private final int earlierStatementCount;
  private final List<TableSchema> readTables = new ArrayList<>(1);
  private StatementWrites writes;
  private Schema writeSchema;
  private @Nullable ConflictFinder conflictFinder;
  private Write.@Nullable PatchRow patch;
  private @Nullable StatementLocks locks;
  private @Nullable PinnedView pinnedView;
  private @Nullable Promise<Unit> confirmation;
  private @Nullable LatestSchemaRequests latestSchemaRequests;
  private boolean lockWaitsEnded;
  private boolean patchAccepted;
  private boolean schemaUsed;
  private boolean retryDisabled;
  private boolean wasSuspended;

  /** Whether the body has read rows other than for ON CONFLICT, which the commit verifies. */
  private boolean hasQueried;

  /** The tables of {@link #expandEarlierCascades}. */
  private Set<Integer> expandedTableIds;

  /** Whether the first read was {@link #getRowToLock} of the target, so no other row selects it. */
  private boolean locksFirstRead;

  /** Null unless the statement is an UPDATE or DELETE under READ COMMITTED. */
  private @Nullable TargetSnapshot targetSnapshot;

  private Set<UnlockedReads.TableColumnId> unlockedColumns = Set.of();

  StatementAttempt(
      TransactionState state,
      Schema schema,
      Snapshot snapshot,
      StatementSettings settings,
      AttemptMode.Access access,
      @Nullable PinnedView pinnedView,
      @Nullable TargetSnapshot targetSnapshot) {
    this.targetSnapshot = targetSnapshot;
    this.pinnedView = pinnedView;
    expandedTableIds = pinnedView == null ? Set.of() : pinnedView.expandedTableIds;
    this.state = state;
    this.schema = schema;
    planSchema =
        targetSnapshot == null
            ? schema
            : targetSnapshot.selectPlanSchema(schema, snapshot.getTimestamp());
    this.snapshot = snapshot;
    cancellation = settings.cancellation();
    lockSettings = settings.lockSettings();
    this.access = access;
    keys =
        new KeyReader(
            state.getGateway(), schema, snapshot, state.createCancellationCheck(cancellation));
    keys.startRecording();
    earlierStatementCount =
        pinnedView != null ? pinnedView.statementCount : state.getBuffer().getStatementCount();
    reader = new RowReader(keys, state.getBuffer(), earlierStatementCount);
    writes = new StatementWrites(state.getBuffer(), this::createInsertPlan);
    writeSchema = schema;
  }

  @Override
  public Schema getSchema() {
    schemaUsed = true;
    return planSchema;
  }

  @Override
  public Promise<List<@Nullable Row>> getRows(
      TableSchema table, List<@Nullable Object[]> keyValues) {
    return readRows(table, keyValues, rowKeys -> reader.getRows(table, rowKeys));
  }

  @Override
  public Promise<List<@Nullable Row>> getFirstRows(
      TableSchema table, List<@Nullable Object[]> keyValues) {
    return readRows(table, keyValues, rowKeys -> reader.getFirstRows(table, rowKeys));
  }

  private Promise<List<@Nullable Row>> readRows(
      TableSchema table,
      List<@Nullable Object[]> keyValues,
      Function<List<byte @Nullable []>, Promise<List<@Nullable Row>>> lookup) {
    hasQueried = true;
    var rowKeys = new ArrayList<byte @Nullable []>(keyValues.size());
    for (@Nullable Object[] values : keyValues) {
      byte[] key = table.getPrimaryKeyCodec().encodePrefix(values);
      // No row has a longer key, and the requests would carry it without a reservation.
      rowKeys.add(
          key == null || key.length > Keys.HEADER_LENGTH + Keys.MAX_COLUMNS_LENGTH ? null : key);
    }
    return prepareRead(table).then(_ -> lookup.apply(rowKeys));
  }

  @Override
  public RowCursor scanRows(ScanRange range) {
    hasQueried = true;
    return RowCursor.defer(
        prepareRead(range.table(), range.index()).map(_ -> reader.openCursor(range)));
  }

  @Override
  public ValueCursor scanValues(ScanRange range, RowProjection projection) {
    hasQueried = true;

    Promise<ValueCursor> cursor =
        prepareRead(range.table(), range.index())
            .map(_ -> reader.openValueCursor(range, projection));
    return ValueCursor.of(
        () -> cursor.then(ValueCursor::fetchValues), () -> cursor.getValue().getHeldBytes());
  }

  @Override
  public Supplier<Promise<List<PendingDeleteKey>>> scanPendingDeleteKeys(int databaseId) {
    return new PendingDeleteKeyCursor(getSchema(), databaseId, keys, reader)::fetchKeys;
  }

  @Override
  public Promise<List<@Nullable Row>> findConflicts(
      TableSchema table,
      @Nullable IndexSchema uniqueIndex,
      List<@Nullable Object[]> rowValues,
      boolean keysOnly) {
    if (conflictFinder == null) {
      WriteScope scope = state.createConflictScope(schema, table, cancellation);
      conflictFinder =
          new ConflictFinder(
              state.getRepeatableSnapshot() == null ? reader : scope.createRowReader(),
              writes,
              new DeletedAncestorCheck(scope),
              keysOnly);
      state.recordConflictLookup();
    }
    ConflictFinder finder = conflictFinder;
    return prepareRead(table).then(_ -> finder.findConflicts(table, uniqueIndex, rowValues));
  }

  @Override
  public boolean isWrittenByStatement(Row row) {
    return writes.isWritten(row.key());
  }

  @Override
  public void insertRow(TableSchema table, @Nullable Object[] values, boolean limitsRowSize) {
    RandomGenerator random = state.getGateway().loop().getRandom();
    writes.addWrite(
        limitsRowSize
            ? RowWrite.createPut(table, null, values, random)
            : RowWrite.createInsertOfAnySize(table, values, random));
  }

  @Override
  public void updateRow(TableSchema table, Row row, @Nullable Object[] values) {
    writes.addWrite(RowWrite.createPut(table, row, values, state.getGateway().loop().getRandom()));
  }

  @Override
  public void backfillRow(
      TableSchema table, Row row, @Nullable Object[] values, long backfillStamp) {
    writes.addWrite(
        RowWrite.createPut(table, row, values, state.getGateway().loop().getRandom())
            .withBackfillStamp(backfillStamp));
  }

  @Override
  public void deleteRow(TableSchema table, Row row) {
    writes.addWrite(new RowWrite.Delete(table, row));
  }

  @Override
  public Promise<Boolean> deleteByKey(TableSchema table, @Nullable Object[] keyValues) {
    byte[] key = table.getPrimaryKeyCodec().encodePrefix(keyValues);
    if (key == null || writes.isWritten(key)) {
      return Promise.of(false);
    }
    if (!locksWrites()
        && !retryDisabled
        && !Edges.needsRowForProbe(table)
        && !Edges.needsExpansion(table, state.getTiming())) {
      writes.addWrite(new RowWrite.BlindDelete(table, key));
      return Promise.of(true);
    }
    Promise<List<@Nullable Row>> read =
        !locksWrites()
            ? getRows(table, List.<Object[]>of(keyValues))
            : getRowToLock(table, keyValues, RowLockMode.DELETE)
                .then(
                    rows -> {
                      Row row = rows.getFirst();
                      return row == null
                          ? Promise.of(rows)
                          : lockRows(
                              List.of(new RowToLock(table, row, RowLockMode.DELETE)),
                              WaitPolicy.WAIT);
                    });
    return read.map(
        rows -> {
          Row row = rows.getFirst();
          if (row == null || !Arrays.equals(row.key(), key) || writes.isWritten(key)) {
            return false;
          }
          deleteRow(table, row);
          return true;
        });
  }

  @Override
  public boolean offerPatch(TableSchema table, @Nullable Object[] keyValues, RowPatch rowPatch) {
    checkLocalInvariant(
        patch == null, "tableId=%d gets the second patch of one attempt", table.getId());
    patch =
        new Write.PatchRow(
            requireNonNull(table.getPrimaryKeyCodec().encodePrefix(keyValues)), rowPatch);
    patchAccepted = !locksWrites() && !retryDisabled;
    return patchAccepted;
  }

  @Override
  public boolean locksWrites() {
    return access != AttemptMode.Access.OPTIMISTIC;
  }

  @Override
  public void checkWritable(TableSchema table) {
    state.checkLockable(table);
  }

  @Override
  public void beginModification(UnlockedReads unlockedReads) {
    unlockedColumns = unlockedReads.columns();
    if (targetSnapshot == null && state.getRepeatableSnapshot() == null) {
      targetSnapshot = new TargetSnapshot(state, unlockedReads.hasRelations());
    }
    if (targetSnapshot != null) {
      targetSnapshot.checkUnlockedReads(snapshot.getTimestamp());
    }
  }

  @Override
  public TargetFilter createTargetFilter(TableSchema table, boolean isJoined) {
    return (rows, isComplete) ->
        targetSnapshot == null
            ? List.of()
            : targetSnapshot.listSkippedIndexes(
                table, rows, isJoined, isComplete, schema, snapshot.getTimestamp());
  }

  @Override
  public Promise<List<@Nullable Row>> lockRows(List<RowToLock> rows, WaitPolicy policy) {
    return validateReads().then(_ -> lockValidatedRows(rows, policy));
  }

  private Promise<List<@Nullable Row>> lockValidatedRows(List<RowToLock> rows, WaitPolicy policy) {
    rows.forEach(row -> state.checkLockable(row.table()));
    List<RowToLock> targets =
        sharesPatchLock()
            ? rows.stream()
                .map(row -> new RowToLock(row.table(), row.row(), RowLockMode.PATCH))
                .toList()
            : rows;
    if (targetSnapshot != null) {
      return lockForModification(targetSnapshot, targets, policy);
    }
    Promise<List<@Nullable Row>> locked =
        requestLocks(
            rows,
            current -> current.lockRows(targets, policy, state.getRepeatableSnapshot() != null));
    return hasPinnedPlan() ? locked.map(versions -> checkColumns(rows, versions)) : locked;
  }

  private Promise<List<@Nullable Row>> lockForModification(
      TargetSnapshot selection, List<RowToLock> rows, WaitPolicy policy) {
    if (readsEarlierCatalog()
        && rows.stream()
            .map(RowToLock::table)
            .distinct()
            .anyMatch(table -> selection.hasReplacedRows(table, schema))) {
      throw keys.restartWithGlobalTimestamp();
    }
    // A refused request would count as a wait, and restrict the next attempt to these targets.
    if (locks == null && !retryDisabled && hasAlteredTable(rows)) {
      throw new RetryException(RetryException.Reason.STALE_CATALOG);
    }
    selection.recordLockRequest(rows, schema, snapshot.getTimestamp());
    return (policy == WaitPolicy.WAIT && !canWait(selection)
            ? getLocks().tryLockRows(rows, this::restartBeforeWait)
            : getLocks().lockRows(rows, policy, /* repeatable= */ false))
        .map(
            versions -> {
              selection.recordVersions(rows, versions);
              return versions;
            });
  }

  /** Returns whether this node knows a catalog version that alters a table of {@code rows}. */
  private boolean hasAlteredTable(List<RowToLock> rows) {
    Schema latest = state.getGateway().getLatestSchema();
    return latest.getVersion() > schema.getVersion()
        && state.getTransactionSchema().followsLatestVersion()
        && rows.stream()
            .map(RowToLock::table)
            .distinct()
            .anyMatch(table -> SchemaAdoption.isAltered(table, schema, latest));
  }

  /** Returns whether the attempt's targets are recorded, and can be found again after a wait. */
  private boolean canWait(TargetSnapshot selection) {
    return retryDisabled
        || (locksWrites()
            && (locksFirstRead
                || snapshot.hasNoUncertaintyInterval()
                || !selection.needsGlobalSnapshot()));
  }

  private <T> Promise<T> restartBeforeWait() {
    requireLocking();
    return state
        .releaseStatementLocks(0)
        .then(_ -> Promise.failed(keys.restartWithGlobalTimestamp()));
  }

  @Override
  public boolean readsEarlierCatalog() {
    return targetSnapshot != null
        && targetSnapshot.isFixedAt(snapshot.getTimestamp())
        && targetSnapshot.precedesVersion(schema);
  }

  @Override
  public Promise<List<Boolean>> findSkippedRows(List<RowToLock> rows) {
    return requestLocks(
        rows, current -> current.findSkippedRows(rows, state.getRepeatableSnapshot() != null));
  }

  @Override
  public Promise<List<@Nullable Row>> readUnlockedVersions(List<RowToLock> rows) {
    if (state.getTransactionSchema().isStaging() || state.getRepeatableSnapshot() != null) {
      return Promise.of(rows.stream().<@Nullable Row>map(RowToLock::row).toList());
    }
    Promise<List<@Nullable Row>> read =
        requestLocks(rows, current -> current.readUnlockedVersions(rows));
    return hasPinnedPlan() ? read.map(versions -> checkColumns(rows, versions)) : read;
  }

  @Override
  public Promise<List<@Nullable Row>> getRowToLock(
      TableSchema table, @Nullable Object[] keyValues, RowLockMode mode) {
    byte[] key = table.getPrimaryKeyCodec().encodePrefix(keyValues);
    locksFirstRead = readTables.isEmpty() && !mode.isReadLock();
    // In a read-only table, lockRows waits if the row exists. A row that selects the targets of a
    // write is read at their snapshot.
    if (key == null
        || table.getTable().state() == ElementState.READ_ONLY
        || (targetSnapshot != null && mode.isReadLock())) {
      return getRows(table, List.<Object[]>of(keyValues));
    }
    state.checkLockable(table);
    RowLockMode triedMode = sharesPatchLock() ? RowLockMode.PATCH : mode;
    var target = new LockTarget(key, triedMode);
    return prepareRead(table)
        .then(
            _ ->
                !getLocks().canLockOnRead(target)
                    ? reader.getRows(table, List.of(key))
                    : getLocks()
                        .readAndTryLock(target)
                        .map(
                            result -> {
                              keys.recordConfirmation();
                              byte[] value = result.value();
                              return Collections.singletonList(
                                  value == null ? null : table.getRowCodec().decodeRow(key, value));
                            }))
        .map(
            rows -> {
              Row row = rows.getFirst();
              return Collections.singletonList(row == null ? null : state.skipReplacement(row));
            });
  }

  @Override
  public Promise<Unit> lockConflicts(List<ConflictToLock> conflicts) {
    List<RowToLock> rows = conflicts.stream().map(ConflictToLock::row).toList();
    Snapshot repeatable = state.getRepeatableSnapshot();
    long maxVersion = repeatable == null ? Long.MAX_VALUE : repeatable.getTimestamp();
    return validateReads()
        .then(_ -> getLocks().lockConflicts(conflicts, requireNonNull(conflictFinder)))
        .map(versions -> requireNonNull(conflictFinder).replaceHolders(rows, versions, maxVersion));
  }

  @Override
  public Promise<Unit> beginStreaming(List<TableSchema> tables) {
    return keys.pinSnapshot().then(_ -> expandEarlierCascades(tables)).then(_ -> disableRetry());
  }

  @Override
  public Promise<Unit> suspendLocking() {
    return disableRetry()
        .map(
            unit -> {
              state.retainLocks();
              locks = null;
              wasSuspended = true;
              return unit;
            });
  }

  @Override
  public Promise<Unit> awaitWriteMemory() {
    return state.getBuffer().awaitBatchMemory(cancellation::throwIfCancelled);
  }

  @Override
  public void allowUncertainScans() {
    if (state.getRepeatableSnapshot() == null) {
      keys.setUncertainScansAllowed(true);
    }
  }

  @Override
  public void forbidUncertainScans() {
    keys.setUncertainScansAllowed(false);
  }

  @Override
  public Promise<Unit> pinSnapshot(List<TableSchema> tables) {
    return keys.pinSnapshot()
        .then(_ -> expandEarlierCascades(tables))
        .then(_ -> confirmCatalog())
        .map(
            unit -> {
              pinnedView = new PinnedView(schema, earlierStatementCount, expandedTableIds);
              return unit;
            });
  }

  @Override
  public <T> Promise<T> interruptOnCancel(Promise<T> wait) {
    return state.getGateway().router().interruptOnCancel(wait, keys::throwIfCancelled);
  }

  @Override
  public <T> Promise<T> sendVersionedRequest(Function<Schema, Promise<T>> request) {
    return retryDisabled
        ? getLatestSchemaRequests().sendRequest(getSchema(), request)
        : request.apply(getSchema());
  }

  @Override
  public void requireLocking() {
    if (!locksWrites()) {
      throw new RetryException(RetryException.Reason.WRITE_CONFLICT);
    }
  }

  @Override
  public Promise<Unit> requireGlobalSnapshot() {
    return keys.requireGlobalTimestamp();
  }

  @Override
  public Promise<Snapshot> copyGlobalSnapshot() {
    return requireGlobalSnapshot().map(_ -> snapshot.createCopy());
  }

  @Override
  public Promise<Unit> confirmCatalog() {
    if (confirmation == null) {
      confirmation = keys.isVersionConfirmed() ? Promise.done() : keys.confirmVersion();
    }
    return confirmation;
  }

  @Override
  public Promise<Unit> disableRetry() {
    return validateReads()
        .then(_ -> confirmCatalog())
        .map(
            unit -> {
              retryDisabled = true;
              return unit;
            });
  }

  /** A body that reads further rows after {@link #disableRetry} has a global snapshot. */
  Promise<Unit> validateReads() {
    return hasQueried && !retryDisabled ? keys.validateReads() : Promise.done();
  }

  @Nullable PinnedView findPinnedView() {
    return pinnedView;
  }

  @Nullable TargetSnapshot findTargetSnapshot() {
    return targetSnapshot;
  }

  KeyReader getKeyReader() {
    return keys;
  }

  StatementWrites getWrites() {
    return writes;
  }

  /** Moves the writes of the finished body to {@code newSchema}, or throws SQLSTATE 40001. */
  void moveWrites(Schema newSchema) {
    if (newSchema.getVersion() == writeSchema.getVersion()) {
      return;
    }
    WriteScope scope =
        WriteScope.createReadOnly(
            state.getGateway(), newSchema, null, state.getErrors(), cancellation);
    List<RowWrite> moved =
        SchemaAdoption.moveStatementWrites(writeSchema, writes.getWrites(), scope);
    writes = new StatementWrites(state.getBuffer(), _ -> null);
    moved.forEach(writes::addWrite);
    writeSchema = newSchema;
  }

  /** Returns the patch that the partition is to evaluate in place of the body's write, or null. */
  Write.@Nullable PatchRow findPatchToCommit() {
    return patchAccepted || (sharesPatchLock() && !writes.isEmpty()) ? patch : null;
  }

  Promise<StatementAttempt> finishBody() {
    endLockWaits();
    if (hasPinnedPlan()) {
      checkReadTables();
    }
    return locks == null
        ? Promise.of(this)
        : locks
            .finishBody(key -> writes.isWritten(key) || writes.findNewRow(key) != null)
            .map(_ -> this);
  }

  boolean hasLockRequest() {
    return locks != null;
  }

  /** Returns whether a partition has accepted the catalog version on a request for locks. */
  boolean hasLockResponse() {
    return locks != null && locks.hasResponse();
  }

  /** Stops the lock requests of reads that the body has abandoned. */
  void endLockWaits() {
    lockWaitsEnded = true;
  }

  long getCatalogVersion() {
    return schema.getVersion();
  }

  boolean isRetryDisabled() {
    return retryDisabled;
  }

  @Override
  public boolean needsConfirmation() {
    return schemaUsed && !keys.isVersionConfirmed();
  }

  /** Returns whether ON CONFLICT found {@code key} free. */
  boolean assumedAbsent(byte[] key) {
    return conflictFinder != null && conflictFinder.wasAbsent(key);
  }

  /** Returns whether the writes would be the same whatever rows a cascade has removed since. */
  boolean hasOnlyPlainInserts() {
    return patch == null && writes.hasOnlyInserts() && !keys.isVersionConfirmed();
  }

  private @Nullable InsertPlan createInsertPlan(TableSchema table) {
    return !locksWrites() && InsertPlan.supportsTable(schema, table, state.getResources().chains())
        ? new InsertPlan(schema, table)
        : null;
  }

  private Promise<Unit> prepareRead(TableSchema table) {
    return prepareRead(table, null);
  }

  private Promise<Unit> prepareRead(TableSchema table, @Nullable IndexSchema index) {
    if (targetSnapshot != null
        && readsEarlierCatalog()
        && !(targetSnapshot.canRead(table, index) && targetSnapshot.hasColumns(unlockedColumns))) {
      return Promise.failed(keys.restartWithGlobalTimestamp());
    }
    if (!readTables.contains(table)) {
      readTables.add(table);
    }
    if (pinnedView != null && !pinnedView.schema.equals(schema)) {
      SchemaAdoption.checkUnchanged(table, pinnedView.schema);
    }

    if (!expandedTableIds.contains(table.getId())) {
      return state.prepareRead(schema, table, cancellation);
    }
    state.getTransactionSchema().checkReadable(schema, table);
    return state.getExpander().awaitStableBuffer();
  }

  /**
   * Expands the transaction's cascades into {@code tables} before the body is first suspended. A
   * later expansion could be rolled back during a scan, or need a newer catalog than the body has.
   */
  private Promise<Unit> expandEarlierCascades(List<TableSchema> tables) {
    if (tables.isEmpty() || !expandedTableIds.isEmpty()) {
      return Promise.done();
    }
    return state
        .getExpander()
        .expandIf(schema, cancellation, cascades -> tables.stream().anyMatch(cascades::affectsRead))
        .map(
            unit -> {
              expandedTableIds =
                  tables.stream().map(TableSchema::getId).collect(Collectors.toSet());
              return unit;
            });
  }

  private boolean sharesPatchLock() {
    return patch != null && access == AttemptMode.Access.SHARED_PATCH;
  }

  private <T> Promise<T> requestLocks(
      List<RowToLock> rows, Function<StatementLocks, Promise<T>> request) {
    return hasPinnedPlan()
        ? getLatestSchemaRequests()
            .sendRequest(
                latest -> prepareLocks(rows, latest).then(_ -> request.apply(createLocks(latest))))
        : request.apply(getLocks());
  }

  /**
   * A portal's body keeps its plan and snapshot, and only its locks follow later catalog versions.
   */
  private boolean hasPinnedPlan() {
    return wasSuspended || pinnedView != null;
  }

  private Promise<Unit> prepareLocks(List<RowToLock> rows, Schema latest) {

    checkReadTables();
    List<TableSchema> tables =
        rows.stream()
            .map(RowToLock::table)
            .distinct()
            .map(table -> SchemaAdoption.requireSameStorage(table, latest))
            .toList();
    tables.forEach(state::checkLockable);
    return expandCascades(tables, latest);
  }

  /** Makes the rows that the transaction's later cascades reach count as written by it. */
  private Promise<Unit> expandCascades(List<TableSchema> tables, Schema latest) {
    state.getTransactionSchema().adoptSchema(latest);
    return state
        .getExpander()
        .expandIf(
            latest, cancellation, cascades -> tables.stream().anyMatch(cascades::affectsRead));
  }

  /** The transaction's own DDL discards the buffered rows of a table that it drops or replaces. */
  private void checkReadTables() {
    Schema staged = state.getTransactionSchema().findStagedSchema();
    if (staged != null) {
      readTables.forEach(table -> SchemaAdoption.requireSameStorage(table, staged));
    }
  }

  /**
   * Returns {@code versions}, unless the body's plan cannot read one that is newer than its row.
   */
  private List<@Nullable Row> checkColumns(List<RowToLock> rows, List<@Nullable Row> versions) {
    for (int index = 0; index < rows.size(); index++) {
      Row version = versions.get(index);
      if (version != null && version.version() != rows.get(index).row().version()) {
        SchemaAdoption.checkColumnsKept(
            rows.get(index).table(), version, getLatestSchemaRequests().selectSchema());
      }
    }
    return versions;
  }

  private LatestSchemaRequests getLatestSchemaRequests() {
    if (latestSchemaRequests == null) {
      latestSchemaRequests = new LatestSchemaRequests(state, lockSettings, this::checkRunning);
    }
    return latestSchemaRequests;
  }

  private StatementLocks getLocks() {
    if (locks == null) {
      locks = createLocks(schema);
      if (keys.isVersionConfirmed()) {
        locks.recordConfirmation();
      }
    }
    return locks;
  }

  private StatementLocks createLocks(Schema lockSchema) {
    return new StatementLocks(
        state, lockSchema, this::checkRunning, snapshot, earlierStatementCount);
  }

  private void checkRunning() {
    keys.throwIfCancelled();
    if (lockWaitsEnded) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the statement has ended");
    }
  }
}
