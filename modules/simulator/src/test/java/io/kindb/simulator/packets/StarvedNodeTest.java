package io.kindb.simulator.packets;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes without enough CPU time delay the clients of other zones only briefly. */
class StarvedNodeTest {
  private static final int ZONE_COUNT = 3;
  private static final int WINDOW_MILLIS = 100;
  private static final double NORMAL_P99_MILLIS = 50;

  private final SimulatedCluster cluster = SimulatedCluster.startInZones(1, 9, 270, ZONE_COUNT);
  private final MixTraffic traffic =
      new MixTraffic(
          cluster,
          new TrackerTables(cluster.connect(0), new SplittableRandom(1)),
          List.of(1, 2, 4, 5, 7, 8));

  @ParameterizedTest
  @CsvSource({"1, 60000, 1500", "3, 100000, 1300"})
  void otherClientsRecoverSoon(int starvedCount, long waitMicros, int maxRecoveryMillis) {
    cluster.getSimulation().runFor(20_000);
    traffic.run(1, 500);
    for (int index = 0; index < starvedCount; index++) {
      cluster.getMachine(index * ZONE_COUNT).setMaxCpuWaitMicros(waitMicros);
    }

    int recoveryMillis = 0;
    for (int endMillis = WINDOW_MILLIS; endMillis <= 3_000; endMillis += WINDOW_MILLIS) {
      if (traffic.run(1, WINDOW_MILLIS).computeMixPercentile(99) > NORMAL_P99_MILLIS) {
        recoveryMillis = endMillis;
      }
    }

    assertThat(recoveryMillis).isBetween(WINDOW_MILLIS, maxRecoveryMillis);
  }
}
