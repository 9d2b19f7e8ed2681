package io.kindb.bench.jdbc;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * One logical connection. It retries transient errors, and reconnects to the next host when its
 * connection is lost. Not thread-safe.
 */
public final class Session implements AutoCloseable {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);
  private static final long MIN_BACKOFF_NANOS = 200_000;
  private static final long MAX_BACKOFF_NANOS = 50_000_000;

  /** Work that is safe to repeat after an attempt with an unknown outcome. */
  @FunctionalInterface
  public interface Attempt<T> {
    /**
     * @param mayHaveCommitted whether an earlier attempt ended with an unknown outcome
     */
    T run(boolean mayHaveCommitted) throws SQLException;
  }

  private final Database database;
  private final Duration readTimeout;
  private final Map<String, PreparedStatement> statementsBySql = new HashMap<>();
  private @Nullable Connection connection;
  private final int initialHostIndex;
  private int hostIndex;
  private long retryCount;
  private long unknownOutcomeCount;
  private long shutdownErrorCount;

  /** Creates a session for long statements, which has no read timeout. */
  public Session(Database database, int hostIndex) {
    this(database, hostIndex, Duration.ZERO);
  }

  public Session(Database database, int hostIndex, Duration readTimeout) {
    this.database = database;
    this.hostIndex = hostIndex;
    this.initialHostIndex = hostIndex;
    this.readTimeout = readTimeout;
  }

  /** Returns the current connection. Without one, tries each host once. */
  public Connection getConnection() throws SQLException {
    for (int attemptCount = 1; connection == null; attemptCount++) {
      try {
        connection = database.connect(hostIndex, readTimeout);
      } catch (SQLException e) {
        hostIndex++;
        if (attemptCount == database.hosts().size()) {
          throw e;
        }
      }
    }
    return connection;
  }

  /** Moves a connection that has failed over back to its first host, if that accepts it. */
  public void returnToInitialHost() {
    if ((hostIndex - initialHostIndex) % database.hosts().size() != 0) {
      try {
        Connection replacement = database.connect(initialHostIndex, readTimeout);
        close();
        connection = replacement;
        hostIndex = initialHostIndex;
      } catch (SQLException e) {
        LoggerFactory.getLogger(Session.class)
            .debug("hostIndex={} is still unavailable", initialHostIndex, e);
      }
    }
  }

  /** Returns a prepared statement that the session caches and closes. */
  public PreparedStatement prepareStatement(String sql) throws SQLException {
    PreparedStatement statement = statementsBySql.get(sql);
    if (statement == null) {
      statement = getConnection().prepareStatement(sql);
      statementsBySql.put(sql, statement);
    }
    return statement;
  }

  /** Runs {@code attempt} until it returns, fails permanently or exceeds the retry timeout. */
  public <T> T runWithRetry(Attempt<T> attempt) throws SQLException {
    boolean mayHaveCommitted = false;
    long deadlineNanos = 0;
    for (int failureCount = 0; ; failureCount++) {
      try {
        return attempt.run(mayHaveCommitted);
      } catch (SQLException e) {
        if (failureCount == 0) {
          deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
        }
        FailureKind kind = FailureKind.classifyException(e);
        if (kind == FailureKind.PERMANENT || System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
        mayHaveCommitted |= kind != FailureKind.RETRYABLE;
        shutdownErrorCount += FailureKind.ADMIN_SHUTDOWN.equals(e.getSQLState()) ? 1 : 0;
        prepareRetry(kind, failureCount);
      }
    }
  }

  private void prepareRetry(FailureKind kind, int failureCount) {
    retryCount++;
    if (kind != FailureKind.RETRYABLE) {
      unknownOutcomeCount++;
    }
    if (kind == FailureKind.CONNECTION_LOST) {
      close();
      hostIndex++;
    }
    long limitNanos = Math.min(MAX_BACKOFF_NANOS, MIN_BACKOFF_NANOS << Math.min(failureCount, 16));
    LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(limitNanos));
  }

  /** Runs {@code work} between BEGIN and COMMIT, and rolls back if it fails. */
  public <T> T runTransaction(SqlFunction<Connection, T> work) throws SQLException {
    Connection current = getConnection();
    current.setAutoCommit(false);
    try {
      T result = work.apply(current);
      current.commit();
      return result;
    } catch (SQLException e) {
      if (!current.isClosed()) {
        current.rollback();
      }
      throw e;
    } finally {
      if (!current.isClosed()) {
        current.setAutoCommit(true);
      }
    }
  }

  /** Runs a statement that returns no rows, with retries. */
  public void executeStatement(String sql) throws SQLException {
    runWithRetry(
        _ -> {
          try (Statement statement = getConnection().createStatement()) {
            return statement.execute(sql);
          }
        });
  }

  /** Runs a query without parameters, with retries, and maps each row of its result. */
  public <T> List<T> queryRows(String sql, SqlFunction<ResultSet, T> mapper) throws SQLException {
    return runWithRetry(
        _ -> {
          try (ResultSet result = prepareStatement(sql).executeQuery()) {
            var rows = new ArrayList<T>();
            while (result.next()) {
              rows.add(mapper.apply(result));
            }
            return rows;
          }
        });
  }

  /** Runs a query that returns one integer, with retries. */
  public long queryLong(String sql) throws SQLException {
    return queryRows(sql, result -> result.getLong(1)).getFirst();
  }

  public long getRetryCount() {
    return retryCount;
  }

  /** Returns how many attempts ended with SQLSTATE 40003 or a lost connection. */
  public long getUnknownOutcomeCount() {
    return unknownOutcomeCount;
  }

  /** Returns how many attempts of {@link #getUnknownOutcomeCount} ended with SQLSTATE 57P01. */
  public long getShutdownErrorCount() {
    return shutdownErrorCount;
  }

  /** Closes the connection. A later statement opens a new one. */
  @Override
  public void close() {
    statementsBySql.clear();
    if (connection != null) {
      try {
        connection.close();
      } catch (SQLException e) {
        LoggerFactory.getLogger(Session.class).debug("Closing a connection failed", e);
      }
      connection = null;
    }
  }
}
