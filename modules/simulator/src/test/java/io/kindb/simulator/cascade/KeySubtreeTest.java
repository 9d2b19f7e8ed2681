package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.KeySubtree;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlState;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which tables a delete removes by range, under the catalogs that DDL statements produce. */
class KeySubtreeTest {
  private static final long TASK_COUNT = 3_000;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 4);
  private final SimulatedConnection connection = cluster.connect(0);

  @BeforeEach
  void createTables() {
    connection.query("CREATE TABLE tenants (id text PRIMARY KEY)");
    connection.query(
        """
        CREATE TABLE projects (tenant text REFERENCES tenants ON DELETE CASCADE, id int, code int,
          PRIMARY KEY (tenant, id), UNIQUE (tenant, code))""");
    connection.query(
        """
        CREATE TABLE tasks (tenant varchar, id int, project_id int NOT NULL, other_id int, PRIMARY KEY (tenant, id),
          CONSTRAINT parent FOREIGN KEY (tenant, project_id) REFERENCES projects ON DELETE CASCADE)""");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          projects tasks | CREATE INDEX ON tasks (tenant, other_id)
          tasks          | CREATE INDEX ON projects (code)
          ''             | CREATE INDEX ON tasks (project_id)
          ''             | ALTER TABLE tasks ALTER project_id DROP NOT NULL
          tasks          | ALTER TABLE tasks ADD FOREIGN KEY (tenant, other_id) REFERENCES projects (tenant, code) ON DELETE CASCADE
          tasks          | CREATE TABLE notes (tenant text, id int, FOREIGN KEY (tenant, id) REFERENCES projects ON DELETE CASCADE)
          projects tasks | CREATE TABLE holds (tenant text, id int, FOREIGN KEY (tenant, id) REFERENCES projects)
          """)
  void deleteRemovesExactlyOneTenant(String expectedTables, String schemaChange) {
    connection.query(schemaChange);
    connection.query(
        """
        INSERT INTO tenants VALUES ('a'), ('ab');
        INSERT INTO projects SELECT id, n, n FROM tenants, generate_series(0, 9) n;
        INSERT INTO tasks SELECT id, n, n %% 10 FROM tenants, generate_series(1, %d) n"""
            .formatted(TASK_COUNT));
    assertThat(formatSubtreeTables()).isEqualTo(expectedTables);

    connection.query("SET cascade_wait = 10000");
    connection.query("DELETE FROM tenants WHERE id = 'a'");

    assertThat(connection.query("SELECT tenant, count(*) FROM tasks GROUP BY tenant"))
        .containsExactly(List.of("ab", TASK_COUNT));
    assertThat(connection.query("SELECT * FROM kindb.check")).isEmpty();
  }

  /** Its before-image would show the row to a read between the two timestamps. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 5, 8, 10, 12})
  void stepRemovesNoRowOfAProposedRangeRemoval(int delayMillis) {
    cluster.waitUntilLatestVersionIsActive();
    connection.query(
        """
        INSERT INTO tenants VALUES ('a');
        INSERT INTO projects SELECT 'a', n, n FROM generate_series(0, 9) n;
        INSERT INTO tasks SELECT 'a', n, n % 8 FROM generate_series(1, 30000) n""");
    var connections = IntStream.range(0, 8).mapToObj(index -> cluster.connect(index % 3)).toList();
    var removalTimestamps = new TreeSet<Long>();
    var stepTimestamps = new TreeSet<Long>();
    cluster.setChangeListener(
        (timestamp, _, writes, removedRanges) -> {
          if (!removedRanges.isEmpty()) {
            removalTimestamps.add(timestamp);
          } else if (writes.stream().anyMatch(Write.RemoveRow.class::isInstance)) {
            stepTimestamps.add(timestamp);
          }
        });

    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      cluster.getMachine(nodeIndex).setStorageMissPercent(30);
      cluster.getMachine(nodeIndex).setMaxBlockingLatencyMicros(3_000);
    }
    var random = new Random(delayMillis);
    cluster.getSimulation().setCallDelay(_ -> random.nextInt(4));
    var deletes = new ArrayList<Promise<SqlResult>>();
    for (int projectId = 0; projectId < 8; projectId++) {
      deletes.add(
          connections
              .get(projectId)
              .execute("DELETE FROM projects WHERE tenant = 'a' AND id = " + projectId));
    }
    cluster.getSimulation().runUntil(() -> stepTimestamps.size() > 8);
    cluster.getSimulation().runFor(delayMillis);
    connection.query("DELETE FROM tenants WHERE id = 'a'");
    cluster.getSimulation().await(Promise.all(deletes));

    assertThat(removalTimestamps).hasSize(1);
    assertThat(stepTimestamps.last()).isLessThan(removalTimestamps.first());
    assertThat(connection.query("SELECT * FROM kindb.check")).isEmpty();
  }

  @Test
  void unvalidatedForeignKeyDoesNotCount() {
    connection.query("ALTER TABLE tasks DROP CONSTRAINT parent");
    assertThat(formatSubtreeTables()).isEqualTo("projects");

    connection.query(
        "ALTER TABLE tasks ADD FOREIGN KEY (tenant, project_id) REFERENCES projects ON DELETE CASCADE NOT VALID");

    assertThat(formatSubtreeTables()).isEmpty();
  }

  @Test
  void unvalidatedNotNullDoesNotCount() {
    connection.query("ALTER TABLE tasks ALTER project_id DROP NOT NULL");
    connection.query("INSERT INTO tasks VALUES ('a', 1)");

    Promise<SqlResult> change =
        connection.execute("ALTER TABLE tasks ALTER project_id SET NOT NULL");
    cluster.getSimulation().runUntil(() -> change.isDone() || !formatSubtreeTables().isEmpty());

    assertThat(formatSubtreeTables()).isEmpty();
    assertThat(change.getValue().getSqlState()).isEqualTo(SqlState.NOT_NULL_VIOLATION);
  }

  private String formatSubtreeTables() {
    Schema schema = cluster.findClusterView(0).getSchemas().findLatestSchema();
    return new KeySubtree(schema.findTable("tenants"))
        .getTables().stream()
            .map(table -> table.getTable().name())
            .collect(Collectors.joining(" "));
  }
}
