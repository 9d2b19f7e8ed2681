package io.kindb.simulator.run;

import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.model.Operation;
import io.kindb.simulator.model.Outcome;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Counts what happened in one or more runs. */
public final class RunStatistics {
  static final String OPERATION = "operation answered";
  static final String SCHEMA_CHANGE = "schema change";
  static final String FULL_DISK = "fault: full disk";
  static final String POWER_LOSS = "fault: power loss";
  static final String MOVE = "path: move completed";

  private static final List<String> SCHEMA_CHANGE_KINDS =
      List.of(
          "ADD PRIMARY KEY",
          "TYPE",
          "DEFERRABLE",
          "FOREIGN KEY",
          "NOT VALID",
          "TRUNCATE",
          "VALIDATE");

  private final SortedMap<String, Long> countsByName = new TreeMap<>();

  public SortedMap<String, Long> getCounts() {
    return Collections.unmodifiableSortedMap(countsByName);
  }

  public long getCount(String name) {
    return countsByName.getOrDefault(name, 0L);
  }

  public void addAll(RunStatistics other) {
    other.countsByName.forEach(this::addCount);
  }

  void addCount(String name, long count) {
    countsByName.merge(name, count, Long::sum);
  }

  void countEvent(String name) {
    addCount(name, 1);
  }

  /** Counts an answered DDL statement, also under the name of its kind. */
  void countSchemaChange(String sql, SqlResult result) {
    if (result.error() != null) {
      countEvent("schema change refused or rolled back");
      return;
    }
    countEvent(SCHEMA_CHANGE);
    SCHEMA_CHANGE_KINDS.stream()
        .filter(sql::contains)
        .forEach(kind -> countEvent(SCHEMA_CHANGE + ": " + kind));
  }

  void countRollback(SqlResult stagedChange) {
    addCount("schema change staged and rolled back", stagedChange.error() == null ? 1 : 0);
  }

  void countOutcome(Operation operation, Outcome outcome) {
    countEvent(
        "outcome: "
            + operation.getClass().getSimpleName()
            + " -> "
            + outcome.getClass().getSimpleName());
    if (!(outcome instanceof Outcome.Refused || outcome instanceof Outcome.Unknown)) {
      countEvent(OPERATION);
    }
  }
}
