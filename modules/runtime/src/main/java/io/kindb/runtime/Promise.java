package io.kindb.runtime;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The eventual result of an operation. Not thread-safe: it is created, completed and observed on
 * one event loop. Callbacks run synchronously, in registration order.
 *
 * <p>A {@link RuntimeException} thrown by a transformation fails the derived promise. An {@link
 * Error}, and anything thrown by an {@link #onComplete} callback, propagates to the event loop.
 */
public sealed class Promise<T> {
  /** Receives a result. Exactly one of the arguments is null. */
  public interface Callback<T> {
    void accept(@Nullable T value, @Nullable RuntimeException failure);
  }

  /** A promise that is done never changes, so all loops share this one. */
  private static final Promise<Unit> DONE = of(Unit.VALUE);

  private @Nullable T value;
  private @Nullable RuntimeException failure;

  /** A {@link CallbackList} if there are several. */
  private @Nullable Callback<T> callbacks;

  public static <T> Promise<T> of(T value) {
    var promise = new Promise<T>();
    promise.value = value;
    return promise;
  }

  public static Promise<Unit> done() {
    return DONE;
  }

  public static <T> Promise<T> failed(RuntimeException failure) {
    var promise = new Promise<T>();
    promise.failure = failure;
    return promise;
  }

  /** Calls {@code operation}, converting a thrown exception into a failed promise. */
  public static <T> Promise<T> start(Supplier<Promise<T>> operation) {
    try {
      return operation.get();
    } catch (RuntimeException exception) {
      return failed(exception);
    }
  }

  /** Waits for all promises, then yields their values in order or the first one's failure. */
  public static <T> Promise<List<T>> all(List<Promise<T>> promises) {
    if (promises.size() == 1) {
      return promises.getFirst().map(List::of);
    }
    var combined = new Promise<List<T>>();
    int[] pendingCount = {promises.size() + 1};
    Callback<T> countDown =
        (_, _) -> {
          if (--pendingCount[0] == 0) {
            completeWithAll(combined, promises);
          }
        };
    for (Promise<T> promise : promises) {
      promise.onComplete(countDown);
    }
    countDown.accept(null, null);
    return combined;
  }

  private static <T> void completeWithAll(Promise<List<T>> combined, List<Promise<T>> promises) {
    var values = new ArrayList<T>(promises.size());
    for (Promise<T> promise : promises) {
      if (promise.failure != null) {
        combined.fail(promise.failure);
        return;
      }
      values.add(promise.getValue());
    }
    combined.complete(values);
  }

  /** Runs {@code iteration} until it yields false or fails, in constant stack depth. */
  public static Promise<Unit> repeatWhile(Supplier<Promise<Boolean>> iteration) {
    var repetition = new Repetition(iteration);
    repetition.accept(true, null);
    return repetition;
  }

  /** Runs {@code attempt} until it yields a value, and fails if it fails. */
  public static <T> Promise<T> repeatUntilPresent(Supplier<Promise<Optional<T>>> attempt) {
    var result = new Promise<T>();
    return repeatWhile(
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

  public boolean isDone() {
    return value != null || failure != null;
  }

  /** Returns the value of a promise that is done, or throws its failure. */
  public T getValue() {
    if (failure != null) {
      throw failure;
    }
    return requireNonNull(value, "the promise is not done");
  }

  /** Sets the value. Has no effect if the promise is already done. */
  public void complete(T result) {
    settle(result, null);
  }

  /** Sets the failure. Has no effect if the promise is already done. */
  public void fail(RuntimeException cause) {
    settle(null, cause);
  }

  public void onComplete(Callback<T> callback) {
    if (isDone()) {
      callback.accept(value, failure);
    } else if (callbacks == null) {
      callbacks = callback;
    } else if (callbacks instanceof CallbackList<T> list) {
      list.addCallback(callback);
    } else {
      callbacks = new CallbackList<>(callbacks, callback);
    }
  }

  /** Reverts {@link #onComplete}, unless the promise is done. */
  public void removeCallback(Callback<T> callback) {
    if (callback.equals(callbacks)) {
      callbacks = null;
    } else if (callbacks instanceof CallbackList<T> list) {
      callbacks = list.removeCallback(callback);
    }
  }

  /** Consumes the value of an operation that must not fail. A failure stops the node. */
  public void onValue(Consumer<T> consumer) {
    onComplete((_, _) -> consumer.accept(getValue()));
  }

  /**
   * Reports a failure that is not an {@link OperationalFailure}. It precedes every callback that
   * would otherwise discard any failure.
   */
  public Promise<T> reportDefect(EventLoop loop, String activity) {
    onComplete(
        (_, cause) -> {
          if (cause != null && !(cause instanceof OperationalFailure)) {
            loop.reportDefect(activity, cause);
          }
        });
    return this;
  }

  /** Copies this promise's result to {@code target}. */
  public void forwardTo(Promise<T> target) {
    if (isDone()) {
      target.settle(value, failure);
    } else {
      onComplete(new Forwarding<>(target));
    }
  }

  public <R> Promise<R> map(Function<T, R> transformation) {
    T input = value;
    if (input != null) {
      try {
        return of(transformation.apply(input));
      } catch (RuntimeException exception) {
        return failed(exception);
      }
    }
    var derived = new Mapping<>(transformation);
    onComplete(derived);
    return derived;
  }

  public <R> Promise<R> then(Function<T, Promise<R>> next) {
    return isDone()
        ? applyContinuation(value, failure, next, null)
        : attach(new Continuation<>(next, null));
  }

  public Promise<T> recover(Function<RuntimeException, Promise<T>> fallback) {
    return handle(Promise::of, fallback);
  }

  /** Runs {@code action} on either result, before the callbacks of the returned promise. */
  public Promise<T> andFinally(Runnable action) {
    if (isDone()) {
      action.run();
    } else {
      onComplete(new Finalizer<>(action));
    }
    return this;
  }

  /** Continues with {@code next} on success and with {@code fallback} on failure. */
  public <R> Promise<R> handle(
      Function<T, Promise<R>> next, Function<RuntimeException, Promise<R>> fallback) {
    return isDone()
        ? applyContinuation(value, failure, next, fallback)
        : attach(new Continuation<>(next, fallback));
  }

  private <R> Promise<R> attach(Continuation<T, R> continuation) {
    onComplete(continuation);
    return continuation;
  }

  private static <T, R> Promise<R> applyContinuation(
      @Nullable T value,
      @Nullable RuntimeException failure,
      Function<T, Promise<R>> next,
      @Nullable Function<RuntimeException, Promise<R>> fallback) {
    try {
      if (failure == null) {
        return next.apply(requireNonNull(value));
      }
      return fallback == null ? failed(failure) : fallback.apply(failure);
    } catch (RuntimeException exception) {
      return failed(exception);
    }
  }

  private void settle(@Nullable T result, @Nullable RuntimeException cause) {
    propagateResult(storeResult(result, cause));
  }

  /** Completes the promises that depend on {@code first} in a loop: a chain can have any length. */
  private static void propagateResult(@Nullable Promise<?> first) {
    Promise<?> settled = first;
    while (settled != null) {
      settled = settled.runCallbacks();
    }
  }

  /** Returns this promise, whose callbacks must run next, or null if it was done before. */
  final @Nullable Promise<T> storeResult(@Nullable T result, @Nullable RuntimeException cause) {
    if (isDone()) {
      return null;
    }
    value = result;
    failure = cause;
    return this;
  }

  /** Returns the promise that the last callback has given a result, if its callbacks must run. */
  private @Nullable Promise<?> runCallbacks() {
    Callback<T> pending = callbacks;
    callbacks = null;
    if (!(pending instanceof CallbackList<T> list)) {
      return pending == null ? null : invokeCallback(pending);
    }
    propagateResult(invokeCallback(list.first));
    Promise<?> dependent = invokeCallback(list.second);
    for (int index = 0; list.later != null && index < list.later.size(); index++) {
      propagateResult(dependent);
      dependent = invokeCallback(list.later.get(index));
    }
    return dependent;
  }

  /** Testing for the common classes is much cheaper than an interface call with many targets. */
  private @Nullable Promise<?> invokeCallback(Callback<T> callback) {
    if (callback instanceof Mapping<T, ?> mapping) {
      return mapping.deriveResult(value, failure);
    } else if (callback instanceof Continuation<T, ?> continuation) {
      return continuation.deriveResult(value, failure);
    } else if (callback instanceof Forwarding<T> forwarding) {
      return forwarding.target.storeResult(value, failure);
    } else if (callback instanceof Finalizer<T> finalizer) {
      finalizer.accept(value, failure);
    } else if (callback instanceof Repetition repetition) {
      repetition.accept((Boolean) value, failure);
    } else {
      callback.accept(value, failure);
    }
    return null;
  }

  /** Two or more callbacks, which {@link #runCallbacks} calls one by one. */
  private static final class CallbackList<T> implements Callback<T> {
    Callback<T> first;
    Callback<T> second;
    @Nullable List<Callback<T>> later;

    CallbackList(Callback<T> first, Callback<T> second) {
      this.first = first;
      this.second = second;
    }

    void addCallback(Callback<T> callback) {
      if (later == null) {
        later = new ArrayList<>(2);
      }
      later.add(callback);
    }

    /** Returns the remaining callbacks. */
    Callback<T> removeCallback(Callback<T> callback) {
      if (callback.equals(first)) {
        first = second;
      } else if (!callback.equals(second)) {
        if (later != null) {
          later.remove(callback);
        }
        return this;
      }
      if (later == null || later.isEmpty()) {
        return first;
      }
      second = later.removeFirst();
      return this;
    }

    @Override
    public void accept(@Nullable T result, @Nullable RuntimeException cause) {
      throw new AssertionError("a list of callbacks was called as one");
    }
  }

  private record Finalizer<T>(Runnable action) implements Callback<T> {
    @Override
    public void accept(@Nullable T result, @Nullable RuntimeException cause) {
      action.run();
    }
  }

  private record Forwarding<T>(Promise<T> target) implements Callback<T> {
    @Override
    public void accept(@Nullable T result, @Nullable RuntimeException cause) {
      target.settle(result, cause);
    }
  }

  private static final class Repetition extends Promise<Unit> implements Callback<Boolean> {
    private final Supplier<Promise<Boolean>> iteration;

    Repetition(Supplier<Promise<Boolean>> iteration) {
      this.iteration = iteration;
    }

    @Override
    public void accept(@Nullable Boolean continues, @Nullable RuntimeException cause) {
      if (cause != null) {
        fail(cause);
      } else if (!requireNonNull(continues)) {
        complete(Unit.VALUE);
      } else {
        Promise<Boolean> current;
        do {
          current = start(iteration);
        } while (Boolean.TRUE.equals(current.value));
        current.onComplete(this);
      }
    }
  }

  // A derived promise is its own callback, so that one step of a chain allocates one object.

  private static final class Mapping<T, R> extends Promise<R> implements Callback<T> {
    private final Function<T, R> transformation;

    Mapping(Function<T, R> transformation) {
      this.transformation = transformation;
    }

    @Override
    public void accept(@Nullable T input, @Nullable RuntimeException cause) {
      propagateResult(deriveResult(input, cause));
    }

    @Nullable Promise<R> deriveResult(@Nullable T input, @Nullable RuntimeException cause) {
      try {
        return storeResult(
            cause == null ? transformation.apply(requireNonNull(input)) : null, cause);
      } catch (RuntimeException exception) {
        return storeResult(null, exception);
      }
    }
  }

  private static final class Continuation<T, R> extends Promise<R> implements Callback<T> {
    private final Function<T, Promise<R>> next;
    private final @Nullable Function<RuntimeException, Promise<R>> fallback;

    Continuation(
        Function<T, Promise<R>> next, @Nullable Function<RuntimeException, Promise<R>> fallback) {
      this.next = next;
      this.fallback = fallback;
    }

    @Override
    public void accept(@Nullable T input, @Nullable RuntimeException cause) {
      propagateResult(deriveResult(input, cause));
    }

    @Nullable Promise<R> deriveResult(@Nullable T input, @Nullable RuntimeException cause) {
      Promise<R> source = applyContinuation(input, cause, next, fallback);
      if (source.isDone()) {
        return storeResult(source.value, source.failure);
      }
      source.forwardTo(this);
      return null;
    }
  }
}
