package io.kindb.kvclient.read;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse.Page;
import io.kindb.partition.protocol.RangeBarrierRequest;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.StoredRow;
import io.kindb.runtime.Bytes;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The reads that a {@link RangeBarrier} has covered. At its timestamp they are never uncertain, and
 * hold no write that began after its instant.
 */
record BarrierCoverage(RangeBarrierRequest request, RangeBarrierRequest.Answer answer) {
  boolean coversRow(byte[] key) {
    return findRowIndex(key) >= 0
        || request.scans().stream()
            .anyMatch(
                scan -> new KeyRange(scan.startKey(), scan.endKey(), false, 0).containsKey(key));
  }

  /** Returns null unless the barrier has read the row. */
  @Nullable StoredRow findRow(byte[] key) {
    int index = findRowIndex(key);
    return index < 0 ? null : answer.rows().get(index);
  }

  boolean coversRange(KeyRange range) {
    return request.scans().stream()
        .anyMatch(scan -> range.liesWithin(scan.startKey(), scan.endKey()));
  }

  /** Returns null unless the barrier has found the first entries of {@code range}. */
  @Nullable Page findEntries(KeyRange range, int limit) {
    for (int index = 0; index < request.scans().size() && range.rowTableId() != 0; index++) {
      PartitionRequest.Scan scan = request.scans().get(index);
      if (scan.descending() == range.descending()
          && range.liesWithin(scan.startKey(), scan.endKey())) {
        Page page = answer.pages().get(index);
        List<byte[]> keys = page.keys().stream().filter(range::containsKey).toList();
        if (!keys.isEmpty() || !page.hasMore()) {
          int keyCount = Math.min(limit, keys.size());
          return new Page(
              answer.timestamp(),
              ReadTime.Snapshot.NO_UNCERTAINTY,
              keys.subList(0, keyCount),
              Collections.nCopies(range.rowTableId() > 0 ? keyCount : 0, null),
              page.hasMore() || keyCount < keys.size());
        }
      }
    }
    return null;
  }

  private int findRowIndex(byte[] key) {
    return Collections.binarySearch(answer.rowKeys(), key, Bytes.ORDER);
  }
}
