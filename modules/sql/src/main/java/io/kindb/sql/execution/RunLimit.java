package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import io.kindb.transaction.ScanRange;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Ends each <em>run</em> of {@code input} once the sort above has enough of its rows. A run is
 * sorted by all or the first keys of that sort.
 *
 * @param tieOrder the order of a run if that lacks some of the sort's keys, so that the rows which
 *     equal the last needed one are needed too; otherwise null
 */
public record RunLimit(Operator input, Scope scope, @Nullable RowOrder tieOrder)
    implements Operator {
  /** What a run consists of. */
  public enum Scope {
    /** All rows of the input. */
    INPUT,
    /**
     * The rows of one range of a scan, or of one left row of a join, after the filters above it.
     */
    RANGE
  }

  @Override
  public RowSource open(Frame frame, long rowLimit) {
    return input.openMeasured(frame, rowLimit);
  }

  @Override
  public RowSource openForSort(Frame frame, long keptRowCount) {
    if (keptRowCount >= ScanRange.ALL_ROWS) {
      return open(frame, NO_LIMIT);
    }
    long expectedRowCount = tieOrder == null ? keptRowCount : keptRowCount + 1;
    UnaryOperator<RowSource> truncate =
        run ->
            tieOrder == null
                ? Limit.truncateSource(run, keptRowCount)
                : new TiedRows(run, tieOrder, keptRowCount);
    return scope == Scope.INPUT
        ? truncate.apply(input.openMeasuredExpecting(frame, expectedRowCount))
        : openRuns(frame, input, expectedRowCount, truncate);
  }

  private static RowSource openRuns(
      Frame frame, Operator operator, long expectedRowCount, UnaryOperator<RowSource> mapper) {
    return switch (operator) {
      case Filter filter ->
          openRuns(
              frame,
              filter.input(),
              expectedRowCount,
              run ->
                  mapper.apply(
                      run.mapBatches(
                          batch -> Filter.filterBatch(frame, batch, filter.predicate()))));
      case Widen widen ->
          openRuns(
              frame, widen.input(), expectedRowCount, run -> mapper.apply(widen.widenRows(run)));
      case IndexScan scan -> scan.openRuns(frame, expectedRowCount, mapper);
      case Join join -> join.openRuns(frame, expectedRowCount, mapper);
      default -> throw new IllegalArgumentException("operator=" + operator + " has no runs");
    };
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of(scope == Scope.INPUT ? "Presorted Limit" : "Limit per Range", input);
  }

  /** The first rows of a sorted source, and those that equal the last of them. */
  private static final class TiedRows implements RowSource {
    private final RowOrder order;
    private RowSource source;
    private long remainingCount;
    private @Nullable Object @Nullable [] lastRow;

    TiedRows(RowSource source, RowOrder order, long rowCount) {
      this.source = source;
      this.order = order;
      remainingCount = rowCount;
    }

    @Override
    public Promise<List<@Nullable Object[]>> readBatch() {
      return source.readBatch().map(this::truncateBatch);
    }

    private List<@Nullable Object[]> truncateBatch(List<@Nullable Object[]> batch) {
      for (int index = 0; index < batch.size(); index++) {
        if (remainingCount > 0) {
          remainingCount--;
          lastRow = batch.get(index);
        } else if (lastRow == null || order.compare(lastRow, batch.get(index)) != 0) {
          source = EMPTY;
          return batch.subList(0, index);
        }
      }
      return batch;
    }
  }
}
