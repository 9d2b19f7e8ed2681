package io.kindb.sql.expression;

import io.kindb.sql.ast.Expression;
import org.jspecify.annotations.Nullable;

/** Binds the nodes whose meaning depends on the enclosing statement. */
public interface BindingScope {
  /** The scope with no columns, aggregates or subqueries. */
  BindingScope EMPTY = _ -> null;

  /**
   * Is called for every node, before its operands. Returns the bound node, or null to leave it to
   * the binder, which rejects column references, subqueries, and aggregate, window and
   * set-returning calls.
   */
  @Nullable BoundExpression intercept(Expression node);
}
