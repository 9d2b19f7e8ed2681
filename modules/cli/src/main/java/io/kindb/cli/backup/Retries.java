package io.kindb.cli.backup;

import java.io.IOException;
import java.sql.SQLException;

/** Repeats work that failed with 40001, which guarantees that it changed nothing. */
public final class Retries {
  public interface Attempt<T> {
    T runAttempt() throws SQLException, IOException, InterruptedException;
  }

  private static final int MAX_ATTEMPT_COUNT = 60;
  private static final long BACKOFF_STEP_MILLIS = 200;
  private static final long MAX_BACKOFF_MILLIS = 1_000;

  private Retries() {}

  public static <T> T runWithRetries(Attempt<T> attempt)
      throws SQLException, IOException, InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return attempt.runAttempt();
      } catch (SQLException exception) {
        if (!"40001".equals(exception.getSQLState()) || attemptCount == MAX_ATTEMPT_COUNT) {
          throw exception;
        }
        Thread.sleep(Math.min(attemptCount * BACKOFF_STEP_MILLIS, MAX_BACKOFF_MILLIS));
      }
    }
  }
}
