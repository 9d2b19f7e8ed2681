package io.kindb.bench.history.client;

import io.kindb.bench.history.model.DeleteAction;
import io.kindb.bench.history.model.HistoryTable;
import io.kindb.bench.history.model.KeyLayout;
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
      session.executeStatement("DROP TABLE IF EXISTS " + Rule.PROBE_TABLE);
      for (KeyLayout layout : KeyLayout.values()) {
        String tableNames =
            Stream.of(HistoryTable.values())
                .map(layout::getTableName)
                .collect(Collectors.joining(", "));
        session.executeStatement("DROP TABLE IF EXISTS " + tableNames);
        for (HistoryTable table : HistoryTable.values()) {
          session.executeStatement(formatCreateTable(layout, table));
        }
      }
      session.executeStatement(
          "CREATE TABLE " + Rule.PROBE_TABLE + " (id bigint PRIMARY KEY, marker integer)");
      for (Rule rule : Rule.values()) {
        session.executeStatement(rule.formatChange(0));
      }
      for (String sql : MutexClient.formatSetup()) {
        session.executeStatement(sql);
      }
    }
  }

  /** A CASCADE reference is NOT NULL, which the range deletion of a subtree requires. */
  private static String formatCreateTable(KeyLayout layout, HistoryTable table) {
    boolean hasFixedReference = table.getParent() != null && table != HistoryTable.LINKS;
    DeleteAction action = table.getAction(DeleteAction.SET_NULL);
    return """
        CREATE TABLE %s (
          tenant_id bigint, id bigint, unique_id bigint, parent_id bigint %s, balance bigint DEFAULT 0, %s%s)
        """
        .formatted(
            layout.getTableName(table),
            action == DeleteAction.CASCADE ? "NOT NULL" : "",
            layout.formatKeys(table),
            hasFixedReference ? ", " + layout.formatForeignKey(table, action) : "");
  }
}
