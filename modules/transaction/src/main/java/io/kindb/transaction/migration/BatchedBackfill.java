package io.kindb.transaction.migration;

import io.kindb.catalog.BackfillMark;
import io.kindb.catalog.Catalog;
import io.kindb.catalog.Edge;
import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.LockTarget;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.lock.LockSettings;
import io.kindb.partition.protocol.DeletePage;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.ColumnBackfill;
import io.kindb.transaction.CommitGuard;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.RowToLock;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.TableAccess;
import io.kindb.transaction.WaitPolicy;
import io.kindb.transaction.constraint.DeletedAncestorCheck;
import io.kindb.transaction.constraint.Edges;
import io.kindb.transaction.execution.CascadeWait;
import io.kindb.transaction.execution.CompletionMode;
import io.kindb.transaction.execution.StatementRun;
import io.kindb.transaction.execution.TransactionState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link ColumnBackfill} in batches. Each batch is a transaction of its own under the
 * published catalog, and passes the block's table lock. It changes the assigned columns of each
 * row's newest version.
 *
 * <p>It declines the rows that the block has written or locked, and those that violate a published
 * constraint, so that the block's own checks decide. A batch that waits too long for a lock is
 * buffered by the block, whose waits are in the deadlock graph.
 */
final class BatchedBackfill implements ColumnBackfill {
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
  private final List<Integer> columnIds;
  private final Set<Integer> timestampColumnIds;
  private final long backfillStamp;
  private final Schema batchSchema;
  private final StatementSettings settings;

  BatchedBackfill(
      TransactionState state,
      RowAccess statement,
      TableAccess.Modification update,
      long backfillStamp,
      Catalog batchCatalog,
      Cancellation cancellation) {
    this.backfillStamp = backfillStamp;
    this.state = state;
    this.statement = statement;
    table = update.table();
    timestampColumnIds = update.timestampColumnIds();
    batchSchema = statement.getSchema().compileCatalog(batchCatalog, Set.of());
    columnIds = update.listAssignedColumnIds();
    settings =
        new StatementSettings(
            CASCADE_WAIT_MILLIS,
            statement.getSchema().getVersion(),
            LOCK_SETTINGS,
            CommitGuard.NONE,
            state.getTimeZone(),
            cancellation,
            _ -> {},
            null,
            DeletePage.UNKNOWN_ROLE_ID);
  }

  @Override
  public Promise<BitSet> writeRows(List<Row> rows, List<@Nullable Object[]> values) {
    var blocked = new ArrayList<Assignment>();
    return writeBatches(rows, values, blocked)
        .then(
            declined ->
                blocked.isEmpty() ? Promise.of(declined) : bufferRows(blocked).map(_ -> declined));
  }

  private Promise<BitSet> writeBatches(
      List<Row> rows, List<@Nullable Object[]> values, List<Assignment> blocked) {
    var declined = new BitSet();
    var stored = new ArrayList<Assignment>();
    for (int index = 0; index < rows.size(); index++) {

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

    // A statement that writes while it reads cannot be run again.
    return statement
        .getReads()
        .beginStreaming(List.of())
        .then(
            _ ->
                Parallel.map(
                    batches, CONCURRENT_BATCH_COUNT, batch -> writeBatch(batch, declined, blocked)))
        .map(_ -> declined);
  }

  private Promise<Unit> writeBatch(
      List<Assignment> batch, BitSet declined, List<Assignment> blocked) {
    return commitBatch(batch, false)
        .handle(
            remainder -> {
              remainder.forEach(assignment -> declined.set(assignment.index));
              return Promise.done();
            },
            failure -> {
              if (failure instanceof SqlException error
                  && error.getSqlState() == SqlState.LOCK_NOT_AVAILABLE) {
                blocked.addAll(batch);
                return Promise.done();
              }
              return Promise.failed(failure);
            });
  }

  /** Keeps the values of the snapshot, or the statement would see part of the holder's writes. */
  private Promise<Unit> bufferRows(List<Assignment> assignments) {
    return lockIfRequired(statement, table, assignments.stream().map(Assignment::row).toList())
        .map(
            newest -> {
              updateRows(statement, table, assignments, newest, false, /* isBuffered= */ true);
              return Unit.VALUE;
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
    TransactionState batchState = state.createBatchState(batchSchema);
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
          EXCLUSION_VIOLATION ->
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
    return rows.getReads()
        .getRows(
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
                          .requireLiveAncestors(
                              published, current, RetryException.Reason.WRITE_CONFLICT)
                      : Promise.done();
              return live.then(_ -> lockIfRequired(rows, published, current));
            })
        .map(
            newest ->
                updateRows(
                    rows, published, batch, newest, parentWasMissing, /* isBuffered= */ false));
  }

  /** Yields the newest versions of those of {@code current} that still exist. */
  private static Promise<List<Row>> lockIfRequired(
      RowAccess rows, TableSchema published, List<Row> current) {
    if (!rows.locksWrites() || current.isEmpty()) {
      return Promise.of(current);
    }
    return rows.getLocks()
        .lockRows(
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
      boolean declinesChangedRows,
      boolean isBuffered) {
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
        @Nullable Object[] values = row.values().clone();
        columnIds.forEach(id -> values[id] = assignment.values[id]);
        SortedMap<Integer, Long> timestamps = selectTimestamps(assignment, row);
        if (isBuffered) {
          timestamps.forEach((id, timestamp) -> values[id] = timestamp);
          timestamps.clear();
        }
        validator.accept(values);
        rows.getWrites()
            .backfillRow(
                published,
                row,
                values,
                new BackfillMark(backfillStamp, columnIds.getFirst(), timestamps));
      }
    }
    return declined;
  }

  /** A concurrent write follows the block, so {@code newest} keeps the timestamps of that write. */
  private SortedMap<Integer, Long> selectTimestamps(Assignment assignment, Row newest) {
    var timestamps = new TreeMap<Integer, Long>();
    if (newest.version() == assignment.row.version() || newest.backfillStamp() == backfillStamp) {
      for (int columnId : timestampColumnIds) {
        if (assignment.values[columnId] instanceof Long timestamp) {
          timestamps.put(columnId, timestamp);
        }
      }
    }
    return timestamps;
  }
}
