package io.kindb.partition.protocol;

import java.util.List;

/**
 * The unfinished work of one deleted row. Its key cannot be inserted or referenced meanwhile (I7).
 *
 * @param cascadeId the transaction that deleted the root
 * @param depth 0 for a root
 * @param creatorEntryKey the entry whose step created this tombstone; empty for a root
 * @param primaryKeyValues for a root with children, its key columns in {@code ValueCodec}'s form
 * @param childRanges the reverse-index ranges whose rows must be deleted or nulled first
 * @param ownEntryKeys the row's entries, which are removed last
 */
public record Tombstone(
    byte[] rowKey,
    long catalogVersion,
    TransactionId cascadeId,
    int depth,
    byte[] creatorEntryKey,
    byte[] primaryKeyValues,
    List<ChildRange> childRanges,
    List<byte[]> ownEntryKeys) {

  /** The entries that reference the deleted row through one foreign key. */
  public record ChildRange(int foreignKeyId, byte[] prefix) {}

  public boolean hasChildren() {
    return !childRanges.isEmpty();
  }

  /** Returns this tombstone after all its steps are done. */
  public Tombstone withoutChildren() {
    return new Tombstone(
        rowKey,
        catalogVersion,
        cascadeId,
        depth,
        creatorEntryKey,
        primaryKeyValues,
        List.of(),
        ownEntryKeys);
  }
}
