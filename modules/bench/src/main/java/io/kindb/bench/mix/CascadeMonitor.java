package io.kindb.bench.mix;

import io.kindb.bench.jdbc.Database;
import io.kindb.bench.jdbc.Session;
import io.kindb.bench.model.ViolationLog;
import io.kindb.bench.schema.Table;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/**
 * Detects the completion of cascades that were unfinished when their delete was acknowledged. It
 * polls only while there are such cascades. Thread-safe.
 */
final class CascadeMonitor implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** The time within which every cascade is promised to complete. */
  static final Duration COMPLETION_TIMEOUT = Duration.ofSeconds(60);

  private record PendingCascade(
      String description, String id, long startNanos, Runnable onComplete) {}

  private final Database database;
  private final ViolationLog violations;
  private final Queue<PendingCascade> submitted = new ConcurrentLinkedQueue<>();
  private final Semaphore wakeups = new Semaphore(0);
  private final Thread thread =
      Thread.ofPlatform().daemon().name("cascade-monitor").unstarted(this::runLoop);
  private volatile boolean closing;

  CascadeMonitor(Database database, ViolationLog violations) {
    this.database = database;
    this.violations = violations;
    thread.start();
  }

  /** Calls {@code onComplete} when the cascade of the deleted row with {@code id} is complete. */
  void watchCascade(Table table, String id, Runnable onComplete) {
    String description = "the cascade from row id=" + id + " of table " + table.getSqlName();
    submitted.add(new PendingCascade(description, id, System.nanoTime(), onComplete));
    wakeups.release();
  }

  private void runLoop() {
    var pending = new ArrayList<PendingCascade>();
    try (var session = new Session(database, 0, COMPLETION_TIMEOUT)) {
      while (!(closing && submitted.isEmpty() && pending.isEmpty())) {
        for (PendingCascade cascade; (cascade = submitted.poll()) != null; ) {
          pending.add(cascade);
        }
        if (pending.isEmpty()) {
          wakeups.acquireUninterruptibly();
        } else {
          pollCascades(session, pending);
          LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
      }
    }
  }

  private void pollCascades(Session session, List<PendingCascade> pending) {
    try {
      long pollNanos = System.nanoTime();
      Set<String> unfinishedIds = CascadeView.readKeyValues(session);
      pending.removeIf(cascade -> finishCascade(cascade, unfinishedIds, pollNanos));
    } catch (SQLException e) {
      violations.recordViolation("reading kindb.cascades failed: " + e.getMessage());
      pending.clear();
    }
  }

  /** Returns whether {@code cascade} has completed or timed out. */
  private boolean finishCascade(PendingCascade cascade, Set<String> unfinishedIds, long pollNanos) {
    if (!unfinishedIds.contains(cascade.id())) {
      cascade.onComplete().run();
      return true;
    }
    boolean timedOut = pollNanos - cascade.startNanos() > COMPLETION_TIMEOUT.toNanos();
    if (timedOut) {
      violations.recordViolation(
          cascade.description() + " is unfinished after " + COMPLETION_TIMEOUT.toSeconds() + " s");
    }
    return timedOut;
  }

  /** Waits until every watched cascade has completed or timed out. */
  @Override
  public void close() {
    closing = true;
    wakeups.release();
    Threads.joinThread(thread);
  }
}
