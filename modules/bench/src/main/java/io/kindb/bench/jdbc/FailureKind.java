package io.kindb.bench.jdbc;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** What an error says about the statement that raised it. */
public enum FailureKind {
  /** Nothing was changed, and the same statement may succeed later. */
  RETRYABLE,
  /** The statement may or may not have committed. The connection is still usable. */
  OUTCOME_UNKNOWN,
  /** The statement may or may not have committed. The connection is unusable. */
  CONNECTION_LOST,
  /** The error is the statement's result. */
  PERMANENT;

  public static final String NOT_NULL_VIOLATION = "23502";
  public static final String FOREIGN_KEY_VIOLATION = "23503";
  public static final String UNIQUE_VIOLATION = "23505";
  public static final String UNDEFINED_TABLE = "42P01";
  public static final String DUPLICATE_TABLE = "42P07";
  public static final String ADMIN_SHUTDOWN = "57P01";

  public static FailureKind classifyException(SQLException exception) {
    return classifySqlState(exception.getSQLState());
  }

  public static FailureKind classifySqlState(@Nullable String sqlState) {
    return switch (sqlState) {
      case null -> PERMANENT;
      case "40001", "40P01" -> RETRYABLE;
      case "40003" -> OUTCOME_UNKNOWN;
      case "57P01", "57P02", "57P03" -> CONNECTION_LOST;
      case "08004", "08P01" -> PERMANENT;
      case String state -> state.startsWith("08") ? CONNECTION_LOST : PERMANENT;
    };
  }
}
