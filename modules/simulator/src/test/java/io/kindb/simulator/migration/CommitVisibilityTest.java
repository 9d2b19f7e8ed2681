package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.Effect;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A session that has seen a block's rows, or has waited for its row locks, has its schema too. */
class CommitVisibilityTest {
  private static final int NODE_COUNT = 4;
  private static final String DELETE = "DELETE FROM workspaces WHERE id = 1";
  private static final String INSERT = "INSERT INTO invoices (id, project_id) VALUES (2, 1)";
  private static final String CREATE_TRIGGER =
      "CREATE TRIGGER archive AFTER DELETE ON invoices FOR EACH ROW EXECUTE FUNCTION archive_invoice()";

  /** {@code source} has one row if {@code statement} has run under {@code change}. */
  record Case(String setup, String change, String statement, String source) {}

  private final SimulatedCluster cluster = SimulatedCluster.start(1, NODE_COUNT, 2);
  private final Simulation simulation = cluster.getSimulation();
  private int gatewayIndex;
  private SimulatedConnection client;
  private SimulatedConnection otherClient;

  @BeforeEach
  void createTables() {
    cluster.waitUntilLatestVersionIsActive();
    simulation.runFor(2_000);
    gatewayIndex = findNodeWithoutLeadership();
    client = cluster.connect(gatewayIndex);
    otherClient = cluster.connect((gatewayIndex + 1) % NODE_COUNT);
    client.query(
        """
        CREATE TABLE workspaces (id int PRIMARY KEY, name text);
        CREATE TABLE projects (id int PRIMARY KEY, workspace_id int REFERENCES workspaces ON DELETE CASCADE);
        CREATE TABLE invoices (id int PRIMARY KEY, project_id int CONSTRAINT owner REFERENCES projects ON DELETE CASCADE, amount int DEFAULT 1);
        CREATE TABLE archive (id int PRIMARY KEY);
        CREATE TABLE versions (id int PRIMARY KEY);
        CREATE FUNCTION archive_invoice() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO archive VALUES (OLD.id); RETURN NULL; END';
        INSERT INTO workspaces VALUES (1); INSERT INTO projects VALUES (1, 1); INSERT INTO invoices VALUES (1, 1)""");
  }

  @AfterEach
  void checkAudit() {
    simulation.runFor(2_000);
    assertThat(otherClient.query("SELECT kind FROM kindb.check"))
        .isSubsetOf(List.of(List.of("unchecked_replicas")));
  }

  static List<Case> listCases() {
    return List.of(
        new Case("", "ALTER TABLE invoices DROP CONSTRAINT owner", DELETE, "invoices"),
        new Case(
            "",
            "ALTER TABLE invoices DROP CONSTRAINT owner, ADD FOREIGN KEY (project_id) REFERENCES projects ON DELETE SET NULL",
            DELETE,
            "invoices WHERE project_id IS NULL"),
        new Case("", CREATE_TRIGGER, DELETE, "archive"),
        new Case(
            CREATE_TRIGGER + "; ALTER TABLE invoices DISABLE TRIGGER archive",
            "ALTER TABLE invoices ENABLE TRIGGER archive",
            DELETE,
            "archive"),
        new Case(
            "",
            "ALTER TABLE invoices ALTER amount SET DEFAULT 2",
            INSERT,
            "invoices WHERE amount = 2"),
        new Case(
            "",
            "ALTER TABLE invoices ADD rate int DEFAULT 1; ALTER TABLE invoices ALTER rate SET DEFAULT 2",
            INSERT,
            "invoices WHERE rate = 2"),
        new Case(
            "",
            "DROP TABLE archive; CREATE TABLE archive (id int PRIMARY KEY)",
            "INSERT INTO archive VALUES (1)",
            "archive"),
        new Case(
            CREATE_TRIGGER,
            "CREATE OR REPLACE FUNCTION archive_invoice() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO archive VALUES (7); RETURN NULL; END'",
            DELETE,
            "archive WHERE id = 7"),
        new Case(
            "CREATE VIEW kept AS SELECT id FROM workspaces WHERE false",
            "CREATE OR REPLACE VIEW kept AS SELECT id FROM workspaces",
            "DELETE FROM workspaces WHERE id NOT IN (TABLE kept)",
            "invoices"),
        new Case(
            "",
            "ALTER TABLE invoices ADD note text",
            "UPDATE invoices SET note = 'a'",
            "invoices WHERE note = 'a'"),
        new Case("", "CREATE TABLE notes (id int)", "INSERT INTO notes VALUES (1)", "notes"),
        new Case(
            "",
            "CREATE TABLE notes (id int)",
            "INSERT INTO archive SELECT 1 FROM pg_tables WHERE tablename = 'notes'",
            "archive"));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void readerOfTheRowsHasTheSchema(Case testCase) {
    client.query(testCase.setup);
    commitWithoutPublication(testCase.change);

    otherClient.query(testCase.statement);

    assertThat(countRows(testCase.source)).isOne();
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void waiterForARowLockHasTheSchema(Case testCase) {
    otherClient.query("INSERT INTO versions VALUES (1)");
    client.query(testCase.setup);
    client.query("BEGIN; SELECT FROM versions FOR UPDATE;" + testCase.change);
    Promise<SqlResult> waiter =
        otherClient.execute("SELECT FROM versions FOR UPDATE;" + testCase.statement);
    simulation.runFor(500);
    client.query("COMMIT");

    simulation.await(waiter).requireSuccess();
    assertThat(countRows(testCase.source)).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE invoices ADD note text DEFAULT 'a'",
        "CREATE INDEX ON invoices (amount); ALTER TABLE invoices ADD CHECK (amount > 0), ALTER amount SET NOT NULL",
        "CREATE INDEX ON invoices (project_id); CREATE TABLE notes (id int REFERENCES invoices)"
      })
  void extendedTableStaysAvailableUntilThePublication(String change) {
    commitWithoutPublication(change);

    otherClient.query("SET lock_timeout = '100ms';" + INSERT);

    assertThat(otherClient.query("SELECT state FROM kindb.schema_changes"))
        .contains(List.of("staged"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        INSERT,
        "UPDATE invoices SET amount = 3",
        "DELETE FROM invoices",
        "SELECT FROM invoices FOR UPDATE",
        DELETE
      })
  void openTransactionSurvivesTheLockOfARedefinedTable(String write) {
    SimulatedConnection writer = cluster.connect((gatewayIndex + 2) % NODE_COUNT);
    writer.query("BEGIN; " + write);
    commitWithoutPublication("ALTER TABLE invoices ALTER amount SET DEFAULT 2");

    assertThat(writer.awaitResult("SELECT FROM archive; COMMIT").error()).isNull();
    otherClient.query("SELECT FROM invoices");
  }

  @Test
  void deleteThatBeginsDuringTheLockSurvivesThePublication() {
    client.query("INSERT INTO workspaces VALUES (2)");
    commitWithoutPublication("ALTER TABLE invoices ALTER amount SET DEFAULT 2");
    otherClient.query("BEGIN; DELETE FROM workspaces WHERE id = 2");
    simulation.runFor(10_000);

    assertThat(otherClient.awaitResult("COMMIT").error()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", ADD note text"})
  void commitThatWaitsForAPartitionLocksNothing(String publishedAddition) {
    client.query(
        "BEGIN; INSERT INTO versions VALUES (1); ALTER TABLE invoices ALTER amount SET DEFAULT 2"
            + publishedAddition);
    simulation.setCallDelay(
        call ->
            call instanceof PartitionRequest.Envelope envelope
                    && envelope.request() instanceof PartitionRequest.AdvanceFence
                ? 3_000
                : 0);
    Promise<SqlResult> commit = client.execute("COMMIT");
    simulation.runFor(1_000);

    otherClient.query("SET lock_timeout = '100ms'; SELECT FROM pg_tables;" + INSERT);

    simulation.setCallDelay(_ -> 0);
    simulation.await(commit).requireSuccess();
  }

  /**
   * Crashes the gateway once it has sent its commit, and returns when another session has read the
   * block's row. The metadata leader publishes the block only after its timeout.
   */
  private void commitWithoutPublication(String change) {
    client.query("BEGIN; %s; INSERT INTO versions VALUES (1)".formatted(change));
    simulation.runFor(500);
    boolean[] isSent = {false};
    int versionsId = cluster.getLatestSchema().findTable("versions").getId();
    cluster.addEffectListener(effect -> isSent[0] |= writesTable(effect, versionsId));
    client.execute("COMMIT");
    simulation.runUntil(() -> isSent[0]);
    cluster.crashNode(gatewayIndex);
    assertThat(countRows("versions WHERE id = 1")).isOne();
  }

  /** The commit of a backfill first stores a claim, in a transaction of its own. */
  private static boolean writesTable(Effect effect, int tableId) {
    List<Write> writes =
        switch (effect) {
          case Effect.Prepare prepare -> prepare.content().readMutation().writes();
          case Effect.Commit commit -> commit.mutation().writes();
          default -> List.of();
        };
    return writes.stream().anyMatch(write -> Keys.getRelationId(write.key()) == tableId);
  }

  private int findNodeWithoutLeadership() {
    var leaderIds = cluster.connect(0).query("SELECT leader_node_id FROM kindb.partitions");
    return IntStream.range(0, NODE_COUNT)
        .filter(index -> !cluster.listMetadataLeaders().contains(index))
        .filter(index -> !leaderIds.contains(List.of((long) cluster.getNodeId(index))))
        .findFirst()
        .orElseThrow();
  }

  private int countRows(String source) {
    return otherClient.query("SELECT FROM " + source).size();
  }
}
