package io.kindb.bench.interleaving;

import io.kindb.bench.comparison.Outcome;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs steps on the system under test. A step that agrees with the reference ends at once; only a
 * difference costs a timeout.
 */
record SubjectSystem(SessionGroup sessions) {
  /** Above the 100 ms in which KinDB's REPEATABLE READ waiter notices that it must fail. */
  static final List<String> SETTINGS = List.of("SET deadlock_timeout = '200ms'");

  private static final Duration SHORT_POLL_INTERVAL = Duration.ofMillis(2);
  private static final Duration LONG_POLL_INTERVAL = Duration.ofMillis(100);

  /** Accepts an expected wait that {@code pg_blocking_pids} does not show. */
  private static final Duration UNREPORTED_WAIT_TIMEOUT = Duration.ofMillis(300);

  /** Reports an unexpected wait that {@code pg_blocking_pids} shows. */
  private static final Duration UNEXPECTED_WAIT_TIMEOUT = Duration.ofSeconds(2);

  /** Reports a missing response, or a deadlock without a victim. */
  static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(10);

  /** Waits until one of {@code deadlockedSessions} gets 40P01, or until none of them can. */
  Optional<Map.Entry<Integer, Outcome>> waitForVictim(Set<Integer> deadlockedSessions) {
    long startNanos = System.nanoTime();
    while (true) {
      var victim = ReferenceSystem.findVictim(sessions.getResponses(), deadlockedSessions);
      // The response of a session that a victim has unblocked can overtake the victim's own.
      boolean isCycleIntact = sessions.getRunningSessions().containsAll(deadlockedSessions);
      if (victim.isPresent()
          || Collections.disjoint(sessions.getRunningSessions(), deadlockedSessions)
          || hasElapsed(startNanos, isCycleIntact ? RESPONSE_TIMEOUT : UNEXPECTED_WAIT_TIMEOUT)) {
        return victim;
      }
      sessions.receiveResponses(LONG_POLL_INTERVAL);
    }
  }

  /** Gives a REPEATABLE READ waiter the time to notice that a commit has changed its row. */
  void waitForStaleWaiters() {
    LockSupport.parkNanos(UNREPORTED_WAIT_TIMEOUT.toNanos());
  }

  /** Waits until all but {@code expectedWaiters} have responded, and those wait or have too. */
  Observation observeStep(Set<Integer> expectedWaiters) throws SQLException {
    long startNanos = System.nanoTime();
    while (!sessions.getRunningSessions().isEmpty()) {
      boolean isExpected = expectedWaiters.containsAll(sessions.getRunningSessions());
      if (sessions.receiveResponses(isExpected ? SHORT_POLL_INTERVAL : LONG_POLL_INTERVAL)) {
        startNanos = System.nanoTime();
      } else if (hasElapsed(startNanos, isExpected ? UNREPORTED_WAIT_TIMEOUT : RESPONSE_TIMEOUT)
          || ((isExpected || hasElapsed(startNanos, UNEXPECTED_WAIT_TIMEOUT))
              && sessions.findStableWaits().isPresent())) {
        break;
      }
    }
    return sessions.takeObservation(false);
  }

  private static boolean hasElapsed(long startNanos, Duration duration) {
    return System.nanoTime() - startNanos > duration.toNanos();
  }
}
