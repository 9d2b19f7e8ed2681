package io.kindb.sql.session;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Cancellation;
import java.util.function.Consumer;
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
    if (!cancellation.isCancelled()) {
      SqlException error = createError(reason);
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

  /** Returns a promise that completes on cancellation. It replaces the statement's last wait. */
  Promise<Unit> createSignal() {
    return this.<Unit>createWait().recover(_ -> Promise.done());
  }
}
