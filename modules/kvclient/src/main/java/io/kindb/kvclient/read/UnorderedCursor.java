package io.kindb.kvclient.read;

import io.kindb.partition.protocol.LoopScan;
import io.kindb.runtime.Promise;
import java.util.List;
import java.util.function.Supplier;

/**
 * Scans all partitions in no particular order. It first lets the event loops combine their
 * partitions, which is all that a small range needs. A {@link ParallelCursor} serves every other
 * case. A scan that needs few keys starts with the first round of that, which suffices for a large
 * range.
 */
final class UnorderedCursor implements KeyCursor {
  /** A first round that finds this many keys shows that the range is not small. */
  private static final int MIN_DENSE_KEY_COUNT = 3;

  private final KeyReader reader;
  private final KeyRange range;
  private final ParallelCursor successor;
  private boolean started;
  private boolean finished;

  UnorderedCursor(KeyReader reader, KeyRange range) {
    this.reader = reader;
    this.range = range;
    successor = new ParallelCursor(reader, range);
    finished = range.isEmpty();
  }

  @Override
  public Promise<List<KeyValue>> fetchKeys(int expectedCount) {
    if (finished) {
      return Promise.of(List.of());
    }
    if (started || range.rowTableId() == KeyRange.ENTRIES_ONLY) {
      return successor.fetchKeys(expectedCount);
    }
    started = true;
    if (expectedCount > MAX_UNCERTAIN_KEY_COUNT) {
      return readWholeRange(() -> successor.fetchKeys(expectedCount));
    }
    return successor
        .fetchRound(expectedCount)
        .then(
            keys ->
                keys.size() >= Math.min(expectedCount, MIN_DENSE_KEY_COUNT)
                        || successor.isExhausted()
                    ? Promise.of(keys)
                    : readWholeRange(
                        () ->
                            keys.isEmpty()
                                ? successor.fetchKeys(expectedCount)
                                : Promise.of(keys)));
  }

  private Promise<List<KeyValue>> readWholeRange(Supplier<Promise<List<KeyValue>>> fallback) {
    return reader
        .readFirstKeys(range, LoopScan.ALL_KEYS)
        .then(
            page -> {
              finished = page.isPresent();
              return finished ? Promise.of(KeyValue.listPage(page.get())) : fallback.get();
            });
  }
}
