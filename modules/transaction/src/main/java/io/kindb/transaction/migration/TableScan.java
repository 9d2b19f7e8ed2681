package io.kindb.transaction.migration;

import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.read.KeyCursor;
import io.kindb.kvclient.read.KeyRange;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.kvclient.read.KeyValue;
import io.kindb.partition.protocol.StoredRow;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.RowCursor;
import io.kindb.transaction.ScanRange;
import io.kindb.transaction.buffer.RowReader;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Scans a table. A {@link KeyReader} has only the stored rows, without the buffered changes. */
public final class TableScan {
  private TableScan() {}

  /**
   * Passes each page of rows, as the statement sees them at a global snapshot, to {@code visitor}.
   */
  static <T> Promise<Unit> visitRowPages(
      RowAccess rows, TableSchema table, Function<List<Row>, Promise<T>> visitor) {
    return rows.getReads()
        .requireGlobalSnapshot()
        .then(
            _ -> {
              RowCursor cursor = rows.getReads().scanRows(ScanRange.forTable(table));
              return Promise.repeatWhile(
                  () ->
                      cursor
                          .fetchRows()
                          .then(page -> visitor.apply(page).map(_ -> !page.isEmpty())));
            });
  }

  static Promise<Long> countRows(KeyReader keys, int tableId) {
    return visitPages(keys, tableId, _ -> Promise.done());
  }

  /** Passes each row to {@code visitor}, and yields the row count. */
  public static Promise<Long> visitRows(KeyReader keys, TableSchema table, Consumer<Row> visitor) {
    return visitPages(keys, table.getId(), page -> visitItems(keys, table, page, visitor));
  }

  private static Promise<Long> visitPages(
      KeyReader keys, int tableId, Function<List<KeyValue>, Promise<Unit>> visitor) {
    KeyRange range =
        KeyRange.forPrefix(Keys.createRelationPrefix(KeyCodec.ANY_PARTITION, tableId), 0);
    KeyCursor cursor = KeyCursor.open(keys, range, false);
    long[] rowCount = {0};
    return Promise.repeatWhile(
            () ->
                cursor
                    .fetchKeys(KeyCursor.MAX_PAGE_SIZE)
                    .then(
                        page -> {
                          rowCount[0] += page.size();
                          return visitor.apply(page).map(_ -> !page.isEmpty());
                        }))
        .map(_ -> rowCount[0]);
  }

  /** Large rows do not come with their page, and are read a few at a time. */
  private static Promise<Unit> visitItems(
      KeyReader keys, TableSchema table, List<KeyValue> items, Consumer<Row> visitor) {
    int[] visitedCount = {0};
    Function<List<StoredRow>, Boolean> batchVisitor =
        rows -> {
          for (StoredRow row : rows) {
            byte[] key = items.get(visitedCount[0]++).key();
            if (row.value() != null) {
              visitor.accept(table.getRowCodec().decodeRow(key, row.value()));
            }
          }
          return visitedCount[0] < items.size();
        };
    return Promise.repeatWhile(
        () ->
            RowReader.fetchFirstRows(
                    keys, items.subList(visitedCount[0], items.size()), UnaryOperator.identity())
                .map(batchVisitor));
  }
}
