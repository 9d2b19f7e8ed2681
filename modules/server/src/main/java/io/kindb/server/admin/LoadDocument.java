package io.kindb.server.admin;

import io.kindb.sql.activity.ClusterLoad;
import io.kindb.sql.activity.LatencyHistory;
import io.kindb.sql.activity.QueryTotals;
import io.kindb.sql.activity.SessionActivity;
import io.kindb.sql.activity.SessionStatus;
import java.util.List;
import java.util.SortedMap;

/** The part of the status page that explains slow statements. Its queries have no constants. */
record LoadDocument(
    SortedMap<Integer, LatencyHistory.Sample> lastSamples,
    List<Query> queries,
    List<Session> sessions) {
  record Query(String database, String query, QueryTotals.Rates rates, String lastSqlState) {}

  record Session(
      int processId,
      int nodeId,
      String userName,
      String applicationName,
      String state,
      long stateAgeMillis,
      String query,
      List<Integer> blockerProcessIds) {}

  static LoadDocument createDocument(ClusterLoad load) {
    return new LoadDocument(
        load.lastSamples(),
        load.queries().stream()
            .map(
                totals ->
                    new Query(
                        totals.key().database().name(),
                        totals.key().query(),
                        totals.recent(),
                        totals.lastSqlState()))
            .toList(),
        load.sessions().stream()
            .map(session -> describeSession(session, load.timeMicros()))
            .toList());
  }

  private static Session describeSession(SessionStatus session, long nowMicros) {
    return new Session(
        session.processId(),
        session.nodeId(),
        session.userName(),
        session.applicationName(),
        session.state(),
        Math.max(0, nowMicros - session.stateChangeMicros()) / 1000,
        SessionActivity.normalizeQuery(session.query()),
        session.blockerProcessIds());
  }
}
