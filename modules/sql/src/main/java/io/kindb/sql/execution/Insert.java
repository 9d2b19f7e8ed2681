package io.kindb.sql.execution;

/** Inserts and emits the rows of {@code input}, which hold a value for each column id. */
public record Insert(Operator input, RowConstraints constraints) implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {

    RowTriggers triggers = RowTriggers.findForInserts(frame, constraints);
    RowSource source = RowWindow.splitForWrites(frame, input.openMeasured(frame, NO_LIMIT));
    if (triggers != null) {
      return source.mapBatches(
          batch -> RowTriggers.writeRows(batch, row -> triggers.insertRow(constraints, row)));
    }
    return constraints
        .validateRows(frame, source)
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
