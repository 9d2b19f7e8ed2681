package io.kindb.transaction.audit;

import io.kindb.catalog.ElementState;
import io.kindb.catalog.Schema;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.RetrySchedule;
import io.kindb.kvclient.read.PinLocations;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.RowEvaluator;
import io.kindb.transaction.constraint.ConstraintErrors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Audits partitions while they serve traffic. One event loop owns each instance. */
public final class Auditor {
  private static final int MAX_ATTEMPT_COUNT = 10;

  private final Gateway gateway;
  private final ConstraintErrors errors;

  public Auditor(Gateway gateway, RowEvaluator evaluator) {
    this.gateway = gateway;
    this.errors = new ConstraintErrors(evaluator);
  }

  /** Fails with SQLSTATE 40001 if a partition is unavailable or no snapshot lasts long enough. */
  public Promise<AuditReport> audit(Cancellation cancellation) {
    return AuditPass.runBothPasses(
        gateway,
        (partitionIds, mismatches, resultConsumer) ->
            auditSlice(
                    new AuditWorker.Slice(0, partitionIds, mismatches, /* snapshot= */ null),
                    cancellation,
                    _ -> {})
                .map(
                    result -> {
                      resultConsumer.accept(result);
                      return Unit.VALUE;
                    }));
  }

  /**
   * Runs one {@link AuditPass} over the partitions of {@code slice}. If its snapshot is lost, or
   * this node lacks that catalog version, it starts again with a snapshot of its own.
   */
  Promise<SliceResult> auditSlice(
      AuditWorker.Slice slice,
      Cancellation cancellation,
      Consumer<AuditProgress> progressListener) {
    Function<Schema, SliceAudit> factory =
        schema -> new SliceAudit(gateway, schema, errors, slice, cancellation, progressListener);
    Supplier<Promise<SliceResult>> withOwnSnapshot =
        () -> runAttempts(gateway, schema -> factory.apply(schema).auditPartitions(null));
    PinLocations snapshot = slice.snapshot();
    Schema pinnedSchema =
        snapshot == null
            ? null
            : gateway.cluster().getSchemas().findSchema(snapshot.catalogVersion());
    return pinnedSchema == null
        ? withOwnSnapshot.get()
        : Promise.start(() -> factory.apply(pinnedSchema).auditPartitions(snapshot))
            .recover(
                failure ->
                    failure instanceof RetryException
                        ? withOwnSnapshot.get()
                        : Promise.failed(failure));
  }

  /** Runs {@code attempt} under the latest schema, and again after a {@link RetryException}. */
  static <T> Promise<T> runAttempts(Gateway gateway, Function<Schema, Promise<T>> attempt) {
    return Promise.start(() -> runAttempts(gateway, attempt, MAX_ATTEMPT_COUNT));
  }

  private static <T> Promise<T> runAttempts(
      Gateway gateway, Function<Schema, Promise<T>> attempt, int remainingCount) {
    Schema schema = gateway.getLatestSchema();
    // The rows of a locked table may already follow the rules of the next version.
    Promise<T> result =
        schema.getCatalog().tables().stream()
                .anyMatch(table -> table.state() == ElementState.LOCKED)
            ? Promise.failed(new RetryException(RetryException.Reason.SCHEMA_CHANGING))
            : attempt.apply(schema);
    return result.recover(
        failure -> {
          if (!(failure instanceof RetryException retry)) {
            return Promise.failed(failure);
          }
          return remainingCount == 1
              ? Promise.failed(retry.toSqlException())
              : new RetrySchedule(gateway)
                  .awaitRetry(retry, schema.getVersion())
                  .then(_ -> runAttempts(gateway, attempt, remainingCount - 1));
        });
  }
}
