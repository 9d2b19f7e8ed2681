package io.kindb.bench.differential;

import io.kindb.bench.comparison.ResultRow;
import io.kindb.bench.comparison.TestConnection;
import io.kindb.bench.jdbc.FailureKind;
import java.sql.SQLException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.core.TransactionState;

/**
 * Tests {@link Explanation#SEVERAL_VIOLATIONS} for an ALTER TABLE that the stored rows violate. It
 * runs on the reference before the statement itself, since that may depend on uncommitted DDL, and
 * undoes all that it does.
 */
record AlterationProbe(TestConnection reference, String sql) {
  private static final Pattern ALTER_TABLE = Pattern.compile("ALTER TABLE (\\w+) ");

  /** The classes 22 and 23. A 23503 is omitted, because removing rows can cause one. */
  private static final Pattern ROW_VIOLATION = Pattern.compile("22...|23(?!503)...");

  /**
   * Returns whether the reference refuses the statement with another SQLSTATE, but with {@code
   * sqlState} when the table has only one or two of its rows.
   */
  boolean isHiddenViolation(String sqlState) throws SQLException {
    Matcher matcher = ALTER_TABLE.matcher(sql);
    if (!matcher.lookingAt()
        || !ROW_VIOLATION.matcher(sqlState).matches()
        || reference.getTransactionState() == TransactionState.FAILED) {
      return false;
    }
    String table = matcher.group(1);
    String status = runOnRows(table, "true");
    if (status.equals(sqlState) || !status.matches("2[23]...")) {
      return false;
    }
    String pairs =
        "SELECT a.ctid, b.ctid FROM %1$s a JOIN %1$s b ON a.ctid %2$s b.ctid"
            .formatted(table, sqlState.equals(FailureKind.UNIQUE_VIOLATION) ? "<" : "=");
    for (ResultRow pair : reference.queryRows(pairs)) {
      if (runOnRows(table, "ctid IN ('%s', '%s')".formatted(pair.getText(0), pair.getText(1)))
          .equals(sqlState)) {
        return true;
      }
    }
    return false;
  }

  private String runOnRows(String table, String condition) throws SQLException {
    boolean inTransaction = reference.getTransactionState() == TransactionState.OPEN;
    reference.executeSql(inTransaction ? "SAVEPOINT probe" : "BEGIN");
    reference.executeSql(
        "SET LOCAL session_replication_role = replica; DELETE FROM %s WHERE NOT (%s)"
            .formatted(table, condition));
    String status = reference.runStatement(sql).getStatus();
    reference.executeSql(inTransaction ? "ROLLBACK TO probe; RELEASE probe" : "ROLLBACK");
    return status;
  }
}
