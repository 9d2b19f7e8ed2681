package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** The reads of a delete's probe grow with the number of descendants, not of paths to them. */
class ProbePathCountTest extends TwoSessionTestBase {

  @Test
  void doesNotFollowEveryPathThroughAChainOfDiamonds() {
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

  @Test
  void readsOfASubtreeWithinTheCacheAreBounded() {
    verifyReadCount(500);
  }

  @Test
  @ExpectedFailure("a full cache is cleared, and its rows are then searched again")
  void readsOfASubtreeAboveTheCacheAreBounded() {
    verifyReadCount(2_000);
  }

  /** Deletes above 24 tables of {@code rowCount} rows, with at most 20 reads for each row. */
  private void verifyReadCount(int rowCount) {
    client.executeQuery("CREATE TABLE t0 (id int PRIMARY KEY)");
    client.executeQuery("INSERT INTO t0 SELECT generate_series(0, %d)".formatted(rowCount - 1));
    for (int depth = 1; depth <= 24; depth++) {
      client.executeQuery(
          """
          CREATE TABLE t%1$d (id int PRIMARY KEY, a int REFERENCES t%2$d ON DELETE CASCADE,
            b int REFERENCES t%2$d ON DELETE CASCADE);
          INSERT INTO t%1$d SELECT g, g, (g * 7 + %1$d * 131) %% %3$d
            FROM generate_series(0, %3$d - 1) g
          """
              .formatted(depth, depth - 1, rowCount));
    }
    client.executeQuery(
        "CREATE TABLE holds (id int PRIMARY KEY, a int REFERENCES t24 ON DELETE RESTRICT)");
    int maxReadCount = 20 * 24 * rowCount;
    var counter = new ReadCounter(simulation);

    Promise<Unit> result = client.session.executeQuery("BEGIN; DELETE FROM t0 WHERE id < 100");
    simulation.runUntil(() -> result.isDone() || counter.getReadCount() > maxReadCount);

    assertThat(counter.getReadCount()).isBetween(rowCount, maxReadCount);
    assertThat(client.commandTags).endsWith("DELETE 100");
  }
}
