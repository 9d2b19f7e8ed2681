package io.kindb.transaction.execution;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.RowProjection;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.PendingDeleteKey;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.RowCursor;
import io.kindb.transaction.RowReads;
import io.kindb.transaction.ScanRange;
import io.kindb.transaction.TargetFilter;
import io.kindb.transaction.TermSearch;
import io.kindb.transaction.UnlockedReads;
import io.kindb.transaction.ValueCursor;
import io.kindb.transaction.buffer.CallerWrites;
import io.kindb.transaction.buffer.RowReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The reads of one {@link StatementAttempt}, and the state of the snapshot that serves them. */
final class StatementReads implements RowReads {
  /**
   * The catalog and the number of the transaction's writing statements when a snapshot was pinned.
   */
  record PinnedView(Schema schema, int statementCount, Set<Integer> expandedTableIds) {}

  private final StatementAttempt attempt;
  private final TransactionState state;
  private final Schema schema;
  private final Cancellation cancellation;
  private final Snapshot snapshot;
  private final KeyReader keys;
  private RowReader reader;
  private int earlierStatementCount;
  private final List<TableSchema> readTables = new ArrayList<>(1);
  private @Nullable PinnedView pinnedView;
  private @Nullable CallerWrites callerWrites;

  /** Whether the body has read rows other than for ON CONFLICT, which the commit verifies. */
  private boolean hasQueried;

  /** The tables of {@link #expandEarlierCascades}. */
  private Set<Integer> expandedTableIds;

  /** Null unless the statement is an UPDATE or DELETE under READ COMMITTED. */
  private @Nullable TargetSnapshot targetSnapshot;

  private Set<UnlockedReads.TableColumnId> unlockedColumns = Set.of();

  StatementReads(
      StatementAttempt attempt,
      Snapshot snapshot,
      @Nullable PinnedView pinnedView,
      @Nullable TargetSnapshot targetSnapshot) {
    this.attempt = attempt;
    this.snapshot = snapshot;
    this.pinnedView = pinnedView;
    this.targetSnapshot = targetSnapshot;
    state = attempt.state;
    schema = attempt.schema;
    cancellation = attempt.settings.cancellation();
    expandedTableIds = pinnedView == null ? Set.of() : pinnedView.expandedTableIds;
    keys =
        new KeyReader(
            state.getGateway(), schema, snapshot, state.createCancellationCheck(cancellation));
    keys.startRecording();
    earlierStatementCount =
        pinnedView != null ? pinnedView.statementCount : state.getBuffer().getStatementCount();
    reader = new RowReader(keys, state.getBuffer(), earlierStatementCount);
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
  public RowCursor searchRows(TermSearch search) {
    hasQueried = true;
    return RowCursor.defer(
        prepareRead(search.table(), search.index()).map(_ -> reader.openCursor(search)));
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
    return new PendingDeleteKeyCursor(attempt.getSchema(), databaseId, keys, reader)::fetchKeys;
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
    state.recordTargetSelection();
    return (rows, isComplete) ->
        targetSnapshot == null
            ? List.of()
            : targetSnapshot.listSkippedIndexes(
                table, rows, isJoined, isComplete, schema, snapshot.getTimestamp());
  }

  @Override
  public boolean readsEarlierCatalog() {
    return targetSnapshot != null
        && targetSnapshot.isFixedAt(snapshot.getTimestamp())
        && targetSnapshot.precedesVersion(schema);
  }

  @Override
  public void allowUncertainScans() {
    if (state.getRepeatableSnapshot() == null) {
      keys.setUncertainScansAllowed(true);
    }
  }

  @Override
  public void limitTables(List<TableSchema> tables) {
    snapshot.limitTables(tables);
  }

  @Override
  public void forbidUncertainScans() {
    keys.setUncertainScansAllowed(false);
  }

  @Override
  public Promise<Unit> requireGlobalSnapshot() {
    return keys.requireGlobalTimestamp();
  }

  @Override
  public Promise<Unit> pinSnapshot(List<TableSchema> tables) {
    return keys.pinSnapshot()
        .then(_ -> expandEarlierCascades(tables))
        .then(_ -> attempt.confirmCatalog())
        .map(
            unit -> {
              pinnedView = new PinnedView(schema, earlierStatementCount, expandedTableIds);
              return unit;
            });
  }

  @Override
  public Promise<Unit> beginStreaming(List<TableSchema> tables) {
    return keys.pinSnapshot()
        .then(_ -> expandEarlierCascades(tables))
        .then(_ -> attempt.disableRetry());
  }

  /** A body that reads further rows after {@link RowAccess#disableRetry} has a global snapshot. */
  Promise<Unit> validateReads() {
    return hasQueried && !attempt.isRetryDisabled() ? keys.validateReads() : Promise.done();
  }

  @Nullable PinnedView findPinnedView() {
    return pinnedView;
  }

  @Nullable TargetSnapshot findTargetSnapshot() {
    return targetSnapshot;
  }

  /** Must precede all reads of a nested statement. */
  void setCallerWrites(@Nullable CallerWrites callerWrites) {
    this.callerWrites = callerWrites;
    reader.setCallerWrites(callerWrites);
  }

  /**
   * Makes a nested query see only the first {@code count} statements. It must precede all reads.
   */
  void limitStatements(int count) {
    earlierStatementCount = count;
    reader = new RowReader(keys, state.getBuffer(), count);
    callerWrites = null;
  }

  @Nullable CallerWrites findCallerWrites() {
    return callerWrites;
  }

  KeyReader getKeyReader() {
    return keys;
  }

  Promise<Unit> prepareRead(TableSchema table) {
    return prepareRead(table, null);
  }

  private Promise<Unit> prepareRead(TableSchema table, @Nullable IndexSchema index) {
    if (targetSnapshot != null
        && readsEarlierCatalog()
        && !(targetSnapshot.canRead(table, index) && targetSnapshot.hasColumns(unlockedColumns))) {
      return Promise.failed(keys.restartWithGlobalTimestamp());
    }
    if (!snapshot.admitTable(table)) {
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

  /** The transaction's own DDL discards the buffered rows of a table that it drops or replaces. */
  void checkReadTables() {
    Schema staged = state.getTransactionSchema().findStagedSchema();
    if (staged != null) {
      readTables.forEach(table -> SchemaAdoption.requireSameStorage(table, staged));
    }
  }

  RowReader getRowReader() {
    return reader;
  }

  Snapshot getSnapshot() {
    return snapshot;
  }

  /** Returns how many of the transaction's writing statements the reads see. */
  int getEarlierStatementCount() {
    return earlierStatementCount;
  }

  boolean hasReadTable() {
    return !readTables.isEmpty();
  }
}
