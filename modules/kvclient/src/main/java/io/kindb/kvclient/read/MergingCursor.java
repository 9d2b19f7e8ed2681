package io.kindb.kvclient.read;

import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Scans all partitions in key order. A key is returned only while every unfinished partition has a
 * buffered key. When one has none, all that are running low are refilled in the same round. Each
 * partition has an equal part of the round, and a row that exceeds it is merged by its key.
 */
final class MergingCursor implements KeyCursor {
  private static final int MAX_BUFFERED_KEYS = 65_536;
  private static final int MIN_PAGE_SIZE = 3;

  private static final class Source {
    final PartitionCursor cursor;
    final Deque<KeyValue> buffer = new ArrayDeque<>(0);
    long bufferedBytes;

    Source(PartitionCursor cursor) {
      this.cursor = cursor;
    }
  }

  private final KeyReader reader;
  private final List<Source> sources;
  private final PriorityQueue<Source> nonEmptySources;
  private long bufferedBytes;
  private boolean refillNeeded = true;

  MergingCursor(KeyReader reader, KeyRange range) {
    Comparator<byte[]> order = range.getScanOrder();
    this.reader = reader;
    sources = PartitionCursor.openAll(reader, range).stream().map(Source::new).toList();
    nonEmptySources =
        new PriorityQueue<>(Comparator.comparing(source -> source.buffer.getFirst().key(), order));
  }

  /**
   * Returns a size at which the pages of all partitions usually hold the first {@code keyCount}.
   */
  static int computePageSize(int keyCount, int partitionCount) {
    return Math.clamp(
        2L * keyCount / partitionCount, Math.min(keyCount, MIN_PAGE_SIZE), MAX_PAGE_SIZE);
  }

  @Override
  public Promise<List<KeyValue>> fetchKeys(int expectedCount) {
    int keyCount = Math.clamp(expectedCount, 1, MAX_BUFFERED_KEYS / 4);
    if (!refillNeeded) {
      return Promise.of(takeKeys(keyCount));
    }
    Promise<Unit> filled =
        keyCount <= MAX_UNCERTAIN_KEY_COUNT && reader.beginUncertainScan()
            ? refill(keyCount)
            : reader.requireGlobalTimestamp().then(_ -> refill(keyCount));
    return filled.map(_ -> takeKeys(keyCount));
  }

  @Override
  public long getBufferedBytes() {
    return bufferedBytes;
  }

  private Promise<Unit> refill(int keyCount) {
    int pageSize = computePageSize(keyCount, sources.size());
    ReadWindow window = reader.getWindow();
    int pageBytes =
        window.computeRoundBytes((long) sources.size() * pageSize * ReadWindow.INITIAL_ROW_BYTES)
            / sources.size();
    List<Source> lowSources =
        sources.stream()
            .filter(
                source ->
                    source.cursor.hasMore()
                        && source.buffer.size() < pageSize
                        && source.bufferedBytes <= pageBytes / 2)
            .toList();
    refillNeeded = false;
    return window.runRound(
        (long) pageBytes * lowSources.size(),
        () ->
            Parallel.forEach(
                lowSources,
                source ->
                    source
                        .cursor
                        .fetchPage(pageSize, pageBytes)
                        .map(keys -> append(source, keys))));
  }

  private Unit append(Source source, List<KeyValue> keys) {
    boolean wasEmpty = source.buffer.isEmpty();
    source.buffer.addAll(keys);
    addBufferedBytes(source, KeyValue.estimateBytes(keys));
    if (wasEmpty && !keys.isEmpty()) {
      nonEmptySources.add(source);
    }
    return Unit.VALUE;
  }

  private List<KeyValue> takeKeys(int keyCount) {
    var keys = new ArrayList<KeyValue>();
    while (keys.size() < keyCount && !refillNeeded && !nonEmptySources.isEmpty()) {
      Source source = nonEmptySources.remove();
      keys.add(source.buffer.removeFirst());
      addBufferedBytes(source, -keys.getLast().estimateBytes());
      if (source.buffer.isEmpty()) {
        refillNeeded = source.cursor.hasMore();
      } else {
        nonEmptySources.add(source);
      }
    }
    return keys;
  }

  private void addBufferedBytes(Source source, long byteCount) {
    source.bufferedBytes += byteCount;
    bufferedBytes += byteCount;
  }
}
