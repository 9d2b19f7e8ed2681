package io.kindb.simulator.run;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import java.util.ArrayList;
import java.util.List;

/**
 * Deletes a user, or changes its key, while an issue that references it twice gets another
 * assignee. No action may overwrite an acknowledged reassignment.
 */
final class ReassignmentWorkload implements Workload {
  private static final int MAX_ISSUE_COUNT = 40;
  private static final int MAX_DELAY_MILLIS = 8;

  private final SimulatedCluster cluster;
  private final Choices choices;
  private final RunStatistics statistics;
  private final List<List<Long>> reassignedIssues = new ArrayList<>();
  private long nextId = 1;

  ReassignmentWorkload(SimulatedCluster cluster, Choices choices, RunStatistics statistics) {
    this.cluster = cluster;
    this.choices = choices;
    this.statistics = statistics;
  }

  @Override
  public void createTables(SimulatedConnection connection) {
    connection.query(
        """
        CREATE TABLE issue_users (id bigint PRIMARY KEY);
        CREATE TABLE issues (id bigint PRIMARY KEY,
          reporter_id bigint REFERENCES issue_users ON DELETE SET NULL ON UPDATE CASCADE,
          assignee_id bigint REFERENCES issue_users ON DELETE %s ON UPDATE CASCADE);
        INSERT INTO issue_users VALUES (0)"""
            .formatted(choices.drawText("SET NULL", "CASCADE")));
  }

  @Override
  public List<ClientRole> listClientRoles() {
    return List.of(new ClientRole(1, 2_000, this::runRound));
  }

  @Override
  public void checkFinalState(SimulatedConnection connection) {
    var lostIssues = new ArrayList<List<?>>(reassignedIssues);
    lostIssues.removeAll(connection.query("SELECT id FROM issues WHERE assignee_id = 0"));
    checkInvariant(
        lostIssues.isEmpty(), "the issues with ids=%s lost their new assignee", lostIssues);
  }

  /** The contended issue is the assignee's first and the reporter's last, so their reads differ. */
  private Promise<Unit> runRound(Client client) {
    long id = nextId + MAX_ISSUE_COUNT;
    nextId = id + MAX_ISSUE_COUNT + 1;
    return client
        .execute(
            """
            INSERT INTO issue_users VALUES (%1$d);
            INSERT INTO issues SELECT id, CASE WHEN id <= %1$d THEN %1$d END, CASE WHEN id >= %1$d THEN %1$d END
            FROM generate_series(%1$d - %2$d, %1$d + %2$d) id"""
                .formatted(id, choices.drawNumber(0, 0, 2, MAX_ISSUE_COUNT)))
        .then(
            inserted ->
                inserted.isTransientFailure()
                    ? Promise.done()
                    : Promise.of(inserted.requireSuccess()).then(_ -> runRace(client, id)));
  }

  private Promise<Unit> runRace(Client client, long id) {
    String action =
        choices.drawText(
            "UPDATE issue_users SET id = -id WHERE id = %d",
            "BEGIN; UPDATE issue_users SET id = -id WHERE id = %d; COMMIT",
            "DELETE FROM issue_users WHERE id = %d",
            "BEGIN; DELETE FROM issue_users WHERE id = %d; SELECT FROM issues WHERE id = 0; COMMIT");
    SimulatedConnection other = cluster.connect(choices.drawIndex(cluster.getSqlNodeCount()));
    return client
        .execute("BEGIN; UPDATE issues SET assignee_id = 0 WHERE id = " + id)
        .then(
            updated ->
                updated.isTransientFailure()
                    ? client.reconnect()
                    : Promise.all(
                            List.of(
                                other
                                    .execute(action.formatted(id))
                                    .map(
                                        result ->
                                            result.isTransientFailure()
                                                ? result
                                                : result.requireSuccess()),
                                client
                                    .pause(MAX_DELAY_MILLIS)
                                    .then(_ -> commitReassignment(client, id))))
                        .map(_ -> Unit.VALUE))
        .andFinally(other::close);
  }

  private Promise<SqlResult> commitReassignment(Client client, long id) {
    return client
        .execute("COMMIT")
        .map(
            result -> {
              if (!result.isTransientFailure()) {
                result.requireSuccess();
                reassignedIssues.add(List.of(id));
                statistics.countEvent("statement: reassignment during an action");
              }
              return result;
            });
  }
}
