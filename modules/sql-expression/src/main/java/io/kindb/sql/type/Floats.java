package io.kindb.sql.type;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;

/** The ranges of the floating-point types, whose values are both held as {@code double}. */
public final class Floats {
  private Floats() {}

  /** Rounds {@code value} to {@code type}. Throws 22003 for an unexpected infinity or zero. */
  public static double checkRange(
      SqlType type, double value, boolean allowsInfinity, boolean allowsZero) {
    double rounded = type == SqlType.REAL ? (float) value : value;
    if (Double.isInfinite(rounded) && !allowsInfinity) {
      throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
    }
    if (rounded == 0 && !allowsZero) {
      throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: underflow");
    }
    return rounded;
  }
}
