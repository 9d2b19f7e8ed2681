package io.kindb.partition.protocol;

import io.kindb.catalog.Row;
import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import org.jspecify.annotations.Nullable;

/**
 * The answer to one {@link LockRequest}.
 *
 * @param value the newest stored value of the row, or null if there is none
 * @param lastPossibleMove a timestamp after which no row has left this key for a new primary key. A
 *     row that was read before then may still exist under another key. For a key-share lock that is
 *     granted, no other exclusive write of the row has followed it either.
 * @param lastExclusiveWrite for a key-share lock that is granted, when a commit that excluded such
 *     locks last wrote the row, or 0
 * @param lastMove the last update of this primary key, if the leader remembers it
 */
public record LockResult(
    Status status,
    byte @Nullable [] value,
    long lastPossibleMove,
    long lastExclusiveWrite,
    @Since(4) @Nullable RowMove lastMove) {
  public LockResult(Status status, byte @Nullable [] value) {
    this(status, value, 0, 0, null);
  }

  public LockResult withValue(byte @Nullable [] otherValue) {
    return new LockResult(status, otherValue, lastPossibleMove, lastExclusiveWrite, lastMove);
  }

  /** Returns the result for a row whose key has passed to the locked row. */
  public LockResult convertToAbsent() {
    return new LockResult(Status.ABSENT, null, lastPossibleMove, 0, lastMove);
  }

  /** Whether the lock is held. */
  public enum Status {
    /** The row is locked. A key is locked too, but has a row, a tombstone or index entries. */
    @Tag(1)
    LOCKED,
    /** The key is locked, and has no row, tombstone or index entry. */
    @Tag(2)
    LOCKED_FREE,
    /** There is no row to lock. */
    @Tag(3)
    ABSENT,

    /** Another transaction holds a conflicting lock. */
    @Tag(4)
    BUSY
  }

  /**
   * Returns whether a writer that excluded key-share locks is known to have followed {@code
   * version}.
   */
  public boolean hasExclusiveWriteAfter(long version) {
    return version < lastExclusiveWrite;
  }

  /**
   * Returns whether a granted key-share lock shows that no such writer has followed {@code row}.
   */
  public boolean rulesOutExclusiveWrite(Row row, long snapshotTimestamp) {
    return !hasExclusiveWriteAfter(row.version()) && snapshotTimestamp >= lastPossibleMove;
  }

  public boolean isLocked() {
    return status == Status.LOCKED || status == Status.LOCKED_FREE;
  }
}
