package io.kindb.simulator.replay;

import static io.kindb.runtime.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.replay.ReplayedDatabase.Lifetime;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;

/** Compares what clients were told, and the final rows, with the replay of the commits. */
public final class ReplayChecker {
  private record Scan(String tableName, long startNanos, long endNanos, Set<Long> uids) {
    @Override
    public String toString() {
      return "the scan of %s from %d to %d ms"
          .formatted(tableName, startNanos / 1_000_000, endNanos / 1_000_000);
    }
  }

  private record Truncation(String tableName, long startNanos, long endNanos) {}

  private record ExpectedTag(long tag, boolean committed, String sql) {}

  private final SimulatedCluster cluster;
  private final CommitRecorder recorder;
  private final List<Scan> scans = new ArrayList<>();
  private final List<Truncation> truncations = new ArrayList<>();
  private final List<ExpectedTag> expectedTags = new ArrayList<>();

  /** Must be created before the first write. */
  public ReplayChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
    recorder = new CommitRecorder(cluster);
  }

  /** Records that the statement {@code sql} certainly did, or did not, store {@code tag}. */
  public void expectTag(long tag, boolean committed, String sql) {
    expectedTags.add(new ExpectedTag(tag, committed, sql));
  }

  /** Records a scan of a whole table that has just ended. */
  public void recordScan(String tableName, long startNanos, List<Long> uids) {
    var scan = new Scan(tableName, startNanos, getNowNanos(), new HashSet<>(uids));
    checkInvariant(scan.uids.size() == uids.size(), "%s returned a row twice: %s", scan, uids);
    scans.add(scan);
  }

  /** Records a {@code TRUNCATE ... CASCADE} that has just ended. */
  public void recordTruncation(String tableName, long startNanos) {
    truncations.add(new Truncation(tableName, startNanos, getNowNanos()));
  }

  /**
   * Must be called after every transaction and cascade has ended. Returns what it has met, by name.
   */
  public SortedMap<String, Long> checkRun(SimulatedConnection connection, List<String> tableNames) {
    var database = new ReplayedDatabase();
    recorder.listCommitsInOrder().forEach(database::applyCommit);
    for (ExpectedTag expected : expectedTags) {
      checkInvariant(
          database.isTagCommitted(expected.tag) == expected.committed,
          "the client was told that committed=%s, which is wrong, for %s",
          expected.committed,
          expected.sql);
    }
    for (String tableName : tableNames) {
      Map<Long, Lifetime> lifetimesByUid =
          database.getLifetimesByUid().entrySet().stream()
              .filter(entry -> entry.getValue().tableName.equals(tableName))
              .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
      scans.stream()
          .filter(scan -> scan.tableName.equals(tableName))
          .forEach(scan -> checkScan(scan, lifetimesByUid));
      checkFinalRows(connection, database, tableName);
    }
    database.getCounts().put("scan checked", (long) scans.size());
    return database.getCounts();
  }

  private void checkScan(Scan scan, Map<Long, Lifetime> lifetimesByUid) {
    checkInvariant(
        lifetimesByUid.keySet().containsAll(scan.uids),
        "%s returned a row that no commit has inserted, among %s",
        scan,
        scan.uids);
    lifetimesByUid.forEach(
        (uid, lifetime) -> {
          if (scan.uids.contains(uid)) {
            checkInvariant(
                !mustBeAbsent(lifetime, scan), "%s returned the deleted uid=%d", scan, uid);
          } else {
            checkInvariant(!mustBePresent(lifetime, scan), "%s missed the live uid=%d", scan, uid);
          }
        });
  }

  /** The CASCADE of a truncation may reach any table. */
  private boolean mustBePresent(Lifetime lifetime, Scan scan) {
    return lifetime.insert.appliedNanos() < scan.startNanos
        && (lifetime.removal == null || lifetime.removal.sentNanos() > scan.endNanos)
        && truncations.stream()
            .allMatch(
                truncation ->
                    truncation.endNanos < lifetime.insert.sentNanos()
                        || truncation.startNanos > scan.endNanos);
  }

  private boolean mustBeAbsent(Lifetime lifetime, Scan scan) {
    return (lifetime.removal != null
            && !lifetime.pendingDelete
            && lifetime.removal.appliedNanos() < scan.startNanos)
        || truncations.stream()
            .anyMatch(
                truncation ->
                    truncation.tableName.equals(scan.tableName)
                        && lifetime.insert.appliedNanos() < truncation.startNanos
                        && truncation.endNanos < scan.startNanos);
  }

  private void checkFinalRows(
      SimulatedConnection connection, ReplayedDatabase database, String tableName) {
    List<String> actualRows =
        formatRows(
            connection.query(
                "SELECT %s FROM %s".formatted(String.join(", ", ReplayedRow.COLUMNS), tableName)));
    int tableId = requireNonNull(cluster.getLatestSchema().findTable(tableName)).getId();
    List<String> expectedRows = formatRows(database.getTable(tableId).listLiveRows());
    checkInvariant(
        actualRows.equals(expectedRows),
        "table %s ends with the rows %s instead of %s",
        tableName,
        actualRows,
        expectedRows);
  }

  private static List<String> formatRows(List<?> rows) {
    return rows.stream().map(Object::toString).sorted().toList();
  }

  private long getNowNanos() {
    return cluster.getSimulation().getNowNanos();
  }
}
