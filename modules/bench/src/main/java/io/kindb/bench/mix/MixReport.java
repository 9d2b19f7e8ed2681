package io.kindb.bench.mix;

import java.util.Locale;
import java.util.Map;

/**
 * The results of one {@link Interval}. Latencies count from the scheduled send and include retries.
 *
 * @param deletesPerSecond includes the deletes that a RESTRICT edge refuses
 * @param cascades the time until a committed delete of a workspace, project, task or user is
 *     complete
 * @param serverCpu zero unless the server's processes were named
 */
public record MixReport(
    double seconds,
    double offeredRequestsPerSecond,
    double requestsPerSecond,
    double deletesPerSecond,
    double rowsPerDelete,
    LatencySummary allRequests,
    Map<String, LatencySummary> requestTypes,
    LatencySummary cascades,
    Events events,
    CpuUse generatorCpu,
    CpuUse serverCpu) {
  private static final double CASCADE_LIMIT_MS = 5000;

  /** The counts of {@link Interval.Counter}. */
  public record Events(
      long backgroundCascades,
      long retries,
      long unknownOutcomes,
      long shutdownErrors,
      long unplannedRequests,
      long unsentRequests) {}

  /** The CPU time of some processes, as a number of busy cores and per request. */
  public record CpuUse(double cores, double microsPerRequest) {
    static CpuUse computeFrom(long cpuNanos, double seconds, long requestCount) {
      return new CpuUse(cpuNanos / 1e9 / seconds, cpuNanos / 1e3 / Math.max(1, requestCount));
    }

    String formatLine(String label) {
      return String.format(
          Locale.ROOT,
          "  %s CPU: %.2f cores, %.0f microseconds per request%n",
          label,
          cores,
          microsPerRequest);
    }
  }

  /** Returns the highest p99 of any request type. */
  public double findWorstP99Ms() {
    return requestTypes.values().stream().mapToDouble(LatencySummary::p99Ms).max().orElse(0);
  }

  /** Returns whether the rate counts as sustained: p99 within 50 ms and cascades within 5 s. */
  public boolean meetsLimits() {
    return findWorstP99Ms() <= LatencySummary.LIMIT_MS
        && cascades.maxMs() <= CASCADE_LIMIT_MS
        && events.unsentRequests() == 0;
  }

  public String formatText() {
    var text = new StringBuilder();
    text.append(
        String.format(
            Locale.ROOT,
            "  %.1f s: %,.0f requests/s (%,.0f offered), %,.0f deletes/s, %.2f rows per delete%n",
            seconds,
            requestsPerSecond,
            offeredRequestsPerSecond,
            deletesPerSecond,
            rowsPerDelete));
    text.append(LatencySummary.HEADER);
    requestTypes.forEach((label, latency) -> text.append(latency.formatLine(label)));
    text.append(allRequests.formatLine("all requests"))
        .append(cascades.formatLine("cascade completion"));
    text.append(
        String.format(
            Locale.ROOT,
            "  background cascades %,d, retries %,d, unknown outcomes %,d, unplanned %,d, unsent %,d%n",
            events.backgroundCascades(),
            events.retries(),
            events.unknownOutcomes(),
            events.unplannedRequests(),
            events.unsentRequests()));
    text.append(generatorCpu.formatLine("generator"));
    if (serverCpu.cores() > 0) {
      text.append(serverCpu.formatLine("server"));
    }
    return text.append("  limits (each p99 <= 50 ms, cascades <= 5 s): ")
        .append(meetsLimits() ? "met" : "missed")
        .append(System.lineSeparator())
        .toString();
  }
}
