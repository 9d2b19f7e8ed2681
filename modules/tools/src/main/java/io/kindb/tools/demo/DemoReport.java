package io.kindb.tools.demo;

import io.kindb.bench.giant.GiantWorkspace;
import io.kindb.bench.mix.LatencySummary;
import io.kindb.bench.mix.MixReport;
import io.kindb.bench.mix.Verification;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.SequencedMap;

/**
 * What the demonstration measured.
 *
 * @param phases the traffic during each phase, in order
 * @param clusterClean whether {@code kindb check} succeeded
 */
record DemoReport(
    SequencedMap<String, MixReport> phases,
    int descendantCount,
    GiantWorkspace.DeleteTimes deleteTimes,
    Verification verification,
    boolean clusterClean) {
  private static final double CASCADE_LIMIT_MS = 60_000;

  boolean hasPassed() {
    return isCascadeInTime() && verification.hasPassed() && clusterClean;
  }

  private boolean isCascadeInTime() {
    return deleteTimes.completionMs() <= CASCADE_LIMIT_MS;
  }

  void printTo(PrintWriter output) {
    output.printf(
        Locale.ROOT,
        "%n%-34s %8s %9s %8s %9s %9s %8s %8s%n",
        "Traffic during",
        "seconds",
        "requests",
        "p50 ms",
        "p99 ms",
        "max ms",
        "retries",
        "unsent");
    phases.forEach((name, phase) -> printPhase(output, name, phase));
    long requestCount =
        phases.values().stream().mapToLong(phase -> phase.allRequests().count()).sum();
    output.println();
    printVerdict(
        output,
        isCascadeInTime(),
        "%,d descendants deleted: acknowledged in %,.0f ms, complete in %.1f s (limit 60 s)",
        descendantCount,
        deleteTimes.acknowledgementMs(),
        deleteTimes.completionMs() / 1000);
    printVerdict(
        output,
        verification.hasPassed(),
        "%,d answers and %,d final rows compared with the model: %,d violations",
        requestCount,
        verification.rowCount(),
        verification.violationCount());
    verification.violations().forEach(violation -> output.println("        " + violation));
    printVerdict(
        output, clusterClean, "kindb check: orphans, missing index entries, diverged replicas");
    output.flush();
  }

  private static void printPhase(PrintWriter output, String name, MixReport phase) {
    LatencySummary latency = phase.allRequests();
    output.printf(
        Locale.ROOT,
        "%-34s %8.1f %,9d %,8.1f %,9.1f %,9.1f %,8d %,8d%n",
        name,
        phase.seconds(),
        latency.count(),
        latency.p50Ms(),
        latency.p99Ms(),
        latency.maxMs(),
        phase.events().retries(),
        phase.events().unsentRequests());
  }

  private static void printVerdict(
      PrintWriter output, boolean passed, String format, Object... arguments) {
    output.println((passed ? "PASS  " : "FAIL  ") + String.format(Locale.ROOT, format, arguments));
  }
}
