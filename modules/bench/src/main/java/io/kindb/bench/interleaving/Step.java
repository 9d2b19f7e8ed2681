package io.kindb.bench.interleaving;

/** One statement of an interleaving, and the index of the session that sends it. */
record Step(int session, Kind kind, String sql) {
  enum Kind {
    /** Takes and releases no lock: BEGIN, SAVEPOINT, RELEASE or a plain query. */
    LOCK_FREE,
    /** ROLLBACK, ROLLBACK TO, or a COMMIT without deferred checks. */
    UNLOCK,
    /** A locking read whose locks have a defined order. */
    LOCK,
    /** A write whose contended locks have a defined order. */
    WRITE,
    /** A COMMIT that runs deferred checks, which take locks. */
    CHECKED_COMMIT,
    /** A statement that takes several contended locks in an order that the plan decides. */
    UNORDERED
  }

  static String formatSession(int session) {
    return Character.toString('A' + session);
  }

  @Override
  public String toString() {
    return "/* " + formatSession(session) + " */ " + sql + ";";
  }
}
