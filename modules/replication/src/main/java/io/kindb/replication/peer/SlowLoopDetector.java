package io.kindb.replication.peer;

import io.kindb.replication.HealthView;
import io.kindb.replication.NodePhase;

/**
 * Turns the delay of a starved loop into the problem "slow event loop", which begins fast and ends
 * slowly. A saturated loop is not slow: its work would saturate any other node too.
 */
final class SlowLoopDetector {
  /** Covers the time that peers need to report a load that has begun on all nodes at once. */
  private static final long CONFIRMATION_MILLIS = 300;

  private static final long MIN_RECOVERY_MILLIS = 10_000;
  private static final long MAX_RECOVERY_MILLIS = 320_000;

  /** A node that is slow again this soon was fast only because it had no work. */
  private static final long RECURRENCE_MILLIS = 30_000;

  private boolean isSlow;
  private long recoveryMillis = MIN_RECOVERY_MILLIS;
  private long recurrenceEndMillis = Long.MIN_VALUE;

  /** The last time at which the loop delay agreed with {@link #isSlow}. */
  private long lastAgreementMillis;

  boolean isSlow() {
    return isSlow;
  }

  /** The loop must not be overloaded in the first {@code view}. */
  void updateState(long nowMillis, long starvedDelayMicros, HealthView view) {
    // The warm-up loads the processors on purpose.
    boolean isOverloaded =
        view.isLoopOverloaded(starvedDelayMicros) && view.local().phase() != NodePhase.WARMING_UP;
    if (isSlow ? view.isLoopBusy(starvedDelayMicros) : !isOverloaded) {
      lastAgreementMillis = nowMillis;
    } else if (nowMillis - lastAgreementMillis >= (isSlow ? recoveryMillis : CONFIRMATION_MILLIS)) {
      isSlow = !isSlow;
      lastAgreementMillis = nowMillis;
      if (isSlow) {
        recoveryMillis =
            nowMillis < recurrenceEndMillis
                ? Math.min(2 * recoveryMillis, MAX_RECOVERY_MILLIS)
                : MIN_RECOVERY_MILLIS;
      } else {
        recurrenceEndMillis = nowMillis + RECURRENCE_MILLIS;
      }
    }
  }
}
