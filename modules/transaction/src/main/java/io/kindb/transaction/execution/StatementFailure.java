package io.kindb.transaction.execution;

import io.kindb.catalog.SqlException;
import io.kindb.runtime.OperationalFailure;

/** Carries the error of a statement's own writes past the exception handlers of its functions. */
final class StatementFailure extends RuntimeException implements OperationalFailure {
  private static final long serialVersionUID = 1;

  final SqlException error;

  StatementFailure(SqlException error) {
    super(null, null, false, false);
    this.error = error;
  }
}
