package io.kindb.partition.read;

import io.kindb.catalog.RowCodec;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.Effect.KeySpan;
import io.kindb.runtime.Bytes;
import io.kindb.storage.StorageReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads a storage snapshot as if some later changes had been applied to it. */
final class OverlayReader implements StorageReader {
  private final StorageReader base;

  /** The value of a removed key is null. */
  private final NavigableMap<byte[], byte @Nullable []> valuesByKey = new TreeMap<>(Bytes.ORDER);

  private final List<KeySpan> removedRanges = new ArrayList<>(0);

  OverlayReader(StorageReader base) {
    this.base = base;
  }

  /** Must be called in the order of the log, and before the first read. */
  void applyChange(long timestamp, List<Write> writes, List<KeySpan> ranges) {
    for (Write write : writes) {
      valuesByKey.put(
          write.key(),
          switch (write) {
            case Write.PutRow put -> RowCodec.createStoredValue(timestamp, put.payload());
            case Write.PutEntry _ -> VersionHistory.ENTRY_VALUE;
            default -> null;
          });
    }
    ranges.forEach(range -> valuesByKey.subMap(range.startKey(), range.endKey()).clear());
    removedRanges.addAll(ranges);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return isOverlaid(key) ? valuesByKey.get(key) : base.get(key);
  }

  @Override
  public void scan(byte[] startKey, byte[] endKey, boolean descending, Visitor visitor) {
    NavigableMap<byte[], byte @Nullable []> values =
        valuesByKey.subMap(startKey, true, endKey, false);
    var merger = new Merger(descending ? values.descendingMap() : values, descending, visitor);
    base.scan(startKey, endKey, descending, merger);
    merger.visitOverlayBefore(null);
  }

  private boolean isOverlaid(byte[] key) {
    return valuesByKey.containsKey(key)
        || (!removedRanges.isEmpty()
            && removedRanges.stream()
                .anyMatch(range -> range.overlaps(key, Bytes.computeSuccessor(key))));
  }

  /** Passes the pairs of the base and of the overlay to a visitor, in the order of one scan. */
  private final class Merger implements Visitor {
    private final NavigableMap<byte[], byte @Nullable []> values;
    private final int direction;
    private final Visitor visitor;
    private Map.@Nullable Entry<byte[], byte @Nullable []> next;
    private boolean isEnded;

    Merger(NavigableMap<byte[], byte @Nullable []> values, boolean descending, Visitor visitor) {
      this.values = values;
      this.visitor = visitor;
      direction = descending ? -1 : 1;
      next = values.firstEntry();
    }

    @Override
    public boolean visit(byte[] key, byte[] value) {
      visitOverlayBefore(key);
      isEnded = isEnded || (!isOverlaid(key) && !visitor.visit(key, value));
      return !isEnded;
    }

    /** Visits all remaining pairs of the overlay if {@code baseKey} is null. */
    void visitOverlayBefore(byte @Nullable [] baseKey) {
      while (!isEnded
          && next != null
          && (baseKey == null || direction * Bytes.ORDER.compare(next.getKey(), baseKey) < 0)) {
        byte[] value = next.getValue();
        isEnded = value != null && !visitor.visit(next.getKey(), value);
        next = values.higherEntry(next.getKey());
      }
    }
  }
}
