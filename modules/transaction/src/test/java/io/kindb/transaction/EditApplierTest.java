package io.kindb.transaction;

import static io.kindb.catalog.SqlState.UNIQUE_VIOLATION;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Index;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.bulk.RowEdit;
import io.kindb.transaction.database.ClusterDatabase;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Successive batches of an import that use the same UNIQUE value. */
class EditApplierTest extends IntegrityTestBase {
  private static final String TOKEN = "import/test";

  @BeforeEach
  void insertUser() {
    startCluster(
        new CatalogBuilder()
            .addTable("users", "code")
            .addIndex("users", "code", Index.Kind.UNIQUE)
            .lockDatabase(TOKEN));
    await(applyEdit(client, null, new Object[] {1L, 100L}));
    cluster.waitUntilIdle();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reusesAValueWhoseRemovalIsCommittedButNotApplied(boolean deletesRow) {
    otherClient.gate.holdRequests(PartitionRequest.Resolve.class::isInstance);
    await(
        applyEdit(otherClient, new Object[] {1L, null}, deletesRow ? null : new Object[] {1L, 7L}));
    assertThat(otherClient.gate.hasHeldRequests()).isTrue();

    Promise<Unit> insert = applyEdit(client, null, new Object[] {2L, 100L});
    cluster.simulation.runFor(100);
    otherClient.gate.releaseRequests();

    await(insert);
    assertThat(selectAll("users")).contains("[2, 100]").hasSize(deletesRow ? 1 : 2);
  }

  @Test
  void refusesAValueThatAnotherRowHas() {
    client.awaitError(UNIQUE_VIOLATION, applyEdit(client, null, new Object[] {2L, 100L}));

    assertThat(selectAll("users")).containsExactly("[1, 100]");
  }

  private Promise<Unit> applyEdit(TestClient sender, Object[] oldValues, Object[] newValues) {
    var edit =
        new RowEdit(cluster.getSchema().findTable("users"), List.of(0), oldValues, newValues);
    return ((ClusterDatabase) sender.database)
        .createEditApplier(TOKEN)
        .applyEdits(List.of(edit), Long.MAX_VALUE);
  }
}
