package io.kindb.runtime;

import java.util.ArrayDeque;
import java.util.function.Supplier;

/**
 * Lets the long reads of one event loop yield to its short statements. While there are such
 * statements, the long reads take turns with small rounds, so any loop has at most one such round
 * from each gateway loop ahead of a request. See journal/design/long-read-isolation.md.
 */
public final class LongReadQueue {
  private static final long IDLE_MILLIS = 200;

  /** A round that waits for a lock or a leader delays the next one by at most this. */
  private static final long MAX_TURN_MILLIS = 20;

  /** Fewer short statements in {@link #IDLE_MILLIS} may be those of the long reads' own clients. */
  private static final int MIN_SHORT_STATEMENT_COUNT = 3;

  private static final int MAX_ROUND_SCALE = 16;

  private final EventLoop loop;
  private final ArrayDeque<Runnable> waitingRounds = new ArrayDeque<>();
  private boolean isRoundRunning;
  private int shortStatementCount;
  private long periodEndMillis = Long.MIN_VALUE;
  private boolean wasContended;
  private int roundScale = 1;

  LongReadQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** It reads no clock, since nearly every statement calls it. */
  public void recordShortStatement(long durationMicros) {
    // One step towards each sample converges to the median.
    roundScale =
        Math.clamp(
            roundScale + Long.signum(durationMicros / 1_000 - roundScale), 1, MAX_ROUND_SCALE);
    shortStatementCount = Math.min(shortStatementCount + 1, MIN_SHORT_STATEMENT_COUNT);
  }

  /** Returns whether long reads must use {@link #runRound} now. */
  public boolean isContended() {
    long nowMillis = loop.getMonotonicMillis();
    if (nowMillis >= periodEndMillis) {
      wasContended = shortStatementCount == MIN_SHORT_STATEMENT_COUNT;
      shortStatementCount = 0;
      periodEndMillis = nowMillis + IDLE_MILLIS;
    }
    return wasContended || shortStatementCount == MIN_SHORT_STATEMENT_COUNT;
  }

  /**
   * Returns the factor for the size of a round: the median milliseconds of the recent short
   * statements. So a slow network or a busy cluster does not lower the rate of long reads.
   */
  public int getRoundScale() {
    return roundScale;
  }

  /** Starts {@code round} after those that were submitted earlier. */
  public <T> Promise<T> runRound(Supplier<Promise<T>> round) {
    var result = new Promise<T>();
    waitingRounds.add(
        () -> {
          var turn = new Promise<Unit>();
          EventLoop.Timer timeout = loop.schedule(MAX_TURN_MILLIS, () -> turn.complete(Unit.VALUE));
          turn.onValue(_ -> loop.executeNextIteration(this::startNextRound));
          Promise.start(round)
              .andFinally(
                  () -> {
                    timeout.cancel();
                    turn.complete(Unit.VALUE);
                  })
              .forwardTo(result);
        });
    if (!isRoundRunning) {
      startNextRound();
    }
    return result;
  }

  private void startNextRound() {
    isRoundRunning = !waitingRounds.isEmpty();
    if (isRoundRunning) {
      waitingRounds.remove().run();
    }
  }
}
