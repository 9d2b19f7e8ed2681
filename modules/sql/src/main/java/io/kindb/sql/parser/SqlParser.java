package io.kindb.sql.parser;

import io.kindb.catalog.SqlException;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Statement;
import java.util.List;

/** Parses SQL text into the abstract syntax tree. Thread-safe. */
@SuppressWarnings("DoNotCallSuggester")
public final class SqlParser {
  private SqlParser() {}

  /** Parses statements separated by semicolons, and omits the empty ones. */
  public static List<Statement> parseStatements(String sql) {
    throw SqlException.createUnsupported(sql);
  }

  /** Parses one expression, such as a stored default or CHECK condition. */
  public static Expression parseExpression(String sql) {
    throw SqlException.createUnsupported(sql);
  }
}
