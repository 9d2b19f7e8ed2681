package io.kindb.sql.type;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;

/** The errors that several types share, in PostgreSQL's wording. */
public final class TypeErrors {
  private static final int MAX_QUOTED_CODE_POINT_COUNT = 1024;

  private TypeErrors() {}

  public static SqlException createInvalidText(SqlType type, String text) {
    boolean isTemporal = type.getCategory() == TypeCategory.DATETIME || type == SqlType.INTERVAL;
    return new SqlException(
        isTemporal ? SqlState.INVALID_DATETIME_FORMAT : SqlState.INVALID_TEXT_REPRESENTATION,
        "invalid input syntax for type "
            + (type == SqlType.TIMESTAMP ? "timestamp" : type.getSqlName())
            + ": "
            + quoteInput(text));
  }

  /**
   * Quotes the start of {@code text}, so that an error does not copy a message of many megabytes.
   */
  static String quoteInput(String text) {
    return '"'
        + (text.length() <= 2 * MAX_QUOTED_CODE_POINT_COUNT
            ? text
            : text.substring(0, text.offsetByCodePoints(0, MAX_QUOTED_CODE_POINT_COUNT)) + "...")
        + '"';
  }

  public static SqlException createInvalidBinary(SqlType type) {
    return new SqlException(
        SqlState.INVALID_BINARY_REPRESENTATION,
        "incorrect binary data format for type " + type.getSqlName());
  }

  public static SqlException createOutOfRange(SqlType type) {
    return new SqlException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE, type.getSqlName() + " out of range");
  }

  public static SqlException createDivisionByZero() {
    return new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
  }

  public static SqlException createInvalidParameter(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
