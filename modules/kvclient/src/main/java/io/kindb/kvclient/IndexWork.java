package io.kindb.kvclient;

import io.kindb.catalog.IndexSchema;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Slices;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Computes index keys on a worker thread if their {@linkplain IndexSchema#estimateKeyWork work}
 * exceeds a turn of the event loop. The terms of one document can take seconds, after which the
 * node's peers would have elected other leaders.
 */
public final class IndexWork {
  private static final int MAX_SLICE_SIZE = 1_024;

  private IndexWork() {}

  /** {@code computation} must not use the state of the event loop. */
  public static <R> Promise<R> computeResult(EventLoop loop, long work, Supplier<R> computation) {
    return work <= IndexSchema.MAX_INLINE_WORK
        ? Promise.start(() -> Promise.of(computation.get()))
        : loop.executeBlocking(computation);
  }

  /**
   * Passes each of {@code items} and its result to {@code consumer}, in order and on the event
   * loop. Only the results of one slice exist at a time, so {@code consumer} can bound their
   * memory.
   *
   * @param computation must not use the state of the event loop. It has one caller at a time
   */
  public static <T, R> Promise<Unit> forEach(
      EventLoop loop,
      List<T> items,
      ToLongFunction<T> workEstimator,
      Function<T, R> computation,
      BiConsumer<T, R> consumer) {
    if (items.size() <= MAX_SLICE_SIZE
        && sumWork(items, workEstimator) <= IndexSchema.MAX_INLINE_WORK) {
      return Slices.forEach(loop, items, item -> consumer.accept(item, computation.apply(item)));
    }
    int[] nextIndex = {0};
    return Promise.repeatWhile(
        () -> {
          int startIndex = nextIndex[0];
          int endIndex = Math.min(items.size(), startIndex + MAX_SLICE_SIZE);
          long work = 0;
          while (nextIndex[0] < endIndex && work <= IndexSchema.MAX_INLINE_WORK) {
            work += workEstimator.applyAsLong(items.get(nextIndex[0]++));
          }
          List<T> slice = new ArrayList<>(items.subList(startIndex, nextIndex[0]));
          long sliceWork = work;
          return Slices.awaitNextIteration(loop)
              .then(
                  _ ->
                      computeResult(
                          loop, sliceWork, () -> slice.stream().map(computation).toList()))
              .map(
                  results -> {
                    for (int index = 0; index < slice.size(); index++) {
                      consumer.accept(slice.get(index), results.get(index));
                    }
                    return nextIndex[0] < items.size();
                  });
        });
  }

  public static <T> long sumWork(List<T> items, ToLongFunction<T> workEstimator) {
    long work = 0;
    for (T item : items) {
      work += workEstimator.applyAsLong(item);
    }
    return work;
  }
}
