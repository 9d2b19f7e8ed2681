package io.kindb.bench.interleaving;

import io.kindb.bench.comparison.Outcome;
import io.kindb.bench.comparison.ResultRow;
import io.kindb.bench.comparison.TestConnection;
import io.kindb.bench.jdbc.Database;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.TransactionState;

/**
 * The sessions of one worker on one system. Each statement runs on its own thread, so that it can
 * wait. Only the worker's thread calls these methods.
 */
final class SessionGroup implements AutoCloseable {
  static final int SIZE = 4;

  private static final Duration CANCEL_INTERVAL = Duration.ofMillis(100);

  private record Response(int session, Outcome outcome) {}

  private final List<TestConnection> sessions = new ArrayList<>();

  /** One for each host with a session, since a node knows the waits of its own sessions. */
  private final List<TestConnection> monitors = new ArrayList<>();

  /** Empty for a system without {@code pg_blocking_pids}. */
  private final List<String> processIds = new ArrayList<>();

  private final BlockingQueue<Response> arrivals = new LinkedBlockingQueue<>();
  private final SortedSet<Integer> runningSessions = new TreeSet<>();
  private final SortedMap<Integer, Outcome> responses = new TreeMap<>();

  /**
   * @param settings statements for each session, which a system may refuse
   */
  SessionGroup(Database database, int firstHostIndex, List<String> settings) throws SQLException {
    try {
      for (int index = 0; index < SIZE; index++) {
        openSession(database, firstHostIndex + index, settings);
      }
      for (int index = 0; index < Math.min(SIZE, database.hosts().size()); index++) {
        monitors.add(new TestConnection(database, firstHostIndex + index));
      }
    } catch (SQLException e) {
      close();
      throw e;
    }
  }

  /** Returns a connection outside the sessions, which is in no transaction. */
  TestConnection getMonitor() {
    return monitors.getFirst();
  }

  /** Returns the connection of a session that is not running a statement. */
  TestConnection getSession(int session) {
    return sessions.get(session);
  }

  SortedSet<Integer> getRunningSessions() {
    return new TreeSet<>(runningSessions);
  }

  /** Returns the responses since the last {@link #takeObservation}. The caller may change them. */
  SortedMap<Integer, Outcome> getResponses() {
    return responses;
  }

  Observation takeObservation(boolean deadlocked) {
    var observation = new Observation(new TreeMap<>(responses), getRunningSessions(), deadlocked);
    responses.clear();
    return observation;
  }

  void startStatement(int session, String sql) {
    runningSessions.add(session);
    TestConnection connection = sessions.get(session);
    Thread.startVirtualThread(
        () -> arrivals.add(new Response(session, connection.runStatement(sql))));
  }

  /** Collects the responses that have arrived, or waits for one. Returns whether there was any. */
  boolean receiveResponses(Duration timeout) {
    try {
      Response first = arrivals.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
      for (Response response = first; response != null; response = arrivals.poll()) {
        runningSessions.remove(response.session());
        responses.put(response.session(), response.outcome());
      }
      return first != null;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while waiting for " + runningSessions, e);
    }
  }

  /**
   * Returns what each running session waits for, if all of them wait. The waits are read twice,
   * because a session can get its lock while the waits of another are being read.
   */
  Optional<WaitGraph> findStableWaits() throws SQLException {
    Optional<WaitGraph> first = readWaits();
    return first.isPresent() && first.equals(readWaits()) && !receiveResponses(Duration.ZERO)
        ? first
        : Optional.empty();
  }

  /** Cancels the statement of {@code session}, and waits for its response. */
  void cancelStatement(int session) throws SQLException {
    while (runningSessions.contains(session)) {
      sessions.get(session).cancelStatement();
      receiveResponses(CANCEL_INTERVAL);
    }
  }

  /**
   * Ends the work of all other sessions, and returns the response that {@code session} then gets.
   */
  Trace.@Nullable DelayedResponse finishAlone(int session) throws SQLException {
    List<Integer> others =
        IntStream.range(0, SIZE).filter(other -> other != session).boxed().toList();
    for (int other : others) {
      cancelStatement(other);
    }
    for (int other : others) {
      sessions.get(other).endTransaction();
    }
    if (runningSessions.contains(session)) {
      receiveResponses(SubjectSystem.RESPONSE_TIMEOUT);
    }
    Outcome outcome = responses.get(session);
    return outcome == null ? null : new Trace.DelayedResponse(session, outcome);
  }

  /** Ends all statements and transactions. */
  void resetSessions() throws SQLException {
    for (int session = 0; session < SIZE; session++) {
      if (!runningSessions.contains(session)) {
        sessions.get(session).endTransaction();
      }
    }
    for (int session = 0; session < SIZE; session++) {
      cancelStatement(session);
      sessions.get(session).endTransaction();
    }
    responses.clear();
  }

  @Override
  public void close() throws SQLException {
    for (TestConnection connection : Stream.concat(sessions.stream(), monitors.stream()).toList()) {
      connection.close();
    }
  }

  private void openSession(Database database, int hostIndex, List<String> settings)
      throws SQLException {
    var connection = new TestConnection(database, hostIndex);
    sessions.add(connection);
    settings.forEach(connection::runStatement);
    if (connection.runStatement("SELECT pg_backend_pid(), pg_blocking_pids(pg_backend_pid())")
        instanceof Outcome.Rows(_, List<ResultRow> rows)) {
      processIds.add(rows.getFirst().getText(0));
    }
  }

  private Optional<WaitGraph> readWaits() throws SQLException {
    var blockersBySession = new TreeMap<Integer, Set<Integer>>();
    for (int session : runningSessions) {
      Set<Integer> blockers = readBlockers(session);
      if (blockers.isEmpty()) {
        return Optional.empty();
      }
      blockersBySession.put(session, blockers);
    }
    return Optional.of(new WaitGraph(blockersBySession));
  }

  /** Omits other workers' sessions and finished transactions, whose locks are about to end. */
  private Set<Integer> readBlockers(int session) throws SQLException {
    var blockers = new TreeSet<Integer>();
    if (processIds.isEmpty()) {
      return blockers;
    }
    String query = "SELECT unnest(pg_blocking_pids(" + processIds.get(session) + "))";
    for (ResultRow row : monitors.get(session % monitors.size()).queryRows(query)) {
      int blocker = processIds.indexOf(row.getText(0));
      if (blocker >= 0
          && (runningSessions.contains(blocker)
              || sessions.get(blocker).getTransactionState() != TransactionState.IDLE)) {
        blockers.add(blocker);
      }
    }
    return blockers;
  }
}
