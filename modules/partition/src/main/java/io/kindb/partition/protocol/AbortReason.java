package io.kindb.partition.protocol;

import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;

/** Why a partition voted no. */
public enum AbortReason {
  @Tag(0)
  ROW_EXISTS,
  @Tag(1)
  ROW_ABSENT,
  /** The row has another version or key stamp. */
  @Tag(2)
  ROW_CHANGED,
  /** The key has a tombstone. */
  @Tag(3)
  TOMBSTONE,
  @Tag(4)
  ENTRIES_EXIST,
  /** An older transaction holds or awaits a conflicting lock, or the wait timed out. */
  @Tag(5)
  LOCK_CONFLICT,
  /** Another transaction holds a conflicting row lock. */
  @Tag(6)
  ROW_LOCKED,
  @Tag(7)
  LOCKS_LOST,
  @Tag(8)
  PARTITION_BEHIND,
  @Tag(9)
  SENDER_BEHIND,
  /** The delete would start a large cascade, and the backlog of those is at its limit (I11). */
  @Tag(20)
  @Since(2)
  CASCADE_BACKLOG,
  /** The cascade is large, and no permit is free. The gateway must wait for one. */
  @Tag(21)
  @Since(4)
  CASCADE_PERMIT_REQUIRED,
  /** The deleted or replaced rows, or what the leader derives from them, exceed its memory. */
  @Tag(22)
  @Since(4)
  DELETE_TOO_LARGE,
  /** The transaction depends on a relation in {@link Fence#incompleteIds}. */
  @Tag(31)
  @Since(4)
  INCOMPLETE_RELATION,
  /** The stale entries, or the size of the prepared transactions, are at their limit. */
  @Tag(10)
  OVERLOADED,
  /** The attempt was aborted before this request arrived. */
  @Tag(11)
  ALREADY_ABORTED,
  /** The evaluation threw an exception, which the leader has logged. */
  @Tag(12)
  INTERNAL_ERROR
}
