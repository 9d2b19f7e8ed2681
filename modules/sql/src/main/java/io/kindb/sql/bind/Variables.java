package io.kindb.sql.bind;

import io.kindb.sql.ast.Procedure;
import io.kindb.sql.expression.BoundExpression;
import org.jspecify.annotations.Nullable;

/** The variables that a statement of a function can name. It reads them as parameters. */
public interface Variables {
  /** No identifier has this character. */
  String TRANSITION_KEY_PREFIX = "\0";

  /**
   * Returns the variable {@code name}, within the block or function {@code label} unless that is
   * null.
   */
  @Nullable BoundExpression findVariable(@Nullable String label, String name);

  Procedure.Conflict getConflict();

  /**
   * Returns the name of the variable that holds a trigger's transition table. It has the type of
   * one row, and an {@link Iterable} of them as its value.
   */
  static String getTransitionKey(String tableName) {
    return TRANSITION_KEY_PREFIX + tableName;
  }
}
