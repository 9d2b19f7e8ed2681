package io.kindb.cli.backup;

import static java.util.Objects.requireNonNull;

import io.kindb.sql.parser.SqlFormatter;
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
  private static final String BOUNDS_QUERY =
      "SELECT seqrelid, seqrelid::regclass::text, seqmin, seqmax FROM pg_catalog.pg_sequence";

  private static final String VALUES_QUERY =
      """
      SELECT quote_ident(schema_name) || '.' || quote_ident(sequence_name), last_value, is_called
      FROM kindb.sequences""";

  private record Counter(long value, boolean isCalled) {}

  private record Sequence(long oid, String name, long minValue, long maxValue) {
    /** A narrower type may have left a value beyond its bounds. That sequence is exhausted. */
    String formatSetval(Counter counter) {
      long value = Math.clamp(counter.value(), minValue, maxValue);
      return "SELECT pg_catalog.setval(%s, %s, %s)"
          .formatted(
              SqlFormatter.quoteString(name),
              value,
              counter.isCalled() || value != counter.value());
    }
  }

  private SequenceValues() {}

  /**
   * Returns the statements that set the snapshot's sequences. Fails with SQLSTATE 40001 if one of
   * them no longer exists, because its value may have been reclaimed before it was read.
   */
  static List<String> listStatements(DumpSnapshotReader snapshot, ConnectionSource source)
      throws SQLException {
    List<Sequence> sequences =
        snapshot.queryRows(
            BOUNDS_QUERY,
            row -> new Sequence(row.getLong(1), row.getString(2), row.getLong(3), row.getLong(4)));
    Map<String, Counter> countersByName =
        snapshot.queryMap(
            VALUES_QUERY,
            row -> row.getString(1),
            row -> new Counter(row.getLong(2), row.getBoolean(3)));
    if (!listCurrentOids(source).containsAll(sequences.stream().map(Sequence::oid).toList())) {
      throw new SQLException("a sequence was dropped while the snapshot was taken", "40001");
    }
    return sequences.stream()
        .map(
            sequence ->
                sequence.formatSetval(
                    requireNonNull(countersByName.get(sequence.name()), sequence.name())))
        .sorted()
        .toList();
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
