package io.kindb.transaction.migration;

import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.RetryException.Reason;
import io.kindb.kvclient.RetrySchedule;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.execution.CompletionMode;
import io.kindb.transaction.execution.TransactionState;
import java.util.Set;
import java.util.function.Supplier;

/** Repeats the reads of a block that belong to no statement. */
final class ReadRetries {
  /** A repetition would keep the block's rows and locks, which have caused these failures. */
  private static final Set<Reason> FINAL_REASONS =
      Set.of(Reason.WRITE_CONFLICT, Reason.DEADLOCK, Reason.LOCKS_LOST);

  private ReadRetries() {}

  /** Repeats {@code operation} while a partition asks for that. */
  static <T> Promise<Unit> runReads(
      TransactionState state, Cancellation cancellation, Supplier<Promise<T>> operation) {
    var retries = new RetrySchedule(state.getGateway());
    return Promise.repeatWhile(
        () -> {
          cancellation.throwIfCancelled();
          long version =
              state.getTransactionSchema().selectSchema(CompletionMode.IN_BLOCK).getVersion();
          return Promise.start(operation)
              .handle(
                  _ -> Promise.of(false),
                  failure -> {
                    if (!(failure instanceof RetryException retry)) {
                      return Promise.failed(failure);
                    }
                    return FINAL_REASONS.contains(retry.getReason())
                        ? Promise.failed(retry.toSqlException())
                        : retries.awaitRetry(retry, version).map(_ -> true);
                  });
        });
  }
}
