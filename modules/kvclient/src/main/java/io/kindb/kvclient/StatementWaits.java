package io.kindb.kvclient;

import io.kindb.runtime.Promise;
import java.util.Arrays;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.function.LongSupplier;

/**
 * Divides the time of a session's running query into phases, for the log of slow statements. A
 * query is in one phase at a time, so concurrent work counts towards the phase that began last.
 */
public final class StatementWaits {
  /** What the query is doing. docs/monitoring.md describes each. */
  public enum Phase {
    OTHER,
    ADMISSION,
    BODY,
    PARTIAL_BARRIER,
    GLOBAL_BARRIER,
    PIN,
    CHECKS,
    COMMIT,
    CASCADE,
    RETRY
  }

  private static final Phase[] PHASES = Phase.values();
  private static final RetryException.Reason[] REASONS = RetryException.Reason.values();

  private final LongSupplier monotonicMillis;
  private final int[] millisByPhase = new int[PHASES.length];
  private final int[] retryCountsByReason = new int[REASONS.length];
  private Phase phase = Phase.OTHER;
  private long phaseStartMillis;

  public StatementWaits(LongSupplier monotonicMillis) {
    this.monotonicMillis = monotonicMillis;
  }

  /** Returns an instance for internal work, which is not logged. */
  public static StatementWaits createUntimed() {
    return new StatementWaits(() -> 0);
  }

  /** Discards the figures of the previous query. */
  public void startQuery(long startMillis) {
    Arrays.fill(millisByPhase, 0);
    Arrays.fill(retryCountsByReason, 0);
    phase = Phase.OTHER;
    phaseStartMillis = startMillis;
  }

  /** Returns the phase that has ended. */
  public Phase startPhase(Phase nextPhase) {
    long nowMillis = monotonicMillis.getAsLong();
    Phase previousPhase = phase;
    millisByPhase[previousPhase.ordinal()] += (int) (nowMillis - phaseStartMillis);
    phase = nextPhase;
    phaseStartMillis = nowMillis;
    return previousPhase;
  }

  /** Counts the time until {@code wait} ends as {@code waitPhase}, and then resumes the current. */
  public <T> Promise<T> measureWait(Phase waitPhase, Promise<T> wait) {
    if (wait.isDone() || phase == waitPhase) {
      return wait;
    }
    Phase previousPhase = startPhase(waitPhase);
    return wait.andFinally(() -> startPhase(phase == waitPhase ? previousPhase : phase));
  }

  public void recordRetry(RetryException.Reason reason) {
    retryCountsByReason[reason.ordinal()]++;
  }

  /** Returns the milliseconds of each phase so far, and the retries of each reason. */
  public String formatSummary() {
    startPhase(phase);
    return "phaseMillis=%s retries=%s"
        .formatted(formatCounts(PHASES, millisByPhase), formatCounts(REASONS, retryCountsByReason));
  }

  private static String formatCounts(Enum<?>[] keys, int[] counts) {
    var text = new StringJoiner(",", "{", "}");
    for (Enum<?> key : keys) {
      if (counts[key.ordinal()] != 0) {
        text.add(key.name().toLowerCase(Locale.ROOT) + "=" + counts[key.ordinal()]);
      }
    }
    return text.toString();
  }
}
