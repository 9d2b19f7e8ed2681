package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.replication.NodePhase;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.TwoClientTestBase;
import io.kindb.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No write ends a snapshot that is not pinned yet. A node has 4 MiB for before-images. */
class YoungSnapshotTest extends TwoClientTestBase {
  private static final String SUM_SQL = "SELECT count(*), sum(length(body)) FROM items";

  YoungSnapshotTest() {
    super(SimulatedCluster.start(1, 3, 4));
  }

  @BeforeEach
  void createWorkspaces() {
    cluster.waitUntilLatestVersionIsActive();
    client.query(
        """
        CREATE TABLE workspaces (id int PRIMARY KEY);
        INSERT INTO workspaces VALUES (1)""");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id               | 8000 | 4000 | DELETE FROM workspaces
          workspace_id, id | 8000 | 4000 | DELETE FROM workspaces
          workspace_id, id | 500  | 9000 | UPDATE items SET body = ''
          id               | 8000 | 1000 | DELETE FROM items
          """)
  void transactionAndCursorOutlastAWrite(
      String primaryKey, int rowBytes, int rowCount, String sql) {
    createItems(primaryKey);
    for (int offset = 0; offset < rowCount; offset += 500) {
      client.query(
          "INSERT INTO items SELECT 1, %d + generate_series(1, 500), repeat('x', %d)"
              .formatted(offset, rowBytes));
    }
    List<List<Object>> expectedRows = client.query(SUM_SQL);
    simulation.runFor(5_000);
    SimulatedConnection cursorClient = cluster.connect(2);
    cursorClient.query("BEGIN; DECLARE ids CURSOR FOR SELECT id FROM items");
    otherClient.query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM workspaces");

    client.query(sql);

    assertThat(otherClient.query(SUM_SQL)).isEqualTo(expectedRows);
    simulation.runFor(5_000);
    assertThat(otherClient.query(SUM_SQL)).isEqualTo(expectedRows);
    assertThat(cursorClient.query("FETCH ALL ids")).hasSize(rowCount);
  }

  /** Each delete removes a key range, while one node after another passes on its leaderships. */
  @Test
  void transactionsOutlastRangeRemovalsAndTransfers() {
    createItems("workspace_id, id");
    client.query("INSERT INTO workspaces SELECT generate_series(2, 12)");
    for (int id = 1; id <= 12; id++) {
      client.query("INSERT INTO items SELECT %d, generate_series(1, 2000), 'x'".formatted(id));
    }
    simulation.runFor(5_000);

    for (int id = 1; id <= 12; id++) {
      otherClient.query(
          "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM workspaces WHERE id = 1");
      client.query("DELETE FROM workspaces WHERE id = " + id);
      for (int index = 0; index < cluster.getNodeCount(); index++) {
        cluster.getNode(index).setPhase(index == id % 3 ? NodePhase.RUNNING : NodePhase.WARMING_UP);
      }
      simulation.runFor(id % 2 == 0 ? 700 : 6_000);

      assertThat(countRows("items")).isEqualTo(2_000L * (13 - id));
      otherClient.query("COMMIT");
    }
  }

  @Test
  @ExpectedFailure("the next statement is planned for the table's new storage")
  void transactionOutlastsATruncate() {
    createItems("id");
    client.query("INSERT INTO items VALUES (1, 1, 'x')");
    otherClient.query("BEGIN ISOLATION LEVEL REPEATABLE READ; " + SUM_SQL);
    client.execute("TRUNCATE items");
    simulation.runFor(2_000);

    assertThat(otherClient.awaitResult(SUM_SQL).rows()).hasToString("[[1, 1]]");
  }

  private void createItems(String primaryKey) {
    client.query(
        """
        CREATE TABLE items (
          workspace_id int NOT NULL REFERENCES workspaces ON DELETE CASCADE, id int, body text,
          PRIMARY KEY (%s))"""
            .formatted(primaryKey));
  }
}
