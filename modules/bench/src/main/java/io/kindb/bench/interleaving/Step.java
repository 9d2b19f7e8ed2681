package io.kindb.bench.interleaving;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One statement of an interleaving, and the index of the session that sends it. */
record Step(int session, Kind kind, String sql) {
  private static final Pattern ROW_ID = Pattern.compile("WHERE.* id = (\\d+)");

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

  /** Returns whether the statement can delete a row, or change a key or a reference. */
  boolean freesKey() {
    return sql.startsWith("DELETE") || changesKey();
  }

  boolean changesKey() {
    return sql.matches("UPDATE \\w+ SET (id|code|parent_id) =.*");
  }

  /** Returns false only if both statements name one id, and the ids differ. */
  boolean mayNameSameRow(Step other) {
    Matcher id = ROW_ID.matcher(sql);
    Matcher otherId = ROW_ID.matcher(other.sql);
    return !id.find() || !otherId.find() || id.group(1).equals(otherId.group(1));
  }

  static String formatSession(int session) {
    return Character.toString('A' + session);
  }

  @Override
  public String toString() {
    return "/* " + formatSession(session) + " */ " + sql + ";";
  }
}
