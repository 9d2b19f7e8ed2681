package io.kindb.kvclient;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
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
    var results = new ArrayList<R>(items.size());
    return Promise.repeatWhile(
            () -> {
              int end = Math.min(items.size(), results.size() + windowSize);
              return map(items.subList(results.size(), end), windowSize, operation)
                  .map(
                      windowResults -> {
                        results.addAll(windowResults);
                        return end < items.size();
                      });
            })
        .map(_ -> results);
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
