package io.kindb.kvclient.read;

import io.kindb.runtime.Promise;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Scans all partitions in no particular order. A projected scan of many rows first lets the nodes
 * combine their partitions, which is all that a small range needs. A {@link ParallelCursor} serves
 * every other case.
 */
final class UnorderedCursor implements KeyCursor {
  private final KeyReader reader;
  private final KeyRange range;
  private @Nullable KeyCursor successor;
  private boolean finished;

  UnorderedCursor(KeyReader reader, KeyRange range) {
    this.reader = reader;
    this.range = range;
    finished = range.isEmpty();
  }

  @Override
  public Promise<List<KeyValue>> fetchKeys(int expectedCount) {
    if (finished) {
      return Promise.of(List.of());
    }
    if (successor != null
        || range.projection() == null
        || expectedCount <= MAX_UNCERTAIN_KEY_COUNT) {
      return fetchFromSuccessor(expectedCount);
    }
    return reader
        .readFirstKeys(range, ParallelCursor.SMALL_RANGE_KEY_COUNT / 2)
        .then(
            page -> {
              if (page.isEmpty()) {
                return fetchFromSuccessor(expectedCount);
              }
              if (page.get().hasMore()) {
                return reader.requireGlobalTimestamp().then(_ -> fetchFromSuccessor(expectedCount));
              }
              finished = true;
              return Promise.of(KeyValue.listPage(page.get()));
            });
  }

  private Promise<List<KeyValue>> fetchFromSuccessor(int expectedCount) {
    if (successor == null) {
      successor = new ParallelCursor(reader, range);
    }
    return successor.fetchKeys(expectedCount);
  }
}
