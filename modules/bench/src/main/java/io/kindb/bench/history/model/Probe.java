package io.kindb.bench.history.model;

import io.kindb.bench.jdbc.FailureKind;

/** A statement that has one correct result while a given version of its rule is in force. */
public enum Probe {
  NEW_CHECK_REJECTS(Rule.CHECK, "23514"),
  OLD_CHECK_IS_DROPPED(Rule.CHECK, Response.SUCCESS),
  NEW_REFERENCE_REJECTS(Rule.REFERENCE, FailureKind.FOREIGN_KEY_VIOLATION),
  NEW_COLUMN_IS_READABLE(Rule.REFERENCE, Response.SUCCESS),
  OLD_COLUMN_IS_DROPPED(Rule.REFERENCE, "42703");

  private final Rule rule;
  private final String expectedSqlState;

  Probe(Rule rule, String expectedSqlState) {
    this.rule = rule;
    this.expectedSqlState = expectedSqlState;
  }

  public Rule getRule() {
    return rule;
  }

  public String getExpectedSqlState() {
    return expectedSqlState;
  }

  /** Returns the statement for {@code version}. No other statement may use {@code rowId}. */
  public String formatSql(int version, long rowId) {
    return switch (this) {
      case NEW_CHECK_REJECTS -> formatInsert(rowId, "marker", version);
      case OLD_CHECK_IS_DROPPED -> formatInsert(rowId, "marker", version - 1);
      case NEW_REFERENCE_REJECTS -> formatInsert(rowId, "reference_" + version, -1);
      case NEW_COLUMN_IS_READABLE -> formatSelect(rowId, version);
      case OLD_COLUMN_IS_DROPPED -> formatSelect(rowId, version - 1);
    };
  }

  private static String formatInsert(long rowId, String column, int value) {
    return "INSERT INTO %s (id, %s) VALUES (%d, %d)"
        .formatted(Rule.PROBE_TABLE, column, rowId, value);
  }

  private static String formatSelect(long rowId, int version) {
    return "SELECT reference_%d FROM %s WHERE id = %d".formatted(version, Rule.PROBE_TABLE, rowId);
  }
}
