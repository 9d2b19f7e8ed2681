package io.kindb.partition.protocol;

import io.kindb.catalog.Table;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Since;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A deleted row whose children are not all deleted or nulled yet. Its key cannot be inserted or
 * referenced meanwhile (I7).
 *
 * @param cascadeId the transaction that deleted the root
 * @param depth 0 for a root; see also {@link #DETACHED_DEPTH}
 * @param creatorEntryKey the entry whose step created this tombstone; empty for a root
 * @param primaryKeyValues for a root, its key columns in {@code ValueCodec}'s form
 * @param childRanges at least one. The root of a long cascade omits those that are finished.
 * @param keptEntryKeys the row's entries that last as long as the tombstone: UNIQUE ones reserve
 *     their keys, and those under CASCADE parents lead other cascades to the tombstone
 * @param rootPartitionId as in {@link CascadeAddress}
 * @param overlaps empty, except in a root that format version 2 has written: the other cascades
 *     that have deleted some of its descendants
 * @param permitAge in a root of a large cascade, the transaction whose permit its leader renews
 */
public record Tombstone(
    byte[] rowKey,
    long catalogVersion,
    TransactionId cascadeId,
    int depth,
    byte[] creatorEntryKey,
    byte[] primaryKeyValues,
    List<ChildRange> childRanges,
    List<byte[]> keptEntryKeys,
    @Since(2) int rootPartitionId,
    @Since(2) List<CascadeAddress> overlaps,
    @Since(4) @Nullable TransactionId permitAge) {

  /**
   * The least depth of a <i>detached</i> tombstone, which says nothing about its real depth. It is
   * always spilled, so no step waits for it, and the tombstones below it are detached too.
   */
  public static final int DETACHED_DEPTH = 1 << 30;

  /** The entries that reference the deleted row through one foreign key. */
  public record ChildRange(int foreignKeyId, byte[] prefix) {}

  /**
   * Returns whether a child range is that of a foreign key whose id satisfies {@code condition}.
   */
  public boolean followsAny(IntPredicate condition) {
    return childRanges.stream().mapToInt(ChildRange::foreignKeyId).anyMatch(condition);
  }

  public CascadeAddress getCascade() {
    return new CascadeAddress(cascadeId, rootPartitionId);
  }

  public boolean isDetached() {
    return depth >= DETACHED_DEPTH;
  }

  /** All detached tombstones share one depth for their steps, which can then share batches. */
  public int computeStepDepth() {
    return Math.min(depth + 1, DETACHED_DEPTH);
  }

  public Tombstone withChildRanges(List<ChildRange> newRanges) {
    return createCopy(newRanges, permitAge);
  }

  public Tombstone withPermitAge(TransactionId newPermitAge) {
    return createCopy(childRanges, newPermitAge);
  }

  private Tombstone createCopy(List<ChildRange> newRanges, @Nullable TransactionId newPermitAge) {
    return new Tombstone(
        rowKey,
        catalogVersion,
        cascadeId,
        depth,
        creatorEntryKey,
        primaryKeyValues,
        newRanges,
        keptEntryKeys,
        rootPartitionId,
        overlaps,
        newPermitAge);
  }

  /** Returns the key columns of a root, whose table is {@code table}. */
  public List<Object> decodePrimaryKey(Table table) {
    return table.decodePrimaryKeyValues(primaryKeyValues);
  }

  /** Returns the total length of the tombstone's keys and prefixes. */
  public long computeKeyBytes() {
    long byteCount = Bytes.sumLengths(keptEntryKeys) + rowKey.length + creatorEntryKey.length;
    for (ChildRange range : childRanges) {
      byteCount += range.prefix().length;
    }
    return byteCount;
  }
}
