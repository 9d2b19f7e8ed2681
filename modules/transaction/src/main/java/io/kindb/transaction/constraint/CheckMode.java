package io.kindb.transaction.constraint;

/** The purpose of a constraint check. */
public enum CheckMode {
  /** Reports only the duplicates of keys that are not deferrable, for {@link EarlyWrites}. */
  EARLY_WRITES,
  /** As {@link #STATEMENT} without the removed keys, for a {@link ForeignKeyQueue}. */
  QUEUED_PUTS,
  /** Reports violations at the end of a statement in a transaction block. */
  STATEMENT,
  /** Plans a commit, and assumes without reading whatever a commit condition can verify. */
  OPTIMISTIC_COMMIT,
  /** Plans a commit from reads, after an assumption has failed. */
  VERIFIED_COMMIT
}
