package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundExpression;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A full join: a left join, followed by the right rows that have no match. It holds both sides in
 * memory, because it reads each twice and a second run of an input could yield other rows.
 */
public record FullJoin(
    Operator left, ColumnRange leftColumns, HashInput right, BoundExpression condition)
    implements Operator {
  private record StoredRows(List<@Nullable Object[]> rows) implements Operator {
    @Override
    public RowSource open(Frame frame, long rowLimit) {
      return frame.createSource(rows.iterator());
    }

    @Override
    public PlanDescription describe() {
      return PlanDescription.of("Materialize");
    }
  }

  @Override
  public RowSource open(Frame frame, long rowLimit) {
    List<Promise<Operator>> sides =
        Stream.of(left, right.input())
            .map(
                side ->
                    side.openMeasured(frame, NO_LIMIT)
                        .readAll(frame)
                        .<Operator>map(StoredRows::new))
            .toList();
    return RowSource.defer(
        Promise.all(sides)
            .map(
                stored ->
                    combineSides(stored.getFirst(), stored.getLast())
                        .openMeasured(frame, rowLimit)));
  }

  private Operator combineSides(Operator leftRows, Operator rightRows) {
    var rightInput = new HashInput(rightRows, right.columns(), right.leftKeys(), right.rightKeys());
    var leftInput = new HashInput(leftRows, leftColumns, right.rightKeys(), right.leftKeys());
    return new Append(
        List.of(
            new Join(Join.Type.LEFT, leftRows, rightInput, condition),
            new Join(Join.Type.ANTI, rightRows, leftInput, condition)));
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of(right.getMethodName() + " Full Join", left, right.input());
  }
}
