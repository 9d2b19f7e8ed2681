package io.kindb.kvclient;

import io.kindb.catalog.Keys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;

/**
 * Keys of one partition, for one request.
 *
 * @param positions the index of each key in the list that was grouped
 */
public record KeyBatch(int partitionId, List<byte[]> keys, List<Integer> positions) {
  /** Splits {@code keys} into batches of at most {@code maxKeyCount}. */
  public static List<KeyBatch> groupByPartition(List<byte[]> keys, int maxKeyCount) {
    if (keys.size() == 1) {
      return List.of(new KeyBatch(Keys.getPartitionId(keys.getFirst()), keys, List.of(0)));
    }
    var batches = new ArrayList<KeyBatch>();
    var openBatches = new HashMap<Integer, KeyBatch>();
    for (int position = 0; position < keys.size(); position++) {
      int partitionId = Keys.getPartitionId(keys.get(position));
      KeyBatch batch = openBatches.get(partitionId);
      if (batch == null || batch.keys.size() == maxKeyCount) {
        batch = new KeyBatch(partitionId, new ArrayList<>(2), new ArrayList<>(2));
        openBatches.put(partitionId, batch);
        batches.add(batch);
      }
      batch.keys.add(keys.get(position));
      batch.positions.add(position);
    }
    return batches;
  }
}
