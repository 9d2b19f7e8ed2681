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

  /** Returns all entries, in runs of one partition each, which are decoded on demand. */
  List<Supplier<List<byte[]>>> listRuns() {
    var runs = new ArrayList<Supplier<List<byte[]>>>();
    for (LongArrayList locations : locationsByPartitionId.values()) {
      for (int start = 0; start < locations.size(); start += MAX_RUN_LENGTH) {
        LongList run = locations.subList(start, Math.min(locations.size(), start + MAX_RUN_LENGTH));
        runs.add(() -> run.longStream().mapToObj(this::readEntry).toList());
      }
    }
    return runs;
  }

  private byte[] readEntry(long location) {
    byte[] page = pages.get((int) (location >>> Integer.SIZE));
    int offset = (int) location;
    return new ByteReader(page, offset, page.length - offset).readBytes();
  }
}
