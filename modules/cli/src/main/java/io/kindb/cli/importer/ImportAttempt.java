package io.kindb.cli.importer;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.DatabaseLock;
import io.kindb.catalog.TableSchema;
import io.kindb.cli.client.SqlSession;
import io.kindb.sql.execution.CopyFrom;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Takes an import from its stored phase to its end. Any failure ends the attempt, and a new one
 * resumes.
 */
final class ImportAttempt {
  private final ImportRun run;
  private final TargetDatabase target;
  private final ControlTables control;
  private String token = "";

  ImportAttempt(ImportRun run, TargetDatabase target, ControlTables control) {
    this.run = run;
    this.target = target;
    this.control = control;
  }

  /** Returns when the lock has passed to the commands. */
  void runToEnd(boolean aborts) throws SQLException, InterruptedException {
    if (!aborts && !control.readStatus().phase().isFinal()) {
      // An outage of the source must not cause a catalog version for each attempt.
      control
          .readSettings()
          .slot()
          .orElseThrow(ControlTables.ImportSettings::createRestoredError)
          .url()
          .openSession()
          .close();
    }
    renewToken(target.findLock().orElseThrow(DatabaseLock::createStaleTokenError).allowsReads());
    long clusterId = target.context().node().getClusterId();
    control.claimImport(clusterId);
    ControlTables.ImportSettings settings = control.readSettings();
    Optional<SourceSlot> ownSlot = settings.slot().filter(_ -> settings.clusterId() == clusterId);
    ImportStatus.Phase phase = control.readStatus().phase();
    if (!phase.isFinal()) {
      if (aborts) {
        control.setPhase(ImportStatus.Phase.ABORTED);
      } else {
        ReverseSlot.dropSlots(control.session());
        try (var source =
            new ImportSource(
                ownSlot.orElseThrow(ControlTables.ImportSettings::createRestoredError), control)) {
          control.recordDrain(importRows(source, phase, settings.jobCount()));
        }
      }
    }
    String warning =
        ownSlot.isPresent()
            ? ownSlot.get().dropFromSource()
            : SourceSlot.formatCleanupWarning(
                settings.slotName(),
                "This cluster was restored from a backup, so it leaves the slot to the original. If that is gone, drop the slot.");
    boolean isDrained = control.readStatus().phase() == ImportStatus.Phase.DRAINED;
    control.session().execute("BEGIN");
    control.recordHandover(warning);
    control.getLock().replaceLock(DatabaseLock.CONTROL_TOKEN, isDrained);
    control.session().execute("COMMIT");
  }

  /** Fences all earlier writes whose outcome is unknown. */
  private void renewToken(boolean allowsReads) throws SQLException {
    token = run.createToken();
    control.getLock().replaceLock(token, allowsReads);
  }

  /** Returns the request that has drained the source. */
  private ControlTables.Request importRows(
      ImportSource source, ImportStatus.Phase phase, int jobCount)
      throws SQLException, InterruptedException {
    if (phase == ImportStatus.Phase.COPYING) {
      copyTables(source, jobCount);
      renewToken(/* allowsReads= */ false);
      control.setPhase(ImportStatus.Phase.VALIDATING);
    }
    try (var follower = new SourceFollower(source, target, control, token, run.getLag())) {
      if (phase != ImportStatus.Phase.FOLLOWING) {
        // The newest changes may correct a row that has failed an earlier validation.
        run.setDetail("applying the changes since the tables' snapshots");
        follower.followUntil(source.writeMarker());
        validateKeys(source.checkSchema().validations());
        control.getLock().replaceLock(token, /* allowsReads= */ true);
        control.setPhase(ImportStatus.Phase.FOLLOWING);
      }
      run.setDetail("");
      return followUntilDrained(source, follower);
    }
  }

  private void copyTables(ImportSource source, int jobCount)
      throws SQLException, InterruptedException {
    run.setDetail("waiting for the source's open transactions");
    boolean isFirstCopy = control.findPosition().isEmpty();
    if (isFirstCopy) {
      control.setVerifiedStartTime(source.readStartTime());
      control.insertPosition(
          source.getSlot().createIfAbsent(source.getSession(), source.listTables()));
    }
    List<SourceTable> tables = listIncompleteTables(source);
    if (!isFirstCopy && !tables.isEmpty()) {
      for (SourceTable table : tables) {
        control.setSnapshotLsn(table, 0);
      }
      var session = control.session();
      session.execute("SET " + CopyFrom.SKIP_TRIGGERS_SETTING + " = on");
      session.execute(
          "TRUNCATE "
              + tables.stream().map(SourceTable::sqlName).collect(Collectors.joining(", ")));
      session.execute("RESET " + CopyFrom.SKIP_TRIGGERS_SETTING);
    }
    SourceHistory.checkSnapshots(source, control);
    try (SourceSlot.SourceSnapshot snapshot = source.getSlot().exportSnapshot()) {
      source.getSlot().recordSnapshot(source.getSession(), snapshot);
      run.setDetail("");
      new TableCopier(target, control, token, snapshot, run::setDetail)
          .copyTables(source, tables, jobCount);
    }
  }

  /**
   * Includes the tables that reference an incomplete one, as TRUNCATE requires. Parents come first,
   * so those are rarely complete.
   */
  private List<SourceTable> listIncompleteTables(ImportSource source) throws SQLException {
    Map<Long, Long> snapshotLsns = control.readSnapshotLsns();
    var sourceTables = new LinkedHashMap<Integer, SourceTable>();
    source.listTables().forEach(table -> sourceTables.put(target.getTable(table).getId(), table));
    var visitedIds = new HashSet<Integer>();
    var orderedIds = new ArrayDeque<Integer>();
    sourceTables.values().stream()
        .filter(table -> snapshotLsns.getOrDefault(table.oid(), 0L) == 0)
        .forEach(table -> addBeforeDescendants(target.getTable(table), visitedIds, orderedIds));
    return orderedIds.stream().map(id -> requireNonNull(sourceTables.get(id))).toList();
  }

  private static void addBeforeDescendants(
      TableSchema table, Set<Integer> visitedIds, ArrayDeque<Integer> orderedIds) {
    if (visitedIds.add(table.getId())) {
      table
          .getChildEdges()
          .forEach(edge -> addBeforeDescendants(edge.getChild(), visitedIds, orderedIds));
      orderedIds.addFirst(table.getId());
    }
  }

  private void validateKeys(List<String> validations) throws SQLException {
    for (int index = 0; index < validations.size(); index++) {
      run.setDetail("%d of %d foreign keys".formatted(index, validations.size()));
      try {
        control.session().execute(validations.get(index));
      } catch (SQLException exception) {
        // A key or table that does not exist was skipped as unsupported.
        if (!List.of("42704", "42P01").contains(SqlSession.getSqlState(exception))) {
          throw exception;
        }
      }
    }
  }

  /** Serves one request at a time, and returns the finish that has passed all its checks. */
  private ControlTables.Request followUntilDrained(ImportSource source, SourceFollower follower)
      throws SQLException, InterruptedException {
    var answeredRequests = new HashSet<ControlTables.Request>();
    while (true) {
      follower.pollStream();
      for (ControlTables.Request request : run.listOpenRequests()) {
        if (request.action() == ControlTables.Action.VERIFY && answeredRequests.add(request)) {
          run.setDetail("verifying");
          ControlTables.Reply reply =
              new Verification(
                      source,
                      follower,
                      target,
                      control,
                      () -> run.hasOpenRequest(ControlTables.Action.FINISH))
                  .compareTables();
          run.setDetail("");
          control.setReply(request, reply);
        } else if (request.action() == ControlTables.Action.FINISH
            && answeredRequests.add(request)) {
          Optional<String> refusal =
              new Cutover(source, follower, target, control, run::setDetail).findRefusal(request);
          if (refusal.isEmpty()) {
            return request;
          }
          ReverseSlot.dropSlots(control.session());
          control.setReply(
              request,
              new ControlTables.Reply(false, refusal.get() + "\nThe import keeps following."));
        }
      }
    }
  }
}
