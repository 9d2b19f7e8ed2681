package io.kindb.partition.leader.cascade;

import io.kindb.catalog.Keys;
import io.kindb.partition.leader.PendingMutation;
import io.kindb.runtime.Bytes;
import io.kindb.storage.NonBlockingReader;
import io.kindb.storage.StorageSession;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/**
 * Reads the start of the child ranges of the rows that one evaluation deletes. An empty range saves
 * work, but an unread one is always correct, since the driver reads it. So a delete of very many
 * rows omits the reads that would block its loop or fill its heap.
 */
final class ChildRangeReader {
  /** An index is only sampled while its other ranges outnumber its empty ones by this many. */
  private static final int MAX_EXCESS_RANGE_COUNT = 1_024;

  /** Every range at this interval is read, so that an empty one ends the sampling. */
  private static final int SAMPLING_INTERVAL = 61;

  /** Further loads would evict each other, so that every repetition had new misses. */
  private static final int MAX_LOADED_RANGE_COUNT = 65_536;

  private final StorageSession storage;
  private final PendingMutation pending;
  private final Int2IntOpenHashMap excessCountsByIndexId = new Int2IntOpenHashMap(0);
  private final Int2IntOpenHashMap rangeCountsByIndexId = new Int2IntOpenHashMap(0);

  ChildRangeReader(StorageSession storage, PendingMutation pending) {
    this.storage = storage;
    this.pending = pending;
  }

  /** Returns up to {@code limit} entries under {@code prefix}, or {@link EntryPage#UNREAD}. */
  EntryPage readFirstEntries(byte[] prefix, int limit) {
    int indexId = Keys.getRelationId(prefix);
    boolean isSampled = rangeCountsByIndexId.addTo(indexId, 1) % SAMPLING_INTERVAL == 0;
    int excessCount = excessCountsByIndexId.get(indexId);
    if (excessCount == MAX_EXCESS_RANGE_COUNT && !isSampled) {
      return EntryPage.UNREAD;
    }
    boolean mayLoad = ++pending.rangeReadCount <= MAX_LOADED_RANGE_COUNT;
    NonBlockingReader reader = mayLoad ? pending.getReader() : storage.openReader();
    int earlierMissCount = reader.getMissCount();
    EntryPage page = EntryPage.read(reader, prefix, Bytes.computePrefixEnd(prefix), limit);
    boolean isMiss = reader.getMissCount() > earlierMissCount;
    excessCount += isMiss || !page.entryKeys().isEmpty() ? 1 : -1;
    excessCountsByIndexId.put(indexId, Math.min(excessCount, MAX_EXCESS_RANGE_COUNT));
    return isMiss ? EntryPage.UNREAD : page;
  }
}
