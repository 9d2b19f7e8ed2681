package io.kindb.sql.execution;

/** Inserts and emits the rows of {@code input}, which hold a value for each column id. */
public record Insert(Operator input, RowConstraints constraints) implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {

    return constraints
        .validateRows(frame, input.openMeasured(frame, NO_LIMIT))
        .mapRows(
            row -> {
              frame.getRowWrites().insertRow(constraints.table(), row);
              return row;
            });
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("Insert on " + constraints.table().getTable().name(), input);
  }
}
