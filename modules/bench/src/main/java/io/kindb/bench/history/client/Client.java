package io.kindb.bench.history.client;

import io.kindb.bench.history.model.Response;
import io.kindb.bench.jdbc.Database;
import io.kindb.bench.jdbc.FailureKind;
import io.kindb.bench.jdbc.Session;
import io.kindb.bench.jdbc.SqlFunction;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A connection that executes each request once, and moves to the next host if it is lost. */
final class Client implements AutoCloseable {
  /** What a successful request returned. */
  record Reply(int rowCount, boolean cascadeComplete, Response.@Nullable Snapshot snapshot) {
    Reply(int rowCount, Response.@Nullable Snapshot snapshot) {
      this(rowCount, false, snapshot);
    }
  }

  private final Database database;
  private final Duration timeout;
  private final LongSupplier clockMicros;
  private int hostIndex;
  private Session session;

  Client(Database database, int hostIndex, Duration timeout, LongSupplier clockMicros) {
    this.database = database;
    this.hostIndex = hostIndex;
    this.timeout = timeout;
    this.clockMicros = clockMicros;
    session = createSession();
  }

  Response executeRequest(SqlFunction<Session, Reply> request) {
    long startMicros = clockMicros.getAsLong();
    try {
      session.getConnection();
    } catch (SQLException e) {
      return createFailure(startMicros, Response.NOT_SENT, e);
    }
    try {
      Reply reply = request.apply(session);
      return new Response(
          getHost(),
          startMicros,
          clockMicros.getAsLong(),
          Response.SUCCESS,
          reply.rowCount(),
          reply.cascadeComplete(),
          reply.snapshot(),
          null);
    } catch (SQLException e) {
      return createFailure(startMicros, String.valueOf(e.getSQLState()), e);
    }
  }

  /** Closes the connection. The next request connects to the next host. */
  void changeHost() {
    session.close();
    hostIndex++;
    session = createSession();
  }

  @Override
  public void close() {
    session.close();
  }

  private Response createFailure(long startMicros, String sqlState, SQLException exception) {
    var response =
        new Response(
            getHost(),
            startMicros,
            clockMicros.getAsLong(),
            sqlState,
            0,
            false,
            null,
            exception.getMessage());
    if (FailureKind.classifySqlState(sqlState) == FailureKind.CONNECTION_LOST) {
      changeHost();
    }
    return response;
  }

  private String getHost() {
    return database.hosts().get(hostIndex % database.hosts().size());
  }

  /** The session has one host, so that each response names the host that gave it. */
  private Session createSession() {
    var host =
        new Database(
            List.of(getHost()),
            database.name(),
            database.user(),
            database.password(),
            database.sessionStatements());
    return new Session(host, 0, timeout);
  }
}
