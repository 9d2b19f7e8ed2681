package io.kindb.simulator.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import org.junit.jupiter.api.Test;

class LeaderLockMemoryTest {
  private static final String LOCK_ALL =
      "BEGIN; SELECT count(*) FROM (SELECT id FROM tasks FOR SHARE) locked";

  @Test
  void partitionRefusesLargeTransactionsOnceOtherNodesFillItsLockTable() {
    SimulatedCluster cluster = SimulatedCluster.start(1, 3, 1);
    cluster.waitUntilLatestVersionIsActive();
    SimulatedConnection first = cluster.connect(0);
    first.query("CREATE TABLE tasks (id int PRIMARY KEY)");
    first.query("INSERT INTO tasks SELECT generate_series(1, 30000)");
    first.query("INSERT INTO tasks SELECT generate_series(30001, 60000)");
    first.query(LOCK_ALL);
    cluster.connect(1).query(LOCK_ALL);
    SimulatedConnection third = cluster.connect(2);

    assertThat(third.awaitResult(LOCK_ALL).getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE);

    cluster.connect(2).query("BEGIN; INSERT INTO tasks VALUES (0); COMMIT");
    first.query("COMMIT");
    third.query("ROLLBACK");
    third.query(LOCK_ALL);
  }
}
