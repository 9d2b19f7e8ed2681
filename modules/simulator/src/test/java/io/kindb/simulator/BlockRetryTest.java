package io.kindb.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.simulator.cluster.SqlResult;
import org.junit.jupiter.api.Test;

/** A statement of a block whose buffered change is outdated, so that no retry can succeed. */
class BlockRetryTest extends TwoClientTestBase {
  @Test
  void conflictIsReportedWithoutRetryingUntilTheTimeout() {
    client.query("CREATE TABLE tasks (id int PRIMARY KEY)");
    client.query("BEGIN; INSERT INTO tasks VALUES (1); DELETE FROM tasks WHERE id = 1");
    otherClient.query("INSERT INTO tasks VALUES (1)");

    long startMillis = simulation.getNowMillis();
    SqlResult insert = client.awaitResult("INSERT INTO tasks VALUES (1) ON CONFLICT DO NOTHING");

    assertThat(insert.getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(simulation.getNowMillis() - startMillis).isLessThan(1_000);
  }
}
