package io.kindb.partition.protocol;

import io.kindb.catalog.RowPatch;
import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** A change to one key. A write to a row needs a {@link Condition} that locks that row. */
public sealed interface Write {
  Comparator<Write> KEY_ORDER =
      (first, second) -> Arrays.compareUnsigned(first.key(), second.key());

  byte[] key();

  /** Stores {@code payload}, with the commit timestamp as its version. */
  @Tag(1)
  record PutRow(byte[] key, byte[] payload) implements Write {}

  /** Removes a row whose children and index entries the transaction handles itself. */
  @Tag(2)
  record RemoveRow(byte[] key) implements Write {}

  /**
   * Replaces a live row with a tombstone, which cascades to its children and removes its index
   * entries. The sender must have ruled out blocking references.
   */
  @Tag(3)
  record DeleteRow(byte[] key) implements Write {}

  @Tag(4)
  record PutEntry(byte[] key) implements Write {}

  /** An entry of another partition is queued as stale, and removed in the background. */
  @Tag(5)
  record RemoveEntry(byte[] key) implements Write {}

  /**
   * Removes a row and its index entries, in a transaction that removes all its descendants too.
   *
   * @param entryKeys the entries that the transaction removes itself. Unless {@code isRoot}, the
   *     partition votes no if the row does not hold the reference of the first
   */
  @Tag(7)
  @Since(5)
  record DeleteTreeRow(byte[] key, boolean isRoot, List<byte[]> entryKeys) implements Write {}

  /** Updates a row as the leader finds it. */
  @Tag(6)
  record PatchRow(byte[] key, RowPatch patch) implements Write {
    public Condition createCondition() {
      return new Condition.RowLive(
          key, LockMode.PATCH, Condition.ANY, Condition.ANY, RowLockMode.PATCH);
    }
  }
}
