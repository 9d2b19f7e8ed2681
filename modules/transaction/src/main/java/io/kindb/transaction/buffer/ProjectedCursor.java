package io.kindb.transaction.buffer;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.RowProjection;
import io.kindb.kvclient.read.KeyCursor;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.kvclient.read.KeyValue;
import io.kindb.runtime.Promise;
import io.kindb.transaction.ScanRange;
import io.kindb.transaction.ValueCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An unordered scan of committed rows whose projection the partitions apply. */
final class ProjectedCursor implements ValueCursor {
  /** A larger round has a very wide row, which is not worth holding twice. */
  private static final long MAX_PREFETCHED_BYTES = 4 << 20;

  private static final int MAX_DECODED_VALUE_COUNT = 1 << 17;

  private final RowProjection projection;
  private final KeyCursor pages;
  private final Deque<byte[]> fetchedPages = new ArrayDeque<>();
  private @Nullable Promise<List<KeyValue>> prefetchedPages;
  private int fetchSize;
  private long heldBytes;

  ProjectedCursor(KeyReader keys, ScanRange range, RowProjection projection) {
    this.projection = projection;
    pages = KeyCursor.open(keys, ScanKeys.computeKeyRange(range).withProjection(projection), false);
    fetchSize = Math.max(1, range.expectedRowCount());
  }

  /** Decodes a few pages at a time, because their rows take more memory than their encoding. */
  @Override
  public Promise<List<@Nullable Object[]>> fetchValues() {
    var rows = new ArrayList<@Nullable Object[]>();
    return Promise.repeatWhile(
            () -> {
              if (fetchedPages.isEmpty()) {
                return fetchPages();
              }
              byte[] page =
                  projection.mergeResults(
                      fetchedPages,
                      Math.max(1, MAX_DECODED_VALUE_COUNT / projection.columns().size()));
              return Promise.of(!rows.addAll(projection.decodeRows(page)));
            })
        .map(_ -> rows);
  }

  @Override
  public long getHeldBytes() {
    return heldBytes;
  }

  /** A scan of all rows reads its next pages while the caller works on these. */
  private Promise<Boolean> fetchPages() {
    Promise<List<KeyValue>> next = prefetchedPages != null ? prefetchedPages : requestPages();
    prefetchedPages = null;
    return next.map(
        items -> {
          heldBytes = KeyValue.estimateBytes(items);
          if (!items.isEmpty()
              && fetchSize == ScanRange.ALL_ROWS
              && heldBytes <= MAX_PREFETCHED_BYTES) {
            heldBytes *= 2;
            prefetchedPages = Promise.start(this::requestPages);
          }
          items.forEach(item -> fetchedPages.add(requireNonNull(item.rowValue())));
          return !items.isEmpty();
        });
  }

  private Promise<List<KeyValue>> requestPages() {
    int keyCount = fetchSize;
    fetchSize = (int) Math.min(ScanRange.ALL_ROWS, 2L * fetchSize);
    return pages.fetchKeys(keyCount);
  }
}
