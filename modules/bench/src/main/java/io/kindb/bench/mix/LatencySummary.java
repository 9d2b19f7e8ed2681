package io.kindb.bench.mix;

import java.util.Locale;
import org.HdrHistogram.Histogram;

/** Percentiles of a latency distribution, accurate to 1%, and its count above {@link #LIMIT_MS}. */
public record LatencySummary(
    long count, double p50Ms, double p99Ms, double p999Ms, double maxMs, long slowCount) {
  public static final long LIMIT_MS = 50;

  public static final String HEADER =
      String.format(
          Locale.ROOT,
          "  %-20s %10s %9s %9s %9s %9s%n",
          "latency in ms",
          "count",
          "p50",
          "p99",
          "p99.9",
          "max");

  public static LatencySummary summarizeMicros(Histogram histogram) {
    return new LatencySummary(
        histogram.getTotalCount(),
        histogram.getValueAtPercentile(50) / 1e3,
        histogram.getValueAtPercentile(99) / 1e3,
        histogram.getValueAtPercentile(99.9) / 1e3,
        histogram.getMaxValue() / 1e3,
        histogram.getTotalCount() - histogram.getCountBetweenValues(0, 1000 * LIMIT_MS));
  }

  public String formatLine(String label) {
    return String.format(
        Locale.ROOT,
        "  %-20s %,10d %9.2f %9.2f %9.2f %9.2f%n",
        label,
        count,
        p50Ms,
        p99Ms,
        p999Ms,
        maxMs);
  }
}
