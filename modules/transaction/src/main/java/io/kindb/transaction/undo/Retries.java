package io.kindb.transaction.undo;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.transaction.Cancellation;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Repeats the operations of an undo, which are idempotent, through an outage of up to a minute. */
record Retries(EventLoop loop, Cancellation cancellation) {
  private static final long TIMEOUT_MILLIS = 60_000;
  private static final long MAX_DELAY_MILLIS = 200;
  private static final Set<SqlState> TRANSIENT_STATES =
      EnumSet.of(
          SqlState.SERIALIZATION_FAILURE,
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          SqlState.DEADLOCK_DETECTED);

  <T> Promise<T> runOperation(Supplier<Promise<T>> operation) {
    long deadlineMillis = loop.getMonotonicMillis() + TIMEOUT_MILLIS;
    return Promise.repeatUntilPresent(
        () -> {
          cancellation.throwIfCancelled();
          return Promise.start(operation)
              .handle(
                  value -> Promise.of(Optional.of(value)),
                  failure ->
                      failure instanceof SqlException error
                              && TRANSIENT_STATES.contains(error.getSqlState())
                              && loop.getMonotonicMillis() < deadlineMillis
                          ? loop.sleep(loop.getRandom().nextLong(MAX_DELAY_MILLIS))
                              .map(_ -> Optional.empty())
                          : Promise.failed(failure));
        });
  }
}
