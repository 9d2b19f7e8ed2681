package io.kindb.bench.history.check;

import io.kindb.bench.history.model.Guarantee;
import io.kindb.bench.mix.LatencySummary;
import java.util.List;
import java.util.SortedMap;

/**
 * The result of a check.
 *
 * @param complete whether the history reaches the end of its run
 * @param unverifiedFamilyCount families without a read after the load, or with an unfinished
 *     cascade
 * @param responseCounts by request type and SQLSTATE
 * @param completeDeleteCount deletes that were acknowledged without a NOTICE
 * @param lateConfirmationCount cascades for which no read confirmed completion within 60 seconds
 * @param violations descriptions of the first violations
 */
public record HistoryReport(
    boolean complete,
    long familyCount,
    long unverifiedFamilyCount,
    SortedMap<String, SortedMap<String, Long>> responseCounts,
    long completeDeleteCount,
    LatencySummary narrowCascades,
    LatencySummary wideCascades,
    long lateConfirmationCount,
    SortedMap<Guarantee, Long> violationCounts,
    List<String> violations) {

  public boolean hasPassed() {
    return complete
        && familyCount > 0
        && unverifiedFamilyCount == 0
        && lateConfirmationCount == 0
        && violationCounts.isEmpty();
  }

  public String formatText() {
    var text = new StringBuilder("Responses by SQLSTATE%n".formatted());
    responseCounts.forEach((type, counts) -> text.append("  %-20s %s%n".formatted(type, counts)));
    text.append("Deletes acknowledged without a NOTICE: %d%n".formatted(completeDeleteCount))
        .append("From a delete's acknowledgement to a read without orphans%n".formatted())
        .append(LatencySummary.HEADER)
        .append(narrowCascades.formatLine("narrow families"))
        .append(wideCascades.formatLine("wide families"))
        .append("  not confirmed within 60 s: %d%n".formatted(lateConfirmationCount))
        .append(
            "Families: %d, without a final verification: %d%n"
                .formatted(familyCount, unverifiedFamilyCount))
        .append("Violations%n".formatted());
    for (Guarantee guarantee : Guarantee.values()) {
      text.append("  %-24s %d%n".formatted(guarantee, violationCounts.getOrDefault(guarantee, 0L)));
    }
    violations.forEach(violation -> text.append("%s%n".formatted(violation)));
    String failure = complete ? "FAILED" : "FAILED: the history is incomplete";
    return text.append("%s%n".formatted(hasPassed() ? "PASSED" : failure)).toString();
  }
}
