package io.kindb.replication.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.replication.HealthView;
import io.kindb.replication.NodeHealth;
import io.kindb.replication.NodePhase;
import io.kindb.replication.ReplicaProblems;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SlowLoopDetectorTest {
  private static final long TICK_MILLIS = 100;
  private static final long FAST_DELAY_MICROS = 500;
  private static final long SLOW_DELAY_MICROS = 30_000;

  private final SlowLoopDetector detector = new SlowLoopDetector();
  private long nowMillis;

  @Test
  void recoveryTimeDoublesWhileTheProblemRecurs() {
    for (long expectedSeconds : List.of(10, 20, 40, 80, 160, 320, 320)) {
      assertThat(measureMillisUntilChange(SLOW_DELAY_MICROS)).isEqualTo(300);
      assertThat(measureMillisUntilChange(FAST_DELAY_MICROS)).isEqualTo(1_000 * expectedSeconds);
    }

    nowMillis += 30_000;
    measureMillisUntilChange(SLOW_DELAY_MICROS);
    assertThat(measureMillisUntilChange(FAST_DELAY_MICROS)).isEqualTo(10_000);
  }

  private long measureMillisUntilChange(long loopDelayMicros) {
    var view =
        new HealthView(
            1,
            createHealth(2, loopDelayMicros),
            new TreeMap<>(Map.of(2, createHealth(1, FAST_DELAY_MICROS))),
            List.of(),
            ReplicaProblems.NONE);
    long startMillis = nowMillis;
    for (boolean wasSlow = detector.isSlow(); detector.isSlow() == wasSlow; ) {
      nowMillis += TICK_MILLIS;
      detector.updateState(nowMillis, loopDelayMicros, view);
    }
    return nowMillis - startMillis;
  }

  private static NodeHealth createHealth(int peerNodeId, long loopDelayMicros) {
    return new NodeHealth(
        false,
        false,
        List.of(peerNodeId),
        false,
        NodePhase.RUNNING,
        false,
        loopDelayMicros,
        new TreeMap<>());
  }
}
