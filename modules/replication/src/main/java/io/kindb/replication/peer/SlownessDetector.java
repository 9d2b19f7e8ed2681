package io.kindb.replication.peer;

/** Turns the signs that a node is slow into a problem, which begins fast and ends slowly. */
final class SlownessDetector {
  private static final long MIN_RECOVERY_MILLIS = 10_000;
  private static final long MAX_RECOVERY_MILLIS = 320_000;

  /** A node that is slow again this soon was fast only because it had no work. */
  private static final long RECURRENCE_MILLIS = 30_000;

  private final long confirmationMillis;
  private boolean isSlow;
  private long recoveryMillis = MIN_RECOVERY_MILLIS;
  private long recurrenceEndMillis = Long.MIN_VALUE;

  /** The last time at which the signs agreed with {@link #isSlow}. */
  private long lastAgreementMillis;

  /** The problem begins when its sign has lasted {@code confirmationMillis} without a gap. */
  SlownessDetector(long confirmationMillis) {
    this.confirmationMillis = confirmationMillis;
  }

  boolean isSlow() {
    return isSlow;
  }

  /**
   * {@code isOverloaded} begins the problem, and must be false at first. The weaker sign {@code
   * isBusy} prolongs it.
   */
  void updateState(long nowMillis, boolean isOverloaded, boolean isBusy) {
    if (isSlow ? isBusy : !isOverloaded) {
      lastAgreementMillis = nowMillis;
    } else if (nowMillis - lastAgreementMillis >= (isSlow ? recoveryMillis : confirmationMillis)) {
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
