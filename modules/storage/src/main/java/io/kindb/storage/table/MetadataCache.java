package io.kindb.storage.table;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Bounds the heap that the partitions of the files' indexes and filters use, by evicting the
 * oldest. Each file has arrays of slots for them, so a hit needs no lookup and writes nothing.
 * Thread-safe.
 */
final class MetadataCache {
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  private record Entry(TableFile file, AtomicReferenceArray<?> slots, int index, int sizeBytes) {}

  private final long capacityBytes;
  private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();
  private final AtomicLong usedBytes = new AtomicLong();

  MetadataCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  long getUsedBytes() {
    return usedBytes.get();
  }

  /** Counts memory that cannot be evicted, or releases it if {@code sizeBytes} is negative. */
  void addPinnedBytes(long sizeBytes) {
    usedBytes.addAndGet(sizeBytes);
  }

  <T> void addPartition(
      TableFile file, AtomicReferenceArray<T> slots, int index, T partition, int sizeBytes) {
    if (!slots.compareAndSet(index, null, partition)) {
      return;
    }
    var added = new Entry(file, slots, index, ENTRY_OVERHEAD_BYTES + sizeBytes);
    usedBytes.addAndGet(added.sizeBytes);
    entries.add(added);
    while (usedBytes.get() > capacityBytes) {
      Entry oldest = entries.poll();
      if (oldest == null) {
        return;
      }
      evictEntry(oldest);
    }
  }

  void evictClosedFiles() {
    entries.removeIf(
        entry -> {
          boolean isClosed = entry.file.isClosed();
          if (isClosed) {
            evictEntry(entry);
          }
          return isClosed;
        });
  }

  /** Two threads may evict one entry at once. */
  private void evictEntry(Entry entry) {
    if (entry.slots.getAndSet(entry.index, null) != null) {
      usedBytes.addAndGet(-entry.sizeBytes);
    }
  }
}
