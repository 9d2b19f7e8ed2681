package io.kindb.bench.schema;

import java.sql.SQLException;

/** The database returned a row that the benchmark cannot have written. */
public final class MalformedRowException extends SQLException {
  private static final long serialVersionUID = 1;

  public MalformedRowException(Table table, long databaseId, String problem) {
    super("row id=%d of table %s %s".formatted(databaseId, table.getSqlName(), problem));
  }
}
