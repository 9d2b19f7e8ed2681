package io.kindb.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Runs asynchronous operations with bounded concurrency. */
public final class Parallel {
  /** How many requests one operation keeps in flight. */
  public static final int WINDOW = 256;

  private Parallel() {}

  /**
   * Applies {@code operation} to {@code items}, {@link #WINDOW} at a time. Yields the results in
   * order, or the failure of the first item that failed. No operation is running afterwards.
   */
  public static <T, R> Promise<List<R>> map(List<T> items, Function<T, Promise<R>> operation) {
    return map(items, WINDOW, operation);
  }

  /** As {@link #map(List, Function)}, {@code windowSize} at a time. */
  public static <T, R> Promise<List<R>> map(
      List<T> items, int windowSize, Function<T, Promise<R>> operation) {
    if (items.size() <= windowSize) {
      var promises = new ArrayList<Promise<R>>(items.size());
      for (T item : items) {
        promises.add(Promise.start(() -> operation.apply(item)));
      }
      return Promise.all(promises);
    }
    var results = new ArrayList<Promise<R>>(items.size());
    Promise<Unit> ended =
        forEach(
            items,
            windowSize,
            item -> {
              var result = new Promise<R>();
              results.add(result);
              Promise.start(() -> operation.apply(item)).forwardTo(result);
              return result.map(_ -> Unit.VALUE);
            });
    return ended.handle(_ -> Promise.all(results), _ -> Promise.all(results));
  }

  /**
   * Applies {@code operation} to {@code items}, at most {@code windowSize} at a time. After a
   * failure no more are started, and the result fails once the running ones have finished.
   */
  public static <T> Promise<Unit> forEach(
      Collection<T> items, int windowSize, Function<T, Promise<Unit>> operation) {
    var queue = new ArrayDeque<>(items);
    var workers = new ArrayList<Promise<Unit>>();
    while (workers.size() < windowSize && !queue.isEmpty()) {
      Promise<Unit> worker =
          Promise.repeatWhile(
              () ->
                  queue.isEmpty()
                      ? Promise.of(false)
                      : operation.apply(queue.remove()).map(_ -> true));
      workers.add(worker.andFinally(queue::clear));
    }
    return Promise.all(workers).map(_ -> Unit.VALUE);
  }

  /** As {@link #map}, without the results. */
  public static <T, R> Promise<Unit> forEach(List<T> items, Function<T, Promise<R>> operation) {
    return items.isEmpty() ? Promise.done() : map(items, operation).map(_ -> Unit.VALUE);
  }

  /** Applies {@code operation} to the partition ids from 1 to {@code partitionCount}. */
  public static <R> Promise<Unit> forEachPartition(
      int partitionCount, Function<Integer, Promise<R>> operation) {
    return forEach(IntStream.rangeClosed(1, partitionCount).boxed().toList(), operation);
  }
}
