package io.kindb.cli.backup;

import io.kindb.cli.client.CommandException;
import io.kindb.cli.client.SqlSession;
import io.kindb.sql.execution.CopyFrom;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** Runs COPY statements in parallel, at most one per connection. One thread submits them. */
final class BatchLoader implements AutoCloseable {
  /**
   * @param rows lines in the text format of COPY
   * @param firstLineNumber the line of the script that holds the first row
   */
  record Batch(String statement, String rows, int rowCount, long firstLineNumber) {
    /** Runs the COPY, and returns its number of rows, which must be {@code rowCount}. */
    long copyRows(Connection connection) throws SQLException, IOException {
      // The driver would encode a Reader in pieces, and split surrogate pairs.
      long loadedRowCount =
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn(statement, new ByteArrayInputStream(rows.getBytes(StandardCharsets.UTF_8)));
      if (loadedRowCount != rowCount) {
        throw new CommandException(
            "its %d lines gave %d rows; check those from line %d for a stray backslash",
            rowCount, loadedRowCount, firstLineNumber);
      }
      return loadedRowCount;
    }
  }

  static final String SKIP_TRIGGERS_STATEMENT = "SET " + CopyFrom.SKIP_TRIGGERS_SETTING + " = on";

  private final List<Connection> connections = new ArrayList<>();
  private final BlockingQueue<Connection> idleConnections;
  private final boolean isBulk;
  private final AtomicReference<@Nullable CommandException> failure = new AtomicReference<>();

  BatchLoader(ConnectionSource source, int connectionCount, boolean isBulk) throws SQLException {
    this.isBulk = isBulk;
    for (int index = 0; index < connectionCount; index++) {
      connections.add(source.openConnection());
    }
    idleConnections = new ArrayBlockingQueue<>(connectionCount, false, connections);
  }

  /** Returns whether the node of each connection knows the setting, which none may have set yet. */
  boolean canSkipTriggers(Connection mainConnection) throws SQLException {
    for (Connection connection :
        Stream.concat(Stream.of(mainConnection), connections.stream()).toList()) {
      if (new SqlSession(connection)
          .queryStrings(
              "SELECT 1 WHERE current_setting(?, true) IS NOT NULL", CopyFrom.SKIP_TRIGGERS_SETTING)
          .isEmpty()) {
        return false;
      }
    }
    return true;
  }

  /** Runs {@code sql}, such as SET TimeZone, on every connection. No batch may be running. */
  void applySetting(String sql) throws SQLException {
    for (Connection connection : connections) {
      try (Statement statement = connection.createStatement()) {
        statement.setEscapeProcessing(false);
        statement.execute(sql);
      }
    }
  }

  /** Blocks until a connection is idle. Throws if an earlier batch has failed. */
  void submitBatch(Batch batch) throws InterruptedException {
    Connection connection = idleConnections.take();
    checkNoFailure();
    Thread.ofVirtual().name("restore").start(() -> loadBatch(connection, batch));
  }

  /** Blocks until all batches have committed. Throws if one has failed. */
  void awaitBatches() throws InterruptedException {
    awaitIdleConnections();
    checkNoFailure();
  }

  /** Blocks until each batch has committed or failed. */
  void awaitIdleConnections() throws InterruptedException {
    for (int index = 0; index < connections.size(); index++) {
      idleConnections.take();
    }
    idleConnections.addAll(connections);
  }

  @Override
  public void close() throws SQLException {
    for (Connection connection : connections) {
      connection.close();
    }
  }

  private void loadBatch(Connection connection, Batch batch) {
    try {
      if (isBulk) {
        new SqlSession(connection)
            .execute("SET %s = %d".formatted(CopyFrom.BULK_CHUNK_SETTING, batch.firstLineNumber()));
      }
      // A setting statement of the script, such as RESET ALL, may have reached this connection.
      new SqlSession(connection).execute(SKIP_TRIGGERS_STATEMENT);
      Retries.runWithRetries(() -> batch.copyRows(connection));
    } catch (SQLException | IOException | InterruptedException | RuntimeException exception) {
      failure.compareAndSet(
          null,
          new CommandException(
              "the batch of rows that starts at line %d failed: %s",
              batch.firstLineNumber(), exception.getMessage()));
    } finally {
      idleConnections.add(connection);
    }
  }

  private void checkNoFailure() {
    CommandException exception = failure.get();
    if (exception != null) {
      throw exception;
    }
  }
}
