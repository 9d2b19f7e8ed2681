package io.kindb.partition.leader;

import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.HybridClock;

/**
 * Limits the share of an event loop that long cascades take while it serves clients. Each batch is
 * followed by a pause of a multiple of its duration. The multiple rises while the loop's turns are
 * long, since a request waits for several turns, and falls while they are short. Unlike commit
 * latency, that signal does not depend on the disk or the network.
 */
final class StepPacer {
  /** Evaluating a step is about a seventh of the work that it causes here and on the followers. */
  private static final double MAX_PAUSE_FACTOR = 20;

  /** An older cascade has missed its goal, and yields less. */
  private static final long LATE_AGE_MILLIS = 5_000;

  private static final double MAX_LATE_PAUSE_FACTOR = 10;

  // The factor is steady when about one turn in nine is long.
  private static final double LONG_TURN_MULTIPLIER = 1.25;
  private static final double SHORT_TURN_MULTIPLIER = 0.97;
  private static final double MIN_PAUSE_FACTOR = 1;
  private static final long MAX_TURN_NANOS = 1_500_000;
  private static final long MAX_PAUSE_NANOS = 100_000_000;
  private static final long IDLE_MILLIS = 200;

  /** A cascade with a longer backlog cannot complete while its client waits. */
  private static final long MAX_UNPACED_COST = 1_024;

  /** A younger cascade may have a client waiting for it. */
  private static final long MIN_PACED_AGE_MILLIS = 100;

  /** An older cascade runs at full speed, to meet its deadline. */
  private static final long MAX_PACED_AGE_MILLIS = 15_000;

  private final EventLoop loop;
  private final HybridClock clock;
  private boolean readSinceTick;
  private long idleAtMillis = Long.MIN_VALUE;
  private long resumeNanos = Long.MIN_VALUE;
  private double pauseFactor = MIN_PAUSE_FACTOR;
  private boolean measuringTurn;

  StepPacer(EventLoop loop, HybridClock clock) {
    this.loop = loop;
    this.clock = clock;
  }

  void recordClientRead() {
    readSinceTick = true;
  }

  void handleTick() {
    if (readSinceTick) {
      readSinceTick = false;
      idleAtMillis = loop.getMonotonicMillis() + IDLE_MILLIS;
    }
  }

  boolean isServingClients() {
    return loop.getMonotonicMillis() < idleAtMillis;
  }

  /** {@code startedCost} is the cascade's work on this loop since it last had none queued. */
  boolean isPaced(TransactionId cascadeId, long startedCost) {
    if (!isServingClients()) {
      return false;
    }
    long ageMillis = computeAgeMillis(cascadeId);
    return ageMillis < MAX_PACED_AGE_MILLIS
        && (ageMillis >= MIN_PACED_AGE_MILLIS || startedCost > MAX_UNPACED_COST);
  }

  /** Returns how long paced cascades must still wait. Pauses below a millisecond accumulate. */
  long getPauseMillis() {
    long nowNanos = loop.getMonotonicNanos();
    return resumeNanos <= nowNanos ? 0 : (resumeNanos - nowNanos) / 1_000_000;
  }

  void runPaced(TransactionId cascadeId, Runnable batch) {
    double factor =
        computeAgeMillis(cascadeId) < LATE_AGE_MILLIS
            ? pauseFactor
            : Math.min(pauseFactor, MAX_LATE_PAUSE_FACTOR);
    long startNanos = loop.getMonotonicNanos();
    batch.run();
    long endNanos = loop.getMonotonicNanos();
    resumeNanos =
        Math.max(resumeNanos, endNanos)
            + Math.min(MAX_PAUSE_NANOS, (long) (factor * (endNanos - startNanos)));
    if (!measuringTurn) {
      measuringTurn = true;
      loop.executeNextTurn(() -> adjustPauseFactor(loop.getMonotonicNanos() - endNanos));
    }
  }

  /** The removal of stale entries has no client and no deadline. */
  private long computeAgeMillis(TransactionId cascadeId) {
    return cascadeId.equals(StepScheduler.STALE_ENTRY_REMOVAL)
        ? MIN_PACED_AGE_MILLIS
        : cascadeId.computeAgeMillis(clock.nextTimestamp());
  }

  private void adjustPauseFactor(long turnNanos) {
    measuringTurn = false;
    double multiplier = turnNanos > MAX_TURN_NANOS ? LONG_TURN_MULTIPLIER : SHORT_TURN_MULTIPLIER;
    pauseFactor = Math.clamp(pauseFactor * multiplier, MIN_PAUSE_FACTOR, MAX_PAUSE_FACTOR);
  }
}
