package io.kindb.transaction;

/** What a statement does about a row that another transaction has locked. */
public enum WaitPolicy {
  WAIT,
  /** It fails with SQLSTATE 55P03. */
  NOWAIT,
  SKIP_LOCKED
}
