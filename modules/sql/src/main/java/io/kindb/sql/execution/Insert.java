package io.kindb.sql.execution;

import org.jspecify.annotations.Nullable;

/** Inserts and emits the rows of {@code input}, which hold a value for each column id. */
public record Insert(Operator input, RowConstraints constraints) implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {
    return input.open(frame, NO_LIMIT).mapRows(row -> insertRow(frame, constraints, row));
  }

  /** Inserts the values at the start of {@code row}, and returns them. */
  static @Nullable Object[] insertRow(
      Frame frame, RowConstraints constraints, @Nullable Object[] row) {
    @Nullable Object[] values = constraints.validateRow(frame, row);
    frame.getRowAccess().insertRow(constraints.table(), values);
    return values;
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("Insert on " + constraints.table().getTable().name(), input);
  }
}
