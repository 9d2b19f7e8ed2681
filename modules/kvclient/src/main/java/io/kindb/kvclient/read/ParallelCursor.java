package io.kindb.kvclient.read;

import io.kindb.partition.protocol.LoopScan;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Scans all partitions in no particular order, one page from each of several per round. The larger
 * the pages prove to be, the fewer partitions a round reads.
 */
final class ParallelCursor implements KeyCursor {
  private static final int PARTITIONS_PER_ROUND = 128;
  private static final int MAX_KEYS_PER_ROUND = 16_384;

  private static final int MIN_PAGE_SIZE = 8;
  private static final int MAX_PAGE_BYTES = 1 << 20;

  private final KeyReader reader;
  private final KeyRange range;
  private final boolean readsRows;
  private final int maxKeysPerRound;
  private final List<Integer> partitionIds;

  /** Those of the first {@link #openedCount} partitions. */
  private final Deque<PartitionCursor> unfinishedCursors = new ArrayDeque<>();

  private int openedCount;
  private int roundCount;

  /** The size that pages need, as the last round suggests. */
  private int minPageBytes = 1;

  ParallelCursor(KeyReader reader, KeyRange range) {
    readsRows = range.rowTableId() == 0;
    this.reader = reader;
    maxKeysPerRound =
        range.projection() != null
            ? PARTITIONS_PER_ROUND * range.getMaxPageSize()
            : MAX_KEYS_PER_ROUND;
    this.range = range;
    partitionIds = reader.listScannedPartitionIds();
  }

  @Override
  public boolean isExhausted() {
    return countUnfinishedPartitions() == 0;
  }

  private int countUnfinishedPartitions() {
    return unfinishedCursors.size() + partitionIds.size() - openedCount;
  }

  /** As {@link #fetchKeys}, but yields an empty list if the next round finds no key. */
  Promise<List<KeyValue>> fetchRound(int expectedCount) {
    var keys = new ArrayList<KeyValue>();
    return isExhausted() ? Promise.of(keys) : readNextRound(expectedCount, keys).map(_ -> keys);
  }

  @Override
  public Promise<List<KeyValue>> fetchKeys(int expectedCount) {
    var keys = new ArrayList<KeyValue>();
    return Promise.repeatWhile(
            () ->
                isExhausted()
                    ? Promise.of(false)
                    : readNextRound(expectedCount, keys).map(_ -> keys.isEmpty()))
        .map(_ -> keys);
  }

  /**
   * A limited scan starts with a few partitions. An unlimited one first tries to read the whole
   * range in one round of small pages, and restarts the statement if the range is larger.
   */
  private Promise<Unit> readNextRound(int expectedCount, List<KeyValue> keys) {
    boolean first = roundCount++ == 0;
    if (expectedCount <= MAX_UNCERTAIN_KEY_COUNT && reader.beginUncertainScan()) {
      int partitionCount = Math.min(PARTITIONS_PER_ROUND, 1 << Math.min(2 * roundCount, 16));
      return readRound(partitionCount, expectedCount, keys);
    }
    int cursorCount = countUnfinishedPartitions();
    if (first && reader.beginUncertainScan()) {
      return readRound(cursorCount, Math.min(LoopScan.SMALL_RANGE_KEY_COUNT, expectedCount), keys)
          .then(_ -> isExhausted() ? Promise.done() : reader.requireGlobalTimestamp());
    }
    reader.getWindow().recordRows(LoopScan.SMALL_RANGE_KEY_COUNT);
    return reader
        .requireGlobalTimestamp()
        .then(_ -> readRound(PARTITIONS_PER_ROUND, Math.min(expectedCount, maxKeysPerRound), keys));
  }

  private Promise<Unit> readRound(int partitionCount, int keyCount, List<KeyValue> keys) {
    int cursorCount = Math.min(partitionCount, countUnfinishedPartitions());
    while (unfinishedCursors.size() < cursorCount) {
      unfinishedCursors.add(
          new PartitionCursor(reader, range.withPartition(partitionIds.get(openedCount++))));
    }
    int pageSize = Math.max(MIN_PAGE_SIZE, keyCount / cursorCount);
    ReadWindow window = reader.getWindow();
    int roundBytes =
        window.computeRoundBytes(
            cursorCount * Math.max(minPageBytes, (long) pageSize * ReadWindow.INITIAL_ROW_BYTES));
    int pageBytes = Math.max(roundBytes / cursorCount, Math.min(minPageBytes, roundBytes));
    var cursors = new ArrayList<PartitionCursor>();
    long byteCount = 0;
    while (cursors.size() < cursorCount) {
      int nextBytes = Math.max(pageBytes, unfinishedCursors.getFirst().getRequiredBytes());
      if (!cursors.isEmpty() && byteCount + nextBytes > roundBytes) {
        break;
      }
      byteCount += nextBytes;
      cursors.add(unfinishedCursors.removeFirst());
    }
    return window
        .runRound(
            byteCount,
            () ->
                Parallel.map(
                    cursors,
                    cursor ->
                        cursor.fetchPage(pageSize, Math.max(pageBytes, cursor.getRequiredBytes()))))
        .map(
            pages -> {
              pages.forEach(keys::addAll);
              adjustPageBytes(pages, pageBytes);
              cursors.reversed().stream()
                  .filter(PartitionCursor::hasMore)
                  .forEach(unfinishedCursors::addFirst);
              return Unit.VALUE;
            });
  }

  /** A page without values has a row that exceeds {@code pageBytes}, and is read a second time. */
  private void adjustPageBytes(List<List<KeyValue>> pages, int pageBytes) {
    long largestBytes = 0;
    for (List<KeyValue> page : pages) {
      boolean lacksValues = readsRows && !page.isEmpty() && page.getFirst().rowValue() == null;
      largestBytes = Math.max(largestBytes, lacksValues ? pageBytes : KeyValue.estimateBytes(page));
    }
    minPageBytes = Math.clamp(2 * largestBytes, 1, MAX_PAGE_BYTES);
  }
}
