package io.kindb.partition.leader.cascade;

import io.kindb.catalog.Keys;
import io.kindb.runtime.Bytes;
import io.kindb.storage.StorageReader;
import java.util.List;

/**
 * Consecutive entries of a tombstone's child range.
 *
 * @param hasMore whether the range may have entries after these
 */
public record EntryPage(List<byte[]> entryKeys, boolean hasMore) {
  public static final EntryPage UNREAD = new EntryPage(List.of(), true);

  /** Reads up to {@code limit} entries, and fewer if they are long. */
  public static EntryPage read(StorageReader storage, byte[] startKey, byte[] endKey, int limit) {
    long maxBytes = (long) limit * Keys.MAX_SHORT_KEY_LENGTH;
    List<byte[]> keys = storage.scanKeys(startKey, endKey, limit, maxBytes);
    return new EntryPage(keys, keys.size() == limit || Bytes.sumLengths(keys) >= maxBytes);
  }
}
