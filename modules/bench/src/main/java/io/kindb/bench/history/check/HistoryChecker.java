package io.kindb.bench.history.check;

import io.kindb.bench.history.HistoryEntry;
import io.kindb.bench.history.HistoryEntry.LoadEnd;
import io.kindb.bench.history.HistoryEntry.MutexUse;
import io.kindb.bench.history.HistoryEntry.Round;
import io.kindb.bench.history.HistoryEntry.RuleChange;
import io.kindb.bench.history.HistoryEntry.RuleProbe;
import io.kindb.bench.history.HistoryEntry.RuleProposal;
import io.kindb.bench.history.model.CriticalSection;
import io.kindb.bench.history.model.Exchange;
import io.kindb.bench.history.model.Family;
import io.kindb.bench.history.model.Guarantee;
import io.kindb.bench.history.model.Response;
import io.kindb.bench.history.model.Rule;
import io.kindb.bench.mix.LatencySummary;
import io.kindb.bench.model.ViolationLog;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Checks the entries of a history in the order of the file. */
public final class HistoryChecker {
  private final Map<Rule, RuleTimeline> timelines = new EnumMap<>(Rule.class);
  private final Map<Family, FamilyChecker> familyCheckers = new HashMap<>();
  private final SortedMap<String, SortedMap<String, Long>> responseCounts = new TreeMap<>();
  private final SortedMap<Guarantee, Long> violationCounts = new TreeMap<>();
  private final SortedMap<Integer, MutexChecker> mutexCheckers = new TreeMap<>();
  private final ViolationLog violations = new ViolationLog();
  private final Histogram narrowCascadeMicros = new Histogram(3);
  private final Histogram wideCascadeMicros = new Histogram(3);
  private long completeDeleteCount;
  private long lateConfirmationCount;
  private long loadEndMicros = Long.MAX_VALUE;

  public void checkEntry(HistoryEntry entry) {
    switch (entry) {
      case Round round -> checkRound(round);
      case RuleProposal(Rule rule, int version, long timeMicros) ->
          getTimeline(rule).recordProposal(version, timeMicros);
      case RuleChange(Rule rule, int version, Response response) -> {
        countResponse("DDL " + rule, response);
        if (response.hasSucceeded()) {
          getTimeline(rule).recordAcknowledgement(version, response.endMicros());
        }
      }
      case RuleProbe probe -> checkProbe(probe);
      case MutexUse use -> recordMutexUse(use);
      case LoadEnd(long timeMicros) -> loadEndMicros = timeMicros;
    }
  }

  /**
   * Ends the check and returns its report; {@code isFileComplete} says whether it has seen all
   * entries.
   */
  public HistoryReport createReport(boolean isFileComplete) {
    mutexCheckers.values().stream()
        .flatMap(checker -> checker.findViolations().stream())
        .forEach(description -> recordViolation(Guarantee.MUTUAL_EXCLUSION, description));
    mutexCheckers.clear();
    return new HistoryReport(
        isFileComplete && loadEndMicros != Long.MAX_VALUE,
        familyCheckers.size(),
        familyCheckers.values().stream()
            .filter(checker -> !checker.isVerifiedAfter(loadEndMicros))
            .count(),
        responseCounts,
        completeDeleteCount,
        LatencySummary.summarizeMicros(narrowCascadeMicros),
        LatencySummary.summarizeMicros(wideCascadeMicros),
        lateConfirmationCount,
        violationCounts,
        violations.getDescriptions());
  }

  private void checkRound(Round round) {
    for (Exchange exchange : round.exchanges()) {
      countResponse(exchange.request().getClass().getSimpleName(), exchange.response());
      if (exchange.response().cascadeComplete() && exchange.response().rowCount() > 0) {
        completeDeleteCount++;
      }
    }
    familyCheckers
        .computeIfAbsent(
            round.family(),
            family -> new FamilyChecker(family, getTimeline(Rule.getActionRule(family.layout()))))
        .checkRound(round.exchanges(), micros -> recordCascade(round.family(), micros))
        .ifPresent(violation -> recordViolation(violation.guarantee(), violation.description()));
  }

  private void checkProbe(RuleProbe entry) {
    Response response = entry.response();
    countResponse("Probe", response);
    if (!response.wasRefused()
        && !response.hasUnknownOutcome()
        && getTimeline(entry.probe().getRule())
            .listVersions(response)
            .equals(List.of(entry.version()))
        && !response.sqlState().equals(entry.probe().getExpectedSqlState())) {
      recordViolation(
          Guarantee.CURRENT_RULES,
          entry + " expected SQLSTATE " + entry.probe().getExpectedSqlState());
    }
  }

  private void recordMutexUse(MutexUse use) {
    Response response = use.response();
    countResponse("Mutex", response);
    if (!response.hasSucceeded() && !response.wasRefused() && !response.hasUnknownOutcome()) {
      recordViolation(Guarantee.CORRECT_ERRORS, use + " has an error that is not retryable");
    }
    CriticalSection section = use.section();
    if (section != null) {
      mutexCheckers
          .computeIfAbsent(section.mutexId(), _ -> new MutexChecker())
          .recordSection(section, response);
    }
  }

  private void recordCascade(Family family, long durationMicros) {
    (family.width() == 1 ? narrowCascadeMicros : wideCascadeMicros).recordValue(durationMicros);
    if (durationMicros > CascadeTimer.DEADLINE_MICROS) {
      lateConfirmationCount++;
    }
  }

  private void recordViolation(Guarantee guarantee, String description) {
    violationCounts.merge(guarantee, 1L, Long::sum);
    violations.recordViolation(guarantee + ": " + description);
  }

  private void countResponse(String requestType, Response response) {
    responseCounts
        .computeIfAbsent(requestType, _ -> new TreeMap<>())
        .merge(response.sqlState(), 1L, Long::sum);
  }

  private RuleTimeline getTimeline(Rule rule) {
    return timelines.computeIfAbsent(rule, _ -> new RuleTimeline());
  }
}
