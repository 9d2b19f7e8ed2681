package io.kindb.sql.execution;

import io.kindb.sql.expression.BoundExpression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The right side of a join that runs again for each left row, with {@code arguments} from it. */
public record LateralInput(Operator input, List<BoundExpression> arguments, ColumnRange columns)
    implements Join.Input {
  @Override
  public Join.Matcher open(Frame frame) {
    return leftRows -> frame.openSources(leftRows, leftRow -> openForRow(frame, leftRow));
  }

  private RowSource openForRow(Frame frame, @Nullable Object[] leftRow) {
    Frame child = frame.openChild(frame.evaluateAll(arguments, leftRow));
    RowSource source =
        input
            .openMeasured(child, Operator.NO_LIMIT)
            .mapRows(row -> columns.mergeRow(leftRow, row, 0));
    return () ->
        source
            .readBatch()
            .map(
                batch -> {
                  if (batch.isEmpty()) {
                    child.close();
                  }
                  return batch;
                });
  }

  @Override
  public String getMethodName() {
    return "Lateral";
  }

  @Override
  public PlanDescription describe() {
    return input.describeMeasured();
  }
}
