package io.kindb.transaction.execution;

import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.RetrySchedule;
import io.kindb.kvclient.lock.LockSettings;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;

/**
 * The waits between the attempts at one statement or request. That for a schema change is a lock
 * wait.
 */
final class RetryWait {
  private final TransactionState state;
  private final LockSettings settings;
  private final RetrySchedule schedule;
  private long schemaWaitMillis;

  RetryWait(TransactionState state, LockSettings settings) {
    this.state = state;
    this.settings = settings;
    schedule =
        new RetrySchedule(
            state.getGateway(), () -> state.getLockWaitMillis() + state.getPermitWaitMillis());
  }

  /** See {@link RetrySchedule#awaitRetry}. */
  Promise<Unit> awaitRetry(RetryException retry, Schema schema) {
    if (retry.getReason() != RetryException.Reason.SCHEMA_CHANGING) {
      return schedule.awaitRetry(retry, schema.getVersion());
    }
    if (state.getTransactionSchema().isStaging()) {
      // The awaited change is a background job, which publishes nothing before the block ends.
      throw new SqlException(
              SqlState.SERIALIZATION_FAILURE,
              "the transaction conflicts with a schema change that is still running")
          .withField(
              SqlException.Field.HINT,
              "Repeat the transaction when kindb.schema_changes shows that the change has ended.");
    }
    if (settings.lockTimeoutMillis() > 0 && schemaWaitMillis >= settings.lockTimeoutMillis()) {
      throw LockSettings.createTimeoutError();
    }
    EventLoop loop = state.getGateway().loop();
    long startMillis = loop.getMonotonicMillis();
    Promise<Unit> wait =
        state
            .getGateway()
            .lockRegistry()
            .recordSchemaWait(settings.processId(), schedule.awaitRetry(retry, schema.getVersion()))
            .andFinally(() -> schemaWaitMillis += loop.getMonotonicMillis() - startMillis);
    return state.awaitSchemaChange(
        deadlock ->
            wait.then(
                _ ->
                    deadlock.isDone()
                        ? Promise.failed(
                            new RetryException(RetryException.Reason.DEADLOCK).toSqlException())
                        : Promise.done()));
  }
}
