package io.kindb.sql.execution;

import io.kindb.sql.expression.BoundColumn;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
    RowSource source = openDistinctRows(frame);
    if (rowLimit != NO_LIMIT || !frame.makesCallsOnDemand() || !hasCallsBeforeKeys(frame)) {
      return source;
    }
    // PostgreSQL hashes or sorts such values, so it makes all calls before it returns a row.
    var sorter = new RowSorter(frame, new RowOrder(List.of()), NO_LIMIT);
    return RowSource.defer(sorter.addRows(source).map(_ -> frame.createSource(sorter.finish())));
  }

  /** The outputs that are no keys of DISTINCT ON are computed on demand. */
  private boolean hasCallsBeforeKeys(Frame frame) {
    if (!(input instanceof Project project)) {
      return projectsCalls(frame, input);
    }
    return frame.requiresSingleRows(
            columns.stream().map(column -> project.expressions().get(column.index())).toList())
        || projectsCalls(frame, project.input());
  }

  private static boolean projectsCalls(Frame frame, Operator operator) {
    return switch (operator) {
      case Project project ->
          frame.requiresSingleRows(project.expressions()) || projectsCalls(frame, project.input());
      case Append append ->
          append.inputs().stream().anyMatch(branch -> projectsCalls(frame, branch));
      default -> false;
    };
  }

  private RowSource openDistinctRows(Frame frame) {
    frame.requireStableOrder();
    var seenKeys = new HashSet<List<@Nullable Object>>();
    return input
        .openMeasured(frame, NO_LIMIT)
        .mapBatches(
            batch ->
                frame.evaluateRows(
                    batch,
                    row -> {
                      List<@Nullable Object> key = HashKeys.extractKey(frame, columns, row);
                      if (isGrouped && !seenKeys.contains(key)) {
                        seenKeys.clear();
                      }
                      if (!seenKeys.add(key)) {
                        return null;
                      }
                      if (!isGrouped) {
                        frame.reserveRow(key.toArray());
                      }
                      return row;
                    }));
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("Unique", input);
  }
}
