package io.kindb.bench.model;

/** The result of a write, after retries and the resolution of unknown outcomes. */
public enum WriteOutcome {
  /** The write committed, with all its effects. */
  APPLIED,
  /** The delete committed, and its cascade may be unfinished. */
  CASCADE_PENDING,
  /** The statement matched no row. */
  ROW_MISSING,
  /** The statement failed with SQLSTATE 23503. */
  FOREIGN_KEY_VIOLATION,
  /** An insert or update may have committed, but its row no longer exists. */
  UNKNOWN_AND_ROW_MISSING
}
