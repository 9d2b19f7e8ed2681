package io.kindb.runtime;

/** The kinds of work that share an event loop and the network. */
public enum WorkClass {
  /** Statements, and the small cascades that their clients wait for. It precedes all others. */
  @Tag(0)
  FOREGROUND,
  /** The steps of large cascades. */
  @Tag(1)
  CASCADE,
  /** The removal of stale entries, and the messages that end wide transactions. */
  @Tag(2)
  CLEANUP,
  /** The scans and writes of schema changes. */
  @Tag(3)
  BACKFILL,
  /** The scans of an integrity check. */
  @Tag(4)
  AUDIT,
  /** The transfer of a partition's snapshot or old entries to another node. */
  @Tag(5)
  MOVE
}
