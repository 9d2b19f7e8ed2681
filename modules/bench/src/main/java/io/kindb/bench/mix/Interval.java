package io.kindb.bench.mix;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The measurements of the requests that were scheduled in one period of a {@link Traffic} run.
 * Thread-safe.
 */
public final class Interval {
  private static final long MAX_LATENCY_MICROS = TimeUnit.MINUTES.toMicros(10);
  private static final int SIGNIFICANT_DIGITS = 2;

  private final double offeredRate;
  private final Timeline timeline;
  private final CpuSample start;
  private final @Nullable Interval previous;
  private final Histogram[] latenciesByType = new Histogram[RequestType.values().length];
  private final Histogram cascadeTimes = createHistogram();
  private final Map<Counter, LongAdder> counters = new EnumMap<>(Counter.class);
  private volatile @Nullable CpuSample end;

  enum Counter {
    /** Requests that were sent during the interval, whenever they were scheduled. */
    SENT_REQUESTS,
    /** The deletes among {@link #SENT_REQUESTS}. */
    SENT_DELETES,
    /** The rows of {@link #SENT_DELETES}. */
    DELETED_ROWS,
    /** Deletes that were acknowledged before their cascade was complete. */
    BACKGROUND_CASCADES,
    RETRIES,
    UNKNOWN_OUTCOMES,
    /** The unknown outcomes with SQLSTATE 57P01, which a stopping node sends between statements. */
    SHUTDOWN_ERRORS,
    /** Requests for which no workspace had a suitable row. */
    UNPLANNED_REQUESTS,
    /** Requests that were still queued when the run stopped. */
    UNSENT_REQUESTS
  }

  Interval(double offeredRate, Timeline timeline, CpuSample start, @Nullable Interval previous) {
    this.timeline = timeline;
    this.offeredRate = offeredRate;
    this.start = start;
    this.previous = previous;
    Arrays.setAll(latenciesByType, _ -> createHistogram());
    Stream.of(Counter.values()).forEach(counter -> counters.put(counter, new LongAdder()));
  }

  private static Histogram createHistogram() {
    return new AtomicHistogram(MAX_LATENCY_MICROS, SIGNIFICANT_DIGITS);
  }

  /** Returns this interval or the earlier one that contains {@code scheduledNanos}. */
  Interval findContaining(long scheduledNanos) {
    return previous == null || scheduledNanos - start.timeNanos() >= 0
        ? this
        : previous.findContaining(scheduledNanos);
  }

  void recordEnd(CpuSample sample) {
    end = sample;
  }

  void recordResponse(RequestType type, long scheduledNanos) {
    recordElapsedTime(latenciesByType[type.ordinal()], type.getLabel(), scheduledNanos);
  }

  /**
   * Counts the time for which the request has been queued as its latency, which is a lower bound.
   */
  void recordUnsentRequest(RequestType type, long scheduledNanos) {
    addToCounter(Counter.UNSENT_REQUESTS, 1);
    latenciesByType[type.ordinal()].recordValue(measureElapsedMicros(scheduledNanos));
  }

  void recordCascadeCompletion(long scheduledNanos) {
    recordElapsedTime(cascadeTimes, "cascade", scheduledNanos);
  }

  void addToCounter(Counter counter, long amount) {
    if (amount != 0) {
      requireNonNull(counters.get(counter)).add(amount);
    }
  }

  private void recordElapsedTime(Histogram histogram, String label, long startNanos) {
    long micros = measureElapsedMicros(startNanos);
    histogram.recordValue(micros);
    timeline.recordLatency(label, startNanos, micros);
  }

  private static long measureElapsedMicros(long startNanos) {
    return Math.clamp((System.nanoTime() - startNanos) / 1000, 0, MAX_LATENCY_MICROS);
  }

  /** Summarizes the interval. Its traffic must have been closed. */
  public MixReport createReport() {
    CpuSample last = requireNonNull(end, "the interval has not ended");
    double seconds = (last.timeNanos() - start.timeNanos()) / 1e9;
    var latencies = new LinkedHashMap<String, LatencySummary>();
    Histogram all = createHistogram();

    for (RequestType type : RequestType.values()) {
      Histogram histogram = latenciesByType[type.ordinal()];
      latencies.put(type.getLabel(), LatencySummary.summarizeMicros(histogram));
      all.add(histogram);
    }
    long requestCount = getCount(Counter.SENT_REQUESTS);
    long deleteCount = getCount(Counter.SENT_DELETES);
    return new MixReport(
        seconds,
        offeredRate,
        requestCount / seconds,
        deleteCount / seconds,
        (double) getCount(Counter.DELETED_ROWS) / Math.max(1, deleteCount),
        LatencySummary.summarizeMicros(all),
        latencies,
        LatencySummary.summarizeMicros(cascadeTimes),
        new MixReport.Events(
            getCount(Counter.BACKGROUND_CASCADES),
            getCount(Counter.RETRIES),
            getCount(Counter.UNKNOWN_OUTCOMES),
            getCount(Counter.SHUTDOWN_ERRORS),
            getCount(Counter.UNPLANNED_REQUESTS),
            getCount(Counter.UNSENT_REQUESTS)),
        MixReport.CpuUse.computeFrom(
            last.generatorNanos() - start.generatorNanos(), seconds, requestCount),
        MixReport.CpuUse.computeFrom(
            last.serverNanos() - start.serverNanos(), seconds, requestCount));
  }

  private long getCount(Counter counter) {
    return requireNonNull(counters.get(counter)).sum();
  }
}
