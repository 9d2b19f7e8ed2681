package io.kindb.sql.activity;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The latencies and errors of statements since the node started. Not thread-safe. */
public final class StatementStatistics {
  private final Map<StatementKind, LatencyHistogram> latencies = new EnumMap<>(StatementKind.class);
  private final SortedMap<String, Long> errorCountsBySqlState = new TreeMap<>();

  public StatementStatistics() {
    for (StatementKind kind : StatementKind.values()) {
      latencies.put(kind, new LatencyHistogram());
    }
  }

  public LatencyHistogram getLatencies(StatementKind kind) {
    return requireNonNull(latencies.get(kind));
  }

  public SortedMap<String, Long> getErrorCounts() {
    return errorCountsBySqlState;
  }

  void addErrors(String sqlState, long errorCount) {
    errorCountsBySqlState.merge(sqlState, errorCount, Long::sum);
  }

  /** Adds {@code other} to these statistics, and returns them. */
  public StatementStatistics addStatistics(StatementStatistics other) {
    latencies.forEach((kind, histogram) -> histogram.addHistogram(other.getLatencies(kind)));
    other.errorCountsBySqlState.forEach(this::addErrors);
    return this;
  }
}
