package io.kindb.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** A statement decides the length of a chain, so completing one must not use the stack. */
class PromiseChainTest {
  private static final int LINK_COUNT = 200_000;

  @Test
  void chainBuiltByALoopCompletes() {
    var head = new Promise<Integer>();
    Promise<Integer> tail = head;
    for (int count = 0; count < LINK_COUNT; count++) {
      tail =
          tail.map(sum -> sum + 1).then(Promise::of).andFinally(() -> {}).recover(Promise::failed);
    }
    head.complete(0);
    assertThat(tail.getValue()).isEqualTo(LINK_COUNT);
  }

  @Test
  void chainBuiltByRecursionCompletes() {
    var pending = new ArrayDeque<Promise<Unit>>();
    Promise<Integer> result = countWaits(0, pending);
    while (!pending.isEmpty()) {
      pending.remove().complete(Unit.VALUE);
    }
    assertThat(result.getValue()).isEqualTo(LINK_COUNT);
  }

  private static Promise<Integer> countWaits(int waitCount, Queue<Promise<Unit>> pending) {
    if (waitCount == LINK_COUNT) {
      return Promise.of(waitCount);
    }
    var wait = new Promise<Unit>();
    pending.add(wait);
    return wait.then(_ -> countWaits(waitCount + 1, pending));
  }
}
