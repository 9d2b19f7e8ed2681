package io.kindb.simulator.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.TwoClientTestBase;
import io.kindb.simulator.runtime.NetworkConditions;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An index scan includes the entry of an acknowledged insert that is not yet applied. */
class KnownCommitScanTest extends TwoClientTestBase {
  KnownCommitScanTest() {
    super(SimulatedCluster.start(1, 3, 16));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM tasks WHERE project_id = %d",
        "SELECT id FROM tasks WHERE code = %d",
        "SELECT max(id) FROM tasks WHERE project_id = %d",
        "SELECT id FROM tasks WHERE project_id = %d FOR UPDATE",
        "SELECT t.id FROM projects p JOIN tasks t ON t.project_id = p.id WHERE p.id = %d",
        "UPDATE tasks SET title = '' WHERE project_id = %d RETURNING id",
        "DELETE FROM tasks WHERE code = %d RETURNING id"
      })
  void statementFindsThePrecedingInsert(String template) {
    client.query(
        """
        CREATE TABLE projects (id int PRIMARY KEY);
        CREATE TABLE tasks (
          id int PRIMARY KEY, project_id int REFERENCES projects, code int UNIQUE, title text);
        INSERT INTO projects SELECT generate_series(1001, 1020)""");
    simulation.getNetwork().setConditions(new NetworkConditions(5_000, 5_000, 0, 0, 0, 0));

    for (int id = 1; id <= 20; id++) {
      client.query("INSERT INTO tasks VALUES (%1$d, %2$d, %2$d)".formatted(id, 1000 + id));
      assertThat(client.query(template.formatted(1000 + id))).containsExactly(List.of((long) id));
    }
  }
}
