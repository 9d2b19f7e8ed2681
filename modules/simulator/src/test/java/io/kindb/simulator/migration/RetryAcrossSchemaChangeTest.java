package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.ElementState;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import io.kindb.simulator.runtime.NetworkConditions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A statement that is planned again reads a snapshot at which the new plan's indexes and tables are
 * complete. Each DELETE matches project 100 alone.
 */
class RetryAcrossSchemaChangeTest extends TwoClientTestBase {
  @BeforeEach
  void createTables() {
    client.query("CREATE TABLE projects (id int PRIMARY KEY)");
    client.query("INSERT INTO projects SELECT generate_series(1, 100)");
  }

  @ParameterizedTest
  @CsvSource({
    "CREATE INDEX ON members (project_id), false",
    "ALTER TABLE projects ADD extra int; CREATE INDEX ON members (project_id), true",
    "ALTER TABLE members ADD FOREIGN KEY (project_id) REFERENCES projects ON DELETE CASCADE, true"
  })
  void deleteWithPinnedSnapshotSeesTheEntriesOfANewIndex(String schemaChange, boolean isRepeated) {
    client.query("CREATE TABLE members (id int PRIMARY KEY, project_id int)");
    client.query("INSERT INTO members SELECT n, n FROM generate_series(1, 99) n");
    // Each page of this table takes a round trip, so the statement runs for several seconds.
    client.query("CREATE TABLE archived (project_id int, id int, PRIMARY KEY (project_id, id))");
    for (int firstId = 1; firstId < 120_000; firstId += 10_000) {
      client.query(
          "INSERT INTO archived SELECT 3, generate_series(%d, %d)"
              .formatted(firstId, firstId + 9_999));
    }
    simulation.getNetwork().setConditions(new NetworkConditions(20_000, 20_000, 0, 0, 0, 0));

    // "p.id + 0" rules out the set form, which would read members before the schema change.
    Promise<SqlResult> delete =
        client.execute(
            """
            DELETE FROM projects p
            WHERE p.id <= (SELECT max(id + 0) FROM archived)
              AND NOT EXISTS (SELECT 1 FROM members m WHERE m.project_id = p.id + 0)""");
    simulation.runFor(1_200);
    otherClient.query(schemaChange);

    assertThat(delete.isDone()).isEqualTo(!isRepeated);
    assertThat(simulation.await(delete).requireSuccess().commandTag()).isEqualTo("DELETE 1");
    assertThat(countRows("members")).isEqualTo(99);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "DELETE FROM projects p WHERE NOT EXISTS (SELECT 1 FROM members m WHERE m.project_id = p.id AND m.level = 1) | DELETE 1",
        "UPDATE members SET level = 2 WHERE level = 1 | UPDATE 99",
        "INSERT INTO members SELECT project_id, 2, level FROM members WHERE level = 1 | INSERT 0 99"
      })
  void statementSeesTheRowsOfARewrittenTable(String statement, String expectedTag) {
    client.query(
        """
        CREATE TABLE members (project_id int REFERENCES projects ON DELETE CASCADE,
          user_id int, level int)""");
    client.query("INSERT INTO members SELECT n, 1, 1 FROM generate_series(1, 99) n");
    // The rewrite holds back only a delete that would cascade to this table.
    client.query("INSERT INTO members VALUES (100, 3, 0)");
    Promise<SqlResult> schemaChange =
        otherClient.execute("ALTER TABLE members ADD PRIMARY KEY (project_id, user_id)");
    simulation.runUntil(this::isCopyingRows);

    SqlResult result = client.awaitResult(statement);

    assertThat(result.requireSuccess().commandTag()).isEqualTo(expectedTag);
    simulation.await(schemaChange).requireSuccess();
  }

  private boolean isCopyingRows() {
    return cluster.findClusterView(0).getSchemas().findLatestSchema().getTables().stream()
        .anyMatch(table -> table.getTable().state() == ElementState.DELETE_ONLY);
  }
}
