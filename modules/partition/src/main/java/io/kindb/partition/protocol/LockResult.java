package io.kindb.partition.protocol;

import io.kindb.runtime.Tag;
import org.jspecify.annotations.Nullable;

/**
 * The answer to one {@link LockRequest}.
 *
 * @param value the newest stored value of the row, or null if there is none
 */
public record LockResult(Status status, byte @Nullable [] value) {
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
    /** As {@link #ABSENT}, but the row may exist under a new primary key. */
    @Tag(4)
    MOVED,
    /** Another transaction holds a conflicting lock. */
    @Tag(5)
    BUSY
  }

  public boolean isLocked() {
    return status == Status.LOCKED || status == Status.LOCKED_FREE;
  }
}
