package io.kindb.sql.activity;

import java.util.List;
import java.util.SortedMap;

/**
 * What the sessions of a cluster are doing.
 *
 * @param samples the statements of all nodes in the last five minutes
 * @param lastSamples by the id of each node that answered
 * @param queries those that recently took the most time, or failed most
 * @param sessions those with the oldest statements and transactions
 */
public record ClusterLoad(
    long timeMicros,
    List<LatencyHistory.Sample> samples,
    SortedMap<Integer, LatencyHistory.Sample> lastSamples,
    List<QueryTotals> queries,
    List<SessionStatus> sessions) {}
