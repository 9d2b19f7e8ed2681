package io.kindb.transaction;

import static io.kindb.catalog.SqlState.SERIALIZATION_FAILURE;
import static io.kindb.transaction.Statements.insertRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteMemoryTest extends IntegrityTestBase {
  private static final int BATCH_COUNT = 10;
  private static final int BATCH_SIZE = 100;

  @Test
  void loadsThatDoNotFitTogetherTakeTurns() {
    Database database = startWithSmallBudget();
    List<Promise<Unit>> loads =
        IntStream.range(0, 8)
            .mapToObj(index -> database.executeAutocommit(client.getSettings(), createLoad(index)))
            .toList();
    await(Promise.all(loads));
    assertThat(selectAll("users")).hasSize(8 * BATCH_COUNT * BATCH_SIZE);
  }

  @Test
  void loadFailsInTheEndIfIdleTransactionsHoldTheMemory() {
    Database database = startWithSmallBudget();
    Transaction idle = beginIdleTransaction(database, -10_000);
    beginIdleTransaction(database, -20_000);
    client.awaitError(
        SERIALIZATION_FAILURE, database.executeAutocommit(client.getSettings(), createLoad(0)));
    idle.rollback();
    await(database.executeAutocommit(client.getSettings(), createLoad(0)));
    assertThat(selectAll("users")).hasSize(BATCH_COUNT * BATCH_SIZE);
  }

  private Transaction beginIdleTransaction(Database database, int firstId) {
    Transaction idle = database.beginTransaction(IsolationLevel.READ_COMMITTED);
    await(
        idle.executeStatement(
            client.getSettings(),
            insertRows("users", 3_800, number -> new Integer[] {firstId + number})));
    return idle;
  }

  /** One transaction may hold about 4,000 rows, and the others as many together. */
  private Database startWithSmallBudget() {
    startCluster(new CatalogBuilder().addTable("users"));
    client = cluster.addClient(6 << 20);
    return client.database;
  }

  /** Inserts batches as COPY does, with a pause in which other loads proceed. */
  private StatementBody<Unit> createLoad(int loadIndex) {
    return rows -> {
      Promise<Unit> loaded = Promise.done();
      for (int batch = 0; batch < BATCH_COUNT; batch++) {
        int firstId = (loadIndex * BATCH_COUNT + batch) * BATCH_SIZE;
        loaded =
            loaded
                .then(_ -> rows.getWrites().awaitWriteMemory())
                .then(
                    _ ->
                        insertRows("users", BATCH_SIZE, number -> new Integer[] {firstId + number})
                            .run(rows))
                .then(_ -> client.gateway.loop().sleep(1));
      }
      return loaded;
    };
  }
}
