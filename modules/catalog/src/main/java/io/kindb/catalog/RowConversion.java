package io.kindb.catalog;

import java.util.Collection;
import java.util.List;

/**
 * How a table rewrite computes each new row from an old one. A column without an assignment keeps
 * its value. It holds all that the evaluation needs, so it gives the same rows on every node.
 *
 * @param sourceColumns the columns that the expressions name: the table's, before the statement
 */
public record RowConversion(
    List<Column> sourceColumns, List<Assignment> assignments, SessionValues session) {
  /**
   * The new value of one column.
   *
   * @param expression SQL text, whose result is converted as in an assignment to the column
   * @param sequences the sequence of each call of {@code nextval}, in the order of binding
   * @param repeatable whether evaluating it again for the same row gives the same value
   */
  public record Assignment(
      int columnId, String expression, List<Sequence> sequences, boolean repeatable) {}

  /** What the expressions can read of the session that ran the statement. */
  public record SessionValues(
      String timeZoneId,
      long transactionStartMicros,
      long statementStartMicros,
      String userName,
      String databaseName) {}

  /** Returns the conversion that keeps every value of {@code source}. */
  public static RowConversion createIdentity(Table source) {
    return new RowConversion(source.columns(), List.of(), new SessionValues("Z", 0, 0, "", ""));
  }

  /** Returns whether one of {@code columnIds} gets a new value. */
  public boolean assignsAny(Collection<Integer> columnIds) {
    return assignments.stream().anyMatch(assignment -> columnIds.contains(assignment.columnId()));
  }

  /** Returns whether converting a row again gives the same values in {@code columnIds}. */
  public boolean isRepeatable(Collection<Integer> columnIds) {
    return assignments.stream()
        .allMatch(
            assignment -> assignment.repeatable() || !columnIds.contains(assignment.columnId()));
  }
}
