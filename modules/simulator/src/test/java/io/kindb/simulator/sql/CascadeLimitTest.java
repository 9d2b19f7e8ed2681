package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cascades whose outcome, or whose effect on a reader, differs from PostgreSQL's. */
class CascadeLimitTest extends TwoSessionTestBase {
  @BeforeEach
  void createWorkspace() {
    client.executeQuery(
        "CREATE TABLE workspaces (id int PRIMARY KEY); INSERT INTO workspaces VALUES (1)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"workspace_id, id", "id"})
  void youngSnapshotOutlastsALargeCascade(String primaryKey) {
    createItems(client, primaryKey, 12_000);
    other.executeQuery("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM workspaces");
    client.executeQuery("DELETE FROM workspaces WHERE id = 1");
    simulation.runFor(1_000);

    assertThat(other.executeQuery("SELECT count(*) FROM items WHERE workspace_id = 1"))
        .containsExactly(List.of("12000"));
  }

  @Test
  void largeCascadeSucceedsUnderRepeatableRead() {
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      cluster.killNode(nodeIndex);
      cluster.getMachine(nodeIndex).setMemoryBudgetBytes(1L << 30);
      cluster.startNode(nodeIndex);
    }
    cluster.waitUntilReady();
    simulation.runFor(10_000);
    var session = new RecordingClient(simulation, cluster.getSessionFactory(0));
    createItems(session, "id", 306_000);

    session.executeQuery("BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM workspaces; COMMIT");

    assertThat(session.queryValue("SELECT count(*) FROM items")).isEqualTo("0");
  }

  @Test
  void setNullEvaluatesACheckThatDependsOnASetting() {
    client.executeQuery(
        """
        SET app.max_size = '9';
        CREATE TABLE files (
          id int PRIMARY KEY,
          workspace_id int REFERENCES workspaces ON DELETE SET NULL,
          size int CHECK (size <= current_setting('app.max_size')::int));
        INSERT INTO files VALUES (1, 1, 5);
        SET app.max_size = '1'""");

    assertFails(SqlState.CHECK_VIOLATION, () -> client.executeQuery("DELETE FROM workspaces"));
  }

  private static void createItems(RecordingClient session, String primaryKey, int rowCount) {
    session.executeQuery(
        """
        CREATE TABLE items (
          workspace_id int NOT NULL REFERENCES workspaces ON DELETE CASCADE, id int, PRIMARY KEY (%s))"""
            .formatted(primaryKey));
    for (int offset = 0; offset < rowCount; offset += 6_000) {
      session.executeQuery(
          "INSERT INTO items SELECT 1, %d + generate_series(1, 6000)".formatted(offset));
    }
  }
}
