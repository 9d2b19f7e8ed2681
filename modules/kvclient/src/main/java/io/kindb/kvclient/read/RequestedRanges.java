package io.kindb.kvclient.read;

import static io.kindb.runtime.MemoryReservation.UNRESERVED_BYTES;

import io.kindb.catalog.KeyCodec;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.RangeBarrierRequest;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.runtime.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The rows and ranges that the attempts of one statement have asked for, while they are few. */
final class RequestedRanges {
  private static final int MAX_ROW_COUNT = 4_096;
  private static final int MAX_SCAN_COUNT = 256;
  private static final int MAX_LIMIT = 4 * KeyCursor.MAX_PAGE_SIZE;

  /** A range, with all pages that continue it. */
  private static final class Scan {
    final KeyRange range;
    int attemptKeyCount;
    int maxKeyCount;

    Scan(KeyRange range) {
      this.range = range;
    }
  }

  private final List<byte[]> rowKeys = new ArrayList<>(1);
  private final List<Scan> scans = new ArrayList<>(0);
  private int keyBytes;
  private boolean isTooLarge;

  void addRows(List<byte[]> keys) {
    for (int index = 0; index < keys.size() && !isTooLarge; index++) {
      rowKeys.add(keys.get(index));
      countKey(keys.get(index));
    }
  }

  void addScan(KeyRange range, int limit) {
    if (isTooLarge) {
      return;
    }
    Scan scan = findScan(range);
    if (scan == null) {
      scan = new Scan(range);
      scans.add(scan);
      countKey(range.startKey());
      isTooLarge |= range.getPartitionId() == KeyCodec.ANY_PARTITION;
    }
    scan.attemptKeyCount = Math.min(scan.attemptKeyCount + Math.min(limit, MAX_LIMIT), MAX_LIMIT);
    scan.maxKeyCount = Math.max(scan.maxKeyCount, scan.attemptKeyCount);
  }

  /** Returns whether a barrier would cover the row of {@code itemKey}, the key of a scan's item. */
  boolean coversItem(byte[] itemKey) {
    for (Scan scan : scans) {
      if (scan.range.rowTableId() != KeyRange.ENTRIES_ONLY && scan.range.containsKey(itemKey)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a {@link RangeBarrier} can cover the reads. */
  boolean fitsBarrier() {
    return !isTooLarge;
  }

  /** Returns the start of the first scan, if that spans all partitions. */
  byte @Nullable [] findFirstWideScanKey() {
    return scans.isEmpty() || scans.getFirst().range.getPartitionId() != KeyCodec.ANY_PARTITION
        ? null
        : scans.getFirst().range.startKey();
  }

  boolean isEmpty() {
    return rowKeys.isEmpty() && scans.isEmpty();
  }

  /** Must precede the requests of the next attempt. */
  void recordRestart() {
    var distinctKeys = new TreeSet<>(Bytes.ORDER);
    distinctKeys.addAll(rowKeys);
    rowKeys.clear();
    keyBytes = 0;
    addRows(List.copyOf(distinctKeys));
    scans.forEach(scan -> scan.attemptKeyCount = 0);
  }

  /** Each limit is multiplied by {@code limitFactor}, since some entries may be stale. */
  RangeBarrierRequest createRequest(FenceTag tag, int partitionCount, int limitFactor) {
    var requests = new ArrayList<PartitionRequest.Scan>(scans.size());
    for (Scan scan : scans) {
      int limit = Math.min(scan.maxKeyCount * limitFactor, MAX_LIMIT);
      requests.add(
          scan.range.createScan(tag, ReadTime.LATEST, limit, UNRESERVED_BYTES / scans.size()));
    }
    return new RangeBarrierRequest(tag, partitionCount, List.copyOf(rowKeys), requests);
  }

  private @Nullable Scan findScan(KeyRange range) {
    for (Scan scan : scans) {
      if (scan.range.descending() == range.descending()
          && scan.range.rowTableId() == range.rowTableId()
          && range.liesWithin(scan.range.startKey(), scan.range.endKey())) {
        return scan;
      }
    }
    return null;
  }

  private void countKey(byte[] key) {
    keyBytes += key.length;
    isTooLarge |=
        rowKeys.size() > MAX_ROW_COUNT
            || scans.size() > MAX_SCAN_COUNT
            || keyBytes > UNRESERVED_BYTES;
  }
}
