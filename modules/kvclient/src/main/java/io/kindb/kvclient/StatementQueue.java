package io.kindb.kvclient;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayDeque;
import java.util.function.Supplier;

/**
 * Admission control for the statements of one event loop. Under overload, the excess waits here,
 * where it holds no locks and lengthens no queue that cascades and replication share.
 *
 * <p>A statement counts towards the limit for at most two periods, so those that wait for a lock, a
 * cascade or an election cannot block the others. But while leaders are working through a queue of
 * a quarter of the limit, further statements would only lengthen it. Then all keep counting, and
 * the limit falls to what has recently finished in {@link #BACKLOG_PERIOD_COUNT} periods.
 *
 * <p>A burst is queued and served. Only a queue that has not been empty for {@link
 * #OVERLOAD_MILLIS} refuses statements. See journal/design/overload.md.
 */
public final class StatementQueue {
  static final int MAX_RUNNING_COUNT = 256;
  static final long PERIOD_MILLIS = 100;
  static final long OVERLOAD_MILLIS = 5_000;
  static final long MAX_OVERLOAD_WAIT_MILLIS = 50;

  private static final int MIN_RUNNING_COUNT = 32;

  /** Keeps a request's delay well below the timeout after which it is sent again. */
  private static final int BACKLOG_PERIOD_COUNT = 5;

  private static final int AVERAGED_PERIOD_COUNT = 10;

  /** A queue that would take longer than this to drain is taken for blocked requests. */
  private static final int MAX_DRAIN_PERIOD_COUNT = 20;

  /** The reads and commits of the loop's clients at their leaders. */
  public interface LeaderQueues {
    /** Counts those that a working leader has had for a while. */
    int countQueuedRequests();

    /** Counts those that have ever been answered late. */
    long countLateAnswers();
  }

  private record Waiter(Promise<Unit> admission, long arrivalMillis) {}

  /** The running statements that started in one period. */
  private static final class Period {
    int runningCount;
  }

  private final EventLoop loop;
  private final LeaderQueues leaderQueues;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private Period currentPeriod = new Period();
  private Period previousPeriod = new Period();
  private boolean isPeriodEndScheduled;
  private boolean isAdmissionScheduled;
  private long lastEmptyMillis;
  private int runningLimit = MAX_RUNNING_COUNT;
  private int finishedCount;
  private long totalLateCount;
  private long previousLateCount;
  private double meanFinishedCount;

  public StatementQueue(EventLoop loop, LeaderQueues leaderQueues) {
    this.leaderQueues = leaderQueues;
    this.loop = loop;
  }

  /** Starts {@code statement} now or later, or fails with SQLSTATE 40001 without starting it. */
  public <T> Promise<T> executeStatement(Supplier<Promise<T>> statement) {
    if (waiters.isEmpty() && hasCapacity()) {
      return startStatement(statement);
    }
    var waiter = new Waiter(new Promise<>(), loop.getMonotonicMillis());
    if (waiters.isEmpty()) {
      lastEmptyMillis = waiter.arrivalMillis;
    }
    waiters.add(waiter);
    return waiter.admission.then(_ -> startStatement(statement));
  }

  public int getWaiterCount() {
    return waiters.size();
  }

  private boolean hasCapacity() {
    return currentPeriod.runningCount + previousPeriod.runningCount < runningLimit;
  }

  private <T> Promise<T> startStatement(Supplier<Promise<T>> statement) {
    Period period = currentPeriod;
    period.runningCount++;
    schedulePeriodEnd();
    Promise<T> result = Promise.start(statement);
    result.onComplete(
        (_, _) -> {
          period.runningCount--;
          finishedCount++;
          scheduleAdmission();
        });
    return result;
  }

  private void schedulePeriodEnd() {
    if (!isPeriodEndScheduled) {
      isPeriodEndScheduled = true;
      loop.schedule(PERIOD_MILLIS, this::endPeriod);
    }
  }

  private void endPeriod() {
    isPeriodEndScheduled = false;
    meanFinishedCount += (finishedCount - meanFinishedCount) / AVERAGED_PERIOD_COUNT;
    finishedCount = 0;
    if (areLeadersBacklogged()) {
      runningLimit =
          Math.clamp(
              Math.round(BACKLOG_PERIOD_COUNT * meanFinishedCount),
              MIN_RUNNING_COUNT,
              MAX_RUNNING_COUNT);
    } else {
      runningLimit = Math.min(2 * runningLimit, MAX_RUNNING_COUNT);
      previousPeriod = currentPeriod;
      currentPeriod = new Period();
    }
    if (currentPeriod.runningCount + previousPeriod.runningCount > 0
        || runningLimit < MAX_RUNNING_COUNT) {
      schedulePeriodEnd();
    }
    scheduleAdmission();
  }

  /**
   * A disk's queue gives late answers in every period. Reads that wait for a prepared commit give
   * none, or all at once.
   */
  private boolean areLeadersBacklogged() {
    long lateCount = leaderQueues.countLateAnswers() - totalLateCount;
    totalLateCount += lateCount;
    long drainableCount = MAX_DRAIN_PERIOD_COUNT * Math.min(lateCount, previousLateCount);
    previousLateCount = lateCount;
    return 4 * drainableCount >= runningLimit
        && 4 * leaderQueues.countQueuedRequests() >= runningLimit;
  }

  private void scheduleAdmission() {
    if (!waiters.isEmpty() && !isAdmissionScheduled) {
      isAdmissionScheduled = true;
      loop.execute(this::admitWaiters);
    }
  }

  private void admitWaiters() {
    isAdmissionScheduled = false;
    long nowMillis = loop.getMonotonicMillis();
    while (!waiters.isEmpty() && hasCapacity()) {
      waiters.remove().admission.complete(Unit.VALUE);
    }
    while (!waiters.isEmpty()
        && nowMillis - lastEmptyMillis >= OVERLOAD_MILLIS
        && nowMillis - waiters.getFirst().arrivalMillis > MAX_OVERLOAD_WAIT_MILLIS) {
      waiters
          .remove()
          .admission
          .fail(new SqlException(SqlState.SERIALIZATION_FAILURE, "the node is overloaded"));
    }
  }
}
