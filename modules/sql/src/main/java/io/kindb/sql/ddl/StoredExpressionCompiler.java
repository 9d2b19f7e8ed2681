package io.kindb.sql.ddl;

import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.IndexExpressions;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.Table;
import io.kindb.sql.expression.ImmutableExpressions;
import io.kindb.sql.parser.SqlParser;

/** Compiles the SQL texts of a catalog for its {@link io.kindb.catalog.Schema}. */
public final class StoredExpressionCompiler implements IndexExpressions.Compiler {
  @Override
  public IndexExpressions.KeyFunction compileKey(IndexExpressions expressions) {
    return BoundIndex.compileKey(expressions);
  }

  @Override
  public boolean isImmutable(Table table, CheckConstraint check) {
    try {
      return ImmutableExpressions.isImmutable(
          StoredExpressions.bindCheck(
              BoundIndex.FUNCTIONS, table, SqlParser.parseExpression(check.expression())));
    } catch (SqlException _) {
      return false; // It calls a function that reads the catalog.
    }
  }
}
