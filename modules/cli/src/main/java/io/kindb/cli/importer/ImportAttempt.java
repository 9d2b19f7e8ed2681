package io.kindb.cli.importer;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.DatabaseLock;
import io.kindb.catalog.TableSchema;
import io.kindb.cli.client.CommandException;
import io.kindb.cli.client.SqlSession;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.Collectors;

/**
 * Takes an import from its stored phase to its end. Any failure ends the attempt, and a new one
 * resumes.
 */
final class ImportAttempt {
  /** A write in this time after the drain shows that the source's clients have not stopped. */
  private static final Duration QUIET_PERIOD = Duration.ofMillis(500);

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
          .orElseThrow(ImportAttempt::createRestoredError)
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

      if (!aborts) {
        try (var source =
            new ImportSource(ownSlot.orElseThrow(ImportAttempt::createRestoredError), control)) {
          importRows(source, phase, settings.jobCount());
        }
      }
      control.setPhase(aborts ? ImportStatus.Phase.ABORTED : ImportStatus.Phase.DRAINED);
    }
    String warning = ownSlot.isPresent() ? ownSlot.get().dropFromSource() : "";
    boolean isDrained = control.readStatus().phase() == ImportStatus.Phase.DRAINED;
    control.session().execute("BEGIN");
    control.recordHandover(warning);
    control.getLock().replaceLock(DatabaseLock.CONTROL_TOKEN, isDrained);
    control.session().execute("COMMIT");
  }

  private static CommandException createRestoredError() {
    return new CommandException(
        "this cluster was restored from a backup, and the source's slot belongs to the original");
  }

  /** Fences all earlier writes whose outcome is unknown. */
  private void renewToken(boolean allowsReads) throws SQLException {
    token = run.createToken();
    control.getLock().replaceLock(token, allowsReads);
  }

  private void importRows(ImportSource source, ImportStatus.Phase phase, int jobCount)
      throws SQLException, InterruptedException {
    if (phase == ImportStatus.Phase.COPYING) {
      copyTables(source, jobCount);
      renewToken(/* allowsReads= */ false);
      control.setPhase(ImportStatus.Phase.VALIDATING);
    }
    try (var follower = new SourceFollower(source, target, control, token, run.getLag())) {
      if (phase != ImportStatus.Phase.FOLLOWING) {
        run.setDetail("applying the changes between the tables' snapshots");
        follower.followUntil(
            control.readSnapshotLsns().values().stream().max(Long::compare).orElse(0L));
        validateKeys(source.checkSchema().validations());
        control.getLock().replaceLock(token, /* allowsReads= */ true);
        control.setPhase(ImportStatus.Phase.FOLLOWING);
      }
      run.setDetail("");
      followUntilDrained(source, follower);
    }
  }

  private void copyTables(ImportSource source, int jobCount)
      throws SQLException, InterruptedException {
    run.setDetail("waiting for the source's open transactions");
    boolean isFirstCopy = control.findPosition().isEmpty();
    if (isFirstCopy) {
      control.insertPosition(
          source.getSlot().createIfAbsent(source.getSession(), source.listTables()));
    }
    List<SourceTable> tables = listIncompleteTables(source);
    if (!isFirstCopy && !tables.isEmpty()) {
      for (SourceTable table : tables) {
        control.setSnapshotLsn(table, 0);
      }
      control
          .session()
          .execute(
              "TRUNCATE "
                  + tables.stream().map(SourceTable::sqlName).collect(Collectors.joining(", ")));
    }
    try (SourceSlot.SourceSnapshot snapshot = source.getSlot().exportSnapshot()) {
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

  /** Serves one request at a time. */
  private void followUntilDrained(ImportSource source, SourceFollower follower)
      throws SQLException, InterruptedException {
    var answeredRequests = new HashSet<ControlTables.Request>();
    while (true) {
      follower.pollStream();
      for (ControlTables.Request request : run.listOpenRequests()) {
        if (request.action() == ControlTables.Action.VERIFY && answeredRequests.add(request)) {
          control.setReply(request, compareTables(source, follower));
        } else if (request.action() == ControlTables.Action.FINISH
            && answeredRequests.add(request)) {
          Optional<String> problem = drainSource(source, follower);
          if (problem.isEmpty()) {
            return;
          }
          control.setReply(
              request,
              new ControlTables.Reply(
                  false,
                  "the source is still being written: %s. Stop its writers and finish again; the import keeps following"
                      .formatted(problem.get())));
        }
      }
    }
  }

  private ControlTables.Reply compareTables(ImportSource source, SourceFollower follower)
      throws SQLException, InterruptedException {
    run.setDetail("verifying");
    Future<ControlTables.Reply> comparison =
        TableComparer.startComparison(source, follower, target);
    try {
      while (!comparison.isDone()) {
        follower.pollStream();
        if (run.hasOpenRequest(ControlTables.Action.FINISH)) {
          return new ControlTables.Reply(
              false, "the comparison was cancelled by 'kindb import finish'");
        }
      }
      return Tasks.awaitResult(comparison);
    } finally {
      comparison.cancel(/* mayInterruptIfRunning= */ true);
      run.setDetail("");
    }
  }

  /** Returns the evidence of a writer, if there is one. */
  private Optional<String> drainSource(ImportSource source, SourceFollower follower)
      throws SQLException, InterruptedException {
    follower.followUntil(source.writeMarker());
    long drainedEditCount = follower.getEditCount();
    copySequenceValues(source.getSession());
    Thread.sleep(QUIET_PERIOD);
    List<String> writtenTables = source.listTablesWithWriters();
    follower.followUntil(source.writeMarker());
    source.checkSchema();
    follower.checkSlot();
    if (follower.getEditCount() > drainedEditCount) {
      return Optional.of(
          "%,d rows changed after the drain".formatted(follower.getEditCount() - drainedEditCount));
    }
    return writtenTables.isEmpty()
        ? Optional.empty()
        : Optional.of("an open transaction has written " + String.join(", ", writtenTables));
  }

  private void copySequenceValues(SqlSession source) throws SQLException {
    for (String name :
        control
            .session()
            .queryStrings(
                "SELECT quote_ident(schema_name) || '.' || quote_ident(sequence_name) FROM kindb.sequences")) {
      control
          .session()
          .updateRows(
              "SELECT setval(?::regclass, ?, ?)",
              source
                  .queryRows(
                      "SELECT last_value, is_called FROM " + name,
                      row -> new Object[] {name, row.getLong(1), row.getBoolean(2)})
                  .getFirst());
    }
  }
}
