package io.kindb.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ThreadPlacementTest {
  private static final List<Integer> TWELVE_CPUS = IntStream.range(4, 16).boxed().toList();

  @Test
  void localNodesShareOnlyTheSpareCpus() {
    ThreadPlacement placement = ThreadPlacement.selectDefault(TWELVE_CPUS, 3, 1, 3);
    assertThat(placement.selectCpus("loop-1-1")).containsExactly(7);
    assertThat(placement.selectCpus("loop-2-3")).containsExactly(9);
    assertThat(placement.selectCpus("rocksdb:low")).containsExactly(13, 14, 15);
    assertThat(placement.selectCpus("GC Thread#0")).containsExactly(7, 8, 9, 13, 14, 15);
    assertThat(ThreadPlacement.divideCpus(placement.listCpus(), 3)).isEqualTo(placement);
  }

  @Test
  void loopsThatDoNotFillTheCpusAreNotPlaced() {
    assertThat(ThreadPlacement.selectDefault(TWELVE_CPUS, 2, 0, 1)).isEqualTo(ThreadPlacement.NONE);
    assertThat(ThreadPlacement.selectDefault(TWELVE_CPUS, 2, 0, 4)).isEqualTo(ThreadPlacement.NONE);
    assertThat(ThreadPlacement.selectDefault(List.of(), 3, 0, 1)).isEqualTo(ThreadPlacement.NONE);
  }

  @Test
  void listNeedsASpareCpu() {
    assertThatThrownBy(() -> ThreadPlacement.divideCpus(List.of(0, 1), 2))
        .hasMessageContaining("at least 3 distinct CPUs");
  }
}
