package io.kindb.server.admin;

import io.kindb.server.StatusCollector.LoopStatistics;
import io.kindb.sql.activity.LatencyHistogram;
import io.kindb.sql.activity.StatementKind;
import io.kindb.sql.activity.StatementStatistics;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The latencies, errors and retries of the statements that entered through this node. */
final class StatementMetrics {
  private StatementMetrics() {}

  static List<MetricSnapshot> createSnapshots(List<LoopStatistics> loops) {
    var total = new StatementStatistics();
    var retryCounts = new TreeMap<String, Long>();
    for (LoopStatistics loop : loops) {
      total.addStatistics(loop.statements());
      loop.retryCounts()
          .forEach((reason, count) -> retryCounts.merge(formatLabel(reason), count, Long::sum));
    }
    return List.of(
        createHistogram(total),
        createCounter(
            "kindb_statement_errors", "Failed statements.", "sqlstate", total.getErrorCounts()),
        createCounter(
            "kindb_retries", "Attempts that this node has repeated.", "reason", retryCounts));
  }

  private static HistogramSnapshot createHistogram(StatementStatistics statistics) {
    HistogramSnapshot.Builder histogram =
        HistogramSnapshot.builder()
            .name("kindb_statement_duration_seconds")
            .help("Time from the start of a statement until its last row or its error.");
    List<Double> bounds =
        IntStream.range(0, LatencyHistogram.BUCKET_COUNT)
            .mapToObj(LatencyHistogram::getBoundSeconds)
            .toList();
    for (StatementKind kind : StatementKind.values()) {
      LatencyHistogram latencies = statistics.getLatencies(kind);
      histogram.dataPoint(
          HistogramSnapshot.HistogramDataPointSnapshot.builder()
              .labels(Labels.of("kind", formatLabel(kind)))
              .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, latencies.listCounts()))
              .sum(latencies.getTotalSeconds())
              .build());
    }
    return histogram.build();
  }

  private static CounterSnapshot createCounter(
      String name, String help, String labelName, Map<String, Long> counts) {
    CounterSnapshot.Builder counter = CounterSnapshot.builder().name(name).help(help);
    counts.forEach(
        (label, count) ->
            counter.dataPoint(
                CounterSnapshot.CounterDataPointSnapshot.builder()
                    .labels(Labels.of(labelName, label))
                    .value(count.doubleValue())
                    .build()));
    return counter.build();
  }

  private static String formatLabel(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
