package io.kindb.control.metadata;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;

/** Why a schema change failed: a {@link SqlException} in a form that can be replicated. */
public record JobError(String sqlStateCode, String message, SortedMap<String, String> fields) {
  public static JobError of(SqlException exception) {
    var fields = new TreeMap<String, String>();
    exception.getFields().forEach((field, text) -> fields.put(field.name(), text));
    return new JobError(
        exception.getSqlState().getCode(), requireNonNull(exception.getMessage()), fields);
  }

  public SqlException toException() {
    SqlState sqlState =
        Arrays.stream(SqlState.values())
            .filter(state -> state.getCode().equals(sqlStateCode))
            .findFirst()
            .orElse(SqlState.INTERNAL_ERROR);
    var exception = new SqlException(sqlState, message);
    fields.forEach((field, text) -> exception.withField(SqlException.Field.valueOf(field), text));
    return exception;
  }

  /** Returns the message followed by the detail. */
  public String formatText() {
    String detail = fields.get(SqlException.Field.DETAIL.name());
    return detail == null ? message : message + ": " + detail;
  }
}
