package io.kindb.integrity.transaction;

import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.TableSchema;
import io.kindb.integrity.Cancellation;
import io.kindb.integrity.ColumnFill;
import io.kindb.integrity.IsolationLevel;
import io.kindb.integrity.RowAccess;
import io.kindb.integrity.RowToLock;
import io.kindb.integrity.StatementSettings;
import io.kindb.integrity.WaitPolicy;
import io.kindb.integrity.constraint.DoomCheck;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.txn.Parallel;
import io.kindb.txn.lock.LockSettings;
import io.kindb.txn.lock.LockTarget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link ColumnFill} in batches. Each batch is a transaction of its own under the
 * published catalog, like any other writer's. It changes the assigned columns of each row's newest
 * version, so the result is that of the UPDATE followed by the concurrent writes.
 *
 * <p>A row that the block has written or locked stays in the block. So does a batch that violates a
 * published constraint or waits too long for a lock: the block's own checks and deadlock detection
 * then decide.
 */
final class StoredColumnFill implements ColumnFill {
  private static final int BATCH_ROW_COUNT = 128;
  private static final int BATCH_CONCURRENCY = 8;
  private static final LockSettings LOCK_SETTINGS = new LockSettings(0, 2_000, 1_000);

  /** A row as the statement read it, and its new values. */
  private record Assignment(Row row, @Nullable Object[] values) {}

  private final TransactionState state;
  private final RowAccess statement;
  private final TableSchema table;
  private final int[] columnIds;
  private final StatementSettings settings;
  private List<Assignment> pending = new ArrayList<>();

  StoredColumnFill(
      TransactionState state,
      RowAccess statement,
      TableSchema table,
      IntPredicate isAssigned,
      Cancellation cancellation) {
    this.state = state;
    this.statement = statement;
    this.table = table;
    columnIds = IntStream.range(0, table.getTable().columns().size()).filter(isAssigned).toArray();
    settings =
        new StatementSettings(
            0, statement.getSchema().getVersion(), LOCK_SETTINGS, cancellation, _ -> {});
  }

  /** A statement that writes while it reads needs a snapshot that cannot restart. */
  @Override
  public Promise<Unit> addRows(List<Row> rows, List<@Nullable Object[]> values) {
    for (int index = 0; index < rows.size(); index++) {
      pending.add(new Assignment(rows.get(index), values.get(index)));
    }
    return pending.size() < BATCH_ROW_COUNT * BATCH_CONCURRENCY
        ? Promise.done()
        : statement.beginStreaming().then(_ -> finish());
  }

  @Override
  public Promise<Unit> finish() {
    var stored = new ArrayList<Assignment>();
    var buffered = new ArrayList<Assignment>();
    pending.forEach(
        assignment -> (isHeldByBlock(assignment.row) ? buffered : stored).add(assignment));
    pending = new ArrayList<>();
    stored.sort(Comparator.comparing(assignment -> assignment.row.key(), Bytes.ORDER));
    var batches = new ArrayList<List<Assignment>>();
    for (int start = 0; start < stored.size(); start += BATCH_ROW_COUNT) {
      batches.add(stored.subList(start, Math.min(stored.size(), start + BATCH_ROW_COUNT)));
      statement.disableRetry();
    }
    return Parallel.forEach(
            batches,
            batch ->
                commitBatch(batch, false).map(committed -> committed || buffered.addAll(batch)))
        .then(
            _ ->
                updateRows(
                    statement, table, buffered, buffered.stream().map(Assignment::row).toList()));
  }

  private boolean isHeldByBlock(Row row) {
    return state.getBuffer().findChange(row.key()) != null
        || state.getLocks().isHeld(new LockTarget(row.key(), RowLockMode.SHARE));
  }

  /**
   * Yields false if the batch is left to the block.
   *
   * @param awaitsCascades whether to wait for the cascades that remove rows of the batch. One of
   *     them may have removed the parent that such a row is given.
   */
  private Promise<Boolean> commitBatch(List<Assignment> batch, boolean awaitsCascades) {
    var batchState = new TransactionState(state.getResources(), IsolationLevel.READ_COMMITTED);
    batchState.getTransactionSchema().joinBlock(settings.minCatalogVersion());
    return new StatementRun<>(
            batchState,
            StatementKind.AUTOCOMMIT,
            settings,
            rows -> updateBatch(batchState, rows, batch, awaitsCascades))
        .execute()
        .andFinally(batchState::close)
        .handle(
            _ -> {
              getSources().recordOwnCommit(batchState.getCommitTimestamp());
              return Promise.of(true);
            },
            failure -> handleFailure(batch, awaitsCascades, failure));
  }

  private Promise<Boolean> handleFailure(
      List<Assignment> batch, boolean awaitedCascades, RuntimeException failure) {
    if (!(failure instanceof SqlException error)) {
      return Promise.failed(failure);
    }
    return switch (error.getSqlState()) {
      case STATEMENT_COMPLETION_UNKNOWN -> commitBatch(batch, awaitedCascades);
      case FOREIGN_KEY_VIOLATION -> awaitedCascades ? Promise.of(false) : commitBatch(batch, true);
      case NOT_NULL_VIOLATION, CHECK_VIOLATION, UNIQUE_VIOLATION, LOCK_NOT_AVAILABLE ->
          Promise.of(false);
      default -> Promise.failed(failure);
    };
  }

  private Promise<Unit> updateBatch(
      TransactionState batchState, RowAccess rows, List<Assignment> batch, boolean awaitsCascades) {
    TableSchema published = rows.getSchema().getTable(table.getId());
    KeyCodec keyCodec = table.getPrimaryKeyCodec();
    return rows.getRows(
            published,
            batch.stream()
                .map(assignment -> keyCodec.extractValues(assignment.row.values()))
                .toList())
        .then(
            current -> {
              Promise<Unit> live =
                  awaitsCascades
                      ? new DoomCheck(
                              batchState.createWriteScope(
                                  rows.getSchema(), settings.cancellation()))
                          .requireNotDoomed(
                              published, current.stream().filter(Objects::nonNull).toList())
                      : Promise.done();
              return live.then(_ -> updateRows(rows, published, batch, current));
            });
  }

  /** Updates the newest version of each row of {@code batch} that still exists. */
  private Promise<Unit> updateRows(
      RowAccess rows,
      TableSchema target,
      List<Assignment> batch,
      List<? extends @Nullable Row> readRows) {
    var assignments = new ArrayList<Assignment>();
    var locks = new ArrayList<RowToLock>();
    for (int index = 0; index < batch.size(); index++) {
      Row row = readRows.get(index);
      if (row != null) {
        assignments.add(batch.get(index));
        locks.add(new RowToLock(target, row, RowLockMode.UPDATE));
      }
    }
    Promise<List<@Nullable Row>> newestRows =
        rows.locksWrites() && !locks.isEmpty()
            ? rows.lockRows(locks, WaitPolicy.WAIT)
            : Promise.of(locks.stream().<@Nullable Row>map(RowToLock::row).toList());
    Consumer<@Nullable Object[]> validator =
        state.getResources().node().getErrors().createRowValidator(target.getTable());
    return newestRows.map(
        newest -> {
          for (int index = 0; index < newest.size(); index++) {
            Row row = newest.get(index);
            Assignment assignment = assignments.get(index);
            if (row != null && row.creationStamp() == assignment.row.creationStamp()) {
              getSources().recordOverwrite(table.getId(), row.version());
              @Nullable Object[] values = row.values().clone();
              Arrays.stream(columnIds).forEach(id -> values[id] = assignment.values[id]);
              validator.accept(values);
              rows.updateRow(target, row, values);
            }
          }
          return Unit.VALUE;
        });
  }

  private CopySources getSources() {
    return state.getTransactionSchema().getCopySources();
  }
}
