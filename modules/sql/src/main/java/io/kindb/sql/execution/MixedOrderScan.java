package io.kindb.sql.execution;

import io.kindb.catalog.Column;
import io.kindb.runtime.Promise;
import io.kindb.sql.type.SqlType;
import io.kindb.transaction.ScanRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Scans a range in the direction of {@code scan} on the column after its prefix, and in the
 * opposite direction on all later columns, as {@code ORDER BY priority DESC, id} needs.
 *
 * <p>Each step reads one page. The groups of equal values that end within it are reversed in
 * memory. The last one may be of any size, so it is read by a scan in the opposite direction.
 *
 * @param scan has a prefix of single values
 */
public record MixedOrderScan(IndexScan scan, Column column) implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {
    return RowSource.defer(
        frame.evaluateOnce(
            row ->
                scan.openRanges(
                    frame,
                    row,
                    rowLimit,
                    range ->
                        range.prefixValues().length > scan.prefix().values().size()
                            ? scan.openRange(frame, reverseRange(range, range.prefixValues()))
                            : new ConcatenatedSource(new Run(frame, range)::readGroups))));
  }

  @Override
  public RowSource openExpecting(Frame frame, long expectedRowCount) {
    return open(frame, expectedRowCount);
  }

  private static ScanRange reverseRange(ScanRange range, @Nullable Object[] prefixValues) {
    ScanRange.Order order =
        range.order() == ScanRange.Order.ASCENDING
            ? ScanRange.Order.DESCENDING
            : ScanRange.Order.ASCENDING;
    return new ScanRange(
        range.table(), range.index(), prefixValues, null, null, order, range.expectedRowCount());
  }

  @Override
  public PlanDescription describe() {
    PlanDescription description = scan.describe();
    var details = new ArrayList<>(description.details());
    details.add("Reversed After: " + column.name());
    return new PlanDescription(description.title(), details, List.of());
  }

  private final class Run {
    private final Frame frame;
    private final ScanRange range;
    private final RowOrder groupOrder =
        new RowOrder(
            List.of(
                new RowOrder.Key(
                    column.id(), SqlType.of(column.type()).getKeyType(), false, false)));
    private Supplier<RowSource> remainder;
    private int pageSize;
    private boolean endsWithNullGroup;

    Run(Frame frame, ScanRange range) {
      this.frame = frame;
      this.range = range;
      pageSize = Math.min(range.expectedRowCount(), RowSource.BATCH_SIZE) + 1;
      remainder = () -> openBetween(range.lowerBound(), range.upperBound());
    }

    private RowSource openBetween(
        ScanRange.@Nullable Bound lower, ScanRange.@Nullable Bound upper) {
      return scan.openRange(
          frame,
          new ScanRange(
              range.table(),
              range.index(),
              range.prefixValues(),
              lower,
              upper,
              range.order(),
              pageSize));
    }

    Promise<Optional<RowSource>> readGroups() {
      // The cursor of the previous page has not reached its end.
      frame.releaseBatches(scan);
      RowSource source = remainder.get();
      return source
          .readBatch()
          .map(page -> page.isEmpty() ? openLastGroup() : Optional.of(reverseGroups(page, source)));
    }

    /** A forward scan that has continued at a bound has not met NULL. */
    private Optional<RowSource> openLastGroup() {
      remainder = () -> RowSource.EMPTY;
      return endsWithNullGroup ? Optional.of(openGroup(null)) : Optional.empty();
    }

    private RowSource openGroup(@Nullable Object value) {
      endsWithNullGroup =
          value != null
              && range.order() == ScanRange.Order.ASCENDING
              && range.lowerBound() == null
              && range.upperBound() == null;
      @Nullable Object[] prefix =
          Arrays.copyOf(range.prefixValues(), range.prefixValues().length + 1);
      prefix[prefix.length - 1] = value;
      return scan.openRange(frame, reverseRange(range, prefix));
    }

    private RowSource reverseGroups(List<@Nullable Object[]> page, RowSource laterPages) {
      var rows = new ArrayList<@Nullable Object[]>();
      for (int index = 1; index < page.size(); index++) {
        if (groupOrder.compare(page.get(index - 1), page.get(index)) != 0) {
          rows.addAll(page.subList(rows.size(), index).reversed());
        }
      }
      Object lastValue = page.getLast()[column.id()];
      pageSize = Math.min(2 * pageSize, RowWindow.MAX_ROW_COUNT);
      remainder = () -> openAfter(lastValue, laterPages);
      return ConcatenatedSource.<Supplier<RowSource>>of(
          List.of(() -> RowSource.ofBatch(Promise.of(rows)), () -> openGroup(lastValue)),
          Supplier::get);
    }

    /** NULL sorts last, and no bound can express it, so a backward scan reads past its group. */
    private RowSource openAfter(@Nullable Object value, RowSource laterPages) {
      boolean ascending = range.order() == ScanRange.Order.ASCENDING;
      if (value == null) {
        return ascending
            ? RowSource.EMPTY
            : laterPages.mapBatches(
                batch ->
                    Promise.of(batch.stream().filter(row -> row[column.id()] != null).toList()));
      }
      var bound = new ScanRange.Bound(value, /* inclusive= */ false);
      return ascending
          ? openBetween(bound, range.upperBound())
          : openBetween(range.lowerBound(), bound);
    }
  }
}
