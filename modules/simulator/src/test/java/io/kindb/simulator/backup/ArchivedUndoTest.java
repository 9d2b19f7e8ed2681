package io.kindb.simulator.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.backup.archive.ObjectStore;
import io.kindb.backup.protocol.BackupRequest;
import io.kindb.backup.protocol.BackupResponse;
import io.kindb.catalog.SqlState;
import io.kindb.control.AdminRequest;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Undoes deletes that only the archive of a backup still has. */
class ArchivedUndoTest extends TwoClientTestBase {
  private static final String URL = "s3://simulated";
  private static final long CATCH_UP_MILLIS = 12_000;
  private static final String DIGEST_QUERY =
      """
      SELECT (SELECT string_agg(concat(id, ' ', project_id, ' ', owner_id), ',' ORDER BY id) FROM tasks),
        (SELECT sum(length(body) * id) FROM files), (SELECT count(*) FROM users), (SELECT count(*) FROM projects)""";

  @BeforeEach
  void createTables() {
    client.query(
        """
        CREATE TABLE projects (id int PRIMARY KEY);
        CREATE TABLE users (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE,
          owner_id int REFERENCES users ON DELETE SET NULL);
        CREATE INDEX ON tasks (project_id, owner_id);
        CREATE TABLE files (project_id int REFERENCES projects ON DELETE CASCADE, id int, body text,
          PRIMARY KEY (project_id, id));
        INSERT INTO projects VALUES (1), (2);
        INSERT INTO users VALUES (1, 1), (2, 2);
        INSERT INTO tasks SELECT n, 1 + n % 2, 1 FROM generate_series(1, 100) n""");
  }

  @Test
  void expiredDeleteIsListedAndUndoneOnce() {
    for (int start : List.of(0, 1_500)) {
      client.query(
          "INSERT INTO files SELECT 1, %d + n, repeat('x', 2000) FROM generate_series(1, 1500) n"
              .formatted(start));
    }
    List<List<Object>> original = client.query(DIGEST_QUERY);
    startBackup();
    client.query("DELETE FROM projects WHERE id = 1");
    List<List<Object>> retained = client.query("TABLE kindb.deletes");
    setRetention(0);
    simulation.runFor(CATCH_UP_MILLIS);

    assertThat(countRows("kindb.deletes")).isZero();
    assertThat(client.query("TABLE kindb.archived_deletes")).isEqualTo(retained).hasSize(1);
    String id = (String) retained.getFirst().getFirst();
    assertThat(undoDelete(id).requireSuccess().rows().toString()).doesNotContain("skipped");
    assertThat(client.query(DIGEST_QUERY)).isEqualTo(original);
    client.query("DELETE FROM tasks WHERE id = 2");
    undoDelete(id).requireSuccess();
    assertThat(countRows("tasks")).isEqualTo(99);
    simulation.runFor(1_000);
    assertThat(cluster.getMachine(1).getProcess().getDisk().listFiles("spill")).isEmpty();
  }

  @Test
  void cascadeThatSpansIntervalsIsUndoneOnlyWhenItIsWhollyArchived() {
    List<List<Object>> original = client.query(DIGEST_QUERY);
    startBackup();
    client.query("SET cascade_wait = 0");
    simulation.setCallDelay(
        request ->
            request instanceof PartitionRequest.Envelope envelope
                    && envelope.request() instanceof PartitionRequest.ApplySteps
                ? 100_000
                : 0);
    client.query("DELETE FROM projects");
    String id = (String) client.query("SELECT delete_id FROM kindb.deletes").getFirst().getFirst();
    setRetention(0);
    simulation.runFor(CATCH_UP_MILLIS);
    assertThat(countRows("kindb.archived_deletes")).isZero();

    cluster.getObjectStore(URL).setFailureSource(() -> true);
    simulation.setCallDelay(_ -> 0);
    assertThat(undoDelete(id).getSqlState()).isEqualTo(SqlState.IO_ERROR);
    cluster.getObjectStore(URL).setFailureSource(() -> false);
    assertThat(undoDelete(id).error()).hasMessageContaining("does not have the whole delete");
    assertThat(countRows("projects")).isZero();
    simulation.runFor(CATCH_UP_MILLIS);
    undoDelete(id).requireSuccess();
    assertThat(client.query(DIGEST_QUERY)).isEqualTo(original);
  }

  @Test
  void settingsSelectTheTimeAndAGapHasNoDeletes() {
    setRetention(0);
    client.query("DELETE FROM tasks WHERE id = 1");
    assertThat(countRows("kindb.archived_deletes")).isZero();
    startBackup();
    client.query("DELETE FROM tasks WHERE id = 2");
    simulation.runFor(CATCH_UP_MILLIS);
    while (sendRequest(new BackupRequest.Stop()).isRunning()) {
      simulation.runFor(100);
    }
    client.query("DELETE FROM tasks WHERE id = 3");
    startBackup();
    client.query("DELETE FROM tasks WHERE id = 4");
    client.query("DELETE FROM tasks WHERE id = 5");
    simulation.runFor(CATCH_UP_MILLIS);

    assertThat(client.query("SELECT key FROM kindb.archived_deletes"))
        .containsExactly(List.of("(2)"), List.of("(4)"), List.of("(5)"));
    Object time =
        client
            .query("SELECT deleted_at::text FROM kindb.archived_deletes WHERE key = '(4)'")
            .getFirst()
            .getFirst();
    client.query("SET kindb.archive_from = '%1$s'; SET kindb.archive_to = '%1$s'".formatted(time));
    assertThat(client.query("SELECT key FROM kindb.archived_deletes"))
        .containsExactly(List.of("(4)"));
    otherClient.query("SELECT kindb.undo_delete(delete_id, true) FROM kindb.archived_deletes");
    assertThat(countRows("tasks")).isEqualTo(98);
  }

  @Test
  void settingsSelectTheTimeAfterAClockHasBeenAhead() {
    startBackup();
    cluster.getMachine(2).jumpClock(7_200_000);
    simulation.runFor(3_000);
    cluster.getMachine(2).jumpClock(-7_200_000);
    var times = new ArrayList<Object>();
    for (int id = 1; id <= 3; id++) {
      simulation.runFor(CATCH_UP_MILLIS);
      times.add(client.query("SELECT now()::text").getFirst().getFirst());
      simulation.runFor(2_000);
      client.query("DELETE FROM tasks WHERE id = " + id);
    }
    simulation.runFor(CATCH_UP_MILLIS);
    client.query(
        "SET kindb.archive_from = '%s'; SET kindb.archive_to = '%s'"
            .formatted(times.get(1), times.get(2)));

    assertThat(client.query("SELECT key FROM kindb.archived_deletes"))
        .containsExactly(List.of("(2)"));
  }

  @Test
  void backupOfAnotherClusterIsRefused() {
    setRetention(0);
    startBackup();
    client.query("DELETE FROM tasks WHERE id = 1");
    simulation.runFor(CATCH_UP_MILLIS);
    String id = (String) client.query("TABLE kindb.archived_deletes").getFirst().getFirst();
    while (sendRequest(new BackupRequest.Stop()).isRunning()) {
      simulation.runFor(100);
    }
    SimulatedCluster otherCluster = SimulatedCluster.start(2, 1, 8);
    otherCluster
        .getSimulation()
        .await(otherCluster.callBackup(new BackupRequest.Start(URL, 86_400)));
    ObjectStore store = cluster.getObjectStore(URL);
    ObjectStore otherStore = otherCluster.getObjectStore(URL);
    store.deleteTree("index");
    for (String name : otherStore.listNames("index")) {
      store.putObject("index/" + name, requireNonNull(otherStore.findObject("index/" + name)));
    }

    assertThat(client.awaitResult("TABLE kindb.archived_deletes").error())
        .hasMessageContaining("another cluster");
    assertThat(undoDelete(id).getSqlState()).isEqualTo(SqlState.IO_ERROR);
  }

  private void startBackup() {
    sendRequest(new BackupRequest.Start(URL, 86_400));
    while (!sendRequest(new BackupRequest.GetStatus()).isRangeOpen()) {
      simulation.runFor(100);
    }
  }

  private BackupResponse.Status sendRequest(BackupRequest request) {
    return (BackupResponse.Status) simulation.await(cluster.callBackup(request));
  }

  private void setRetention(int seconds) {
    simulation.await(cluster.callAdmin(AdminRequest.Configure.setUndoRetention(seconds)));
    simulation.runFor(3_000);
  }

  private SqlResult undoDelete(String id) {
    return otherClient.awaitResult("SELECT kindb.undo_delete('%s', true)".formatted(id));
  }
}
