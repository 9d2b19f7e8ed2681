package io.kindb.sql.activity;

import io.kindb.runtime.Since;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * The latencies of the last five minutes, in intervals of the wall clock, so that the histories of
 * different nodes can be added. Not thread-safe.
 */
public final class LatencyHistory {
  private static final long INTERVAL_SECONDS = 5;
  private static final long INTERVAL_MICROS = INTERVAL_SECONDS * 1_000_000;
  private static final int INTERVAL_COUNT = 60;

  /** The statements of one interval. {@code number} counts intervals from the Unix epoch. */
  record Interval(long number, List<Long> bucketCounts, @Since(5) long errorCount) {}

  /** The summary of an interval. */
  public record Sample(
      long endMillis, double statementsPerSecond, double p99Millis, double errorsPerSecond) {}

  private final NavigableMap<Long, LatencyHistogram> histograms = new TreeMap<>();
  private LatencyHistogram current = new LatencyHistogram();
  private long currentNumber = Long.MIN_VALUE;

  void recordDuration(long endMicros, long durationMicros) {
    selectHistogram(endMicros).recordDuration(durationMicros);
  }

  void recordError(long endMicros) {
    selectHistogram(endMicros).errorCount++;
  }

  private LatencyHistogram selectHistogram(long endMicros) {
    long number = endMicros / INTERVAL_MICROS;
    if (number != currentNumber) {
      currentNumber = number;
      current = getHistogram(number);
      // Later intervals exist only after the clock was set back.
      histograms.keySet().removeIf(other -> Math.abs(other - number) > INTERVAL_COUNT);
    }
    return current;
  }

  List<Interval> listIntervals(boolean includesErrors) {
    return histograms.entrySet().stream()
        .map(
            entry ->
                new Interval(
                    entry.getKey(),
                    entry.getValue().listCounts(),
                    includesErrors ? entry.getValue().errorCount : 0))
        .toList();
  }

  void addInterval(Interval interval) {
    getHistogram(interval.number).addCounts(interval.bucketCounts);
    getHistogram(interval.number).errorCount += interval.errorCount;
  }

  /** Takes from an earlier copy of this history the intervals that a restart has erased. */
  void restoreIntervals(LatencyHistory copy) {
    copy.histograms.forEach(
        (number, histogram) ->
            histograms.merge(
                number,
                histogram,
                (own, other) -> own.getTotalCount() >= other.getTotalCount() ? own : other));
    while (histograms.size() > INTERVAL_COUNT + 1) {
      histograms.pollFirstEntry();
    }
  }

  /** Lists the intervals that ended in the five minutes before {@code nowMicros}, oldest first. */
  public List<Sample> listSamples(long nowMicros) {
    long openNumber = nowMicros / INTERVAL_MICROS;
    return LongStream.range(openNumber - INTERVAL_COUNT, openNumber)
        .mapToObj(this::summarizeInterval)
        .toList();
  }

  /** Returns the statements per second of the last 5 to 10 s before {@code nowMicros}. */
  public double computeRecentRate(long nowMicros) {
    long firstNumber = nowMicros / INTERVAL_MICROS - 1;
    long statementCount =
        histograms.tailMap(firstNumber).values().stream()
            .mapToLong(LatencyHistogram::getTotalCount)
            .sum();
    return statementCount * 1e6 / (nowMicros - firstNumber * INTERVAL_MICROS);
  }

  /** Returns the statements per second of the last interval that ended by {@code timeMicros}. */
  public double computeEarlierRate(long timeMicros) {
    return summarizeInterval(timeMicros / INTERVAL_MICROS - 1).statementsPerSecond();
  }

  private Sample summarizeInterval(long number) {
    LatencyHistogram histogram = histograms.getOrDefault(number, new LatencyHistogram());
    return new Sample(
        (number + 1) * INTERVAL_SECONDS * 1000,
        (double) histogram.getTotalCount() / INTERVAL_SECONDS,
        histogram.estimateQuantileSeconds(0.99) * 1000,
        (double) histogram.errorCount / INTERVAL_SECONDS);
  }

  private LatencyHistogram getHistogram(long number) {
    return histograms.computeIfAbsent(number, _ -> new LatencyHistogram());
  }
}
