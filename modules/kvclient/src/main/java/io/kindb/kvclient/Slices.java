package io.kindb.kvclient;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import java.util.function.Consumer;

/**
 * Divides a pass over a large transaction among the turns of its event loop. In one task it would
 * delay the loop's other clients and its heartbeats for hundreds of milliseconds.
 */
public final class Slices {
  /** A slice takes about a millisecond. */
  private static final int SLICE_SIZE = 1_024;

  private Slices() {}

  /**
   * Passes {@code items} to {@code action} in order, one slice in each turn. A list of one slice is
   * done on return. The list must not change meanwhile.
   */
  public static <T> Promise<Unit> forEach(EventLoop loop, List<T> items, Consumer<T> action) {
    if (items.size() <= SLICE_SIZE) {
      try {
        items.forEach(action);
        return Promise.done();
      } catch (RuntimeException exception) {
        return Promise.failed(exception);
      }
    }
    int[] nextIndex = {0};
    return Promise.repeatWhile(
        () ->
            awaitNextIteration(loop)
                .map(
                    _ -> {
                      int startIndex = nextIndex[0];
                      nextIndex[0] = Math.min(items.size(), startIndex + SLICE_SIZE);
                      items.subList(startIndex, nextIndex[0]).forEach(action);
                      return nextIndex[0] < items.size();
                    }));
  }

  /** Completes after the loop has polled for I/O. */
  public static Promise<Unit> awaitNextIteration(EventLoop loop) {
    var resumed = new Promise<Unit>();
    loop.executeNextIteration(() -> resumed.complete(Unit.VALUE));
    return resumed;
  }
}
