package io.kindb.kvclient;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * For each partition, a timestamp at which one event loop has read it. Every later vote of the
 * partition has a higher one, so a row version up to it was written before that read (I6).
 */
public final class ClosedTimestamps {
  private record Entry(long timestamp, long sequenceNumber) {}

  private final Int2ObjectMap<Entry> entriesByPartitionId = new Int2ObjectOpenHashMap<>();
  private long sequenceNumber;

  public long getSequenceNumber() {
    return sequenceNumber;
  }

  /**
   * Records that a read at {@code timestamp} has returned a row with {@code version}. Returns
   * whether that version was closed already at {@code maxSequenceNumber}.
   */
  public boolean recordVersion(
      int partitionId, long version, long timestamp, long maxSequenceNumber) {
    Entry entry = entriesByPartitionId.get(partitionId);
    if (entry != null && version <= entry.timestamp) {
      return entry.sequenceNumber <= maxSequenceNumber;
    }
    entriesByPartitionId.put(partitionId, new Entry(timestamp, ++sequenceNumber));
    return false;
  }
}
