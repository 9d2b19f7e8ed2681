package io.kindb.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.server.process.ThreadPlacement.Backlogs;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ThreadPlacementTest {
  private static final List<Integer> TWELVE_CPUS = IntStream.range(4, 16).boxed().toList();

  @Test
  void localNodesShareOnlyTheSpareCpus() {
    ThreadPlacement placement = ThreadPlacement.selectDefault(TWELVE_CPUS, 3, 1, 3);
    assertThat(placement.selectCpus("loop-1-1", Backlogs.NONE)).containsExactly(7);
    assertThat(placement.selectCpus("loop-2-3", Backlogs.NONE)).containsExactly(9);
    assertThat(placement.selectCpus("rocksdb:low", Backlogs.NONE)).containsExactly(13, 14, 15);
    assertThat(placement.selectCpus("GC Thread#0", Backlogs.NONE))
        .containsExactly(7, 8, 9, 13, 14, 15);
    assertThat(ThreadPlacement.divideCpus(placement.listCpus(), 3)).isEqualTo(placement);
  }

  @Test
  void onlyBusyCompilerUsesTheCpusOfTheLoops() {
    ThreadPlacement placement = ThreadPlacement.divideCpus(List.of(0, 1, 2), 2);
    assertThat(placement.selectCpus("C2 CompilerThre", Backlogs.NONE)).containsExactly(2);
    assertThat(placement.selectCpus("C2 CompilerThre", new Backlogs(true, false)))
        .containsExactly(0, 1, 2);
    assertThat(placement.selectCpus("rocksdb:low", new Backlogs(true, false))).containsExactly(2);
  }

  @Test
  void onlyBusyWorkersUseTheCpusOfTheLoops() {
    ThreadPlacement placement = ThreadPlacement.divideCpus(List.of(0, 1, 2), 2);
    var backlogs = new Backlogs(false, true);
    assertThat(placement.selectCpus("ForkJoinPool-1-", Backlogs.NONE)).containsExactly(2);
    assertThat(placement.selectCpus("ForkJoinPool-1-", backlogs)).containsExactly(0, 1, 2);
    assertThat(placement.selectCpus("rocksdb:low", backlogs)).containsExactly(2);
  }

  @Test
  void loopsThatDoNotFillTheCpusAreNotPlaced() {
    assertThat(ThreadPlacement.selectDefault(TWELVE_CPUS, 2, 0, 1)).isEqualTo(ThreadPlacement.NONE);
    assertThat(ThreadPlacement.selectDefault(TWELVE_CPUS, 1, 0, 6)).isEqualTo(ThreadPlacement.NONE);
    assertThat(ThreadPlacement.selectDefault(List.of(), 3, 0, 1)).isEqualTo(ThreadPlacement.NONE);
  }

  @Test
  void threeCpusHoldTwoLoops() {
    assertThat(ThreadPlacement.selectDefault(List.of(0, 1, 2), 2, 0, 1))
        .isEqualTo(new ThreadPlacement(List.of(0, 1), List.of(2)));
  }

  @Test
  void listNeedsASpareCpu() {
    assertThatThrownBy(() -> ThreadPlacement.divideCpus(List.of(0, 1), 2))
        .hasMessageContaining("at least 3 distinct CPUs");
  }
}
