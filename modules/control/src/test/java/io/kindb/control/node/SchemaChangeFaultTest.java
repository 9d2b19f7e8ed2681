package io.kindb.control.node;

import static io.kindb.catalog.ReferentialAction.CASCADE;
import static io.kindb.catalog.ReferentialAction.RESTRICT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Index;
import io.kindb.catalog.SqlState;
import io.kindb.replication.Replica;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.runtime.NetworkConditions;
import io.kindb.transaction.IsolationLevel;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.Transaction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaChangeFaultTest {
  private static final int PARENT_COUNT = 20;
  private static final int CHILD_COUNT = 1_500;

  /**
   * The versions of a successful job are 1 to 5; those of a failing one, 1 to 3 and then 3 back.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void jobSurvivesACrashOfTheMetadataLeaderInEveryState(int versionCount) {
    for (boolean valid : new boolean[] {true, false}) {
      for (int delayMillis : new int[] {0, 12}) {
        TestCluster cluster = createCluster(100L * versionCount + delayMillis, 4);
        if (!valid) {
          cluster.await(cluster.selectServingNode().insertRow("t", -1L, -7L));
        }
        var workload = new Workload(cluster, PARENT_COUNT, CHILD_COUNT);
        TestNode leader = cluster.findLeader(Replica.METADATA_GROUP_ID);
        long version = leader.schemas.getLatestVersion() + versionCount;
        Promise<Unit> change =
            cluster
                .nodes
                .getLast()
                .changeSchema(editor -> editor.addForeignKey("k", "t.a", "p.id", CASCADE));
        cluster.simulation.runUntil(
            () -> change.isDone() || leader.schemas.getLatestVersion() >= version);
        cluster.simulation.runFor(delayMillis);
        leader.machine.crash();

        if (valid) {
          cluster.await(change);
        } else {
          assertThat(cluster.awaitError(change).getSqlState())
              .isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
        }
        assertThat(cluster.getSchema().getCatalog().foreignKeys()).hasSize(valid ? 1 : 0);
        cluster.restartNode(leader);
        workload.stopAndVerify();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void backfillSurvivesMovesAndCrashesOnAnUnreliableNetwork(long seed) {
    TestCluster cluster = createCluster(seed, 4);
    var workload = new Workload(cluster, PARENT_COUNT, CHILD_COUNT);
    cluster.addNode();
    cluster.simulation.runFor(1_200);
    cluster.simulation.getNetwork().setConditions(NetworkConditions.UNRELIABLE);
    TestNode submitter = cluster.nodes.get(3);
    long backfillVersion = submitter.schemas.getLatestVersion() + 2;
    Promise<Unit> change =
        submitter.changeSchema(
            editor ->
                editor
                    .addIndex("t", "u", Index.Kind.UNIQUE, "b")
                    .addForeignKey("k", "t.a", "p.id", CASCADE));
    cluster.simulation.runUntil(() -> submitter.schemas.getLatestVersion() >= backfillVersion);
    cluster.simulation.runFor(cluster.simulation.getRandom().nextInt(200));
    TestNode crashed = cluster.nodes.get((int) (seed % 3));
    crashed.machine.crash();
    cluster.simulation.runFor(2_000);
    cluster.restartNode(crashed);
    cluster.await(change);
    cluster.simulation.getNetwork().setConditions(NetworkConditions.RELIABLE);
    workload.stopAndVerify();
  }

  @Test
  void deadNodeAndIdleTransactionDoNotBlockAChange() {
    TestCluster cluster = createCluster(1, 4);
    TestNode node = cluster.nodes.getFirst();
    Transaction transaction = node.database.beginTransaction(IsolationLevel.READ_COMMITTED);
    cluster.await(
        transaction.executeStatement(
            TestNode.createSettings(0),
            access -> {
              access
                  .getWrites()
                  .insertRow(access.getSchema().findTable("t"), new Object[] {-1L, -7L, null});
              return Promise.done();
            }));
    cluster.nodes.getLast().machine.pause();

    cluster.await(node.changeSchema(editor -> editor.addForeignKey("k", "t.a", "p.id", RESTRICT)));
    assertThat(cluster.awaitError(transaction.commit(TestNode.createSettings(0))).getSqlState())
        .isIn(SqlState.SERIALIZATION_FAILURE, SqlState.FOREIGN_KEY_VIOLATION);
    cluster.nodes.getLast().machine.resume();
    cluster.assertConsistent();
  }

  /** The stale node has missed the versions because it was paused, cut off, or not yet started. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void noNodeUsesTheOldRuleOnceAChangeIsAcknowledged(long seed) {
    TestCluster cluster = createCluster(seed, 5);
    cluster.changeSchema(editor -> editor.addForeignKey("k", "t.a", "p.id", CASCADE));
    cluster.simulation.runFor(1_000);
    TestNode submitter = cluster.nodes.getFirst();
    TestNode stale = cluster.nodes.getLast();
    switch ((int) (seed % 3)) {
      case 0 -> stale.machine.pause();
      case 1 -> cluster.simulation.getNetwork().isolate(stale.machine);
      default -> stale.machine.crash();
    }
    cluster.await(
        submitter.changeSchema(
            editor -> editor.dropForeignKey("k").addForeignKey("k", "t.a", "p.id", RESTRICT)));
    cluster.await(submitter.changeSchema(editor -> editor.createTable("n", "id")));
    cluster.simulation.getNetwork().heal();
    TestNode metadataLeader = cluster.findLeader(Replica.METADATA_GROUP_ID);
    // The block withholds the catalog. The key's partition has another leader, which can answer.
    long key = cluster.findKey(partitionId -> !metadataLeader.isLeader(partitionId));
    cluster.simulation.getNetwork().block(metadataLeader.machine, stale.machine);
    if (seed % 3 == 0) {
      stale.machine.resume();
    } else if (seed % 3 == 2) {
      stale = cluster.restartNode(stale);
      cluster.waitUntilReady();
    }

    Promise<Boolean> delete = stale.deleteRow("p", key);
    Promise<Unit> insert = stale.insertRow("n", key);
    assertThat(cluster.awaitError(delete).getSqlState())
        .isIn(SqlState.FOREIGN_KEY_VIOLATION, SqlState.SERIALIZATION_FAILURE);
    cluster.await(insert);
    cluster.simulation.getNetwork().heal();
    assertThat(cluster.readRows("t")).hasSize(CHILD_COUNT);
  }

  @Test
  void nodeThatCannotCatchUpRefusesRetryably() {
    TestCluster cluster = createCluster(1, 4);
    TestNode stale = cluster.nodes.getLast();
    cluster.simulation.getNetwork().isolate(stale.machine);
    cluster.await(cluster.nodes.getFirst().changeSchema(editor -> editor.createTable("n", "id")));
    assertThat(cluster.awaitError(stale.readRows("n")).getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    StatementSettings settings = TestNode.createSettings(cluster.getSchema().getVersion());
    assertThat(
            cluster
                .awaitError(
                    stale.database.executeAutocommit(
                        settings, access -> Promise.of(access.getSchema())))
                .getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void versionSpreadsBetweenPeersWhileTheMetadataGroupIsDown() {
    TestCluster cluster = createCluster(1, 6);
    TestNode stale = cluster.nodes.getLast();
    cluster.simulation.getNetwork().isolate(stale.machine);
    cluster.await(cluster.nodes.get(4).changeSchema(editor -> editor.createTable("n", "id")));
    cluster.nodes.subList(0, 3).forEach(node -> node.machine.crash());
    cluster.simulation.getNetwork().heal();
    cluster.simulation.runFor(30_000);
    assertThat(stale.schemas.findLatestSchema().findTable("n")).isNotNull();
  }

  private static TestCluster createCluster(long seed, int nodeCount) {
    TestCluster cluster = TestCluster.createInitialized(seed, nodeCount, 6);
    cluster.createParentsAndChildren(PARENT_COUNT, CHILD_COUNT);
    return cluster;
  }
}
