package io.kindb.kvclient.read;

import static io.kindb.runtime.MemoryReservation.UNRESERVED_BYTES;

import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.runtime.Promise;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Scans a range of one partition, one request per fetch. */
final class PartitionCursor implements KeyCursor {
  private final KeyReader reader;
  private @Nullable KeyRange remainder;
  private int requiredBytes;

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
  public boolean isExhausted() {
    return !hasMore();
  }

  /** Returns the size of the projected row that the last page could not hold, or 0. */
  int getRequiredBytes() {
    return requiredBytes;
  }

  @Override
  public Promise<List<KeyValue>> fetchKeys(int expectedCount) {
    int pageSize =
        expectedCount <= ReadWindow.YIELDING_PAGE_SIZE
            ? expectedCount
            : reader.getWindow().limitPageSize(expectedCount);
    Promise<List<KeyValue>> page =
        requiredBytes == 0
            ? fetchPage(pageSize, UNRESERVED_BYTES)
            : reader
                .getWindow()
                .runRound(requiredBytes, () -> fetchPage(expectedCount, requiredBytes));
    return remainder == null || remainder.projection() == null
        ? page
        : page.then(keys -> requiredBytes == 0 ? Promise.of(keys) : fetchKeys(expectedCount));
  }

  /** Yields an empty list at the end, and also if {@link #getRequiredBytes} is positive then. */
  Promise<List<KeyValue>> fetchPage(int expectedCount, int maxBytes) {
    KeyRange range = remainder;
    if (range == null) {
      return Promise.of(List.of());
    }
    return reader
        .readPage(range, Math.clamp(expectedCount, 1, range.getMaxPageSize()), maxBytes)
        .map(
            result ->
                switch (result) {
                  case PartitionResponse.Page page -> {
                    requiredBytes = 0;
                    remainder = range.getRemainder(page);
                    yield KeyValue.listPage(page);
                  }
                  case PartitionResponse.TooLarge tooLarge -> {
                    requiredBytes = tooLarge.requiredBytes();
                    yield List.of();
                  }
                });
  }
}
