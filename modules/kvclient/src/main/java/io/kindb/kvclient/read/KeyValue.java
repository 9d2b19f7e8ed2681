package io.kindb.kvclient.read;

import io.kindb.partition.protocol.PartitionResponse;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One result of a scan.
 *
 * @param rowValue the stored row, or null if it is too large for its page or, for an index entry,
 *     in another partition
 */
public record KeyValue(byte[] key, byte @Nullable [] rowValue) {
  private static final long OVERHEAD_BYTES = 48;

  /** Pairs the keys of {@code page} with its values. */
  public static List<KeyValue> listPage(PartitionResponse.Page page) {
    var items = new ArrayList<KeyValue>(page.keys().size());
    for (int index = 0; index < page.keys().size(); index++) {
      items.add(
          new KeyValue(
              page.keys().get(index), page.values().isEmpty() ? null : page.values().get(index)));
    }
    return items;
  }

  /** Estimates the heap of {@code items}. */
  public static long estimateBytes(List<KeyValue> items) {
    long byteCount = 0;
    for (int index = 0; index < items.size(); index++) {
      byteCount += items.get(index).estimateBytes();
    }
    return byteCount;
  }

  long estimateBytes() {
    return OVERHEAD_BYTES + key.length + (rowValue == null ? 0 : rowValue.length);
  }
}
