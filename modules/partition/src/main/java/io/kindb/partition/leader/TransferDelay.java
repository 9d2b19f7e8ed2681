package io.kindb.partition.leader;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;

/**
 * Postpones the transfer of one leadership while a snapshot may need the rows of a removed range,
 * which no handover carries. No subtree is removed meanwhile, so that this need ends.
 */
public final class TransferDelay {
  /** Exceeds the time for which a state is retained after its last snapshot. */
  public static final long MAX_DELAY_MILLIS = 5_000;

  /** Exceeds the interval at which a postponed transfer is attempted again. */
  private static final long ATTEMPT_TIMEOUT_MILLIS = 1_500;

  private final EventLoop loop;
  private long delayEndMillis;

  /** The time from which the transfer counts as abandoned. */
  private long abandonmentMillis = Long.MIN_VALUE;

  TransferDelay(EventLoop loop) {
    this.loop = loop;
  }

  /** Records an attempt that would end a snapshot. Returns whether it has been postponed enough. */
  public boolean recordAttempt() {
    long nowMillis = loop.getMonotonicMillis();
    if (nowMillis >= abandonmentMillis) {
      delayEndMillis = nowMillis + MAX_DELAY_MILLIS;
    }
    abandonmentMillis = nowMillis + ATTEMPT_TIMEOUT_MILLIS;
    return nowMillis >= delayEndMillis;
  }

  /** Completes when no transfer is postponed. The leadership may have ended by then. */
  public Promise<Unit> awaitEnd() {
    long remainingMillis =
        Math.max(abandonmentMillis, loop.getMonotonicMillis()) - loop.getMonotonicMillis();
    return remainingMillis == 0
        ? Promise.done()
        : loop.sleep(remainingMillis).then(_ -> awaitEnd());
  }
}
