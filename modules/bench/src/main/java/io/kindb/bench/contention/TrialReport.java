package io.kindb.bench.contention;

import io.kindb.bench.mix.LatencySummary;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;

/**
 * The result of one workload on one number of rows.
 *
 * @param outcomeCounts the successful requests, by what they did
 * @param failureCounts the failed requests and schema changes, by SQLSTATE
 * @param descriptions the first failures and the first violations
 */
public record TrialReport(
    WorkloadType workload,
    int rowCount,
    double requestsPerSecond,
    LatencySummary latency,
    SortedMap<String, Long> outcomeCounts,
    long schemaChangeCount,
    SortedMap<String, Long> failureCounts,
    long violationCount,
    List<String> descriptions) {
  private static final int MAX_PRINTED_DESCRIPTION_COUNT = 3;

  public static final String HEADER =
      "%-16s %6s %11s %8s %8s %8s %5s %9s %11s  %s%n"
          .formatted(
              "workload",
              "rows",
              "requests/s",
              "p50 ms",
              "p99 ms",
              "max ms",
              "DDL",
              "failures",
              "violations",
              "outcomes");

  public boolean hasPassed() {
    return latency.count() > 0 && failureCounts.isEmpty() && violationCount == 0;
  }

  public String formatText() {
    var text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "%-16s %,6d %,11.0f %8.1f %8.1f %8.1f %5d %,9d %,11d  %s%s%n",
                workload,
                rowCount,
                requestsPerSecond,
                latency.p50Ms(),
                latency.p99Ms(),
                latency.maxMs(),
                schemaChangeCount,
                failureCounts.values().stream().mapToLong(Long::longValue).sum(),
                violationCount,
                outcomeCounts,
                failureCounts.isEmpty() ? "" : " " + failureCounts));
    descriptions.stream()
        .limit(MAX_PRINTED_DESCRIPTION_COUNT)
        .forEach(description -> text.append("  %s%n".formatted(description)));
    return text.toString();
  }
}
