package io.kindb.transaction;

import static io.kindb.catalog.ReferentialAction.CASCADE;
import static io.kindb.catalog.ReferentialAction.RESTRICT;
import static io.kindb.catalog.SqlState.FOREIGN_KEY_VIOLATION;
import static io.kindb.catalog.SqlState.SERIALIZATION_FAILURE;
import static io.kindb.transaction.Statements.deleteRow;
import static io.kindb.transaction.Statements.insertRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Statements on a node whose catalog is stale or changing (I13, I15, I16). */
class CatalogChangeTest extends IntegrityTestBase {
  private final CatalogBuilder catalog = CatalogBuilder.createTracker();

  @BeforeEach
  void loadHold() {
    startTracker(catalog);
    client.execute(insertRow("holds", 1, 111));
    cluster.waitUntilIdle();
  }

  @Test
  void staleNodeDeletesUnderNewAction() {
    cluster.installCatalog(catalog.addForeignKey("holds", "task_id", "tasks", CASCADE));
    assertThat(client.execute(deleteRow("workspaces", 1))).isEqualTo(1);
    assertThat(selectAll("holds")).isEmpty();
  }

  @Test
  void errorFromStaleCatalogAloneIsNotReturned() {
    cluster.installCatalog(catalog.addTable("labels"));
    StatementBody<String> body =
        rows ->
            rows.getSchema().findTable("labels") == null
                ? Promise.failed(new SqlException(SqlState.UNDEFINED_TABLE, "no labels"))
                : Promise.of("found");
    assertThat(client.execute(body)).isEqualTo("found");
  }

  @Test
  void repeatableReadOnStaleNodeStartsUnderNewVersion() {
    cluster.installCatalog(catalog.addTable("labels"));
    client.transaction = client.database.beginTransaction(IsolationLevel.REPEATABLE_READ);
    assertThat(selectAll("labels")).isEmpty();
  }

  @Test
  void nodeBelowMinimumVersionRefuses() {
    client.minCatalogVersion = 2;
    client.expectError(SERIALIZATION_FAILURE, Statements.selectAll("users"));
    cluster.installCatalog(catalog);
    assertThat(selectAll("users")).hasSize(1);
  }

  @Test
  void guardedEdgeDelaysOnlyDeletesThatNeedIt() {
    cluster.installCatalog(
        catalog.addForeignKey(
            "holds",
            "task_id",
            "tasks",
            CASCADE,
            options -> options.state = ForeignKey.State.GUARDED));
    assertThat(client.execute(deleteRow("workspaces", 2))).isEqualTo(1);
    client.expectError(SERIALIZATION_FAILURE, deleteRow("workspaces", 1));
    Promise<Integer> delete = client.start(deleteRow("workspaces", 1));
    cluster.simulation.runFor(1_000);
    cluster.installCatalog(catalog.addForeignKey("holds", "task_id", "tasks", RESTRICT));
    client.awaitError(FOREIGN_KEY_VIOLATION, delete);
  }

  @Test
  void deleteWaitsWhileReachableActionChanges() {
    cluster.installCatalog(
        catalog.addForeignKey(
            "holds",
            "task_id",
            "tasks",
            CASCADE,
            options -> options.previousBehavior = DeleteBehavior.RESTRICT));
    Promise<Integer> delete = client.start(deleteRow("workspaces", 1));
    assertThat(otherClient.execute(deleteRow("users", 7))).isEqualTo(1);
    cluster.simulation.runFor(1_000);
    assertThat(delete.isDone()).isFalse();
    cluster.installCatalog(catalog.addForeignKey("holds", "task_id", "tasks", CASCADE));
    assertThat(await(delete)).isEqualTo(1);
  }

  @Test
  void insertWaitsForCascadeOfPreviousAction() {
    client.execute(deleteRow("holds", 1));
    deleteWithoutCascade("projects", 11);
    cluster.publishCatalog(
        catalog.addForeignKey(
            "tasks",
            "project_id",
            "projects",
            RESTRICT,
            options -> options.previousBehavior = DeleteBehavior.CASCADE));
    Promise<Integer> insert = client.start(insertRow("tasks", 111, 21));
    releaseCascadeFor(insert);
    assertThat(await(insert)).isEqualTo(1);
  }

  @Test
  void bufferedDeleteFailsOnlyIfForeignKeyBelowItChanges() {
    client.begin();
    client.execute(deleteRow("workspaces", 2));
    otherClient.begin();
    otherClient.execute(deleteRow("users", 7));
    cluster.installCatalog(
        catalog.addForeignKey("projects", "workspace_id", "workspaces", RESTRICT));
    client.awaitError(SERIALIZATION_FAILURE, client.startCommit());
    otherClient.commit();
    assertThat(selectAll("users")).isEmpty();
  }

  @Test
  void bufferedDeleteFailsIfDistantForeignKeyChanges() {
    client.begin();
    client.execute(deleteRow("workspaces", 2));
    cluster.installCatalog(catalog.addForeignKey("holds", "task_id", "tasks", CASCADE));
    client.awaitError(SERIALIZATION_FAILURE, client.startCommit());
  }

  @Test
  void openTransactionMaintainsIndexThatIsAddedMeanwhile() {
    client.begin();
    client.execute(Statements.setColumn("workspaces", 1, "counter", 5));
    client.execute(Statements.setColumn("workspaces", 2, "counter", 6));
    client.execute(insertRow("workspaces", 3, 7));
    cluster.installCatalog(
        catalog.addIndex("workspaces", "counter", Index.Kind.SECONDARY, ElementState.PUBLIC));
    client.commit();
    assertThat(selectAll("workspaces")).hasSize(3);
    assertThat(client.audit().findings()).isEmpty();
  }
}
