package io.kindb.partition.leader;

import java.util.List;

/**
 * Consecutive entries of a tombstone's child range.
 *
 * @param hasMore whether the range may have entries after these
 */
public record EntryPage(List<byte[]> entryKeys, boolean hasMore) {
  public static final EntryPage UNREAD = new EntryPage(List.of(), true);
}
