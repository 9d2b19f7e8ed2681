package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundExpression;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A full join: a left join, followed by the right rows that it has not matched. It holds both sides
 * in memory. The condition may be volatile, so it is evaluated once for each pair of rows.
 */
public record FullJoin(Operator left, HashInput right, BoundExpression condition)
    implements Operator {
  /** Yields copies of {@code rows} whose {@code indexColumn} has their index, or NULL. */
  private record StoredRows(List<@Nullable Object[]> rows, int indexColumn, boolean hasIndexes)
      implements Operator {
    @Override
    public RowSource open(Frame frame, long rowLimit) {
      return frame.createSource(IntStream.range(0, rows.size()).mapToObj(this::copyRow).iterator());
    }

    private @Nullable Object[] copyRow(int rowIndex) {
      @Nullable Object[] row = rows.get(rowIndex);
      @Nullable Object[] copy = Arrays.copyOf(row, Math.max(row.length, indexColumn + 1));
      copy[indexColumn] = hasIndexes ? Long.valueOf(rowIndex) : null;
      return copy;
    }

    @Override
    public PlanDescription describe() {
      return PlanDescription.of("Materialize");
    }
  }

  @Override
  public RowSource open(Frame frame, long rowLimit) {
    List<Promise<List<@Nullable Object[]>>> sides =
        Stream.of(left, right.input())
            .map(side -> side.openMeasured(frame, NO_LIMIT).readAll(frame))
            .toList();
    return RowSource.defer(
        Promise.all(sides)
            .map(stored -> combineSides(frame, stored.getFirst(), stored.getLast(), rowLimit)));
  }

  /**
   * During the left join, the column after the right side's, which neither side fills, holds the
   * index of the right row.
   */
  private RowSource combineSides(
      Frame frame,
      List<@Nullable Object[]> leftRows,
      List<@Nullable Object[]> rightRows,
      long rowLimit) {
    if (leftRows.isEmpty()) {
      return frame.createSource(rightRows.iterator());
    }
    int width = leftRows.getFirst().length;
    int indexColumn = right.columns().end();
    var indexedInput =
        new HashInput(
            new StoredRows(rightRows, indexColumn, /* hasIndexes= */ true),
            new ColumnRange(right.columns().start(), indexColumn + 1),
            right.leftKeys(),
            right.rightKeys());
    var leftInput = new StoredRows(leftRows, indexColumn, /* hasIndexes= */ false);
    var matchedIndexes = new BitSet();
    RowSource joined =
        new Join(Join.Type.LEFT, leftInput, indexedInput, condition)
            .openMeasured(frame, rowLimit)
            .mapRows(
                row -> {
                  if (row[indexColumn] instanceof Long rowIndex) {
                    matchedIndexes.set(rowIndex.intValue());
                    row[indexColumn] = null;
                  }
                  return row.length == width ? row : Arrays.copyOf(row, width);
                });
    Supplier<RowSource> unmatched =
        () ->
            frame.createSource(
                IntStream.range(0, rightRows.size())
                    .filter(rowIndex -> !matchedIndexes.get(rowIndex))
                    .mapToObj(rightRows::get)
                    .iterator());
    return ConcatenatedSource.<Supplier<RowSource>>of(
        List.of(() -> joined, unmatched), Supplier::get);
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of(right.getMethodName() + " Full Join", left, right.input());
  }
}
