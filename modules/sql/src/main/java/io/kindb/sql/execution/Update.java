package io.kindb.sql.execution;

import io.kindb.catalog.Row;
import io.kindb.sql.expression.BoundExpression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Updates the target row of each input row, and emits the input row with the new values. An input
 * row starts with the target's values and handle, and each target occurs once.
 *
 * @param newValues an expression for each column id
 */
public record Update(Operator input, RowConstraints constraints, List<BoundExpression> newValues)
    implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {
    RowSource source = input.open(frame, NO_LIMIT);
    return () ->
        source.readBatch().then(batch -> frame.evaluateRows(batch, row -> updateRow(frame, row)));
  }

  private @Nullable Object[] updateRow(Frame frame, @Nullable Object[] row) {
    @Nullable Object[] values = constraints.validateRow(frame, frame.evaluateAll(newValues, row));
    frame.getRowAccess().updateRow(constraints.table(), (Row) row[values.length], values);
    return new ColumnRange(0, values.length).mergeRow(row, values, 0);
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("Update on " + constraints.table().getTable().name(), input);
  }
}
