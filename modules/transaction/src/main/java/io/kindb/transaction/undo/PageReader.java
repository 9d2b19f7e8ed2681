package io.kindb.transaction.undo;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.partition.protocol.DeletePage;
import io.kindb.partition.protocol.DeleteSummary;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.function.Predicate;

/**
 * Reads the pages of one {@link UndoPass} in rounds. In a large cluster each partition has few rows
 * of a delete, so a round asks twice as many partitions as the previous one while it is small.
 */
final class PageReader {
  static final int DEFAULT_MAX_PARTITION_COUNT = 32;

  /** A round aims at this size for each partition that it may ask. */
  private static final int TARGET_BYTES_PER_PARTITION = 32 << 10;

  private record Cursor(int partitionId, long afterPageId) {}

  /** {@code items} has the selected changes. */
  private record Page(List<UndoItem> items, boolean startsResponse) {}

  private final DeleteSource source;
  private final SortedSet<Integer> tableIds;
  private final int maxPartitionCount;
  private final ArrayDeque<Cursor> cursors = new ArrayDeque<>();

  /** The pages that were read and not yet removed. */
  private final ArrayDeque<Page> pages = new ArrayDeque<>();

  private int roundPartitionCount = 1;

  /** {@code tableIds} is empty for the references. */
  PageReader(DeleteSource source, SortedSet<Integer> tableIds, int maxPartitionCount) {
    this(
        source,
        tableIds,
        maxPartitionCount,
        summary ->
            tableIds.isEmpty()
                ? summary.referenceCount() > 0
                : !Collections.disjoint(tableIds, summary.tableIds()));
  }

  /** Reads only the partitions whose summaries satisfy {@code partitionFilter}. */
  PageReader(
      DeleteSource source,
      SortedSet<Integer> tableIds,
      int maxPartitionCount,
      Predicate<DeleteSummary> partitionFilter) {
    this.source = source;
    this.tableIds = tableIds;
    this.maxPartitionCount = maxPartitionCount;
    source
        .getSummaries()
        .forEach(
            (partitionId, summary) -> {
              if (partitionFilter.test(summary)) {
                cursors.add(new Cursor(partitionId, 0));
              }
            });
  }

  boolean hasBufferedPage() {
    return !pages.isEmpty();
  }

  List<UndoItem> removePage() {
    return pages.remove().items;
  }

  /** Returns whether the next page came from the same request as the one before it. */
  boolean isInsideResponse() {
    return !pages.element().startsResponse;
  }

  boolean hasUnreadPages() {
    return !cursors.isEmpty();
  }

  Promise<Unit> readRound() {
    var round = new ArrayList<Cursor>();
    while (round.size() < roundPartitionCount && hasUnreadPages()) {
      round.add(cursors.remove());
    }
    return Parallel.map(
            round,
            cursor ->
                source
                    .readPages(cursor.partitionId, cursor.afterPageId, tableIds)
                    .map(response -> addPages(cursor.partitionId, response)))
        .map(
            byteCounts -> {
              roundPartitionCount =
                  Math.clamp(
                      (long) TARGET_BYTES_PER_PARTITION
                          * maxPartitionCount
                          / Math.max(1, Collections.max(byteCounts)),
                      1,
                      Math.min(2 * roundPartitionCount, maxPartitionCount));
              return Unit.VALUE;
            });
  }

  /** Returns the size of the response's changes. */
  private long addPages(int partitionId, PartitionResponse.DeletePages response) {
    if (response.isExpired()) {
      throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "the retention of the delete has ended during its undo")
          .withField(SqlException.Field.HINT, "If a backup covers it, repeat the undo.");
    }
    long byteCount = 0;
    for (DeletePage page : response.pages()) {
      var address = new UndoItem.PageAddress(partitionId, page.pageId());
      var items = new ArrayList<UndoItem>();
      for (int index = 0; index < page.getChangeCount(); index++) {
        DeletePage.Change change = page.getChange(index);
        byteCount += change.computeSizeBytes();
        if (change instanceof DeletePage.DeletedRow
            ? tableIds.contains(change.tableId())
            : tableIds.isEmpty()) {
          items.add(new UndoItem(address, index, change));
        }
      }
      pages.add(new Page(items, page.pageId() == response.pages().getFirst().pageId()));
    }
    if (response.hasMore()) {
      cursors.add(new Cursor(partitionId, response.pages().getLast().pageId()));
    }
    return byteCount;
  }
}
