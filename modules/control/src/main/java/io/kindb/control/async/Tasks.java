package io.kindb.control.async;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs asynchronous tasks with bounded concurrency, or on another event loop. */
public final class Tasks {
  private Tasks() {}

  /**
   * Runs {@code task} on the elements, at most {@code concurrency} at a time. After a failure no
   * more are started, and the result fails once the running ones have finished.
   */
  public static <T> Promise<Unit> runForEach(
      Collection<T> elements, int concurrency, Function<T, Promise<Unit>> task) {
    var queue = new ArrayDeque<>(elements);
    var workers = new ArrayList<Promise<Unit>>();
    while (workers.size() < concurrency && !queue.isEmpty()) {
      Promise<Unit> worker =
          Promise.repeatWhile(
              () ->
                  queue.isEmpty() ? Promise.of(false) : task.apply(queue.remove()).map(_ -> true));
      workers.add(worker.andFinally(queue::clear));
    }
    return Promise.all(workers).map(_ -> Unit.VALUE);
  }

  /** Runs {@code attempt} until it yields a value, and fails if it fails. */
  public static <T> Promise<T> repeatUntilPresent(Supplier<Promise<Optional<T>>> attempt) {
    var result = new Promise<T>();
    return Promise.repeatWhile(
            () ->
                attempt
                    .get()
                    .map(
                        value -> {
                          value.ifPresent(result::complete);
                          return value.isEmpty();
                        }))
        .then(_ -> result);
  }
}
