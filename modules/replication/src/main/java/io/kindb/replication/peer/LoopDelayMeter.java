package io.kindb.replication.peer;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * The mean delay of one event loop's last samples. A median would miss a starved loop, which often
 * gets a CPU at once and otherwise waits long. Only that loop records delays.
 */
final class LoopDelayMeter {
  private static final int SAMPLE_COUNT = 14;

  /** Limits the effect of a single pause or long task. A sample may add the previous one to it. */
  private static final long MAX_SAMPLE_NANOS = 50_000_000;

  /** A loop that runs for at least this fraction of the time is delayed by its own work. */
  private static final double MIN_SATURATED_CPU_SHARE = 1.0 / 3;

  private static final double MIN_FULL_CPU_SHARE = 0.75;
  private static final double CPU_SHARE_GAIN = 0.5;

  private final long[] samplesNanos = new long[SAMPLE_COUNT];
  private final long[] starvedSamplesNanos = new long[SAMPLE_COUNT];
  private int nextIndex;
  private double meanCpuShare;
  private long previousSampleNanos;
  private long previousTimeNanos;
  private long previousCpuTimeNanos;
  private volatile LoopDelay meanDelay = LoopDelay.NONE;

  /** Thread-safe. */
  LoopDelay getMeanDelay() {
    return meanDelay;
  }

  void recordDelay(long delayNanos, long nowNanos, long cpuTimeNanos, long readDelayNanos) {
    double cpuShare =
        (double) (cpuTimeNanos - previousCpuTimeNanos) / Math.max(1, nowNanos - previousTimeNanos);
    boolean isSaturated = cpuShare >= MIN_SATURATED_CPU_SHARE;
    meanCpuShare += CPU_SHARE_GAIN * (Math.min(cpuShare, 1) - meanCpuShare);
    previousTimeNanos = nowNanos;
    previousCpuTimeNanos = cpuTimeNanos;
    samplesNanos[nextIndex] = Math.clamp(delayNanos, 0, MAX_SAMPLE_NANOS + previousSampleNanos);
    previousSampleNanos = Math.min(samplesNanos[nextIndex], MAX_SAMPLE_NANOS);
    starvedSamplesNanos[nextIndex] = isSaturated ? 0 : samplesNanos[nextIndex];
    nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
    meanDelay =
        new LoopDelay(
            computeMeanMicros(samplesNanos),
            computeMeanMicros(starvedSamplesNanos),
            meanCpuShare >= MIN_FULL_CPU_SHARE,
            TimeUnit.NANOSECONDS.toMicros(readDelayNanos));
  }

  private static long computeMeanMicros(long[] valuesNanos) {
    return TimeUnit.NANOSECONDS.toMicros(Arrays.stream(valuesNanos).sum() / SAMPLE_COUNT);
  }
}
