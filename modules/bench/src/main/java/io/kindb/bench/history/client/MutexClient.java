package io.kindb.bench.history.client;

import io.kindb.bench.history.HistoryEntry;
import io.kindb.bench.history.model.CriticalSection;
import io.kindb.bench.history.model.LockStrength;
import io.kindb.bench.history.model.Response;
import io.kindb.bench.jdbc.Session;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs transactions that use a row as a mutex. The counter that it guards has another key, so that
 * it is usually in another partition, and only the mutex prevents a lost update. Not thread-safe.
 */
final class MutexClient {
  static final int MUTEX_COUNT = 4;

  private static final String MUTEXES = "history_mutexes";
  private static final String COUNTERS = "history_mutex_counters";
  private static final long SHORT_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A few transactions hold their lock long enough for a leader to be replaced meanwhile. */
  private static final long LONG_HOLD_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final int MEAN_SECTIONS_PER_LONG_HOLD = 200;
  private static final long FAILURE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final ClientPool clients;
  private final LongSupplier clockMicros;
  private @Nullable CriticalSection section;

  MutexClient(ClientPool clients, LongSupplier clockMicros) {
    this.clients = clients;
    this.clockMicros = clockMicros;
  }

  static List<String> formatSetup() {
    return List.of(
        "DROP TABLE IF EXISTS " + MUTEXES + ", " + COUNTERS,
        "CREATE TABLE " + MUTEXES + " (id integer PRIMARY KEY)",
        "CREATE TABLE " + COUNTERS + " (id integer PRIMARY KEY, counter bigint DEFAULT 0)",
        "INSERT INTO %s SELECT generate_series(1, %d) ON CONFLICT DO NOTHING"
            .formatted(MUTEXES, MUTEX_COUNT),
        "INSERT INTO %s (id) SELECT generate_series(-%d, -1) ON CONFLICT DO NOTHING"
            .formatted(COUNTERS, MUTEX_COUNT));
  }

  HistoryEntry.MutexUse useMutex() {
    section = null;
    Response response =
        clients.executeRequest(session -> session.runTransaction(_ -> runSection(session)));
    if (!response.hasSucceeded()) {
      LockSupport.parkNanos(FAILURE_DELAY_NANOS);
    }
    return new HistoryEntry.MutexUse(section, response);
  }

  private Client.Reply runSection(Session session) throws SQLException {
    var random = ThreadLocalRandom.current();
    int mutexId = random.nextInt(1, MUTEX_COUNT + 1);
    LockStrength strength = LockStrength.values()[random.nextInt(LockStrength.values().length)];
    queryNumber(
        session,
        "SELECT id FROM %s WHERE id = ? %s".formatted(MUTEXES, strength.formatClause()),
        mutexId);
    long lockedMicros = clockMicros.getAsLong();
    long counter =
        queryNumber(session, "SELECT counter FROM " + COUNTERS + " WHERE id = ?", -mutexId);
    boolean holdsLong = random.nextInt(MEAN_SECTIONS_PER_LONG_HOLD) == 0;
    LockSupport.parkNanos(random.nextLong(holdsLong ? LONG_HOLD_NANOS : SHORT_HOLD_NANOS));
    boolean increments = strength.conflictsWith(strength) && random.nextInt(4) != 0;
    if (increments) {
      PreparedStatement update =
          session.prepareStatement("UPDATE " + COUNTERS + " SET counter = ? WHERE id = ?");
      update.setLong(1, counter + 1);
      update.setInt(2, -mutexId);
      update.executeUpdate();
    }
    section =
        new CriticalSection(
            mutexId, strength, lockedMicros, counter, increments, clockMicros.getAsLong());
    return new Client.Reply(0, null);
  }

  /** A missing row is recorded as SQLSTATE XX001, which the checker rejects. */
  private static long queryNumber(Session session, String sql, int id) throws SQLException {
    PreparedStatement query = session.prepareStatement(sql);
    query.setInt(1, id);
    try (ResultSet result = query.executeQuery()) {
      if (!result.next()) {
        throw new SQLException(sql + " found no row for id=" + id, "XX001");
      }
      return result.getLong(1);
    }
  }
}
