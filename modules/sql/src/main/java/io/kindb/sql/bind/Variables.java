package io.kindb.sql.bind;

import io.kindb.sql.ast.Procedure;
import io.kindb.sql.expression.BoundExpression;
import org.jspecify.annotations.Nullable;

/** The variables that a statement of a function can name. It reads them as parameters. */
public interface Variables {
  /**
   * Returns the variable {@code name}, within the block or function {@code label} unless that is
   * null.
   */
  @Nullable BoundExpression findVariable(@Nullable String label, String name);

  Procedure.Conflict getConflict();
}
