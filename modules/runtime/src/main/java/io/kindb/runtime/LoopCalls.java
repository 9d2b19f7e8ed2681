package io.kindb.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;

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
      results.add(callLoop(caller, loop, () -> step.apply(loop.getIndex())));
    }
    return Promise.all(results);
  }

  /**
   * Calls {@code step} on {@code target}, and delivers its result on {@code caller}. It must not
   * fail.
   */
  public static <T> Promise<T> callLoop(
      EventLoop caller, EventLoop target, Supplier<Promise<T>> step) {
    var result = new Promise<T>();
    target.execute(() -> step.get().onValue(value -> caller.execute(() -> result.complete(value))));
    return result;
  }
}
