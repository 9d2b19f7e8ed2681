package io.kindb.partition.state;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.Write;
import io.kindb.storage.StorageWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Records which rows of a table change while a rewrite copies it. A <i>marker</i> is a key without
 * a value, in a relation of its own. Its key is that of the changed row, or the prefix of a removed
 * range, followed by one byte that tells the two apart.
 */
public final class ChangeMarkers {
  private static final byte ROW = 0;
  private static final byte PREFIX = 1;
  private static final byte[] VALUE = {};

  private final StorageWriter storage;
  private final Map<Integer, Integer> markerIdsByTableId = new TreeMap<>();

  ChangeMarkers(StorageWriter storage, List<Effect.MarkChanges> image) {
    this.storage = storage;
    image.forEach(this::applyEffect);
  }

  /** Returns the key or prefix of {@code markerKey} in the table {@code tableId}. */
  public static byte[] getMarkedKey(byte[] markerKey, int tableId) {
    return Keys.replaceRelation(Arrays.copyOf(markerKey, markerKey.length - 1), tableId);
  }

  public static boolean isPrefix(byte[] markerKey) {
    return markerKey[markerKey.length - 1] == PREFIX;
  }

  public List<Effect.MarkChanges> createImage() {
    return markerIdsByTableId.entrySet().stream()
        .map(entry -> new Effect.MarkChanges(entry.getKey(), entry.getValue()))
        .toList();
  }

  void applyEffect(Effect.MarkChanges effect) {
    if (effect.markerRelationId() == Effect.MarkChanges.STOP) {
      markerIdsByTableId.remove(effect.tableId());
    } else {
      markerIdsByTableId.put(effect.tableId(), effect.markerRelationId());
    }
  }

  /** Each of {@code removedRanges} consists of the keys that start with its first key. */
  void markChanges(List<Write> writes, List<Effect.KeySpan> removedRanges) {
    if (!markerIdsByTableId.isEmpty()) {
      writes.forEach(write -> markKey(write.key(), ROW));
      removedRanges.forEach(range -> markKey(range.startKey(), PREFIX));
    }
  }

  private void markKey(byte[] key, byte kind) {
    Integer markerId = markerIdsByTableId.get(Keys.getRelationId(key));
    if (markerId != null) {
      byte[] markerKey = Arrays.copyOf(Keys.replaceRelation(key, markerId), key.length + 1);
      markerKey[key.length] = kind;
      storage.put(markerKey, VALUE);
    }
  }
}
