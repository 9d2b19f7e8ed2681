package io.kindb.replication.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HealthMonitorTest {
  @ParameterizedTest
  @CsvSource({"4,1,3", "4,2,3", "2,2,2", "1,1,1"})
  void delaysOnMostLinksDegradeTheNode(int linkCount, int slowCount, int suspectCount) {
    assertThat(HealthMonitor.isCauseOfDelays(linkCount, slowCount, suspectCount)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"4,0,4", "4,2,2", "3,1,2", "2,1,2", "1,0,1", "0,0,0", "12,1,12"})
  void lossyPeersAndSingleLossesDoNotDegradeTheNode(
      int linkCount, int slowCount, int suspectCount) {
    assertThat(HealthMonitor.isCauseOfDelays(linkCount, slowCount, suspectCount)).isFalse();
  }
}
