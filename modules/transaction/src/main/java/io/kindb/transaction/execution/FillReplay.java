package io.kindb.transaction.execution;

import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.Parallel;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.RowCursor;
import io.kindb.transaction.RowToLock;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.WaitPolicy;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowReader;
import io.kindb.transaction.execution.FillHistory.TableFills;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives all fills of a block the results that they would have had at one snapshot. Each transaction
 * of another session then precedes or follows the whole block. It runs only at COMMIT, when all
 * statements of the block are known.
 *
 * <p>Every fill has read the same version of a row that no other session has written between the
 * first read of its table and that snapshot. For any other row, the fills are evaluated again in
 * their order, and a different result is stored.
 *
 * <p>The snapshot is that of the last fill. A new one replaces it if that fill has locked rows, if
 * it has become unreadable, or if a result is invalid, as after the delete of its parent.
 */
final class FillReplay {
  private static final int MAX_ATTEMPT_COUNT = 3;

  private final TransactionState state;
  private final CopySources sources;
  private final StatementSettings settings;
  private final Function<@Nullable Snapshot, KeyReader> readerFactory;
  private boolean hasStoredRows;

  /** {@code readerFactory} reads at a snapshot or, for null, the newest rows. */
  FillReplay(
      TransactionState state,
      StatementSettings settings,
      Function<@Nullable Snapshot, KeyReader> readerFactory) {
    this.state = state;
    this.settings = settings;
    this.readerFactory = readerFactory;
    sources = state.getTransactionSchema().getCopySources();
  }

  /** A replay that exceeds the size limit before it has changed any row is omitted. */
  Promise<Unit> execute() {
    int bufferSize = state.getBuffer().getSize();
    return runAttempt(1)
        .recover(
            failure ->
                failure instanceof SqlException error
                        && error.getSqlState() == SqlState.PROGRAM_LIMIT_EXCEEDED
                        && !hasStoredRows
                        && state.getBuffer().getSize() == bufferSize
                    ? Promise.done()
                    : Promise.failed(failure));
  }

  private Promise<Unit> runAttempt(int attemptNumber) {
    return new StatementRun<>(state, CompletionMode.IN_BLOCK, settings, this::replayTables)
        .execute()
        .map(
            unit -> {
              sources.getFillHistory().recordReplayEnd();
              return unit;
            })
        .recover(
            failure -> {
              if (!(failure instanceof SqlException error) || !dependsOnSnapshot(error)) {
                return Promise.failed(failure);
              }
              return attemptNumber < MAX_ATTEMPT_COUNT && !sources.getFillHistory().exceedsLimits()
                  ? runAttempt(attemptNumber + 1)
                  : Promise.failed(convertError(error));
            });
  }

  /** The classes 22 and 23 are the data exceptions and the constraint violations. */
  private static boolean dependsOnSnapshot(SqlException error) {
    String code = error.getSqlState().getCode();
    return error.getSqlState() == SqlState.SERIALIZATION_FAILURE
        || code.startsWith("22")
        || code.startsWith("23");
  }

  private static SqlException convertError(SqlException error) {
    return error.getSqlState() == SqlState.SERIALIZATION_FAILURE
        ? error
        : new SqlException(
                SqlState.SERIALIZATION_FAILURE,
                "could not fill a row that another session wrote during this transaction")
            .withField(SqlException.Field.DETAIL, String.valueOf(error.getMessage()));
  }

  private Promise<Unit> replayTables(RowAccess statement) {
    Snapshot snapshot =
        Objects.requireNonNullElseGet(
            sources.getFillHistory().takeLastSnapshot(), () -> new Snapshot(state.getGateway()));
    return Promise.start(() -> readerFactory.apply(snapshot).pinSnapshot())
        .then(
            _ ->
                runInOrder(
                    sources.getFillHistory().listTables().stream()
                        .filter(fills -> sources.wasReadBefore(fills.tableId, snapshot))
                        .toList(),
                    fills -> new TableReplay(statement, fills).replayScope(snapshot)))
        .andFinally(snapshot::close);
  }

  private static <T> Promise<Unit> runInOrder(List<T> items, Function<T, Promise<Unit>> action) {
    return Parallel.map(items, 1, action).map(_ -> Unit.VALUE);
  }

  private final class TableReplay {
    private final RowAccess statement;
    private final TableFills fills;
    private final TableSchema table;
    private final List<FillHistory.ReplayStep> steps;
    private final Consumer<@Nullable Object[]> validator;

    /** The assigned columns that the block has not dropped. */
    private final BitSet columnIds = new BitSet();

    TableReplay(RowAccess statement, TableFills fills) {
      this.statement = statement;
      this.fills = fills;
      table = statement.getSchema().getTable(fills.tableId);
      steps = fills.listReplaySteps(table);
      validator = state.getErrors().createRowValidator(table.getTable());
      IntStream.range(0, table.getTable().columns().size())
          .filter(id -> isVisible(id) && fills.assignsColumn(id))
          .forEach(columnIds::set);
    }

    Promise<Unit> replayScope(Snapshot snapshot) {
      if (steps.isEmpty()) {
        return Promise.done();
      }
      List<byte[]> rowKeys = fills.scope.listKeys();
      KeyReader keys = readerFactory.apply(snapshot);
      var reader = new RowReader(keys, state.getBuffer(), 0);
      return runInOrder(
              fills.scope.listRanges(table), range -> replayScan(reader.openCursor(range)))
          .then(
              _ ->
                  TableScan.visitVersions(
                      keys,
                      table,
                      rowKeys,
                      rows -> replayRows(rows.stream().filter(Objects::nonNull).toList())));
    }

    private Promise<Unit> replayScan(RowCursor cursor) {
      return Promise.repeatWhile(
          () -> cursor.fetchRows().then(page -> replayRows(page).map(_ -> !page.isEmpty())));
    }

    private Promise<Unit> replayRows(List<Row> page) {
      List<Row> rows =
          page.stream()
              .filter(row -> sources.includesConcurrentWrite(table.getId(), row))
              .filter(row -> !statement.isWrittenByStatement(row))
              .toList();
      if (rows.isEmpty()) {
        return Promise.done();
      }
      List<@Nullable Object[]> results = rows.stream().map(this::createUnfilledValues).toList();
      return runInOrder(steps, step -> runStep(step, results))
          .then(_ -> storeDifferences(rows, results));
    }

    private Promise<Unit> runStep(FillHistory.ReplayStep step, List<@Nullable Object[]> rows) {
      return step.formula()
          .applyToRows(rows, statement, settings.cancellation())
          .map(
              unit -> {
                step.checkedDefinitions()
                    .forEach(
                        definition ->
                            rows.forEach(state.getErrors().createRowValidator(definition)));
                return unit;
              });
    }

    private @Nullable Object[] createUnfilledValues(Row row) {
      @Nullable Object[] values = row.values().clone();
      fills.initialValuesById.forEach(
          (id, value) -> values[id] = columnIds.get(id) || !isVisible(id) ? value : values[id]);
      return values;
    }

    /** The snapshot lacks the last fill, so {@code results} are compared with the newest rows. */
    private Promise<Unit> storeDifferences(List<Row> rows, List<@Nullable Object[]> results) {
      int[] visitedCount = {0};
      return TableScan.visitVersions(
          readerFactory.apply(null),
          table,
          rows.stream().map(Row::key).toList(),
          versions -> {
            var targets = new ArrayList<Row>();
            var values = new ArrayList<@Nullable Object[]>();
            for (Row storedVersion : versions) {
              int index = visitedCount[0]++;
              RowChange change = state.getBuffer().findChange(rows.get(index).key());
              Row version = change == null ? storedVersion : change.row();
              if (version != null
                  && version.isSameRow(rows.get(index))
                  && hasDifference(version, results.get(index))) {
                targets.add(version);
                values.add(mergeValues(version, results.get(index)));
              }
            }
            return targets.isEmpty() ? Promise.done() : writeRows(targets, values);
          });
    }

    private boolean hasDifference(Row row, @Nullable Object[] result) {
      return columnIds.stream().anyMatch(id -> !Objects.deepEquals(row.values()[id], result[id]));
    }

    private @Nullable Object[] mergeValues(Row row, @Nullable Object[] result) {
      @Nullable Object[] values = row.values().clone();
      columnIds.stream().forEach(id -> values[id] = result[id]);
      validator.accept(values);
      return values;
    }

    private Promise<Unit> writeRows(List<Row> rows, List<@Nullable Object[]> values) {
      // A later attempt must find these rows even if they have left the range of an index.
      rows.forEach(row -> fills.scope.addKey(row.key()));
      if (!state.getTransactionSchema().canStoreColumns(table, columnIds::get)) {
        return bufferRows(rows, values, IntStream.range(0, rows.size()).boxed().toList());
      }
      hasStoredRows = true;
      return new StoredColumnFill(
              state, statement, table, columnIds::get, false, settings.cancellation())
          .writeRows(rows, values, /* readsMore= */ true)
          .then(declined -> bufferRows(rows, values, declined.stream().boxed().toList()));
    }

    /** Locks and updates the {@code rows} at {@code indexes}, as an ordinary UPDATE does. */
    private Promise<Unit> bufferRows(
        List<Row> rows, List<@Nullable Object[]> values, List<Integer> indexes) {
      if (indexes.isEmpty()) {
        return Promise.done();
      }
      List<RowToLock> targets =
          indexes.stream()
              .map(index -> RowToLock.forUpdate(table, rows.get(index), values.get(index)))
              .toList();
      return statement
          .lockRows(targets, WaitPolicy.WAIT)
          .map(
              versions -> {
                for (int position = 0; position < indexes.size(); position++) {
                  int index = indexes.get(position);
                  Row version = versions.get(position);
                  if (version != null && version.isSameRow(rows.get(index))) {
                    statement.updateRow(table, version, mergeValues(version, values.get(index)));
                  }
                }
                return Unit.VALUE;
              });
    }

    private boolean isVisible(int columnId) {
      return table.getTable().columns().get(columnId).isVisible();
    }
  }
}
