package io.kindb.sql.execution;

import io.kindb.sql.expression.BoundColumn;
import java.util.List;

/**
 * Keeps the first row for each value of {@code columns}, and preserves the order.
 *
 * @param isGrouped whether the rows with equal values are adjacent, so that one value is held
 */
public record Distinct(Operator input, List<BoundColumn> columns, boolean isGrouped)
    implements Operator {
  public Distinct(Operator input, List<BoundColumn> columns) {
    this(input, columns, false);
  }

  @Override
  public RowSource open(Frame frame, long rowLimit) {
    frame.requireStableOrder();
    RowSource rows =
        new DistinctRows(frame, columns, isGrouped).filterRows(input.openMeasured(frame, NO_LIMIT));
    // PostgreSQL makes all calls before it returns a row, also to a portal with a row limit.
    return rowLimit == NO_LIMIT && frame.callsOnDemand() && projectsCalls(frame, input)
        ? RowSource.defer(rows.readAll(frame).map(all -> frame.createSource(all.iterator())))
        : rows;
  }

  private static boolean projectsCalls(Frame frame, Operator operator) {
    return switch (operator) {
      case Project project ->
          project.expressions().stream().anyMatch(frame::hasSideEffects)
              || projectsCalls(frame, project.input());
      case Append append -> append.inputs().stream().anyMatch(part -> projectsCalls(frame, part));
      default -> false;
    };
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("Unique", input);
  }
}
