package io.kindb.txn.read;

import io.kindb.runtime.Promise;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Scans a range of one partition, one request per fetch. */
final class PartitionCursor implements KeyCursor {
  private final KeyReader reader;
  private @Nullable KeyRange remainder;

  PartitionCursor(KeyReader reader, KeyRange range) {
    this.reader = reader;
    remainder = range.isEmpty() ? null : range;
  }

  /** Opens {@code range} in each partition that {@code reader} scans. */
  static List<PartitionCursor> openAll(KeyReader reader, KeyRange range) {
    return reader.listScannedPartitionIds().stream()
        .map(partitionId -> new PartitionCursor(reader, range.withPartition(partitionId)))
        .toList();
  }

  boolean hasMore() {
    return remainder != null;
  }

  @Override
  public Promise<List<KeyValue>> fetchKeys(int expectedCount) {
    KeyRange range = remainder;
    if (range == null) {
      return Promise.of(List.of());
    }
    return reader
        .readPage(range, Math.clamp(expectedCount, 1, MAX_PAGE_SIZE))
        .map(
            page -> {
              remainder = range.getRemainder(page);
              return KeyValue.listPage(page);
            });
  }
}
