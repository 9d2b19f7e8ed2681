package io.kindb.simulator.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader that pauses after it has requested a collection for a huge transaction. */
class ExpectedPauseTest extends TwoClientTestBase {
  @ParameterizedTest
  @CsvSource({"6000, 1500, true", "6000, 3000, false", "20000, 1500, false"})
  void onlyAShortPauseSoonAfterTheRequestKeepsTheLocks(
      long delayMillis, long pauseMillis, boolean keepsLocks) {
    cluster.waitUntilLatestVersionIsActive();
    client.query("CREATE TABLE files (id int PRIMARY KEY)");
    client.query("INSERT INTO files SELECT generate_series(1, 200)");
    client.query("BEGIN");
    client.query("SELECT id FROM files FOR UPDATE");
    var machine = cluster.getMachine(1);
    machine.getProcess().getMemoryBudget().requestYoungCollection();
    simulation.runFor(delayMillis);

    machine.pause();
    simulation.runFor(pauseMillis);
    machine.resume();

    SqlResult result = client.awaitResult("COMMIT");
    assertThat(result.toString().contains("lost its row locks"))
        .as("%s", result)
        .isEqualTo(!keepsLocks);
  }
}
