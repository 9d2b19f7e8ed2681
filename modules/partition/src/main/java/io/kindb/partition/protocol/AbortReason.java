package io.kindb.partition.protocol;

/** Why a partition voted no. Constants are sent by ordinal, so new ones are appended. */
public enum AbortReason {
  ROW_EXISTS,
  ROW_ABSENT,
  /** The row has another version or key stamp. */
  ROW_CHANGED,
  /** The key has a tombstone. */
  TOMBSTONE,
  ENTRIES_EXIST,
  /** An older transaction holds or awaits a conflicting lock, or the wait timed out. */
  LOCK_CONFLICT,
  /** Another statement holds a conflicting intent on the row. */
  INTENT_CONFLICT,
  INTENT_LOST,
  PARTITION_BEHIND,
  SENDER_BEHIND,
  /** The cascade backlog (I11), or the size of the prepared transactions, is at its limit. */
  OVERLOADED,
  /** The attempt was aborted before this request arrived. */
  ALREADY_ABORTED
}
