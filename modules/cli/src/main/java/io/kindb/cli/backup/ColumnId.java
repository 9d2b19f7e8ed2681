package io.kindb.cli.backup;

import java.sql.ResultSet;
import java.sql.SQLException;

/** Identifies a column in pg_catalog by its table's OID and its {@code attnum}. */
record ColumnId(long tableOid, int number) {
  /** Reads the first two columns of {@code row}. */
  static ColumnId readFrom(ResultSet row) throws SQLException {
    return new ColumnId(row.getLong(1), row.getInt(2));
  }
}
