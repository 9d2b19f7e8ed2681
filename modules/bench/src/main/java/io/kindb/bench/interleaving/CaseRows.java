package io.kindb.bench.interleaving;

import java.sql.SQLException;

/** The rows of one case on one system. Closing ends the sessions' work and deletes the rows. */
final class CaseRows implements AutoCloseable {
  private final SessionGroup sessions;
  private final TablePair tables;
  private final KeyRange keys;

  CaseRows(SessionGroup sessions, TablePair tables, KeyRange keys) throws SQLException {
    this.sessions = sessions;
    this.tables = tables;
    this.keys = keys;
    for (String sql : tables.formatInitialRows(keys)) {
      sessions.getMonitor().executeSql(sql);
    }
  }

  @Override
  public void close() throws SQLException {
    sessions.resetSessions();
    for (String sql : tables.formatDeletes(keys)) {
      sessions.getMonitor().executeSql(sql);
    }
  }
}
