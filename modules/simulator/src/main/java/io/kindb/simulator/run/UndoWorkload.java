package io.kindb.simulator.run;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Creates an organization, deletes a part of it, and undoes that through any node. Every row must
 * then equal its original, apart from a later write (U2), and a repetition must restore nothing
 * (U3). The tables have co-located and scattered children, cycles of rows, and a SET NULL that
 * needs a transaction. Another client runs {@link BlockUndoRound}s.
 */
final class UndoWorkload implements Workload {
  private static final int IDS_PER_ORGANIZATION = 100;
  private static final List<String> DELETE_FORMS =
      List.of(
          "%s",
          "%s",
          "BEGIN ISOLATION LEVEL REPEATABLE READ; %s; COMMIT",
          "BEGIN; %s; SELECT count(*) FROM undo_notes WHERE id = 0; COMMIT");

  /** {@code key} is the row's text in {@code kindb.deletes}. */
  private record Target(String table, String condition, String key) {}

  private final SimulatedCluster cluster;
  private final Choices choices;
  private final RunStatistics statistics;
  private int organizationCount;
  private int blockCount;

  UndoWorkload(SimulatedCluster cluster, Choices choices, RunStatistics statistics) {
    this.cluster = cluster;
    this.choices = choices;
    this.statistics = statistics;
  }

  @Override
  public void createTables(SimulatedConnection connection) {
    connection.query(
        """
        CREATE TABLE undo_organizations (id int PRIMARY KEY);
        CREATE TABLE undo_members (id int PRIMARY KEY, code int UNIQUE,
          organization int NOT NULL REFERENCES undo_organizations ON DELETE CASCADE);
        CREATE TABLE undo_folders (organization int REFERENCES undo_organizations ON DELETE CASCADE,
          id int, parent int, PRIMARY KEY (organization, id),
          FOREIGN KEY (organization, parent) REFERENCES undo_folders ON DELETE CASCADE);
        CREATE TABLE undo_notes (id int PRIMARY KEY,
          organization int NOT NULL REFERENCES undo_organizations ON DELETE CASCADE,
          owner int REFERENCES undo_members (code) ON DELETE SET NULL,
          reviewer int REFERENCES undo_members ON DELETE SET NULL);
        CREATE INDEX ON undo_notes (organization, owner)""");
  }

  @Override
  public List<ClientRole> listClientRoles() {
    return List.of(
        new ClientRole(2, 500, this::runRound),
        new ClientRole(
            1,
            2_000,
            client ->
                new BlockUndoRound(client, choices.random(), statistics, ++blockCount).run()));
  }

  /** The archive of a backup must agree with the partitions on the deletes of all workloads. */
  @Override
  public void checkFinalState(SimulatedConnection connection) {
    SqlResult result =
        connection.awaitResult(
            """
            SELECT delete_id, archived.row_count = retained.row_count
              AND archived.reference_count = retained.reference_count
            FROM kindb.archived_deletes archived
            JOIN kindb.deletes retained USING (delete_id, table_name, key)""");
    if (result.getSqlState() != SqlState.IO_ERROR) {
      for (List<@Nullable Object> row : result.requireSuccess().rows()) {
        checkInvariant(
            Objects.equals(row.getLast(), true),
            "the archive has other counts for deleteId=%s",
            row.getFirst());
        statistics.countEvent("undo: archived delete compared");
      }
    }
  }

  /** An insert with an unknown outcome could commit at any time, so its round ends. */
  private Promise<Unit> runRound(Client client) {
    int id = ++organizationCount * IDS_PER_ORGANIZATION;
    return client
        .execute(
            """
            INSERT INTO undo_organizations VALUES (%1$d);
            INSERT INTO undo_members SELECT %1$d + n, -%1$d - n, %1$d FROM generate_series(0, 2) n;
            INSERT INTO undo_folders SELECT %1$d, n, CASE n WHEN 0 THEN 3 ELSE n / 2 END
              FROM generate_series(0, %2$d) n;
            INSERT INTO undo_notes SELECT %1$d + n, %1$d, -%1$d - n %% 3, %1$d + n %% 2
              FROM generate_series(0, %2$d) n"""
                .formatted(id, choices.random().nextInt(3, 20)))
        .then(
            result -> {
              if (result.isTransientFailure()) {
                return Promise.done();
              }
              result.requireSuccess();
              return readRows(client, id).then(rows -> deleteAndUndo(client, id, rows));
            });
  }

  private Promise<Unit> deleteAndUndo(Client client, int id, List<String> originalRows) {
    Target target =
        switch (choices.random().nextInt(3)) {
          case 0 -> new Target("undo_organizations", "id = " + id, "(%d)".formatted(id));
          case 1 -> new Target("undo_members", "id = " + id, "(%d)".formatted(id));
          default ->
              new Target(
                  "undo_folders", "id = 1 AND organization = " + id, "(%d, 1)".formatted(id));
        };
    // A delete that has read its row cannot commit late, after the undo.
    String delete =
        "DELETE FROM %s WHERE %s AND id::text <> ''".formatted(target.table, target.condition);
    String form = DELETE_FORMS.get(choices.random().nextInt(DELETE_FORMS.size()));
    return query(client, form.formatted(delete))
        .then(
            _ ->
                query(
                    client,
                    "SELECT delete_id FROM kindb.deletes WHERE table_name = '%s' AND key = '%s'"
                        .formatted(target.table, target.key)))
        .then(
            deleteIds -> {
              checkInvariant(deleteIds.size() <= 1, "%s has deleteIds=%s", target, deleteIds);
              if (deleteIds.isEmpty()) {
                return acceptLostDelete(target);
              }
              String undo = "SELECT kindb.undo_delete('%s', true)".formatted(deleteIds.getFirst());
              return target.table.equals("undo_members") && choices.drawChance(50)
                  ? reassignAndUndo(client, id, undo, originalRows)
                  : undoAndCompare(client, id, undo, originalRows);
            });
  }

  private Promise<Unit> reassignAndUndo(Client client, int id, String undo, List<String> rows) {
    var expectedRows = new ArrayList<>(rows);
    expectedRows.set(
        rows.indexOf("note %d %d %d".formatted(id, -id, id)),
        "note %d %d %d".formatted(id, -id - 1, id + 1));
    Collections.sort(expectedRows);
    return query(
            client,
            "UPDATE undo_notes SET owner = %d, reviewer = %d WHERE id = %d"
                .formatted(-id - 1, id + 1, id))
        .then(_ -> undoAndCompare(client, id, undo, expectedRows));
  }

  private Promise<Unit> undoAndCompare(
      Client client, int id, String undo, List<String> expectedRows) {
    SimulatedConnection rival =
        cluster.connect(choices.random().nextInt(cluster.getSqlNodeCount()));
    if (choices.drawChance(30)) {
      var _ = rival.execute(undo).andFinally(rival::close);
    }
    return client
        .executeUntilAnswered(undo)
        .then(
            result -> {
              // Only a delete that is not retained needs the backup, whose store can fail.
              if (result.getSqlState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE
                  || result.getSqlState() == SqlState.IO_ERROR) {
                return acceptLostDelete(undo);
              }
              result.requireSuccess();
              statistics.countEvent("undo compared with the original");
              return compareRows(client, id, expectedRows, result)
                  .then(_ -> deleteLeafAndRepeat(client, id, undo, expectedRows));
            });
  }

  private Promise<Unit> deleteLeafAndRepeat(Client client, int id, String undo, List<String> rows) {
    List<String> expectedRows =
        rows.stream().filter(row -> !row.startsWith("note %d ".formatted(id + 1))).toList();
    return query(client, "DELETE FROM undo_notes WHERE id = " + (id + 1))
        .then(_ -> client.executeUntilAnswered(undo))
        .then(result -> compareRows(client, id, expectedRows, result));
  }

  private Promise<Unit> compareRows(
      Client client, int id, List<String> expectedRows, SqlResult report) {
    return readRows(client, id)
        .map(
            rows -> {
              checkInvariant(
                  rows.equals(expectedRows),
                  "an undo with report=%s has left %s instead of %s",
                  report,
                  rows,
                  expectedRows);
              return Unit.VALUE;
            });
  }

  private Promise<Unit> acceptLostDelete(Object description) {
    checkInvariant(
        statistics.getCount(RunStatistics.FULL_DISK) > 0,
        "a delete is not retained, although no disk has been full: %s",
        description);
    statistics.countEvent("undo refused after a full disk");
    return Promise.done();
  }

  private static Promise<List<String>> readRows(Client client, int id) {
    return query(
        client,
        """
        SELECT 'organization' FROM undo_organizations WHERE id = %1$d
        UNION ALL SELECT concat('member ', id, ' ', code) FROM undo_members WHERE organization = %1$d
        UNION ALL SELECT concat('folder ', id, ' ', parent) FROM undo_folders WHERE organization = %1$d
        UNION ALL SELECT concat('note ', id, ' ', owner, ' ', reviewer) FROM undo_notes
          WHERE organization = %1$d"""
            .formatted(id));
  }

  /** Yields the sorted first column. */
  private static Promise<List<String>> query(Client client, String sql) {
    return client
        .executeUntilAnswered(sql)
        .map(
            result ->
                result.requireSuccess().rows().stream()
                    .map(row -> String.valueOf(row.getFirst()))
                    .sorted()
                    .toList());
  }
}
