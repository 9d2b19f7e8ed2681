package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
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
}
