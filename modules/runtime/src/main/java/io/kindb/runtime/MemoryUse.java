package io.kindb.runtime;

/**
 * What a {@link MemoryAccount} holds. A use limits one account, and names it in errors and metrics.
 * It has no memory of its own: all uses draw from their connection.
 */
public enum MemoryUse {
  /** The messages of a client, from their header until they have been processed. */
  CLIENT_INPUT(MemoryBudget.ADMISSION_SHARE),
  /** The syntax trees, plans and fixed state of running statements, and the unnamed statement. */
  SYNTAX_TREES(MemoryBudget.ADMISSION_SHARE),
  /** The parameters, plans and finished rows of portals and cursors. */
  PORTALS(MemoryBudget.ADMISSION_SHARE),
  /** Results that a client's socket has not accepted yet. */
  CLIENT_OUTPUT(0.25),
  /** The rows that scans and expressions hold, read-ahead included. */
  SCANS(1.0 / 3),
  /**
   * As {@link #SCANS}, for a dump. It cannot retry, so it may exceed the node's admission limit.
   */
  DUMPS(1.0 / 3),
  /** The copies of long strings that exist while the expressions of one row are evaluated. */
  EXPRESSIONS(MemoryBudget.ADMISSION_SHARE),
  /** The copies of system relations that a statement scans repeatedly. A refusal only slows it. */
  CATALOG_ROWS(0.125),
  /** The rows that a statement sorts, hashes and buffers. */
  SORTS(0.125),
  /** The rows of a cursor or portal that outlast its statement. */
  HELD_RESULTS(0.125),
  /** The writes of a transaction that is too small for {@link MemoryClass#WRITE_BUFFERS}. */
  SMALL_WRITES(0.375),
  /** Prepared statements, settings, savepoints and advisory locks. */
  SESSIONS(0.25);

  private final double limitShare;

  MemoryUse(double limitShare) {
    this.limitShare = limitShare;
  }

  long computeLimitBytes(long capacityBytes) {
    return (long) (capacityBytes * limitShare);
  }

  /** Returns whether an idle session can hold such memory without a timeout. */
  boolean isLongLived() {
    return this == SESSIONS || this == HELD_RESULTS;
  }
}
