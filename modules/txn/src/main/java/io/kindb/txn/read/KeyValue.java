package io.kindb.txn.read;

import io.kindb.partition.protocol.PartitionResponse;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One result of a scan.
 *
 * @param rowValue the stored row; for an index entry, null unless the row is in the same partition
 */
public record KeyValue(byte[] key, byte @Nullable [] rowValue) {
  /** Pairs the keys of {@code page} with its values. */
  public static List<KeyValue> listPage(PartitionResponse.Page page) {
    var items = new ArrayList<KeyValue>(page.keys().size());
    for (int index = 0; index < page.keys().size(); index++) {
      items.add(new KeyValue(page.keys().get(index), page.values().get(index)));
    }
    return items;
  }
}
