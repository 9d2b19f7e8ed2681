package io.kindb.partition.protocol;

import io.kindb.catalog.Keys;

/** What the child's partition needs of one reverse-index entry under a tombstone. */
public record Step(int foreignKeyId, long referenceId, byte[] primaryKey) {
  public static Step forEntry(int foreignKeyId, byte[] entryKey) {
    return new Step(foreignKeyId, Keys.getReferenceId(entryKey), Keys.getPrimaryKey(entryKey));
  }
}
