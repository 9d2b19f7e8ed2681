package io.kindb.transaction.execution;

import io.kindb.catalog.Schema;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.lock.LockSettings;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.function.Function;

/**
 * Repeats the refused requests of a body that cannot run again, under the latest catalog version.
 */
final class LatestSchemaRequests {
  private final TransactionState state;
  private final LockSettings settings;
  private final Runnable cancellationCheck;

  /** Concurrent requests share one wait, and so keep their order. */
  private Promise<Unit> sharedWait = Promise.done();

  LatestSchemaRequests(TransactionState state, LockSettings settings, Runnable cancellationCheck) {
    this.state = state;
    this.settings = settings;
    this.cancellationCheck = cancellationCheck;
  }

  Schema selectSchema() {
    return state.getTransactionSchema().selectSchema(CompletionMode.IN_BLOCK);
  }

  <T> Promise<T> sendRequest(Function<Schema, Promise<T>> request) {
    return sendRequest(selectSchema(), request);
  }

  <T> Promise<T> sendRequest(Schema firstSchema, Function<Schema, Promise<T>> request) {
    return sendRequest(firstSchema, request, new RetryWait(state, settings));
  }

  private <T> Promise<T> sendRequest(
      Schema schema, Function<Schema, Promise<T>> request, RetryWait retries) {
    return Promise.start(() -> request.apply(schema))
        .recover(
            failure -> {
              if (!(failure instanceof RetryException retry && isCatalogRefusal(retry))) {
                return Promise.failed(failure);
              }
              if (sharedWait.isDone()) {
                sharedWait = retries.awaitRetry(retry, schema);
              }
              return sharedWait.then(
                  _ -> {
                    cancellationCheck.run();
                    return sendRequest(selectSchema(), request, retries);
                  });
            });
  }

  private static boolean isCatalogRefusal(RetryException retry) {
    return switch (retry.getReason()) {
      case STALE_CATALOG, PARTITION_BEHIND, SCHEMA_CHANGING -> true;
      default -> false;
    };
  }
}
