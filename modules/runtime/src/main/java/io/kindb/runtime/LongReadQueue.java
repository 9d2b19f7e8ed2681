package io.kindb.runtime;

import java.util.ArrayDeque;
import java.util.function.Consumer;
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

  private static final int FULL_ROUND_COST = 1_024;

  /** {@code starter} gets the action that ends its turn. */
  private record Round(int cost, Consumer<Runnable> starter) {}

  private final EventLoop loop;
  private final ArrayDeque<Round> waitingRounds = new ArrayDeque<>();
  private int runningCost;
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

  /**
   * Starts {@code round} after those that were submitted earlier. Small rounds run together, while
   * the sum of their {@code share} of a full round is at most 1.
   */
  public <T> Promise<T> runRound(double share, Supplier<Promise<T>> round) {
    var result = new Promise<T>();
    int cost = Math.clamp((long) Math.ceil(share * FULL_ROUND_COST), 1, FULL_ROUND_COST);
    waitingRounds.add(
        new Round(cost, endTurn -> Promise.start(round).andFinally(endTurn).forwardTo(result)));
    startRounds();
    return result;
  }

  private void startRounds() {
    while (!waitingRounds.isEmpty()
        && runningCost + waitingRounds.element().cost <= FULL_ROUND_COST) {
      Round round = waitingRounds.remove();
      runningCost += round.cost;
      var turn = new Promise<Unit>();
      EventLoop.Timer timeout = loop.schedule(MAX_TURN_MILLIS, () -> turn.complete(Unit.VALUE));
      turn.onValue(
          _ ->
              loop.executeNextIteration(
                  () -> {
                    runningCost -= round.cost;
                    startRounds();
                  }));
      round.starter.accept(
          () -> {
            timeout.cancel();
            turn.complete(Unit.VALUE);
          });
    }
  }
}
