package io.kindb.sql.execution;

import java.util.List;

/** The rows of each input in turn: UNION ALL. */
public record Append(List<Operator> inputs) implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {
    return ConcatenatedSource.of(inputs, input -> input.openMeasured(frame, rowLimit));
  }

  @Override
  public RowSource openForSort(Frame frame, long keptRowCount) {
    return ConcatenatedSource.of(inputs, input -> input.openMeasuredForSort(frame, keptRowCount));
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("Append", inputs.toArray(new Operator[0]));
  }
}
