package io.kindb.control.scan;

import io.kindb.catalog.Keys;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The entries of one backfill task, by scanned page and by destination partition. Each page's keys
 * share one array, because the collector would copy a million small arrays within its pauses.
 */
final class EntryBuffer {
  /** Sorting this many keys occupies the event loop for about a millisecond. */
  private static final int MAX_RUN_LENGTH = 4_096;

  /**
   * The first runs are sorted in one turn, and the collector copies those that wait for the window.
   */
  private static final int MAX_DECODED_ENTRY_COUNT = 3 * MAX_RUN_LENGTH;

  private final List<byte[]> pages = new ArrayList<>();

  /** A location is the index of a page in the upper half, and an offset in it in the lower. */
  private final Int2ObjectLinkedOpenHashMap<LongArrayList> locationsByPartitionId =
      new Int2ObjectLinkedOpenHashMap<>();

  private long sizeBytes;

  /** Returns the index of the new page. */
  int addPage(List<byte[]> entryKeys) {
    int pageIndex = pages.size();
    var writer = new ByteWriter(entryKeys.size() * (entryKeys.getFirst().length + 1));
    for (byte[] entryKey : entryKeys) {
      locationsByPartitionId
          .computeIfAbsent(Keys.getPartitionId(entryKey), (int _) -> new LongArrayList())
          .add((long) pageIndex << Integer.SIZE | writer.getSize());
      writer.writeBytes(entryKey);
    }
    pages.add(writer.toByteArray());
    sizeBytes += writer.getSize() + (long) Long.BYTES * entryKeys.size();
    return pageIndex;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  List<byte[]> readPage(int pageIndex) {
    var reader = new ByteReader(pages.get(pageIndex));
    var entryKeys = new ArrayList<byte[]>();
    while (reader.getRemaining() > 0) {
      entryKeys.add(reader.readBytes());
    }
    return entryKeys;
  }

  /** Returns all entries, in runs that are decoded on demand. The runs' partitions alternate. */
  List<Supplier<List<byte[]>>> listRuns() {
    var runs = new ArrayList<Supplier<List<byte[]>>>();
    int maxEntryCount = computeMaxEntryCount();
    for (int start = 0; start < maxEntryCount; start += MAX_RUN_LENGTH) {
      for (LongArrayList locations : locationsByPartitionId.values()) {
        if (start < locations.size()) {
          LongList run =
              locations.subList(start, Math.min(locations.size(), start + MAX_RUN_LENGTH));
          runs.add(() -> run.longStream().mapToObj(this::readEntry).toList());
        }
      }
    }
    return runs;
  }

  /** Returns how many runs may be decoded at once. */
  int computeRunConcurrency() {
    return Math.min(
        PartitionAccess.REQUEST_CONCURRENCY,
        MAX_DECODED_ENTRY_COUNT / Math.clamp(computeMaxEntryCount(), 1, MAX_RUN_LENGTH));
  }

  /** Returns the number of entries of the partition that has the most. */
  private int computeMaxEntryCount() {
    return locationsByPartitionId.values().stream().mapToInt(LongArrayList::size).max().orElse(0);
  }

  private byte[] readEntry(long location) {
    byte[] page = pages.get((int) (location >>> Integer.SIZE));
    int offset = (int) location;
    return new ByteReader(page, offset, page.length - offset).readBytes();
  }
}
