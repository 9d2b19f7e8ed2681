package io.kindb.bench.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The sorted rows of every table of a case. */
record Contents(SortedMap<String, List<ResultRow>> rowsByTable) {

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
