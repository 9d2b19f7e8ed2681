package io.kindb.runtime;

import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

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
  public static <T> Promise<Unit> forEach(EventLoop loop, Collection<T> items, Consumer<T> action) {
    if (items.size() <= SLICE_SIZE) {
      try {
        items.forEach(action);
        return Promise.done();
      } catch (RuntimeException exception) {
        return Promise.failed(exception);
      }
    }
    Iterator<T> remaining = items.iterator();
    return Promise.repeatWhile(
        () ->
            awaitNextIteration(loop)
                .map(
                    _ -> {
                      for (int count = 0; count < SLICE_SIZE && remaining.hasNext(); count++) {
                        action.accept(remaining.next());
                      }
                      return remaining.hasNext();
                    }));
  }

  /**
   * Passes {@code items} to {@code action} in batches of {@code batchSize}, each after the end of
   * the previous one and in a later turn. The list must not change meanwhile.
   */
  public static <T> Promise<Unit> forEachBatch(
      EventLoop loop, List<T> items, int batchSize, Function<List<T>, Promise<Unit>> action) {
    if (items.size() <= batchSize) {
      return items.isEmpty() ? Promise.done() : Promise.start(() -> action.apply(items));
    }
    int[] nextIndex = {0};
    return Promise.repeatWhile(
        () -> {
          int startIndex = nextIndex[0];
          nextIndex[0] = Math.min(items.size(), startIndex + batchSize);
          return awaitNextIteration(loop)
              .then(_ -> action.apply(items.subList(startIndex, nextIndex[0])))
              .map(_ -> nextIndex[0] < items.size());
        });
  }

  /** Completes after the loop has polled for I/O. */
  public static Promise<Unit> awaitNextIteration(EventLoop loop) {
    var resumed = new Promise<Unit>();
    loop.executeNextIteration(() -> resumed.complete(Unit.VALUE));
    return resumed;
  }
}
