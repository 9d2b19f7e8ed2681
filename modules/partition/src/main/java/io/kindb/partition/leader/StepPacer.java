package io.kindb.partition.leader;

import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.HybridClock;

/**
 * Limits the share of an event loop that long cascades take while it serves clients. Evaluating a
 * step is about a quarter of the work that the step causes here and on the followers, so each batch
 * is followed by a pause of several times its duration. A loop that is short of CPU thereby slows
 * down.
 */
final class StepPacer {
  private static final int PAUSE_FACTOR = 6;
  private static final long MAX_PAUSE_NANOS = 100_000_000;
  private static final long IDLE_MILLIS = 200;

  /** A younger cascade may have a client waiting for it. */
  private static final long MIN_PACED_AGE_MILLIS = 100;

  /** An older cascade runs at full speed, to meet its deadline. */
  private static final long MAX_PACED_AGE_MILLIS = 15_000;

  private final EventLoop loop;
  private final HybridClock clock;
  private boolean readSinceTick;
  private long idleAtMillis = Long.MIN_VALUE;
  private long resumeNanos = Long.MIN_VALUE;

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

  boolean isPaced(TransactionId cascadeId) {
    long ageMillis =
        ((clock.nextTimestamp() - cascadeId.timestamp()) >> HybridClock.LOGICAL_BITS) / 1_000;
    return isServingClients()
        && (cascadeId.equals(StepScheduler.STALE_ENTRY_REMOVAL)
            || (MIN_PACED_AGE_MILLIS < ageMillis && ageMillis < MAX_PACED_AGE_MILLIS));
  }

  /** Returns how long paced cascades must still wait. Pauses below a millisecond accumulate. */
  long getPauseMillis() {
    long nowNanos = loop.getMonotonicNanos();
    return resumeNanos <= nowNanos ? 0 : (resumeNanos - nowNanos) / 1_000_000;
  }

  void runPaced(Runnable batch) {
    long startNanos = loop.getMonotonicNanos();
    batch.run();
    long endNanos = loop.getMonotonicNanos();
    resumeNanos =
        Math.max(resumeNanos, endNanos)
            + Math.min(MAX_PAUSE_NANOS, PAUSE_FACTOR * (endNanos - startNanos));
  }
}
