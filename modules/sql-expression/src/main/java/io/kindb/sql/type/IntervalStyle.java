package io.kindb.sql.type;

/** The supported values of the setting {@code IntervalStyle}. Input accepts both formats. */
public enum IntervalStyle {
  /** {@code 1 day 02:00:00}. */
  POSTGRES,
  /** {@code P1DT2H}. */
  ISO_8601
}
