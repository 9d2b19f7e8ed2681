package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SchemaRegistry;
import io.kindb.catalog.SqlState;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.Promise;
import io.kindb.runtime.WorkClass;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Schema changes beside a long cascade (I14). The delete of workspace 1 removes a chain of
 * revisions, one at a time. The chain follows a UNIQUE key, so its steps read other partitions, and
 * the last revision has a card, whose SET NULL step needs a transaction.
 */
class SchemaChangeDuringCascadeTest {
  private static final int CHAIN_LENGTH = 600;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 8);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedConnection client = cluster.connect(0);

  @BeforeEach
  void createTables() {
    List.of(
            "CREATE TABLE workspaces (id int PRIMARY KEY)",
            """
            CREATE TABLE revisions (id int PRIMARY KEY, code int UNIQUE,
              workspace_id int REFERENCES workspaces ON DELETE CASCADE,
              previous_code int CONSTRAINT previous REFERENCES revisions (code) ON DELETE CASCADE)""",
            "CREATE TABLE boards (id int PRIMARY KEY)",
            """
            CREATE TABLE cards (id int PRIMARY KEY, title text,
              board_id int CONSTRAINT board REFERENCES boards ON DELETE CASCADE,
              revision_id int REFERENCES revisions ON DELETE SET NULL)""",
            "CREATE INDEX ON cards (title, revision_id)",
            """
            CREATE TABLE members (id int PRIMARY KEY,
              workspace_id int CONSTRAINT workspace REFERENCES workspaces ON DELETE CASCADE)""",
            "INSERT INTO workspaces VALUES (1), (2)",
            "INSERT INTO members SELECT n, 1 + n % 2 FROM generate_series(1, 20) n",
            "INSERT INTO revisions SELECT n, -n, CASE n WHEN 1 THEN 1 END, nullif(1 - n, 0) FROM generate_series(1, %d) n"
                .formatted(CHAIN_LENGTH),
            "INSERT INTO boards VALUES (1), (2)",
            "INSERT INTO cards SELECT n, 'card ' || n, 1, %d FROM generate_series(1, 8) n"
                .formatted(CHAIN_LENGTH),
            "SET cascade_wait = 0")
        .forEach(client::query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE labels (id int PRIMARY KEY)",
        "CREATE TABLE labels (workspace_id int REFERENCES workspaces ON DELETE CASCADE)",
        "ALTER TABLE workspaces ADD COLUMN name text",
        "CREATE INDEX ON boards (id)",
        "ALTER TABLE members DROP CONSTRAINT workspace",
        "TRUNCATE members"
      })
  void changeOfATableOutOfReachDoesNotWait(String statement) {
    startCascade();
    client.query(statement);
    assertThat(client.query("SELECT table_name FROM kindb.cascades"))
        .containsExactly(List.of("workspaces"));
    assertCompletion();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX ON revisions (workspace_id, id)",
        "ALTER TABLE revisions DROP CONSTRAINT previous",
        "ALTER TABLE cards ADD COLUMN position int",
        "CREATE TABLE labels (revision_id int REFERENCES revisions)"
      })
  void changeOfATableInReachWaits(String statement) {
    startCascade();
    client.query(statement);
    assertThat(client.query("SELECT id FROM revisions")).isEmpty();
    assertCompletion();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE cards DROP CONSTRAINT board, ADD FOREIGN KEY (board_id) REFERENCES boards ON DELETE SET NULL",
        "ALTER TABLE cards ALTER board_id TYPE smallint",
        "BEGIN; TRUNCATE cards; INSERT INTO cards SELECT generate_series(1, 8); COMMIT"
      })
  void waitingChangeDelaysNoOtherStatement(String statement) {
    startCascade();
    Promise<SqlResult> change = cluster.connect(1).execute(statement);
    simulation.runFor(400);
    assertThat(
            client.query(
                "SELECT job_id, waiting_for FROM kindb.schema_changes WHERE state = 'waiting'"))
        .containsExactly(Arrays.asList(null, "a cascade from table \"workspaces\""));
    client.query("DELETE FROM boards WHERE id = 2");
    client.query("UPDATE cards SET title = 'first' WHERE id = 1");
    client.query("CREATE TABLE labels (id int PRIMARY KEY)");
    assertThat(client.query("SELECT table_name FROM kindb.cascades")).hasSize(1);
    assertThat(change.isDone()).isFalse();

    simulation.await(change).requireSuccess();
    assertCompletion();
  }

  @Test
  void waitingChangeCanBeCancelled() {
    startCascade();
    client.query("SET statement_timeout = 500");
    assertThat(client.awaitResult("TRUNCATE cards").getSqlState())
        .isEqualTo(SqlState.QUERY_CANCELED);
    assertThat(client.query("SELECT table_name FROM kindb.cascades")).hasSize(1);
    assertCompletion();
  }

  /** The change waits for the cascade, and the cascade for the block's row lock. */
  @Test
  void blockThatHasLockedAPendingDeleteRowDoesNotDeadlock() {
    startCascade();
    client.query("BEGIN; UPDATE cards SET title = 'locked' WHERE id = 1");
    assertThat(client.awaitResult("ALTER TABLE cards ADD position int; COMMIT").getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertCompletion();
  }

  @Test
  void keyIsNotGuardedUntilACascadeThatBeganDuringItsBackfillIsComplete() {
    client.query(
        "CREATE TABLE notes (board_id int, revision_id int REFERENCES revisions ON DELETE CASCADE)");
    client.query("INSERT INTO notes SELECT 2 FROM generate_series(1, 10000)");
    SchemaRegistry schemas = cluster.findClusterView(0).getSchemas();
    long backfillVersion = schemas.getLatestVersion() + 2;
    Promise<SqlResult> change =
        cluster
            .connect(1)
            .execute("ALTER TABLE notes ADD FOREIGN KEY (board_id) REFERENCES boards");
    simulation.runUntil(() -> schemas.getLatestVersion() == backfillVersion);
    // The backfill must outlast the count of the chain, which precedes the commit.
    simulation.setCallDelay(
        request ->
            request instanceof PartitionRequest.Envelope envelope
                    && envelope.workClass() == WorkClass.BACKFILL
                ? 200
                : 0);
    startCascade();
    simulation.setCallDelay(_ -> 0);
    simulation.runFor(1_000);
    assertThat(client.query("SELECT waiting_for FROM kindb.schema_changes WHERE state = 'running'"))
        .containsExactly(List.of("a cascade from table \"workspaces\""));

    client.query("DELETE FROM boards WHERE id = 2");
    assertThat(client.query("SELECT table_name FROM kindb.cascades")).hasSize(1);
    assertThat(simulation.await(change).getSqlState()).isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
    assertCompletion();
  }

  /**
   * With some delays, the delete commits after the statement's wait for cascades and before its
   * first version. The new storage lacks the tombstone, which keeps the locked pin from moving.
   */
  @ParameterizedTest
  @ValueSource(ints = {2, 4, 8})
  void pendingDeleteRowDoesNotEscapeWhileTheTableOfItsRootIsRewritten(int delayMillis) {
    client.query("CREATE TABLE pins (id int PRIMARY KEY, workspace_id int)");
    client.query("INSERT INTO pins VALUES (1, 1)");
    client.query(
        "ALTER TABLE pins ADD FOREIGN KEY (workspace_id) REFERENCES workspaces ON DELETE CASCADE NOT VALID");
    SimulatedConnection holder = cluster.connect(2);
    holder.query("BEGIN; SELECT id FROM pins FOR KEY SHARE");
    Promise<SqlResult> change =
        cluster
            .connect(1)
            .execute("ALTER TABLE workspaces ADD COLUMN token uuid DEFAULT gen_random_uuid()");
    simulation.runFor(delayMillis);
    startCascade();
    simulation.runFor(500);

    SqlResult move = holder.awaitResult("UPDATE pins SET workspace_id = 2; COMMIT");

    assertThat(move.getSqlState()).isEqualTo(SqlState.DEADLOCK_DETECTED);
    holder.query("ROLLBACK");
    simulation.await(change).requireSuccess();
    assertCompletion();
    assertThat(client.query("SELECT id FROM pins")).isEmpty();
  }

  /** A version may be retired between the step of a card and the lock of its transaction. */
  @Test
  void stepTransactionThatAFenceRefusesIsNoFailure() {
    client.query("INSERT INTO cards SELECT -id, 'card ' || id, 1, id FROM revisions");
    startCascade();

    for (int index = 0; index < 30; index++) {
      client.query("CREATE TABLE labels_%d (id int)".formatted(index));
    }

    assertThat(client.query("SELECT error IS NULL FROM kindb.cascades"))
        .containsExactly(List.of(true));
    client.query("DELETE FROM cards WHERE id < 0");
    assertCompletion();
  }

  @Test
  void newLeadersResumeACascadeWhoseVersionIsRetired() {
    startCascade();
    for (int nodeIndex = 2; nodeIndex >= 0; nodeIndex--) {
      cluster.connect(nodeIndex).query("CREATE TABLE labels_%d (id int)".formatted(nodeIndex));
    }
    // A leader that scanned the finished range of members again would remove this row's entry.
    client.query("CREATE INDEX ON members (workspace_id)");
    client.query("ALTER TABLE members DROP CONSTRAINT workspace");
    client.query("INSERT INTO members VALUES (0, 1)");
    assertThat(client.query("SELECT table_name FROM kindb.cascades")).hasSize(1);
    for (int nodeIndex = 0; nodeIndex < cluster.getNodeCount(); nodeIndex++) {
      cluster.crashNode(nodeIndex);
    }
    for (int nodeIndex = 0; nodeIndex < cluster.getNodeCount(); nodeIndex++) {
      cluster.startNode(nodeIndex);
    }
    cluster.waitUntilReady();
    assertCompletion();
  }

  private void startCascade() {
    client.query("DELETE FROM workspaces WHERE id = 1");
  }

  private void assertCompletion() {
    simulation.runUntil(
        () -> cluster.listBacklogs().stream().allMatch(backlog -> backlog.tombstoneCount() == 0));
    SimulatedConnection connection = cluster.connect(0);
    assertThat(connection.query("SELECT id FROM revisions")).isEmpty();
    assertThat(connection.query("SELECT count(*), count(revision_id) FROM cards"))
        .containsExactly(List.of(8L, 0L));
    assertThat(connection.query("SELECT * FROM kindb.check")).isEmpty();
  }
}
