package io.kindb.sql.session;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Cancellation;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Cancels one statement, and ends its wait if it is waiting for its client or for DDL. */
final class Interruption {
  private final Cancellation cancellation = new Cancellation();
  private @Nullable Consumer<SqlException> listener;

  static SqlException createError(String reason) {
    return new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to " + reason);
  }

  Cancellation getCancellation() {
    return cancellation;
  }

  void cancel(String reason) {
    cancel(createError(reason));
  }

  private void cancel(SqlException error) {
    if (!cancellation.isCancelled()) {
      cancellation.cancel(error);
      if (listener != null) {
        listener.accept(error);
      }
    }
  }

  /** Returns a new promise that fails on cancellation. It replaces the statement's last wait. */
  <T> Promise<T> createWait() {
    cancellation.throwIfCancelled();
    var wait = new Promise<T>();
    listener = wait::fail;
    return wait;
  }

  /** As {@link #createWait}, for a wait that follows {@code request}, which itself continues. */
  <T> Promise<T> interruptOnCancel(Supplier<Promise<T>> request) {
    return Promise.start(
        () -> {
          Promise<T> wait = createWait();
          request.get().forwardTo(wait);
          return wait;
        });
  }

  /** Cancels this statement if {@code caller} is canceled while it waits for {@code step}. */
  <T> Promise<T> cancelWith(Interruption caller, Promise<T> step) {
    if (caller.cancellation.isCancelled()) {
      cancel("the cancellation of its caller");
    }
    caller.listener =
        error -> {
          if (!step.isDone()) {
            cancel(error);
          }
        };
    return step;
  }

  /** Returns a promise that completes on cancellation. It replaces the statement's last wait. */
  Promise<Unit> createSignal() {
    return this.<Unit>createWait().recover(_ -> Promise.done());
  }
}
