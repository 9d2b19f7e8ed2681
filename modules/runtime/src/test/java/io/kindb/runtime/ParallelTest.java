package io.kindb.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ParallelTest {
  private final List<Promise<Integer>> started = new ArrayList<>();
  private final Promise<List<Integer>> results =
      Parallel.map(
          List.of(0, 1, 2),
          2,
          _ -> {
            started.add(new Promise<>());
            return started.getLast();
          });

  @Test
  void startsAnItemWhenAnotherEndsAndKeepsTheOrder() {
    assertThat(started).hasSize(2);

    started.get(1).complete(11);
    started.get(2).complete(12);
    started.get(0).complete(10);

    assertThat(results.getValue()).containsExactly(10, 11, 12);
  }

  @Test
  void awaitsRunningItemsAndReportsTheFailureOfTheFirst() {
    started.get(1).fail(new IllegalStateException("item 1"));
    assertThat(results.isDone()).isFalse();

    started.get(0).fail(new IllegalStateException("item 0"));

    assertThatThrownBy(results::getValue).hasMessage("item 0");
    assertThat(started).hasSize(2);
  }
}
