package io.kindb.catalog;

import io.kindb.runtime.OperationalFailure;
import java.util.EnumMap;
import java.util.Map;

/** An error for the client, with PostgreSQL's SQLSTATE and optional error fields. */
public class SqlException extends RuntimeException implements OperationalFailure {
  private static final long serialVersionUID = 1;

  /** The optional fields of PostgreSQL's ErrorResponse message. */
  public enum Field {
    DETAIL,
    HINT,
    POSITION,
    CONTEXT,
    TABLE,
    COLUMN,
    CONSTRAINT,
    ROUTINE,
    SCHEMA
  }

  private final SqlState sqlState;
  private final EnumMap<Field, String> fields = new EnumMap<>(Field.class);

  public SqlException(SqlState sqlState, String message) {
    super(message, null, false, false);
    this.sqlState = sqlState;
  }

  /** Returns the error for a feature that KinDB lacks, such as "LATERAL join". */
  public static SqlException createUnsupported(String feature) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported");
  }

  /** Sets {@code field} and returns this exception. */
  public SqlException withField(Field field, String text) {
    fields.put(field, text);
    return this;
  }

  /** Sets the fields that name {@code table}, and returns this exception. */
  public SqlException withTable(Table table) {
    return withField(Field.SCHEMA, table.namespace().schemaName())
        .withField(Field.TABLE, table.name());
  }

  /** Removes {@code field} and returns this exception. */
  public SqlException withoutField(Field field) {
    fields.remove(field);
    return this;
  }

  /** Returns the SQLSTATE that a client receives. */
  public String getCode() {
    return sqlState.getCode();
  }

  public SqlState getSqlState() {
    return sqlState;
  }

  public Map<Field, String> getFields() {
    return fields;
  }
}
