package io.kindb.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An update by key in a transaction block, while another client writes the same row. */
class BlockPatchTest {
  private static final String INCREMENT =
      "UPDATE tasks SET counter = counter + 1 WHERE id = 1 AND counter < 100";

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 8);
  private final SimulatedConnection block = cluster.connect(0);
  private final SimulatedConnection other = cluster.connect(1);

  @BeforeEach
  void createTables() {
    block.query("CREATE TABLE projects (id int PRIMARY KEY)");
    block.query(
        """
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE,
          code int UNIQUE, counter int)""");
    block.query(
        "CREATE TABLE comments (task_id int REFERENCES tasks ON DELETE CASCADE, id int, PRIMARY KEY (task_id, id))");
    block.query("CREATE TABLE holds (task_id int PRIMARY KEY REFERENCES tasks ON DELETE RESTRICT)");
    block.query("INSERT INTO projects VALUES (1), (2); INSERT INTO tasks VALUES (1, 1, 1, 0)");
  }

  /** A comment is in the partition of its task, and most projects are not. */
  @ParameterizedTest
  @ValueSource(strings = {"comments VALUES (1, %d)", "projects VALUES (%d)"})
  void concurrentBlocksAllCommit(String insertTarget) {
    String sql = "BEGIN; " + INCREMENT + "; INSERT INTO " + insertTarget + "; COMMIT";
    List<Promise<SqlResult>> results =
        IntStream.range(10, 40)
            .mapToObj(id -> cluster.connect(id % 3).execute(sql.formatted(id)))
            .toList();

    cluster.getSimulation().await(Promise.all(results)).forEach(SqlResult::requireSuccess);

    assertThat(block.query("SELECT counter FROM tasks")).containsExactly(List.of(30L));
  }

  @Test
  void commitKeepsTheOtherClientsColumns() {
    block.query("BEGIN; " + INCREMENT + "; INSERT INTO comments VALUES (1, 1)");
    other.query("UPDATE tasks SET project_id = 2, counter = 10");

    block.query("COMMIT");

    assertThat(block.query("SELECT counter FROM tasks WHERE project_id = 2"))
        .containsExactly(List.of(11L));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT count(*) FROM comments                  | UPDATE tasks SET counter = 10
          UPDATE tasks SET counter = 0 WHERE id = 2      | UPDATE tasks SET counter = 10
          UPDATE tasks SET counter = 5 WHERE id = 1      | UPDATE tasks SET counter = 10
          SAVEPOINT marker; ROLLBACK TO SAVEPOINT marker | UPDATE tasks SET counter = 10
          SELECT 1                                       | UPDATE tasks SET counter = 100
          INSERT INTO comments VALUES (1, 1)             | DELETE FROM tasks
          INSERT INTO holds VALUES (1)                   | UPDATE tasks SET project_id = 2
          INSERT INTO tasks VALUES (2, 1, 2, 0)          | UPDATE tasks SET code = 2
          """)
  void commitFailsIfTheBlockMayDependOnTheOldRow(String laterStatement, String otherWrite) {
    block.query("BEGIN; " + INCREMENT + "; " + laterStatement);
    other.query(otherWrite);

    assertThat(block.awaitResult("COMMIT").getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void repeatableReadRequiresTheVersionThatWasRead() {
    block.query("BEGIN ISOLATION LEVEL REPEATABLE READ; " + INCREMENT);
    other.query(INCREMENT);

    assertThat(block.awaitResult("COMMIT").getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }
}
