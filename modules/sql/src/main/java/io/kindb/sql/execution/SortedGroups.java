package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates an input that is sorted by columns in which all rows of a group are equal. It holds
 * the groups of one run of equal rows, and reads no further than its consumer needs.
 */
final class SortedGroups {
  private final Frame frame;
  private final Aggregate aggregate;
  private final RowOrder order;
  private final RowSource input;
  private List<@Nullable Object[]> pendingRows = List.of();
  private boolean hasEnded;
  private @Nullable Frame runFrame;

  private SortedGroups(Frame frame, Aggregate aggregate, RowOrder order, RowSource input) {
    this.frame = frame;
    this.aggregate = aggregate;
    this.order = order;
    this.input = input;
  }

  static RowSource open(Frame frame, Aggregate aggregate, RowOrder order, RowSource input) {
    return new ConcatenatedSource(new SortedGroups(frame, aggregate, order, input)::openNextRun);
  }

  private Promise<Optional<RowSource>> openNextRun() {
    if (runFrame != null) {
      runFrame.close();
      runFrame = null;
    }
    return fillPendingRows().then(hasRows -> hasRows ? readRun() : Promise.of(Optional.empty()));
  }

  private Promise<Optional<RowSource>> readRun() {
    runFrame = frame.openMemoryScope();
    var groups = new GroupTable(runFrame, aggregate);
    @Nullable Object[] firstRow = pendingRows.getFirst();
    return Promise.repeatWhile(
            () ->
                groups
                    .addBatch(takeEqualRows(firstRow))
                    .then(_ -> pendingRows.isEmpty() ? fillPendingRows() : Promise.of(false)))
        .map(_ -> Optional.of(groups.finishGroups()));
  }

  private List<@Nullable Object[]> takeEqualRows(@Nullable Object[] firstRow) {
    int rowCount = 0;
    while (rowCount < pendingRows.size()
        && order.compare(firstRow, pendingRows.get(rowCount)) == 0) {
      rowCount++;
    }
    List<@Nullable Object[]> rows = pendingRows.subList(0, rowCount);
    pendingRows = pendingRows.subList(rowCount, pendingRows.size());
    return rows;
  }

  /** Yields whether a row is pending. */
  private Promise<Boolean> fillPendingRows() {
    if (hasEnded || !pendingRows.isEmpty()) {
      return Promise.of(!hasEnded);
    }
    return input
        .readBatch()
        .map(
            batch -> {
              pendingRows = batch;
              hasEnded = batch.isEmpty();
              return !hasEnded;
            });
  }
}
