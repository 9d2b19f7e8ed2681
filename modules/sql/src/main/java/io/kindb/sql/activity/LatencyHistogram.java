package io.kindb.sql.activity;

import java.util.Arrays;
import java.util.List;

/**
 * Counts durations in buckets whose upper bounds double from 125 µs to 65.5 s. The last bucket has
 * no bound. These are the buckets of the Prometheus metric, and any two histograms can be added.
 */
public final class LatencyHistogram {
  public static final int BUCKET_COUNT = 21;
  private static final long FIRST_BOUND_MICROS = 125;

  private final long[] counts = new long[BUCKET_COUNT];
  private long totalMicros;

  /** The failures of the same interval. Only a {@link LatencyHistory} maintains it. */
  long errorCount;

  /** Returns the inclusive upper bound of a bucket, which is infinite for the last. */
  public static double getBoundSeconds(int bucketIndex) {
    return bucketIndex == BUCKET_COUNT - 1
        ? Double.POSITIVE_INFINITY
        : (double) (FIRST_BOUND_MICROS << bucketIndex) / 1e6;
  }

  void recordDuration(long micros) {
    long multiple = Math.max(0, micros - 1) / FIRST_BOUND_MICROS;
    counts[Math.min(Long.SIZE - Long.numberOfLeadingZeros(multiple), BUCKET_COUNT - 1)]++;
    totalMicros += micros;
  }

  public void addHistogram(LatencyHistogram other) {
    addCounts(other.listCounts());
    totalMicros += other.totalMicros;
  }

  void addCounts(List<Long> otherCounts) {
    Arrays.setAll(counts, index -> counts[index] + otherCounts.get(index));
  }

  public List<Long> listCounts() {
    return Arrays.stream(counts).boxed().toList();
  }

  public long getTotalCount() {
    return Arrays.stream(counts).sum();
  }

  public double getTotalSeconds() {
    return (double) totalMicros / 1e6;
  }

  /**
   * Interpolates within a bucket, as Prometheus does, so the error is below a factor of two.
   * Returns 0 for an empty histogram.
   */
  public double estimateQuantileSeconds(double quantile) {
    double remainingCount = quantile * (double) getTotalCount();
    double lowerBound = 0;
    for (int index = 0; index < BUCKET_COUNT - 1 && remainingCount > 0; index++) {
      double count = (double) counts[index];
      double upperBound = getBoundSeconds(index);
      if (remainingCount <= count) {
        return lowerBound + (upperBound - lowerBound) * remainingCount / count;
      }
      remainingCount -= count;
      lowerBound = upperBound;
    }
    return lowerBound;
  }
}
