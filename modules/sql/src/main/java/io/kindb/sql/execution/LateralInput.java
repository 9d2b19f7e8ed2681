package io.kindb.sql.execution;

import io.kindb.sql.expression.BoundExpression;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The right side of a join that runs again for each left row, with {@code arguments} from it.
 *
 * @param effects those of {@code input}
 */
public record LateralInput(
    Operator input, List<BoundExpression> arguments, ColumnRange columns, Effects effects)
    implements Join.Input {
  @Override
  public Join.Matcher open(Frame frame) {
    return openMatcher(frame, /* callsOnDemand= */ false);
  }

  /** With {@code callsOnDemand}, {@code input} calls and locks only for the rows that are read. */
  Join.Matcher openMatcher(Frame frame, boolean callsOnDemand) {
    LockRows locking = callsOnDemand ? LockRows.findOutermost(input) : null;
    if (locking != null) {
      locking.recordPartialRead(frame, input, 1);
    }
    var children = new ArrayList<Frame>();
    return leftRows -> {
      // An anti join abandons the sources of its previous rows.
      children.forEach(Frame::close);
      children.clear();
      return frame.openSources(
          leftRows,
          leftRow -> {
            Frame child = frame.openChild(frame.evaluateAll(arguments, leftRow));
            children.add(child);
            if (callsOnDemand) {
              child.requireCallsOnDemand(/* changesSettings= */ false);
            }
            return openForRow(child, leftRow);
          });
    };
  }

  /** Returns whether a row that the consumer does not read could have an effect. */
  boolean needsDemand(Frame frame, long rowLimit) {
    return rowLimit != Operator.NO_LIMIT
        ? !effects.isEmpty()
        : effects.locksRows() && frame.getExecution().locksSubqueriesOnDemand();
  }

  private RowSource openForRow(Frame child, @Nullable Object[] leftRow) {
    RowSource source =
        input
            .openMeasured(child, Operator.NO_LIMIT)
            .mapRows(row -> columns.mergeRow(leftRow, row, 0));
    return () ->
        source
            .readBatch()
            .map(
                batch -> {
                  if (batch.isEmpty() || child.isClosed()) {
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
