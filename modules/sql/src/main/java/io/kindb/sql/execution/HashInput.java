package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The right side of a hash join, which is read into memory when the first left row arrives. Without
 * keys, every row is a candidate: a nested loop.
 *
 * @param columns the columns that {@code input} fills
 */
public record HashInput(
    Operator input,
    ColumnRange columns,
    List<BoundExpression> leftKeys,
    List<BoundExpression> rightKeys)
    implements Join.Input {
  private record KeyedRow(List<@Nullable Object> key, @Nullable Object[] row) {}

  @Override
  public Join.Matcher open(Frame frame) {
    var rowsByKey = new HashMap<List<@Nullable Object>, List<@Nullable Object[]>>();
    return new Join.Matcher() {
      private @Nullable Promise<Unit> built;

      @Override
      public Promise<List<RowSource>> openCandidates(List<@Nullable Object[]> leftRows) {
        if (built == null) {
          built = buildTable(frame, rowsByKey);
        }
        return built.then(
            _ -> frame.evaluateRows(leftRows, row -> probeTable(frame, rowsByKey, row)));
      }
    };
  }

  private Promise<Unit> buildTable(
      Frame frame, Map<List<@Nullable Object>, List<@Nullable Object[]>> rowsByKey) {
    boolean hasComputedKey = !rightKeys.stream().allMatch(BoundColumn.class::isInstance);
    Function<List<KeyedRow>, Unit> addRows =
        rows -> {
          for (KeyedRow keyed : rows) {
            if (!keyed.key.contains(null)) {
              if (hasComputedKey && !rowsByKey.containsKey(keyed.key)) {
                frame.reserveRow(keyed.key.toArray());
              }
              rowsByKey
                  .computeIfAbsent(keyed.key, _ -> new ArrayList<>(1))
                  .add(frame.reserveRow(keyed.row));
            }
          }
          return Unit.VALUE;
        };
    return input
        .openMeasured(frame, Operator.NO_LIMIT)
        .forEachBatch(
            batch ->
                frame
                    .evaluateRows(
                        batch, row -> new KeyedRow(computeKey(frame, rightKeys, row), row))
                    .map(addRows));
  }

  private RowSource probeTable(
      Frame frame,
      Map<List<@Nullable Object>, List<@Nullable Object[]>> rowsByKey,
      @Nullable Object[] leftRow) {
    List<@Nullable Object[]> rightRows =
        rowsByKey.getOrDefault(computeKey(frame, leftKeys, leftRow), List.of());
    return frame.createSource(
        rightRows, rightRow -> columns.mergeRow(leftRow, rightRow, columns.start()));
  }

  private static List<@Nullable Object> computeKey(
      Frame frame, List<BoundExpression> keys, @Nullable Object[] row) {
    return HashKeys.createKey(frame.getExecution()::recordWork, keys, frame.evaluateAll(keys, row));
  }

  @Override
  public String getMethodName() {
    return leftKeys.isEmpty() ? "Nested Loop" : "Hash";
  }

  @Override
  public PlanDescription describe() {
    return input.describeMeasured();
  }
}
