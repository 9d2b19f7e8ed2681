package io.kindb.sql.role;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;

/**
 * Refuses a SECURITY DEFINER function whose result depends on its owner's privileges. No EXCEPTION
 * clause catches it, since the owner might not have reached that clause.
 */
public final class DefinerException extends SqlException {
  private static final long serialVersionUID = 1;

  DefinerException() {
    super(
        SqlState.FEATURE_NOT_SUPPORTED,
        "a SECURITY DEFINER function whose result depends on its owner's privileges is not supported");
  }
}
