package io.kindb.bench.mix;

import io.kindb.bench.jdbc.FailureKind;
import io.kindb.bench.jdbc.Session;
import java.sql.SQLException;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads the unfinished cascades from {@code kindb.cascades}. */
public final class CascadeView {
  private CascadeView() {}

  /**
   * Returns the key values of the rows whose cascades are unfinished. PostgreSQL has no such view
   * and no such cascade, so there the result is empty.
   */
  public static Set<String> readKeyValues(Session session) throws SQLException {
    try {
      return session
          .queryRows("SELECT key FROM kindb.cascades", result -> result.getString(1))
          .stream()
          .flatMap(key -> Stream.of(key.split("[^\\w-]+")))
          .collect(Collectors.toSet());
    } catch (SQLException e) {
      if (FailureKind.UNDEFINED_TABLE.equals(e.getSQLState())) {
        return Set.of();
      }
      throw e;
    }
  }
}
