package io.kindb.partition.leader;

import io.kindb.storage.StorageReader;
import java.util.List;

/**
 * Consecutive entries of a tombstone's child range.
 *
 * @param hasMore whether the range may have entries after these
 */
public record EntryPage(List<byte[]> entryKeys, boolean hasMore) {
  public static final EntryPage UNREAD = new EntryPage(List.of(), true);

  static EntryPage read(StorageReader storage, byte[] startKey, byte[] endKey, int limit) {
    List<byte[]> keys = storage.scanKeys(startKey, endKey, limit);
    return new EntryPage(keys, keys.size() == limit);
  }
}
