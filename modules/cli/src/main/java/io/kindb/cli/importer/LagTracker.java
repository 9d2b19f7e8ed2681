package io.kindb.cli.importer;

import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Measures the lag on this node's clock alone, from samples of the end of the source's WAL.
 * Thread-safe.
 */
final class LagTracker {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long IDLE_SAMPLE_LIFETIME_MILLIS = 500;

  /** A long backlog is sampled this many times for each doubling of its age, roughly. */
  private static final int BACKLOG_SAMPLE_DIVISOR = 100;

  /** Reads the end of the source's WAL. */
  interface WalEnd {
    long readLsn() throws SQLException;
  }

  private record Sample(long lsn, long nanos) {}

  private final ArrayDeque<Sample> unappliedSamples = new ArrayDeque<>();
  private long currentNanos = System.nanoTime();
  private long nextSampleNanos = currentNanos;
  private boolean isSourceIdle;
  private boolean hasAppliedSample;

  /**
   * Records that all changes below {@code appliedLsn} are applied, and takes a sample if one is
   * due.
   */
  void recordPosition(long appliedLsn, WalEnd walEnd) throws SQLException {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextSampleNanos >= 0) {
      addSample(new Sample(walEnd.readLsn(), nowNanos), appliedLsn);
    }
    removeSamples(appliedLsn);
  }

  private synchronized void addSample(Sample sample, long appliedLsn) {
    unappliedSamples.add(sample);
    isSourceIdle = sample.lsn <= appliedLsn;
    nextSampleNanos =
        sample.nanos
            + Math.max(
                SAMPLE_INTERVAL_NANOS,
                (sample.nanos - unappliedSamples.getFirst().nanos) / BACKLOG_SAMPLE_DIVISOR);
  }

  private synchronized void removeSamples(long appliedLsn) {
    while (!unappliedSamples.isEmpty() && unappliedSamples.getFirst().lsn <= appliedLsn) {
      currentNanos = unappliedSamples.removeFirst().nanos;
      hasAppliedSample = true;
    }
  }

  /**
   * Returns the time since the last moment whose changes are all known to be applied, or null if
   * there is none.
   */
  synchronized @Nullable Long findLagMillis() {
    if (!hasAppliedSample) {
      return null;
    }
    long ageMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - currentNanos);
    return isSourceIdle && ageMillis < IDLE_SAMPLE_LIFETIME_MILLIS ? 0 : ageMillis;
  }
}
