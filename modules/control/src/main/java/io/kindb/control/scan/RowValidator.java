package io.kindb.control.scan;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.control.plan.Work;
import io.kindb.control.scan.ScanTask.Cursor;
import io.kindb.partition.protocol.PartitionResponse.Page;
import io.kindb.runtime.Promise;
import io.kindb.transaction.RowEvaluator;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks NOT NULL, CHECK, MATCH FULL and the size of entries after SET NULL on existing rows. */
final class RowValidator implements PageProcessor {
  private final PartitionAccess access;
  private final TableSchema table;
  private final Consumer<Row> rowCheck;
  private final int checkCount;

  RowValidator(
      PartitionAccess access, TableSchema table, Work.ValidateRows work, RowEvaluator evaluator) {
    this.access = access;
    this.table = table;
    checkCount = work.checks().size();
    rowCheck = createZonedRowCheck(table, work, evaluator);
  }

  /** As {@link #createRowCheck}, in the time zone of {@code work}. */
  static Consumer<Row> createZonedRowCheck(
      TableSchema table, Work.ValidateRows work, RowEvaluator evaluator) {
    String timeZoneId = work.timeZoneId();
    return createRowCheck(
        table,
        work,
        timeZoneId == null ? evaluator : evaluator.withTimeZone(ZoneId.of(timeZoneId)));
  }

  /** Returns a function that throws if a row of {@code schema} violates {@code work}. */
  static Consumer<Row> createRowCheck(
      TableSchema schema, Work.ValidateRows work, RowEvaluator evaluator) {
    Table table = schema.getTable();
    var violations = new Violations(table, evaluator);
    List<Predicate<@Nullable Object[]>> checkPredicates =
        work.checks().stream().map(check -> evaluator.compileCheck(table, check)).toList();
    return row -> {
      for (int columnId : work.notNullColumnIds()) {
        if (row.values()[columnId] == null) {
          throw violations.createNullValueError(columnId, row.values());
        }
      }
      for (int index = 0; index < checkPredicates.size(); index++) {
        if (!checkPredicates.get(index).test(row.values())) {
          throw violations.createCheckError(work.checks().get(index).name(), row);
        }
      }
      for (ForeignKey key : work.matchFullKeys()) {
        long nullCount =
            key.childColumnIds().stream().filter(id -> row.values()[id] == null).count();
        if (nullCount > 0 && nullCount < key.childColumnIds().size()) {
          throw violations.createPartialNullError(key.name(), row);
        }
      }
      for (IndexSchema index : schema.getIndexes()) {
        if (index.getIndex().state().isWritable()) {
          index.checkSizeAfterSetNull(row.values());
        }
      }
    };
  }

  @Override
  public Promise<Optional<Cursor>> processPage(Cursor cursor) {
    return access
        .scanRows(table.getId(), cursor)
        .then(page -> access.evaluatePage(page, checkCount, () -> checkRows(page)));
  }

  private Optional<Cursor> checkRows(Page page) {
    for (int index = 0; index < page.keys().size(); index++) {
      rowCheck.accept(
          table
              .getRowCodec()
              .decodeRow(page.keys().get(index), requireNonNull(page.values().get(index))));
    }
    return PartitionAccess.findNextCursor(page);
  }
}
