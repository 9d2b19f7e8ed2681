package io.kindb.sql.ast;

/**
 * A statement that changes the catalog, or TRUNCATE, with its source text {@code sql}. {@code
 * concurrent} is true for CREATE INDEX and DROP INDEX with CONCURRENTLY.
 */
public record DdlStatement(DdlCommand command, String sql, boolean concurrent)
    implements Statement {
  public DdlStatement(DdlCommand command, String sql) {
    this(command, sql, false);
  }
}
