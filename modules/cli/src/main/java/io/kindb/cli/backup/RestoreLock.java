package io.kindb.cli.backup;

import io.kindb.catalog.DatabaseLock;
import io.kindb.cli.client.LockSession;
import io.kindb.cli.client.SqlSession;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The {@link DatabaseLock} of a bulk restore. Its session's name shows that the restore is running,
 * so another can tell whether to wait for it or to remove its remains.
 */
final class RestoreLock implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final SqlSession session;
  private final LockSession lock;
  private final String token =
      "kindb restore %016x".formatted(ThreadLocalRandom.current().nextLong());

  RestoreLock(Connection connection) {
    session = new SqlSession(connection);
    lock = new LockSession(session);
  }

  String getToken() {
    return token;
  }

  LockSession getLock() {
    return lock;
  }

  /** Returns when no other bulk restore holds the database, and whether one did. */
  boolean awaitPredecessor(Progress progress) throws SQLException, InterruptedException {
    boolean wasHeld = false;
    for (Optional<String> holder = findHolder(); holder.isPresent(); holder = findHolder()) {
      if (session.queryLong(
              "SELECT count(*) FROM pg_stat_activity WHERE application_name = ?", holder.get())
          > 0) {
        if (!wasHeld) {
          progress.printStep("Waiting for another restore into this database");
        }

        Thread.sleep(POLL_INTERVAL);
      } else if (findHolder().equals(holder)) {
        progress.printStep("Removing the tables of an interrupted restore");
        lock.presentToken(holder.get());
        lock.discardAndUnlock();
      }
      wasHeld = true;
    }
    lock.presentToken("");
    return wasHeld;
  }

  private Optional<String> findHolder() throws SQLException {
    lock.presentToken(DatabaseLock.CONTROL_TOKEN);
    try {
      return session.queryStrings("SELECT token FROM kindb_import.restore").stream().findFirst();
    } catch (SQLException exception) {
      if (SqlSession.isUndefinedTable(exception)) {
        return Optional.empty();
      }
      throw exception;
    }
  }

  /** Returns false if the database is not empty, or the cluster's upgrade is not finished. */
  boolean tryAcquire() throws SQLException {
    if (!lock.isDatabaseEmpty()) {
      return false;
    }
    session.execute("SET application_name = '%s'".formatted(token));
    session.execute("BEGIN");
    try {
      lock.replaceLock(token, /* allowsReads= */ false);
    } catch (SQLException exception) {
      if (!List.of("0A000", "55000").contains(SqlSession.getSqlState(exception))) {
        throw exception;
      }
      session.execute("ROLLBACK");
      return false;
    }
    session.execute(
        "CREATE SCHEMA kindb_import; CREATE TABLE kindb_import.restore (token text PRIMARY KEY)");
    lock.presentToken("");
    session.updateRows("INSERT INTO kindb_import.restore VALUES (?)", token);
    session.execute("COMMIT");
    lock.presentToken(token);
    return true;
  }

  @Override
  public void close() throws SQLException {
    session.close();
  }
}
