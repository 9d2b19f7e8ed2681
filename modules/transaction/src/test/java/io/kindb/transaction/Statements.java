package io.kindb.transaction;

import io.kindb.catalog.Index;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;

/** Statement bodies on the tables of a {@link CatalogBuilder}. Values are numbers or null. */
final class Statements {
  private Statements() {}

  static StatementBody<Integer> insertRow(String tableName, Integer... values) {
    return insertRows(tableName, 1, _ -> values);
  }

  /** Inserts the rows that {@code rowFactory} returns for the numbers 1 to {@code rowCount}. */
  static StatementBody<Integer> insertRows(
      String tableName, int rowCount, IntFunction<Integer[]> rowFactory) {
    return rows -> {
      TableSchema table = rows.getSchema().findTable(tableName);
      for (int number = 1; number <= rowCount; number++) {
        rows.getWrites()
            .insertRow(
                table,
                Arrays.copyOf(
                    toValues(rowFactory.apply(number)), table.getTable().columns().size()));
      }
      return Promise.of(rowCount);
    };
  }

  static StatementBody<Integer> deleteRow(String tableName, int id) {
    return rows ->
        rows.getWrites()
            .deleteByKey(rows.getSchema().findTable(tableName), toValues(id))
            .map(deleted -> deleted ? 1 : 0);
  }

  static StatementBody<Integer> setColumn(
      String tableName, int id, String columnName, Integer value) {
    return updateColumn(
        tableName, List.of(id), columnName, _ -> value == null ? null : (Long) value.longValue());
  }

  static StatementBody<Integer> updateColumn(
      String tableName, List<Integer> ids, String columnName, UnaryOperator<Long> update) {
    return rows -> {
      TableSchema table = rows.getSchema().findTable(tableName);
      int columnId = table.getTable().findColumn(columnName).id();
      return rows.getReads()
          .getRows(table, ids.stream().map(Statements::toValues).toList())
          .then(found -> lockInKeyOrder(rows, table, found))
          .map(
              found -> {
                List<Row> existing = found.stream().filter(Objects::nonNull).toList();
                for (Row row : existing) {
                  Object[] values = row.values().clone();
                  values[columnId] = update.apply((Long) values[columnId]);
                  rows.getWrites().updateRow(table, row, values);
                }
                return existing.size();
              });
    };
  }

  /** Locks the rows of an update as SQL does. */
  private static Promise<List<Row>> lockInKeyOrder(
      RowAccess access, TableSchema table, List<Row> rows) {
    return !access.locksWrites()
        ? Promise.of(rows)
        : access
            .getLocks()
            .lockRows(
                rows.stream()
                    .filter(Objects::nonNull)
                    .sorted(Comparator.comparing(Row::key, Keys.LOGICAL_ORDER))
                    .map(row -> new RowToLock(table, row, RowLockMode.UPDATE))
                    .toList(),
                WaitPolicy.WAIT);
  }

  /** Inserts {@code (id, 1)}, or increments the second column if the row exists. */
  static StatementBody<Integer> upsertCounter(String tableName, int id) {
    return rows -> {
      TableSchema table = rows.getSchema().findTable(tableName);
      return rows.getWrites()
          .findConflicts(table, null, List.<Object[]>of(toValues(id, 1)), /* keysOnly= */ false)
          .map(
              conflicts -> {
                Row row = conflicts.getFirst();
                if (row == null) {
                  rows.getWrites().insertRow(table, toValues(id, 1));
                } else {
                  rows.getWrites()
                      .updateRow(
                          table, row, new Object[] {row.values()[0], (Long) row.values()[1] + 1});
                }
                return 1;
              });
    };
  }

  /** Yields the rows with these ids, each as text such as {@code [1, null]}. */
  static StatementBody<List<String>> selectRows(String tableName, List<Integer> ids) {
    return rows ->
        rows.getReads()
            .getRows(
                rows.getSchema().findTable(tableName),
                ids.stream().map(Statements::toValues).toList())
            .map(Statements::formatRows);
  }

  static StatementBody<List<String>> selectAll(String tableName) {
    return selectRange(
        schema ->
            new ScanRange(
                schema.findTable(tableName),
                null,
                new Object[0],
                null,
                null,
                ScanRange.Order.ASCENDING,
                ScanRange.ALL_ROWS));
  }

  static StatementBody<List<String>> selectRange(Function<Schema, ScanRange> rangeFactory) {
    return rows ->
        fetchAll(rows.getReads().scanRows(rangeFactory.apply(rows.getSchema())))
            .map(Statements::formatRows);
  }

  static Promise<List<Row>> fetchAll(RowCursor cursor) {
    var rows = new ArrayList<Row>();
    return Promise.repeatWhile(() -> cursor.fetchRows().map(rows::addAll)).map(_ -> rows);
  }

  static IndexSchema getIndex(TableSchema table, String columnName, Index.Kind kind) {
    return table.getIndex(CatalogBuilder.findIndex(table.getTable(), columnName, kind).id());
  }

  static Object[] toValues(Integer... numbers) {
    return Arrays.stream(numbers)
        .map(number -> number == null ? null : (Object) number.longValue())
        .toArray();
  }

  private static List<String> formatRows(List<Row> rows) {
    return rows.stream()
        .filter(Objects::nonNull)
        .map(row -> Arrays.toString(row.values()))
        .toList();
  }
}
