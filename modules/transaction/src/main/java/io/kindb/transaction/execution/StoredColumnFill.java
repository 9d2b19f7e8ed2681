package io.kindb.transaction.execution;

import io.kindb.catalog.Edge;
import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.LockTarget;
import io.kindb.kvclient.Parallel;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.lock.LockSettings;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.ColumnFill;
import io.kindb.transaction.CommitGuard;
import io.kindb.transaction.IsolationLevel;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.RowToLock;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.WaitPolicy;
import io.kindb.transaction.constraint.DeletedAncestorCheck;
import io.kindb.transaction.constraint.Edges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link ColumnFill} in batches. Each batch is a transaction of its own under the
 * published catalog, like any other writer's. It changes the assigned columns of each row's newest
 * version, so the result is that of the UPDATE followed by the concurrent writes.
 *
 * <p>It declines the rows that the block has written or locked, and those that violate a published
 * constraint or are locked for too long. The block's own checks and deadlock detection then decide.
 */
final class StoredColumnFill implements ColumnFill {
  private static final int BATCH_ROW_COUNT = 128;

  // The concurrent batches fit the write buffers of the smallest supported node together.
  private static final int MAX_BATCH_BYTES = 512 << 10;
  private static final int CONCURRENT_BATCH_COUNT = ROUND_ROW_COUNT / BATCH_ROW_COUNT;

  private static final long CASCADE_WAIT_MILLIS = 60_000;
  private static final LockSettings LOCK_SETTINGS = new LockSettings(0, 2_000, 1_000);

  /** A row as the statement read it, its index in the call, and its new values. */
  private record Assignment(int index, Row row, @Nullable Object[] values) {}

  private final TransactionState state;
  private final RowAccess statement;
  private final TableSchema table;
  private final int[] columnIds;
  private final boolean returnsRows;
  private final StatementSettings settings;

  StoredColumnFill(
      TransactionState state,
      RowAccess statement,
      TableSchema table,
      IntPredicate isAssigned,
      boolean returnsRows,
      Cancellation cancellation) {
    this.returnsRows = returnsRows;
    this.state = state;
    this.statement = statement;
    this.table = table;
    columnIds = IntStream.range(0, table.getTable().columns().size()).filter(isAssigned).toArray();
    settings =
        new StatementSettings(
            CASCADE_WAIT_MILLIS,
            statement.getSchema().getVersion(),
            LOCK_SETTINGS,
            CommitGuard.NONE,
            state.getTimeZone(),
            cancellation,
            _ -> {},
            null);
  }

  /** A statement that writes while it reads needs a snapshot that cannot restart. */
  @Override
  public Promise<BitSet> writeRows(
      List<Row> rows, List<@Nullable Object[]> values, boolean readsMore) {
    var declined = new BitSet();
    var stored = new ArrayList<Assignment>();
    for (int index = 0; index < rows.size(); index++) {
      getSources().recordUpdate(table.getId(), rows.get(index));
      if (isHeldByBlock(rows.get(index))) {
        declined.set(index);
      } else {
        stored.add(new Assignment(index, rows.get(index), values.get(index)));
      }
    }
    if (stored.isEmpty()) {
      return Promise.of(declined);
    }
    stored.sort(Comparator.comparing(assignment -> assignment.row.key(), Bytes.ORDER));
    List<List<Assignment>> batches = splitIntoBatches(stored);
    return (readsMore || returnsRows
            ? statement.beginStreaming(List.of())
            : statement.disableRetry())
        .then(
            _ -> Parallel.map(batches, CONCURRENT_BATCH_COUNT, batch -> commitBatch(batch, false)))
        .map(
            remainders -> {
              remainders.forEach(
                  remainder -> remainder.forEach(assignment -> declined.set(assignment.index)));
              return declined;
            });
  }

  private List<List<Assignment>> splitIntoBatches(List<Assignment> assignments) {
    var batches = new ArrayList<List<Assignment>>();
    for (int end = 0; end < assignments.size(); ) {
      int start = end;
      int maxEnd = Math.min(assignments.size(), start + BATCH_ROW_COUNT);
      for (long byteCount = 0; end < maxEnd && byteCount < MAX_BATCH_BYTES; end++) {
        byteCount += estimateWrittenBytes(assignments.get(end));
      }
      batches.add(assignments.subList(start, end));
    }
    return batches;
  }

  /** Assumes that each index has an entry as long as the row, or as the limit allows. */
  private long estimateWrittenBytes(Assignment assignment) {
    long rowBytes = HeapSizes.estimateRowBytes(assignment.values);
    long entryBytes = assignment.row.key().length + Math.min(rowBytes, Keys.MAX_COLUMNS_LENGTH);
    return rowBytes + table.getIndexes().size() * entryBytes;
  }

  private boolean isHeldByBlock(Row row) {
    return state.getBuffer().findChange(row.key()) != null
        || state.getLocks().isHeld(new LockTarget(row.key(), RowLockMode.SHARE));
  }

  /**
   * Yields the assignments that are declined.
   *
   * @param parentWasMissing whether an earlier attempt found no parent for some value. A concurrent
   *     delete may have removed it, together with the row or with the reference that the value was
   *     computed from. So this attempt waits for cascades, and declines the rows that have changed.
   */
  private Promise<List<Assignment>> commitBatch(List<Assignment> batch, boolean parentWasMissing) {
    var batchState = new TransactionState(state.getResources(), IsolationLevel.READ_COMMITTED);
    batchState.getTransactionSchema().joinBlock(settings.minCatalogVersion(), getSources());
    return new StatementRun<>(
            batchState,
            CompletionMode.AUTOCOMMIT,
            settings,
            rows -> updateBatch(batchState, rows, batch, parentWasMissing))
        .execute()
        .andFinally(batchState::close)
        .recover(failure -> handleFailure(batch, parentWasMissing, failure));
  }

  /**
   * A batch whose outcome is unknown must end up written, or its values could be computed twice.
   */
  private Promise<List<Assignment>> handleFailure(
      List<Assignment> batch, boolean parentWasMissing, RuntimeException failure) {
    if (!(failure instanceof SqlException error)) {
      return Promise.failed(failure);
    }
    return switch (error.getSqlState()) {
      case STATEMENT_COMPLETION_UNKNOWN ->
          commitBatch(batch, false)
              .then(
                  declined ->
                      declined.isEmpty()
                          ? Promise.of(declined)
                          : Promise.failed(
                              new RetryException(RetryException.Reason.WRITE_CONFLICT)
                                  .toSqlException()));
      case FOREIGN_KEY_VIOLATION ->
          parentWasMissing
              ? Promise.of(batch)
              : awaitParentCascades(batch).then(_ -> commitBatch(batch, true));
      // The published CHECK may compute in a type that the block has widened.
      case NUMERIC_VALUE_OUT_OF_RANGE,
          NOT_NULL_VIOLATION,
          CHECK_VIOLATION,
          UNIQUE_VIOLATION,
          LOCK_NOT_AVAILABLE ->
          Promise.of(batch);
      default -> Promise.failed(failure);
    };
  }

  private Promise<Unit> awaitParentCascades(List<Assignment> batch) {
    var parentKeys = new TreeSet<byte[]>(Bytes.ORDER);
    for (Edge edge : table.getParentEdges()) {
      for (Assignment assignment :
          edge.getForeignKey().referencesPrimaryKey() ? batch : List.<Assignment>of()) {
        byte[] parentKey =
            Edges.computeParentKey(
                edge,
                table.updateRow(assignment.row, assignment.values, assignment.row.keyStamp()));
        if (parentKey != null) {
          parentKeys.add(parentKey);
        }
      }
    }
    return new CascadeWait(state.getGateway(), settings).awaitCascades(List.copyOf(parentKeys));
  }

  private Promise<List<Assignment>> updateBatch(
      TransactionState batchState,
      RowAccess rows,
      List<Assignment> batch,
      boolean parentWasMissing) {
    TableSchema published = rows.getSchema().getTable(table.getId());
    KeyCodec keyCodec = table.getPrimaryKeyCodec();
    return rows.getRows(
            published,
            batch.stream()
                .map(assignment -> keyCodec.extractValues(assignment.row.values()))
                .toList())
        .then(
            found -> {
              List<Row> current = found.stream().filter(Objects::nonNull).toList();
              Promise<Unit> live =
                  parentWasMissing
                      ? new DeletedAncestorCheck(
                              batchState.createWriteScope(
                                  rows.getSchema(), settings.cancellation()))
                          .requireLiveAncestors(published, current)
                      : Promise.done();
              return live.then(_ -> lockIfRequired(rows, published, current));
            })
        .map(newest -> updateRows(rows, published, batch, newest, parentWasMissing));
  }

  /** Yields the newest versions of those of {@code current} that still exist. */
  private static Promise<List<Row>> lockIfRequired(
      RowAccess rows, TableSchema published, List<Row> current) {
    if (!rows.locksWrites() || current.isEmpty()) {
      return Promise.of(current);
    }
    return rows.lockRows(
            current.stream().map(row -> new RowToLock(published, row, RowLockMode.UPDATE)).toList(),
            WaitPolicy.WAIT)
        .map(newest -> newest.stream().filter(Objects::nonNull).toList());
  }

  /** A row that has been deleted meanwhile counts as updated before that. */
  private List<Assignment> updateRows(
      RowAccess rows,
      TableSchema published,
      List<Assignment> batch,
      List<Row> newest,
      boolean declinesChangedRows) {
    var rowsByKey = new TreeMap<byte[], Row>(Bytes.ORDER);
    newest.forEach(row -> rowsByKey.put(row.key(), row));
    Consumer<@Nullable Object[]> validator =
        state.getErrors().createRowValidator(published.getTable());
    var declined = new ArrayList<Assignment>();
    for (Assignment assignment : batch) {
      Row row = rowsByKey.get(assignment.row.key());
      if (row == null || row.creationStamp() != assignment.row.creationStamp()) {
        continue;
      }
      if (declinesChangedRows && row.version() != assignment.row.version()) {
        declined.add(assignment);
      } else {
        getSources().recordRow(table.getId(), row);
        @Nullable Object[] values = row.values().clone();
        Arrays.stream(columnIds).forEach(id -> values[id] = assignment.values[id]);
        validator.accept(values);
        rows.updateRow(published, row, values);
      }
    }
    return declined;
  }

  private CopySources getSources() {
    return state.getTransactionSchema().getCopySources();
  }
}
