package io.kindb.simulator.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.PartitionHost;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import org.junit.jupiter.api.Test;

/** Outcomes are forgotten soon after their retention of 30 s. */
final class OutcomeRetentionTest {
  /** The retention, and two intervals of the sweep. */
  private static final long MAX_RETENTION_MILLIS = 40_000;

  private final SimulatedCluster cluster = SimulatedCluster.startWithOneLoop(1, 3, 16);

  @Test
  void forgetsOutcomesSoonAfterANarrowCommit() {
    assertThat(countOutcomesOfLaterWrites(4)).isZero();
  }

  /** The participants of a wide commit ask its primary for the vote, to learn that it forgot. */
  @Test
  void forgetsOutcomesSoonAfterAWideCommit() {
    assertThat(countOutcomesOfLaterWrites(200)).isZero();
  }

  private int countOutcomesOfLaterWrites(int firstCommitRowCount) {
    SimulatedConnection connection = cluster.connect(0);
    connection.execute("CREATE TABLE t (id int PRIMARY KEY)");
    cluster.getSimulation().runFor(60_000);
    connection.execute(
        "INSERT INTO t SELECT generate_series(1, %d)".formatted(firstCommitRowCount));
    cluster.getSimulation().runFor(20_000);
    SimulatedConnection otherConnection = cluster.connect(1);
    for (int id = 1_000; id < 1_050; id++) {
      otherConnection.execute("INSERT INTO t VALUES (%d)".formatted(id));
    }
    cluster.getSimulation().runFor(MAX_RETENTION_MILLIS);
    return cluster.listBacklogs().stream().mapToInt(PartitionHost.Backlog::outcomeCount).sum();
  }
}
