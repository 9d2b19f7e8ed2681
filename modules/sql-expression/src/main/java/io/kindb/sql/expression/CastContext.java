package io.kindb.sql.expression;

/** Where a conversion is needed. Each context permits the casts of those before it. */
public enum CastContext {
  IMPLICIT,
  ASSIGNMENT,
  EXPLICIT;

  boolean permits(CastContext requiredContext) {
    return compareTo(requiredContext) >= 0;
  }
}
