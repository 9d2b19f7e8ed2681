package io.kindb.transaction;

/** Which snapshot the statements of a transaction block read. */
public enum IsolationLevel {
  /** Each statement takes its own snapshot. */
  READ_COMMITTED,
  /** All statements read the snapshot of the first. */
  REPEATABLE_READ
}
