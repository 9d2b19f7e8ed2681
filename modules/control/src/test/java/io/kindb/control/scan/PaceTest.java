package io.kindb.control.scan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PaceTest {
  @Test
  void bufferConvergesToTasksOfEqualLength() {
    Pace pace = Pace.INITIAL;
    for (int task = 0; task < 3; task++) {
      pace = pace.computeNext(true, pace.bufferBytes() / 1_000);
    }
    assertThat(pace.bufferBytes()).isBetween(3_990_000, 4_010_000);
  }

  @Test
  void bufferIsBoundedAndShrinksWhenClientsArrive() {
    Pace pace = Pace.INITIAL;
    for (int task = 0; task < 20; task++) {
      pace = pace.computeNext(false, 0);
    }
    assertThat(pace).isEqualTo(new Pace(false, 32 << 20));
    assertThat(pace.computeNext(true, 0)).isEqualTo(Pace.INITIAL);
  }
}
