package io.kindb.bench.mix;

import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Latency histograms by the second in which requests were scheduled. Unlike percentiles, the counts
 * of several generators can be added. Thread-safe.
 */
public final class Timeline {
  /** The p99 limit is a bucket boundary, so the share of requests above it is exact. */
  private static final double REFERENCE_MS = LatencySummary.LIMIT_MS;

  private static final int BUCKETS_PER_DOUBLING = 4;

  private record Cell(long unixSecond, String label, int bucket) {}

  private final long unixOffsetNanos =
      TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()) - System.nanoTime();
  private final Map<Cell, LongAdder> counts = new ConcurrentHashMap<>();

  void recordLatency(String label, long scheduledNanos, long latencyMicros) {
    double doublings = Math.log(Math.max(1, latencyMicros) / 1e3 / REFERENCE_MS) / Math.log(2);
    var cell =
        new Cell(
            TimeUnit.NANOSECONDS.toSeconds(scheduledNanos + unixOffsetNanos),
            label,
            (int) Math.ceil(doublings * BUCKETS_PER_DOUBLING));
    LongAdder count = counts.get(cell);
    (count != null ? count : counts.computeIfAbsent(cell, _ -> new LongAdder())).increment();
  }

  /** Writes one CSV line for each bucket that is not empty. No traffic may be running. */
  public void writeCsv(Path path) throws IOException {
    Comparator<Cell> order =
        Comparator.comparingLong(Cell::unixSecond)
            .thenComparing(Cell::label)
            .thenComparingInt(Cell::bucket);
    try (BufferedWriter output = Files.newBufferedWriter(path)) {
      output.write("unix_second,type,upper_bound_ms,count\n");
      for (var entry :
          counts.entrySet().stream().sorted(Map.Entry.comparingByKey(order)).toList()) {
        Cell cell = entry.getKey();
        output.write(
            String.format(
                Locale.ROOT,
                "%d,%s,%.3f,%d\n",
                cell.unixSecond(),
                cell.label(),
                REFERENCE_MS * Math.pow(2, (double) cell.bucket() / BUCKETS_PER_DOUBLING),
                entry.getValue().sum()));
      }
    }
  }
}
