package io.kindb.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Runs a step on every event loop of a node. */
public final class LoopCalls {
  private LoopCalls() {}

  /**
   * Calls {@code step} on each loop with that loop's index. Must be called on loop 0, where the
   * results are delivered. A step that fails stops the node.
   */
  public static <T> Promise<List<T>> callAll(NodeRuntime runtime, IntFunction<Promise<T>> step) {
    EventLoop caller = runtime.getEventLoop(0);
    var results = new ArrayList<Promise<T>>();
    for (EventLoop loop : runtime.getEventLoops()) {
      var result = new Promise<T>();
      results.add(result);
      loop.execute(
          () ->
              step.apply(loop.getIndex())
                  .onValue(value -> caller.execute(() -> result.complete(value))));
    }
    return Promise.all(results);
  }
}
