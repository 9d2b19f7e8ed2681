package io.kindb.transaction.migration;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.ElementState;
import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.ColumnBackfill;
import io.kindb.transaction.MigrationJob;
import io.kindb.transaction.RepeatableUpdate;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.StatementBody;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.TableAccess;
import io.kindb.transaction.execution.CompletionMode;
import io.kindb.transaction.execution.StatementRun;
import io.kindb.transaction.execution.TransactionState;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an online backfill again once its block has locked the altered tables, which orders the
 * writes that it has missed before the block. The UPDATE reads the assigned columns, and the
 * block's own writes, as they were before its first run. Rows that it no longer matches are reset.
 *
 * <p>Invariant: the block has read no value of the first run, since that read would have locked the
 * table. And it does not continue after a part of a repetition, which no rollback undoes.
 */
final class BackfillRepetition {
  private final TransactionState state;
  private final MigrationJob job;
  private final CopySources sources;
  private final TableAccess.Modification update;
  private final RepeatableUpdate statement;
  private final List<Integer> columnIds;
  private final ZoneId timeZone;

  /** The number of the block's writing statements before the backfill. */
  private final int earlierStatementCount;

  /** The new values of the rows that no batch can write, by row key. */
  private final NavigableMap<byte[], @Nullable Object[]> declinedValuesByKey =
      new TreeMap<>(Bytes.ORDER);

  private long declinedBytes;
  private BooleanSupplier consistencyCheck = () -> true;

  BackfillRepetition(
      TransactionState state,
      MigrationJob job,
      CopySources sources,
      TableAccess.Modification update,
      RepeatableUpdate statement,
      int earlierStatementCount) {
    this.state = state;
    this.job = job;
    this.sources = sources;
    this.update = update;
    this.statement = statement;
    this.earlierStatementCount = earlierStatementCount;
    columnIds = update.listAssignedColumnIds();
    timeZone = state.getTimeZone();
  }

  /**
   * Returns false if a new foreign key references the values of the first run, or if the triggers
   * would run in another time zone.
   */
  boolean canExecute(StatementSettings settings) {
    TableSchema table = state.getTransactionSchema().getCurrent().findTable(update.table().getId());
    return table != null
        && (update.timestampColumnIds().isEmpty() || settings.timeZone().equals(timeZone))
        && table.getChildEdges().stream()
            .flatMap(edge -> edge.getForeignKey().parentColumnIds().stream())
            .noneMatch(columnIds::contains);
  }

  /** Throws SQLSTATE 40001 if the repetition has failed, or a rollback has undone a part of it. */
  void checkConsistency() {
    if (!consistencyCheck.getAsBoolean() && !isRolledBack()) {
      throw new SqlException(
              SqlState.SERIALIZATION_FAILURE,
              "the repeated backfill of table \"%s\" was interrupted or partly rolled back"
                  .formatted(update.table().getTable().name()))
          .withField(SqlException.Field.HINT, "Begin the transaction with LOCK TABLE.");
    }
  }

  /** The altered tables must be locked. Releases the snapshot of the first run. */
  Promise<Unit> execute(StatementSettings settings) {
    long firstStamp = sources.getBackfillStamp();
    Predicate<Row> isOutdated = sources.beginRepetition(statement.readsOnlyTargetRow());
    if (isRolledBack()) {
      return Promise.done();
    }
    consistencyCheck = () -> false;
    state.setVisibleStatementCount(earlierStatementCount);
    return runStatement(settings, rows -> updateMatchedRows(rows, isOutdated, settings))
        .then(
            _ ->
                runStatement(
                    settings, rows -> resetUnmatchedRows(rows, isOutdated, firstStamp, settings)))
        .andFinally(() -> state.setVisibleStatementCount(Integer.MAX_VALUE))
        .then(
            _ ->
                declinedValuesByKey.isEmpty()
                    ? Promise.done()
                    : runStatement(settings, this::bufferDeclinedRows))
        .map(
            unit -> {
              consistencyCheck =
                  declinedValuesByKey.isEmpty()
                      ? () -> true
                      : BackfillTimestamps.createBufferCheck(state.getBuffer());
              return unit;
            })
        .andFinally(declinedValuesByKey::clear);
  }

  /** The shared catalog keeps a column that the block has dropped, until a rollback. */
  private boolean isRolledBack() {
    return job.createBackfillCatalog().tables().stream()
        .filter(table -> table.id() == update.table().getId())
        .noneMatch(
            table -> table.columns().get(columnIds.getFirst()).state() == ElementState.WRITE_ONLY);
  }

  private Promise<Unit> runStatement(StatementSettings settings, StatementBody<Unit> body) {
    return Promise.start(
        () -> new StatementRun<>(state, CompletionMode.IN_BLOCK, settings, body).execute());
  }

  private Promise<Unit> updateMatchedRows(
      RowAccess rows, Predicate<Row> isOutdated, StatementSettings settings) {
    declinedValuesByKey.clear();
    declinedBytes = 0;
    ColumnBackfill backfill = createBackfill(rows, isOutdated, settings);
    return rows.getReads()
        .requireGlobalSnapshot()
        .then(_ -> statement.evaluateRows(rows, backfill, settings.cancellation()));
  }

  /** The rows that {@link #updateMatchedRows} has written are no longer outdated. */
  private Promise<Unit> resetUnmatchedRows(
      RowAccess rows, Predicate<Row> isOutdated, long firstStamp, StatementSettings settings) {
    TableSchema shared = compileSharedTable(rows.getSchema());
    @Nullable Object[] initialValues = shared.getRowCodec().resizeValues(new Object[0]);
    Predicate<Row> wasMatched =
        row ->
            row.backfillStamp() == firstStamp
                || state.getBuffer().findChange(row.key()) != null
                || columnIds.stream()
                    .anyMatch(id -> !Objects.deepEquals(row.values()[id], initialValues[id]));
    ColumnBackfill backfill =
        createBackfill(
            rows,
            isOutdated.and(wasMatched).and(row -> !declinedValuesByKey.containsKey(row.key())),
            settings);
    return TableScan.visitRowPages(
        rows,
        shared,
        page ->
            backfill.writeRows(
                page,
                page.stream()
                    .<@Nullable Object[]>map(row -> copyColumns(row, columnIds, initialValues))
                    .toList()));
  }

  /** Returns a backfill that skips the rows that fail {@code isSelected}, and declines none. */
  private ColumnBackfill createBackfill(
      RowAccess rows, Predicate<Row> isSelected, StatementSettings settings) {
    var batches =
        new BatchedBackfill(
            state, rows, update, sources, job.createBackfillCatalog(), settings.cancellation());
    return (targets, values) -> {
      int[] indexes =
          IntStream.range(0, targets.size())
              .filter(index -> isSelected.test(targets.get(index)))
              .toArray();
      return batches
          .writeUnblockedRows(
              IntStream.of(indexes).mapToObj(targets::get).toList(),
              IntStream.of(indexes).<@Nullable Object[]>mapToObj(values::get).toList())
          .map(
              declined -> {
                declined.stream()
                    .map(position -> indexes[position])
                    .forEach(index -> addDeclinedRow(targets.get(index), values.get(index)));
                return new BitSet();
              });
    };
  }

  private void addDeclinedRow(Row row, @Nullable Object[] values) {
    declinedValuesByKey.put(row.key(), values);
    declinedBytes += HeapSizes.estimateRowBytes(values);
    state.getBuffer().checkCapacity(0, 0, declinedBytes);
  }

  /** Reads under the shared catalog, since the indexes have the rows' old timestamps. */
  private Promise<Unit> bufferDeclinedRows(RowAccess rows) {
    TableSchema table = rows.getSchema().getTable(update.table().getId());
    Consumer<@Nullable Object[]> validator = state.getErrors().createRowValidator(table.getTable());
    List<Integer> writtenIds =
        Stream.concat(columnIds.stream(), update.timestampColumnIds().stream()).toList();
    List<@Nullable Object[]> declinedValues = new ArrayList<>(declinedValuesByKey.values());
    return rows.getReads()
        .getRows(
            compileSharedTable(rows.getSchema()),
            declinedValues.stream()
                .<@Nullable Object[]>map(table.getPrimaryKeyCodec()::extractValues)
                .toList())
        .map(
            oldRows -> {
              for (int index = 0; index < oldRows.size(); index++) {
                Row oldRow = requireNonNull(oldRows.get(index));
                @Nullable Object[] values =
                    copyColumns(oldRow, writtenIds, declinedValues.get(index));
                validator.accept(values);
                rows.getWrites().updateRow(table, oldRow, values);
              }
              return Unit.VALUE;
            });
  }

  /** Returns the values of {@code row}, with the columns {@code copiedIds} of {@code source}. */
  private static @Nullable Object[] copyColumns(
      Row row, List<Integer> copiedIds, @Nullable Object[] source) {
    @Nullable Object[] values = row.values().clone();
    copiedIds.forEach(id -> values[id] = source[id]);
    return values;
  }

  private TableSchema compileSharedTable(Schema view) {
    return view.compileCatalog(job.createBackfillCatalog(), Set.of())
        .getTable(update.table().getId());
  }
}
