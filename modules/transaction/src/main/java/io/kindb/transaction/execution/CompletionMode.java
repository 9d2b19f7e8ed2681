package io.kindb.transaction.execution;

/** What happens after a statement's body has run. */
public enum CompletionMode {
  /** Its writes are committed. */
  AUTOCOMMIT,
  /** Its writes are checked and stay in the buffer. */
  IN_BLOCK,
  /** All writes of the block are checked, because constraints have become immediate. */
  RECHECK,
  /** All writes of the block are committed. */
  COMMIT;

  public boolean commits() {
    return this == AUTOCOMMIT || this == COMMIT;
  }
}
