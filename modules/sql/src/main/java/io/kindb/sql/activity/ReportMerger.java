package io.kindb.sql.activity;

import io.kindb.sql.activity.ActivityCollector.Report;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Sums the reports of many event loops. */
final class ReportMerger {
  private static final int SHOWN_QUERY_COUNT = 8;

  private final SortedMap<Integer, LatencyHistory> histories = new TreeMap<>();
  private final SortedMap<Integer, LatencyHistory> copiedHistories = new TreeMap<>();
  private final Map<QueryTotals.Key, QueryTotals> queries = new LinkedHashMap<>();
  private final List<SessionStatus> sessions = new ArrayList<>();
  final Map<Integer, Long> scanCountsByIndexId = new TreeMap<>();
  final SortedSet<Integer> unreachableNodeIds = new TreeSet<>();

  void addReport(int nodeId, Report report) {
    report.intervals().forEach(getHistory(nodeId)::addInterval);
    if (!report.successorIntervals().isEmpty()) {
      var copy = new LatencyHistory();
      report.successorIntervals().forEach(copy::addInterval);
      copiedHistories.put(report.successorNodeId(), copy);
    }
    report.queries().forEach(totals -> queries.merge(totals.key(), totals, QueryTotals::addTotals));
    report
        .scanCountsByIndexId()
        .forEach((indexId, count) -> scanCountsByIndexId.merge(indexId, count, Long::sum));
    sessions.addAll(report.sessions());
  }

  LatencyHistory getHistory(int nodeId) {
    return histories.computeIfAbsent(nodeId, _ -> new LatencyHistory());
  }

  LatencyHistory sumHistories() {
    var total = new LatencyHistory();
    for (LatencyHistory history : histories.values()) {
      history.listIntervals(/* includesErrors= */ true).forEach(total::addInterval);
    }
    return total;
  }

  List<SessionStatus> listSessions() {
    return sessions.stream().sorted(Comparator.comparingInt(SessionStatus::processId)).toList();
  }

  List<QueryTotals> listQueries() {
    return queries.values().stream().sorted(QueryTotals.BY_TOTAL_TIME).toList();
  }

  ClusterLoad createLoad(long nowMicros) {
    var lastSamples = new TreeMap<Integer, LatencyHistory.Sample>();
    histories.forEach(
        (nodeId, history) -> lastSamples.put(nodeId, history.listSamples(nowMicros).getLast()));
    lastSamples.keySet().removeAll(unreachableNodeIds);
    copiedHistories.forEach((nodeId, copy) -> getHistory(nodeId).restoreIntervals(copy));
    return new ClusterLoad(
        nowMicros,
        sumHistories().listSamples(nowMicros),
        lastSamples,
        QueryTotals.selectRecent(queries.values(), SHOWN_QUERY_COUNT),
        listSessions());
  }
}
