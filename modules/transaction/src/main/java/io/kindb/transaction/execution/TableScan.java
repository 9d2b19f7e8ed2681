package io.kindb.transaction.execution;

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
import io.kindb.transaction.buffer.RowReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Scans the stored rows of a table, without the transaction's buffered changes. */
final class TableScan {
  private TableScan() {}

  static Promise<Long> countRows(KeyReader keys, int tableId) {
    return visitPages(keys, tableId, _ -> Promise.done());
  }

  /** Passes each row to {@code visitor}, and yields the row count. */
  static Promise<Long> visitRows(KeyReader keys, TableSchema table, Consumer<Row> visitor) {
    return visitBatches(
        keys,
        table,
        rows -> {
          rows.forEach(visitor);
          return Promise.done();
        });
  }

  /** As {@link #visitRows}, for a {@code visitor} that reads too. */
  static Promise<Long> visitBatches(
      KeyReader keys, TableSchema table, Function<List<Row>, Promise<Unit>> visitor) {
    return visitPages(keys, table.getId(), page -> visitItems(keys, table, page, visitor));
  }

  /**
   * Passes the rows with {@code rowKeys} to {@code visitor}, in that order and a few at a time. An
   * absent row is null.
   */
  static Promise<Unit> visitVersions(
      KeyReader keys,
      TableSchema table,
      List<byte[]> rowKeys,
      Function<List<@Nullable Row>, Promise<Unit>> visitor) {
    int[] readCount = {0};
    return Promise.repeatWhile(
        () ->
            keys.getFirstRows(
                    rowKeys.subList(
                        readCount[0],
                        Math.min(rowKeys.size(), readCount[0] + KeyCursor.MAX_PAGE_SIZE)))
                .then(
                    rows -> {
                      var batch = new ArrayList<@Nullable Row>(rows.size());
                      for (StoredRow row : rows) {
                        byte[] key = rowKeys.get(readCount[0]++);
                        byte[] value = row.value();
                        batch.add(value == null ? null : table.getRowCodec().decodeRow(key, value));
                      }
                      return visitor.apply(batch).map(_ -> readCount[0] < rowKeys.size());
                    }));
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
      KeyReader keys,
      TableSchema table,
      List<KeyValue> items,
      Function<List<Row>, Promise<Unit>> visitor) {
    int[] visitedCount = {0};
    return Promise.repeatWhile(
        () ->
            RowReader.fetchFirstRows(
                    keys, items.subList(visitedCount[0], items.size()), UnaryOperator.identity())
                .then(
                    rows -> {
                      var batch = new ArrayList<Row>(rows.size());
                      for (StoredRow row : rows) {
                        byte[] key = items.get(visitedCount[0]++).key();
                        if (row.value() != null) {
                          batch.add(table.getRowCodec().decodeRow(key, row.value()));
                        }
                      }
                      return visitor.apply(batch).map(_ -> visitedCount[0] < items.size());
                    }));
  }
}
