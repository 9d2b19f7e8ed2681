package io.kindb.kvclient.read;

import io.kindb.catalog.KeyCodec;
import io.kindb.runtime.Promise;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Scans all partitions in key order. It first lets the event loops merge the keys of their
 * partitions, which is all that a small LIMIT needs, and leaves the rest to a {@link
 * MergingCursor}.
 */
final class FirstKeysCursor implements KeyCursor {
  /** Each page visits the partitions of all earlier keys again. */
  private static final int MAX_PAGE_COUNT = 8;

  private final KeyReader reader;
  private @Nullable KeyRange remainder;
  private @Nullable KeyCursor successor;
  private int pageCount;

  FirstKeysCursor(KeyReader reader, KeyRange range) {
    this.reader = reader;
    remainder = range.isEmpty() ? null : range;
  }

  @Override
  public Promise<List<KeyValue>> fetchKeys(int expectedCount) {
    KeyRange range = remainder;
    if (range == null) {
      return Promise.of(List.of());
    }
    if (successor != null
        || ++pageCount > MAX_PAGE_COUNT
        || expectedCount > MAX_UNCERTAIN_KEY_COUNT) {
      successor = successor != null ? successor : new MergingCursor(reader, range);
      return successor.fetchKeys(expectedCount);
    }

    return reader
        .readFirstKeys(range, Math.max(1, expectedCount))
        .then(
            page -> {
              if (page.isEmpty()) {
                pageCount = MAX_PAGE_COUNT;
                return fetchKeys(expectedCount);
              }
              KeyRange rest = range.getRemainder(page.get());
              remainder = rest == null ? null : rest.withPartition(KeyCodec.ANY_PARTITION);
              return Promise.of(KeyValue.listPage(page.get()));
            });
  }

  @Override
  public long getBufferedBytes() {
    return successor == null ? 0 : successor.getBufferedBytes();
  }
}
