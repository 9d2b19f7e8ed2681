package io.kindb.sql.execution;

import io.kindb.catalog.Trigger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Inserts and emits the rows of {@code input}, which hold a value for each column id. */
public record Insert(Operator input, RowConstraints constraints) implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {

    RowTriggers triggers = RowTriggers.findForInserts(frame, constraints);
    return RowTriggers.openStatement(
        triggers, List.of(Trigger.Event.INSERT), () -> insertRows(frame, triggers));
  }

  private RowSource insertRows(Frame frame, @Nullable RowTriggers triggers) {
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
