package io.kindb.bench.interleaving;

import io.kindb.bench.comparison.Outcome;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Runs steps on PostgreSQL, with its deadlock detection replaced by the subject's choices. */
record ReferenceSystem(SessionGroup sessions) {
  static final String DEADLOCK_DETECTED = "40P01";

  /** The plan then does not depend on statistics, and PostgreSQL chooses no victim by itself. */
  static final List<String> SETTINGS =
      List.of("SET enable_seqscan = off", "SET deadlock_timeout = '1h'");

  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

  /** Supplies the subject's responses in the current step. */
  @FunctionalInterface
  interface VictimSource {
    /** Returns the response of a victim among {@code deadlockedSessions}, if there is one. */
    Optional<Map.Entry<Integer, Outcome>> findVictim(Set<Integer> deadlockedSessions);
  }

  static Optional<Map.Entry<Integer, Outcome>> findVictim(
      SortedMap<Integer, Outcome> responses, Set<Integer> deadlockedSessions) {
    return responses.entrySet().stream()
        .filter(response -> deadlockedSessions.contains(response.getKey()))
        .filter(response -> response.getValue().getStatus().equals(DEADLOCK_DETECTED))
        .findFirst();
  }

  /** Waits until every session has responded or waits for a lock. */
  WaitGraph waitUntilSettled() throws SQLException {
    while (!sessions.getRunningSessions().isEmpty()) {
      if (!sessions.receiveResponses(POLL_INTERVAL)) {
        Optional<WaitGraph> waits = sessions.findStableWaits();
        if (waits.isPresent()) {
          return waits.get();
        }
      }
    }
    return new WaitGraph(new TreeMap<>());
  }

  /**
   * Waits as {@link #waitUntilSettled} does, and cancels the subject's victim of each deadlock. A
   * cancellation has the same effect on a transaction as 40P01. Returns whether a deadlock remains.
   */
  boolean resolveDeadlocks(VictimSource victims) throws SQLException {
    while (true) {
      Set<Integer> deadlockedSessions = waitUntilSettled().findDeadlockedSessions();
      if (deadlockedSessions.isEmpty()) {
        return false;
      }
      Map.Entry<Integer, Outcome> victim = victims.findVictim(deadlockedSessions).orElse(null);
      if (victim == null) {
        return true;
      }
      sessions.cancelStatement(victim.getKey());
      sessions.getResponses().put(victim.getKey(), victim.getValue());
    }
  }
}
