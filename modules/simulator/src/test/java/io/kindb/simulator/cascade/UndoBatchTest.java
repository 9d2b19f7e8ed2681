package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.simulator.cluster.SimulatedCluster;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An undo of several batches, in enough partitions that two batches run at a time. */
class UndoBatchTest extends UndoTestBase {
  private static final List<String> TABLES = List.of("projects", "users", "tasks", "notes");

  private List<Object> originalRows;
  private String deleteId;

  UndoBatchTest() {
    super(SimulatedCluster.start(1, 3, 768));
  }

  @BeforeEach
  void deleteProject() {
    client.query(
        """
        CREATE TABLE projects (id int PRIMARY KEY);
        CREATE TABLE users (id int PRIMARY KEY);
        CREATE TABLE tasks (
          id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE,
          user_id int REFERENCES users ON DELETE SET NULL, code int UNIQUE);
        CREATE TABLE notes (
          id int PRIMARY KEY, first_id int REFERENCES tasks ON DELETE SET NULL,
          second_id int REFERENCES tasks ON DELETE SET NULL);
        INSERT INTO projects VALUES (1);
        INSERT INTO users VALUES (1), (2)""");
    client.query(
        "INSERT INTO tasks SELECT n, 1, CASE n WHEN 7 THEN 2 ELSE 1 END, n FROM generate_series(1, 7000) n");
    client.query("INSERT INTO notes SELECT n, n, n + 3500 FROM generate_series(1, 3500) n");
    originalRows = readTables(TABLES);
    client.query("DELETE FROM projects");
    deleteId = findNewestId();
  }

  @Test
  void everyRunListsTheSameSkippedKeys() {
    client.query("INSERT INTO tasks SELECT -n, NULL, NULL, n FROM generate_series(1, 7000, 20) n");
    String sql = "SELECT kindb.undo_delete('" + deleteId + "', %b)::text";

    List<?> expectedReport = client.query(sql.formatted(false));

    assertThat(expectedReport.toString()).contains("keys");
    assertThat(otherClient.query(sql.formatted(true))).isEqualTo(expectedReport);
  }

  @Test
  void undoWithoutConflictsReadsNoKeyOrParentAndLocksNoRow() {
    int taskTableId = cluster.getLatestSchema().findTable("tasks").getId();
    int[] requestCount = {0};
    simulation.setCallObserver(
        (_, _, request, _) -> {
          requestCount[0] +=
              (int)
                  streamReadKeys(request)
                      .filter(key -> Keys.getRelationId(key) == taskTableId)
                      .count();
          if (request instanceof PartitionRequest.Envelope envelope
              && envelope.request() instanceof PartitionRequest.AcquireLocks) {
            requestCount[0]++;
          }
        });

    assertThat(undoDelete(deleteId, true))
        .containsExactly(
            "restored 1 row projects", "restored 7000 row tasks", "restored 7000 reference notes");
    assertThat(requestCount[0]).isZero();
    assertThat(readTables(TABLES)).isEqualTo(originalRows);
  }

  @Test
  void conflictsAreSkippedAsTheDryRunReports() {
    client.query("INSERT INTO tasks VALUES (5, NULL, NULL, NULL), (-1, NULL, NULL, 6)");
    client.query("DELETE FROM users WHERE id = 2");
    client.query("UPDATE notes SET first_id = NULL WHERE id = 9");
    List<String> plan = undoDelete(deleteId, false);

    assertThat(undoDelete(deleteId, true)).isEqualTo(plan).hasSize(8);
    assertThat(countRows("tasks WHERE project_id = 1")).isEqualTo(6_998);
    assertThat(countRows("tasks WHERE project_id = 1 AND user_id IS NULL")).isOne();
    assertThat(client.query("SELECT id FROM notes WHERE first_id IS NULL ORDER BY id"))
        .containsExactly(List.of(5L), List.of(6L), List.of(9L));
    assertThat(client.query("SELECT * FROM kindb.check")).isEmpty();
  }

  @Test
  void concurrentUndosRestoreEachChangeOnce() {
    String statement =
        """
        SELECT coalesce(sum((line ->> 'count')::int) FILTER (WHERE line ->> 'outcome' = 'restored'), 0),
          count(*) FILTER (WHERE line ->> 'outcome' = 'skipped')
        FROM jsonb_array_elements(kindb.undo_delete('%s', true)) line"""
            .formatted(deleteId);
    var other = otherClient.execute(statement);
    List<Object> counts = client.query(statement).getFirst();
    List<Object> otherCounts = simulation.await(other).requireSuccess().rows().getFirst();

    assertThat((Long) counts.getFirst() + (Long) otherCounts.getFirst()).isEqualTo(14_001);
    assertThat(List.of(counts.getLast(), otherCounts.getLast())).containsOnly(0L);
    assertThat(readTables(TABLES)).isEqualTo(originalRows);
  }

  private static Stream<byte[]> streamReadKeys(Object request) {
    return switch (request) {
      case ReadBatch batch ->
          Stream.concat(
              batch.rowReads().stream().map(ReadBatch.RowRead::key),
              batch.items().stream().flatMap(item -> item.request().streamKeys()));
      case PartitionRequest.Envelope envelope
          when envelope.request() instanceof PartitionRequest.Read<?> read ->
          read.streamKeys();
      default -> Stream.empty();
    };
  }
}
