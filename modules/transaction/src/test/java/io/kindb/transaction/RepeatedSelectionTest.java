package io.kindb.transaction;

import static io.kindb.catalog.ReferentialAction.CASCADE;
import static io.kindb.transaction.Statements.insertRows;
import static io.kindb.transaction.Statements.setColumn;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.TableSchema;
import io.kindb.runtime.Promise;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A waiter that runs again under a new catalog reads its fixed snapshot without validation. */
class RepeatedSelectionTest extends IntegrityTestBase {
  /**
   * The number of rows that qualify. An increase stands for a commit below the snapshot's
   * timestamp, on a partition with a slow clock that the first attempt has not read.
   */
  private int qualifyingRowCount = 1;

  @Test
  void repeatedWaiterSkipsARowThatAppearsBelowItsSnapshot() {
    CatalogBuilder catalog = new CatalogBuilder().addTable("items", "rank");
    startCluster(catalog);
    client.execute(insertRows("items", 2, id -> new Integer[] {id, 0}));
    client.begin();
    client.execute(setColumn("items", 1, "rank", 1));
    Promise<List<Integer>> skippedIndexes = otherClient.start(this::filterTargets);
    cluster.simulation.runFor(300);
    assertThat(skippedIndexes.isDone()).as("done despite the row lock").isFalse();

    qualifyingRowCount = 2;
    cluster.installCatalog(
        catalog.addTable("labels", "item_id").addForeignKey("labels", "item_id", "items", CASCADE));
    cluster.simulation.runFor(300);
    client.commit();

    assertThat(await(skippedIndexes)).containsExactly(1);
  }

  /** Updates the first row, and yields the indexes of the rows that the target filter skips. */
  private Promise<List<Integer>> filterTargets(RowAccess access) {
    TableSchema table = access.getSchema().findTable("items");
    access.getReads().beginModification(new UnlockedReads(/* hasRelations= */ false, Set.of()));
    TargetFilter filter = access.getReads().createTargetFilter(table, /* isJoined= */ false);
    return access
        .getReads()
        .getRows(table, List.of(Statements.toValues(1), Statements.toValues(2)))
        .then(
            rows -> {
              List<Integer> skippedIndexes =
                  filter.listSkippedIndexes(
                      rows.subList(0, qualifyingRowCount), /* isComplete= */ true);
              return setColumn("items", 1, "rank", 2).run(access).map(_ -> skippedIndexes);
            });
  }
}
