package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cascade.TreeDeleteSwitch;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reads of a delete's probe grow with the number of descendants, not of paths to them. */
class ProbePathCountTest extends TwoSessionTestBase {

  @Test
  void doesNotFollowEveryPathThroughAChainOfDiamonds() {
    TreeDeleteSwitch.disableTreeDeletes(simulation);
    client.executeQuery("CREATE TABLE t0 (id int PRIMARY KEY); INSERT INTO t0 VALUES (0)");
    for (int depth = 1; depth <= 14; depth++) {
      client.executeQuery(
          """
          CREATE TABLE t%1$d (id int PRIMARY KEY, a int REFERENCES t%2$d ON DELETE CASCADE,
            b int REFERENCES t%2$d ON DELETE CASCADE);
          INSERT INTO t%1$d VALUES (%1$d, %2$d, %2$d)
          """
              .formatted(depth, depth - 1));
    }
    client.executeQuery(
        "CREATE TABLE holds (id int PRIMARY KEY, a int REFERENCES t14 ON DELETE RESTRICT)");
    client.executeQuery("INSERT INTO holds VALUES (1, 14)");
    assertFails(SqlState.FOREIGN_KEY_VIOLATION, () -> client.executeQuery("DELETE FROM t0"));
    client.executeQuery("DELETE FROM holds");
    var counter = new ReadCounter(simulation);

    client.executeQuery("DELETE FROM t0");

    assertThat(counter.getReadCount()).isBetween(14, 1_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 2_000})
  void takesAtMost20ReadsForEachRow(int rowCount) {
    createChainOfDiamonds(client::executeQuery, rowCount);
    int maxReadCount = 20 * 24 * rowCount;
    var counter = new ReadCounter(simulation);

    Promise<Unit> result = client.session.executeQuery("BEGIN; DELETE FROM t0 WHERE id < 100");
    simulation.runUntil(() -> result.isDone() || counter.getReadCount() > maxReadCount);

    assertThat(counter.getReadCount()).isBetween(rowCount, maxReadCount);
    assertThat(client.commandTags).endsWith("DELETE 100");
  }

  @Test
  void visitedKeysAboveTheMemoryLimitFailWithoutEffect() {
    SimulatedCluster smallCluster = SimulatedCluster.start(0, 3, 6);
    SimulatedConnection loader = smallCluster.connect(0);
    createChainOfDiamonds(loader::query, 2_000);
    smallCluster.stopNode(1);
    smallCluster.getMachine(1).setMemoryBudgetBytes(8 << 20);
    smallCluster.startNode(1);
    smallCluster.waitUntilReady();

    SqlResult result = smallCluster.connect(1).awaitResult("DELETE FROM t0 WHERE id < 100");

    assertThat(result.getSqlState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    assertThat(loader.query("SELECT id FROM t0 WHERE id < 100")).hasSize(100);
  }

  /** Creates 25 tables of {@code rowCount} rows, each with two CASCADE keys to its predecessor. */
  private static void createChainOfDiamonds(Consumer<String> executor, int rowCount) {
    executor.accept("CREATE TABLE t0 (id int PRIMARY KEY)");
    executor.accept("INSERT INTO t0 SELECT generate_series(0, %d)".formatted(rowCount - 1));
    for (int depth = 1; depth <= 24; depth++) {
      executor.accept(
          """
          CREATE TABLE t%1$d (id int PRIMARY KEY, a int REFERENCES t%2$d ON DELETE CASCADE,
            b int REFERENCES t%2$d ON DELETE CASCADE);
          INSERT INTO t%1$d SELECT g, g, (g * 7 + %1$d * 131) %% %3$d
            FROM generate_series(0, %3$d - 1) g
          """
              .formatted(depth, depth - 1, rowCount));
    }
    executor.accept(
        "CREATE TABLE holds (id int PRIMARY KEY, a int REFERENCES t24 ON DELETE RESTRICT)");
  }
}
