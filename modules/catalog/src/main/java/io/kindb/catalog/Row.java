package io.kindb.catalog;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One version of a table row. It is immutable: the arrays must not be modified.
 *
 * <p>A <i>stamp</i> is a random non-zero number that identifies one write. Every indexed column has
 * the stamp of the write that last changed it, and the reference id of an index entry is derived
 * from the stamps of its columns. So a reference that is cleared and set again has a new id, and a
 * row already has an id for an index that is created later.
 *
 * <p>Only the stamp of a write that clears a reference is even. The next write that assigns that
 * column replaces it, even if the column stays NULL or is no longer indexed. So an undo sees every
 * later write (U2), and a repeated assignment of NULL changes index entries just once.
 *
 * @param version the commit timestamp, or 0 if the row is not committed
 * @param keyStamp the stamp of the last write that changed a referenced or referencing column
 * @param creationStamp the stamp of the insert
 * @param columnStamps by column id, the stamp of a later change or 0; empty if there is none
 * @param values by column id
 * @param backfillStamp the stamp of the transaction block whose column backfill wrote this version,
 *     or 0
 * @param pendingTimestamps by column id, those of the {@link BackfillMark} of an open block
 */
public record Row(
    byte[] key,
    long version,
    long keyStamp,
    long creationStamp,
    long[] columnStamps,
    @Nullable Object[] values,
    long backfillStamp,
    Map<Integer, Long> pendingTimestamps) {

  static final long[] NO_STAMPS = {};

  /** Creates a version that no column backfill has written. */
  public Row(
      byte[] key,
      long version,
      long keyStamp,
      long creationStamp,
      long[] columnStamps,
      @Nullable Object[] values) {
    this(key, version, keyStamp, creationStamp, columnStamps, values, 0, Map.of());
  }

  /** Returns the values that the row has once the block of its backfill has committed. */
  Row applyPendingTimestamps() {
    @Nullable Object[] committed = values.clone();
    pendingTimestamps.forEach((columnId, timestamp) -> committed[columnId] = timestamp);
    return new Row(key, version, keyStamp, creationStamp, columnStamps, committed);
  }

  /** The bits of a creation stamp that a primary-key update keeps. */
  private static final long LINEAGE_MASK = -1L << 40;

  private static final long RESTORED_STAMP_MASK = -1L << 32;

  /**
   * Returns whether primary-key updates can lead from one of these creation stamps to the other.
   */
  public static boolean hasSameLineage(long creationStamp, long otherStamp) {
    return getLineage(creationStamp) == getLineage(otherStamp);
  }

  /** Returns the part of {@code creationStamp} that a primary-key update keeps. */
  public static long getLineage(long creationStamp) {
    return creationStamp & LINEAGE_MASK;
  }

  /** Returns the creation stamp of this row after the primary-key update that has {@code stamp}. */
  public long computeMovedStamp(long stamp) {
    return (creationStamp & LINEAGE_MASK) | (stamp & ~LINEAGE_MASK);
  }

  /**
   * Returns this deleted row as an undo inserts it, with the new {@code stamp}. Each column that a
   * write has set to NULL keeps half of that write's stamp, for {@link #isNulledBy}. So does a
   * column that is NULL only in {@code newValues}.
   */
  public Row restoreWith(@Nullable Object[] newValues, long stamp) {
    long[] stamps = NO_STAMPS;
    for (int id = 0; id < values.length; id++) {
      boolean isCleared = values[id] != null;
      if (newValues[id] == null
          && (isCleared || (id < columnStamps.length && columnStamps[id] != 0))) {
        stamps = stamps.length == 0 ? new long[values.length] : stamps;
        long keptStamp = getColumnStamp(id) ^ (deriveClearingStamp(stamp) & ~RESTORED_STAMP_MASK);
        stamps[id] = isCleared ? keptStamp & ~1L : keptStamp;
      }
    }
    return new Row(key, 0, stamp, stamp, stamps, newValues);
  }

  /** Returns whether the column still has the NULL that the write with {@code stamp} has stored. */
  public boolean isNulledBy(int columnId, long stamp) {
    return values[columnId] == null
        && ((getColumnStamp(columnId) ^ stamp) & RESTORED_STAMP_MASK) == 0;
  }

  /** Returns whether no write has assigned the column since one cleared its reference. */
  public boolean hasClearingStamp(int columnId) {
    return columnId < columnStamps.length
        && columnStamps[columnId] != 0
        && (columnStamps[columnId] & 1) == 0;
  }

  /** Returns the form of {@code stamp} for a column whose reference the write clears. */
  static long deriveClearingStamp(long stamp) {
    return (stamp | 2) & ~1L;
  }

  /** Returns a new stamp. */
  public static long generateStamp(RandomGenerator random) {
    return random.nextLong() | 1;
  }

  /** Returns the stamp of the copy that a table rewrite makes of the row at {@code sourceKey}. */
  public static long deriveStamp(byte[] sourceKey) {
    return Hashing.xxh3_64().hashBytesToLong(sourceKey) | 1;
  }

  /** Returns whether {@code other} is a version of this row, with the same primary key. */
  public boolean isSameRow(@Nullable Row other) {
    return other != null && other.creationStamp == creationStamp;
  }

  /**
   * Returns a non-zero stamp that changes if the row is replaced, or changes in {@code columnIds}.
   */
  public long computeStamp(List<Integer> columnIds) {
    long stamp = creationStamp;
    for (int columnId : columnIds) {
      stamp = stamp * 31 + getColumnStamp(columnId);
    }
    return stamp | 1;
  }

  public long getColumnStamp(int columnId) {
    boolean changed = columnId < columnStamps.length && columnStamps[columnId] != 0;
    return changed ? columnStamps[columnId] : creationStamp;
  }
}
