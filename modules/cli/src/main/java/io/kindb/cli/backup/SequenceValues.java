package io.kindb.cli.backup;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Reads the values of a dump's sequences. They are the newest ones, since no snapshot holds them.
 */
final class SequenceValues {
  /** A narrower type may have left a value beyond its bounds. That sequence is exhausted. */
  private static final String VALUES_QUERY =
      """
      SELECT q.oid, 'SELECT pg_catalog.setval(' || quote_literal(q.oid::regclass::text)
        || ', ' || least(greatest(v.last_value, s.seqmin), s.seqmax)
        || ', ' || (v.is_called OR v.last_value NOT BETWEEN s.seqmin AND s.seqmax)::text || ')'
      FROM kindb.sequences v
      JOIN pg_catalog.pg_class q ON q.relname = v.sequence_name AND q.relkind = 'S'
      JOIN pg_catalog.pg_namespace n ON n.oid = q.relnamespace AND n.nspname = v.schema_name
      JOIN pg_catalog.pg_sequence s ON s.seqrelid = q.oid ORDER BY 2""";

  private SequenceValues() {}

  /**
   * Returns the statements that set the snapshot's sequences. Fails with SQLSTATE 40001 if one of
   * them no longer exists, because its value may have been reclaimed before it was read.
   */
  static List<String> listStatements(SnapshotReader snapshot, ConnectionSource source)
      throws SQLException {
    List<Map.Entry<Long, String>> statementsByOid =
        snapshot.queryRows(VALUES_QUERY, row -> Map.entry(row.getLong(1), row.getString(2)));
    if (!listCurrentOids(source)
        .containsAll(statementsByOid.stream().map(Map.Entry::getKey).toList())) {
      throw new SQLException("a sequence was dropped while the snapshot was taken", "40001");
    }
    return statementsByOid.stream().map(Map.Entry::getValue).toList();
  }

  private static Set<Long> listCurrentOids(ConnectionSource source) throws SQLException {
    try (Connection connection = source.openConnection();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT seqrelid FROM pg_catalog.pg_sequence")) {
      var oids = new HashSet<Long>();
      while (rows.next()) {
        oids.add(rows.getLong(1));
      }
      return oids;
    }
  }
}
