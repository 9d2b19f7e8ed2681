package io.kindb.transaction;

import static io.kindb.catalog.ReferentialAction.CASCADE;
import static io.kindb.catalog.ReferentialAction.NO_ACTION;
import static io.kindb.catalog.SqlState.FOREIGN_KEY_VIOLATION;
import static io.kindb.catalog.SqlState.UNIQUE_VIOLATION;
import static io.kindb.transaction.Statements.deleteRow;
import static io.kindb.transaction.Statements.insertRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.Promise;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits that fall between a check's read of a UNIQUE entry and its read of the entry's row. */
class UniqueKeyRaceTest extends IntegrityTestBase {
  private static final int CODE = 100;

  @BeforeEach
  void insertParent() {
    startCluster(CatalogBuilder.createUniqueKeyReference(CASCADE, NO_ACTION));
    client.execute(insertRow("parents", 1, CODE));
    cluster.waitUntilIdle();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void referenceFindsReplacedParent(int newParentId) {
    client.begin();
    Promise<Integer> insert = startUntilRowRead(insertRow("children", 5, CODE));
    replaceParent(newParentId);
    client.gate.releaseRequests();
    assertThat(await(insert)).isEqualTo(1);
    client.commit();
    assertThat(selectAll("children")).containsExactly("[5, 100]");
  }

  @Test
  void referenceToDeletedParentIsRefused() {
    Promise<Integer> insert = startUntilRowRead(insertRow("children", 5, CODE));
    otherClient.execute(deleteRow("parents", 1));
    client.gate.releaseRequests();
    client.awaitError(FOREIGN_KEY_VIOLATION, insert);
  }

  @Test
  void statementFindsReplacedDuplicate() {
    Promise<Integer> insert = startUntilRowRead(insertRow("parents", 3, CODE));
    replaceParent(2);
    client.gate.releaseRequests();
    client.awaitError(UNIQUE_VIOLATION, insert);
  }

  /** Starts {@code body}, and holds back the read of a row that follows its scan of entries. */
  private Promise<Integer> startUntilRowRead(StatementBody<Integer> body) {
    boolean[] scanned = {false};
    client.gate.holdRequests(
        request -> {
          scanned[0] |= request instanceof PartitionRequest.ScanEntries;
          return scanned[0] && request instanceof PartitionRequest.GetRows;
        });
    Promise<Integer> result = client.start(body);
    cluster.simulation.runUntil(client.gate::hasHeldRequests);
    return result;
  }

  private void replaceParent(int newParentId) {
    otherClient.begin();
    otherClient.execute(deleteRow("parents", 1));
    otherClient.execute(insertRow("parents", newParentId, CODE));
    otherClient.commit();
  }
}
