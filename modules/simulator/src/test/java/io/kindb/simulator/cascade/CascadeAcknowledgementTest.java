package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.control.AdminRequest;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import io.kindb.simulator.runtime.NetworkConditions;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A delete is acknowledged when its descendants are gone, whichever cascade removes them. Each task
 * is a subtask of the preceding one, so a cascade takes a round trip for each.
 */
class CascadeAcknowledgementTest extends TwoClientTestBase {
  private static final int TASK_COUNT = 600;

  @BeforeEach
  void createTables() {
    TreeDeleteSwitch.disableTreeDeletes(simulation);
    client.query("CREATE TABLE projects (id int PRIMARY KEY)");
    client.query(
        """
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE,
          parent_id int REFERENCES tasks ON DELETE CASCADE)""");
    client.query("INSERT INTO projects SELECT generate_series(1, 9)");
    client.query(
        """
        INSERT INTO tasks SELECT n, CASE n WHEN 1 THEN 1 WHEN 50 THEN 2 END, nullif(n - 1, 0)
        FROM generate_series(1, %d) n"""
            .formatted(TASK_COUNT));
    otherClient.query("SET cascade_wait = 0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM projects WHERE id = 1",
        "DELETE FROM projects",
        "BEGIN; DELETE FROM projects WHERE id = 1; INSERT INTO projects VALUES (10); COMMIT"
      })
  void noDescendantOutlastsTheAcknowledgement(String delete) {
    awaitWholeCascade(client.execute(delete));
  }

  @ParameterizedTest
  @ValueSource(strings = {"tasks WHERE id = 50", "projects WHERE id = 2", "projects WHERE id > 1"})
  void laterDeleteOfADescendantIsAwaited(String source) {
    // The later delete counts its chain, and commits, before the first cascade reaches task 50.
    simulation.setCallDelay(
        request ->
            request instanceof PartitionRequest.Envelope envelope
                    && envelope.request() instanceof PartitionRequest.ApplySteps
                ? 10
                : 0);
    Promise<SqlResult> delete = client.execute("DELETE FROM projects WHERE id = 1");
    simulation.runFor(20);
    assertThat(otherClient.awaitResult("DELETE FROM " + source).getRowCount()).isPositive();
    simulation.setCallDelay(_ -> 0);

    awaitWholeCascade(delete);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM projects WHERE id = 1",
        "BEGIN; DELETE FROM projects WHERE id = 1; SELECT * FROM tasks WHERE id = 1; COMMIT"
      })
  void earlierDeleteOfADescendantIsAwaited(String delete) {
    otherClient.query("DELETE FROM tasks WHERE id = 1");

    awaitWholeCascade(client.execute(delete));
  }

  @Test
  void overlapOfAnOverlapIsAwaited() {
    otherClient.query("DELETE FROM tasks WHERE id = 40");
    otherClient.query("DELETE FROM tasks WHERE id = 20");

    awaitWholeCascade(client.execute("DELETE FROM projects WHERE id = 1"));
  }

  @Test
  void cascadesThatOverlapEachOtherComplete() {
    client.query("UPDATE tasks SET parent_id = %d WHERE id = 1".formatted(TASK_COUNT));
    otherClient.query("DELETE FROM projects WHERE id = 2");

    awaitWholeCascade(client.execute("DELETE FROM projects WHERE id = 1"));

    simulation.runFor(1_000);
    assertThat(countRows("kindb.cascades")).isZero();
  }

  /**
   * The first delete reaches task 2 directly, before it arrives there through task 1. It has then
   * nothing to do at task 1, which is the only way from the label to the other tasks.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM projects WHERE id = 1",
        "DELETE FROM tasks WHERE id <= 2",
        "BEGIN; DELETE FROM tasks WHERE id = 2; COMMIT; DELETE FROM projects WHERE id = 1"
      })
  void rowsBelowAFinishedRowOfAnotherDeleteAreAwaited(String firstDelete) {
    client.query("CREATE TABLE labels (id int PRIMARY KEY)");
    client.query("ALTER TABLE tasks ADD label_id int REFERENCES labels ON DELETE CASCADE");
    client.query("INSERT INTO labels VALUES (1)");
    client.query("UPDATE tasks SET label_id = 1 WHERE id = 1");
    client.query("UPDATE tasks SET project_id = 1 WHERE id = 2");
    otherClient.query(firstDelete);
    simulation.runFor(800);
    assertThat(countRows("tasks")).isPositive();

    awaitWholeCascade(client.execute("DELETE FROM labels"));
  }

  @Test
  void deleteOfARowWithChangedKeysLeavesNoCascadeBelowIt() {
    otherClient.query(
        "BEGIN; UPDATE tasks SET parent_id = 1 WHERE id = 1; DELETE FROM tasks WHERE id = 1; COMMIT");

    awaitWholeCascade(client.execute("DELETE FROM projects WHERE id = 1"));
  }

  /** The two foreign keys share their entries, so neither cascade may remove one too early. */
  @Test
  void entryThatTwoParentsShareLeadsBothToTheDescendants() {
    client.query("CREATE TABLE budgets (id int PRIMARY KEY)");
    client.query("INSERT INTO budgets VALUES (1), (2)");
    client.query(
        "ALTER TABLE tasks ADD FOREIGN KEY (project_id) REFERENCES budgets ON DELETE CASCADE");
    otherClient.query("DELETE FROM tasks WHERE id = 1");
    otherClient.query("DELETE FROM projects WHERE id = 1");
    simulation.runFor(500);
    assertThat(countRows("tasks")).isPositive();

    awaitWholeCascade(client.execute("DELETE FROM budgets WHERE id = 1"));
  }

  @Test
  void overlapOfSeveralRootsIsAwaitedOnlyInTheirPartitions() {
    var askedPartitionIds = new TreeSet<Integer>();
    simulation.addCallObserver(
        (_, _, request, _) -> {
          if (request instanceof PartitionRequest.Envelope envelope
              && envelope.request() instanceof PartitionRequest.AwaitSteps) {
            askedPartitionIds.add(envelope.partitionId());
          }
        });

    awaitWholeCascade(client.execute("DELETE FROM tasks WHERE id IN (1, 2)"));

    client.query("INSERT INTO tasks VALUES (1)");
    assertThat(askedPartitionIds).hasSize(2);
  }

  @Test
  void keyOfTheRootIsFreeOnlyAfterItsOverlap() {
    otherClient.query("DELETE FROM tasks WHERE id = 5");
    otherClient.query("DELETE FROM projects WHERE id = 1");

    awaitWholeCascade(client.execute("INSERT INTO projects VALUES (1)"));
  }

  /** The client is on each of the other nodes in turn, so some case loses the root's leader. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void overlapIsAwaitedAcrossAFailover(int crashedIndex) {
    SimulatedConnection survivor = cluster.connect((crashedIndex + 1) % 3);
    otherClient.query("DELETE FROM tasks WHERE id = 5");
    Promise<SqlResult> delete = survivor.execute("DELETE FROM projects WHERE id = 1");
    simulation.runFor(300);
    assertThat(delete.isDone()).isFalse();

    cluster.crashNode(crashedIndex);

    assertThat(simulation.await(delete).requireSuccess().notices()).isEmpty();
    assertThat(cluster.connect((crashedIndex + 2) % 3).query("SELECT id FROM tasks")).isEmpty();
  }

  @Test
  void noDescendantOutlastsTheAcknowledgementWhilePartitionsMove() {
    int newIndex = cluster.addNode();
    cluster.waitUntilReady();
    simulation.getNetwork().setConditions(new NetworkConditions(10_000, 10_000, 0, 0, 0, 0));
    long initialCount = countReplicas(newIndex);
    otherClient.query("DELETE FROM tasks WHERE id = 100");

    awaitWholeCascade(client.execute("DELETE FROM projects WHERE id = 1"));

    assertThat(countReplicas(newIndex)).isGreaterThan(initialCount);
  }

  @Test
  void clusterSettingIsTheDefaultOfNewSessions() {
    assertThat(showCascadeWait(client)).isEqualTo("-1");
    simulation.await(cluster.callAdmin(new AdminRequest.Configure(null, null, null, 20, null)));
    simulation.runFor(5_000);
    SimulatedConnection newClient = cluster.connect(2);

    assertThat(showCascadeWait(client)).isEqualTo("-1");
    assertThat(newClient.awaitResult("DELETE FROM projects WHERE id = 1").notices()).hasSize(1);
    newClient.query("SET cascade_wait = '5s'");
    assertThat(showCascadeWait(newClient)).isEqualTo("5s");
    newClient.query("RESET cascade_wait");
    assertThat(showCascadeWait(newClient)).isEqualTo("20ms");

    simulation.await(cluster.callAdmin(new AdminRequest.Configure(null, null, null, -1, null)));
    simulation.runFor(5_000);
    assertThat(showCascadeWait(cluster.connect(2))).isEqualTo("-1");
  }

  @Test
  void defaultWaitHasNoLimit() {
    simulation.getNetwork().setConditions(new NetworkConditions(50_000, 50_000, 0, 0, 0, 0));
    Promise<SqlResult> delete = client.execute("DELETE FROM projects WHERE id = 1");

    assertThat(simulation.tryRunUntil(delete::isDone, 65_000)).isFalse();
    simulation.runUntil(delete::isDone, 300_000);
    awaitWholeCascade(delete);
  }

  @Test
  void statementTimeoutEndsTheWaitDuringAnOutage() {
    client.query("SET statement_timeout = '2s'");
    Promise<SqlResult> delete = client.execute("DELETE FROM projects WHERE id = 1");
    simulation.runFor(100);
    cluster.crashNode(1);
    cluster.crashNode(2);

    assertThat(simulation.tryRunUntil(delete::isDone, 4_000)).isTrue();
    assertThat(delete.getValue().requireSuccess().notices()).hasSize(1);
  }

  private long countReplicas(int nodeIndex) {
    return (Long)
        client
            .query(
                "SELECT replica_count::bigint FROM kindb.nodes WHERE node_id = "
                    + cluster.getNodeId(nodeIndex))
            .getFirst()
            .getFirst();
  }

  private static Object showCascadeWait(SimulatedConnection connection) {
    return connection.query("SHOW cascade_wait").getFirst().getFirst();
  }

  private void awaitWholeCascade(Promise<SqlResult> statement) {
    assertThat(simulation.await(statement).requireSuccess().notices()).isEmpty();
    assertThat(countRows("tasks")).isZero();
  }
}
