package io.kindb.transaction;

import static io.kindb.transaction.Statements.insertRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.Promise;
import java.util.List;
import org.junit.jupiter.api.AfterEach;

/** A cluster with two sessions. Every test must leave a database that passes the audit. */
abstract class IntegrityTestBase {
  TestCluster cluster;
  TestClient client;
  TestClient otherClient;

  void startCluster(CatalogBuilder catalog) {
    cluster = new TestCluster(catalog);
    client = cluster.addClient();
    otherClient = cluster.addClient();
  }

  /** Starts the tracker with workspaces 1 and 2, their projects 11 and 21, and task 111. */
  void startTracker(CatalogBuilder catalog) {
    startCluster(catalog);
    client.execute(insertRow("workspaces", 1, 0));
    client.execute(insertRow("workspaces", 2, 0));
    client.execute(insertRow("users", 7));
    client.execute(insertRow("projects", 11, 1));
    client.execute(insertRow("projects", 21, 2));
    client.execute(insertRow("tasks", 111, 11, 7));
    cluster.waitUntilIdle();
    client.gate.takeRequestNames();
  }

  void startTracker() {
    startTracker(CatalogBuilder.createTracker());
  }

  /** Commits a delete whose cascade makes no progress until the cascade gate is released. */
  void deleteWithoutCascade(String tableName, int id) {
    cluster.cascadeGate.holdRequests(PartitionRequest.ApplySteps.class::isInstance);
    TestClient deleter = cluster.addClient();
    deleter.cascadeWaitMillis = 0;
    assertThat(deleter.execute(Statements.deleteRow(tableName, id))).isEqualTo(1);
  }

  /** Checks that {@code result} waits for the held cascade, and then lets that cascade run. */
  void releaseCascadeFor(Promise<?> result) {
    cluster.simulation.runFor(1_000);
    assertThat(result.isDone()).as("done before the cascade").isFalse();
    cluster.cascadeGate.releaseRequests();
  }

  /**
   * Checks that the locks of the client's block delay {@code write}. Then it makes the block lose
   * them, so that the write commits between two of the block's statements.
   */
  void overtakeBlock(StatementBody<?> write) {
    Promise<?> result = otherClient.start(write);
    cluster.simulation.runFor(1_000);
    assertThat(result.isDone()).as("done despite the block's locks").isFalse();
    client.gate.disownLocks();
    await(result);
  }

  /**
   * Checks that the block fails with SQLSTATE 40001, at one of {@code statements} or at its commit.
   */
  void assertBlockFails(StatementBody<?>... statements) {
    Promise<?> executed = Promise.done();
    for (StatementBody<?> statement : statements) {
      executed = executed.then(_ -> client.start(statement));
    }
    client.awaitError(SqlState.SERIALIZATION_FAILURE, executed.then(_ -> client.startCommit()));
    if (client.transaction != null) {
      client.transaction.rollback();
      client.transaction = null;
    }
  }

  <T> T await(Promise<T> result) {
    return cluster.simulation.await(result);
  }

  List<String> selectAll(String tableName) {
    return client.execute(Statements.selectAll(tableName));
  }

  @AfterEach
  void checkAudit() {
    cluster.cascadeGate.releaseRequests();
    cluster.waitUntilIdle();
    assertThat(cluster.addClient().audit().findings()).isEmpty();
  }
}
