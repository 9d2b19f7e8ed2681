package io.kindb.bench.history.client;

import io.kindb.bench.history.model.DeleteAction;
import io.kindb.bench.history.model.HistoryTable;
import io.kindb.bench.history.model.Rule;
import io.kindb.bench.jdbc.Database;
import io.kindb.bench.jdbc.Session;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The DDL of the workload's tables. */
final class HistorySchema {
  private HistorySchema() {}

  /** Replaces the tables with empty ones, at version 0 of every rule. */
  static void recreateTables(Database database) throws SQLException {
    try (var session = new Session(database, 0)) {
      String tableNames =
          Stream.of(HistoryTable.values())
              .map(HistoryTable::getSqlName)
              .collect(Collectors.joining(", "));
      session.executeStatement("DROP TABLE IF EXISTS " + Rule.PROBE_TABLE + ", " + tableNames);
      for (HistoryTable table : HistoryTable.values()) {
        session.executeStatement(
            "CREATE TABLE %s (id bigint PRIMARY KEY, parent_id bigint %s, balance bigint DEFAULT 0)"
                .formatted(table.getSqlName(), formatReference(table)));
      }
      session.executeStatement(
          "CREATE TABLE " + Rule.PROBE_TABLE + " (id bigint PRIMARY KEY, marker integer)");
      for (Rule rule : Rule.values()) {
        session.executeStatement(rule.formatChange(0));
      }
    }
  }

  private static String formatReference(HistoryTable table) {
    HistoryTable parent = table.getParent();
    if (parent == null || table == HistoryTable.LINKS) {
      return "";
    }
    return "REFERENCES "
        + parent.getSqlName()
        + " "
        + table.getAction(DeleteAction.getLinkAction(0)).formatSql();
  }
}
