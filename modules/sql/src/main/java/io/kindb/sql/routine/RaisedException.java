package io.kindb.sql.routine;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.role.DefinerException;
import io.kindb.sql.type.PostgresList;
import java.util.List;

/** An error of RAISE. Whatever its code, the database itself draws no conclusion from it. */
final class RaisedException extends SqlException {
  private static final long serialVersionUID = 1;

  private final String code;

  RaisedException(String code, String message) {
    super(SqlState.RAISE_EXCEPTION, message);
    this.code = code;
  }

  @Override
  public String getCode() {
    return code;
  }

  /** Returns the SQLSTATE code for {@code condition}, which is one itself or a name. */
  static String resolveCode(String condition) {
    if (condition.matches("[0-9A-Z]{5}")) {
      return condition;
    }
    return PostgresList.CONDITIONS.getValues(condition).stream()
        .findFirst()
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_OBJECT,
                    "unrecognized exception condition \"%s\"".formatted(condition)));
  }

  /**
   * Returns whether the handler of {@code condition} applies. No handler stops a cancellation or a
   * {@link DefinerException}.
   */
  static boolean matchesCondition(SqlException error, String condition) {
    if (error.getSqlState() == SqlState.QUERY_CANCELED || error instanceof DefinerException) {
      return false;
    }
    if (condition.equals("others")) {
      return !error.getCode().equals(resolveCode("assert_failure"));
    }
    List<String> codes =
        PostgresList.CONDITIONS.containsName(condition)
            ? PostgresList.CONDITIONS.getValues(condition)
            : List.of(condition);
    return codes.stream()
        .anyMatch(
            code -> error.getCode().startsWith(code.endsWith("000") ? code.substring(0, 2) : code));
  }
}
