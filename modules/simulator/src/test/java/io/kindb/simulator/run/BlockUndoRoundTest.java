package io.kindb.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs more rounds than a seed with faults has time for. */
class BlockUndoRoundTest {
  private static final int ROUND_COUNT = 50;

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("undo.seedCount", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void undoOfARandomBlockRestoresOrReportsEachChange(int seed) {
    SimulatedCluster cluster = SimulatedCluster.start(seed, 3, 8);
    var client = new Client(cluster);
    var statistics = new RunStatistics();
    for (int number = 0; number < ROUND_COUNT; number++) {
      var round =
          new BlockUndoRound(client, cluster.getSimulation().getRandom(), statistics, number);
      cluster.getSimulation().await(client.reconnect().then(_ -> round.run()));
    }

    assertThat(statistics.getCount("undo: block compared with its model"))
        .isGreaterThan(ROUND_COUNT / 2);
  }
}
