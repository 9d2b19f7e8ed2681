package io.kindb.bench.differential;

import io.kindb.bench.comparison.ResultRow;
import io.kindb.bench.comparison.TestConnection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The sorted rows of every table of a case. */
record Contents(SortedMap<String, List<ResultRow>> rowsByTable) {

  static Contents readFrom(TestConnection connection, SchemaSpec schema) throws SQLException {
    var rowsByTable = new TreeMap<String, List<ResultRow>>();
    for (TableSpec table : schema.tables()) {
      rowsByTable.put(table.name(), connection.queryRows("SELECT * FROM " + table.name()));
    }
    return new Contents(rowsByTable);
  }

  List<ResultRow> getRows(String tableName) {
    return rowsByTable.getOrDefault(tableName, List.of());
  }

  /** Describes, for each table, the rows that {@code other} lacks or has less often. */
  String describeRowsMissingFrom(Contents other) {
    var missing = new TreeMap<String, List<ResultRow>>();
    rowsByTable.forEach(
        (tableName, rows) -> {
          var remaining = new ArrayList<>(rows);
          other.getRows(tableName).forEach(remaining::remove);
          if (!remaining.isEmpty()) {
            missing.put(tableName, remaining);
          }
        });
    return missing.toString();
  }
}
