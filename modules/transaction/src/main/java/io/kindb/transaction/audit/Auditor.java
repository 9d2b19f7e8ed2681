package io.kindb.transaction.audit;

import io.kindb.catalog.DatabaseLock;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.RetrySchedule;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.RowEvaluator;
import io.kindb.transaction.constraint.ConstraintErrors;
import io.kindb.transaction.constraint.OrphanSearch;
import io.kindb.transaction.constraint.WriteScope;
import java.util.Iterator;
import java.util.List;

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
    int partitionCount = gateway.getLatestSchema().getPartitionCount();
    return AuditPass.runBothPasses(
        partitionCount,
        (partitionIds, mismatches) ->
            auditSlice(new AuditWorker.Slice(0, partitionIds, mismatches), cancellation)
                .map(List::of));
  }

  /** Runs one {@link AuditPass} over the partitions of {@code slice}. */
  Promise<SliceResult> auditSlice(AuditWorker.Slice slice, Cancellation cancellation) {
    return Promise.start(() -> runAttempts(slice, cancellation, MAX_ATTEMPT_COUNT));
  }

  private Promise<SliceResult> runAttempts(
      AuditWorker.Slice slice, Cancellation cancellation, int remainingCount) {
    Schema schema = gateway.getLatestSchema();
    var tally = new AuditTally(schema.getPartitionCount());
    return checkTables(schema, slice, cancellation, tally)
        .then(
            _ ->
                slice.mismatches() == null
                    ? new ReplicaAudit(gateway, cancellation, tally).run(slice.partitionIds())
                    : Promise.done())
        .map(_ -> new SliceResult(tally.createReport(slice.partitionIds().size()), tally.digest))
        .recover(
            failure -> {
              if (!(failure instanceof RetryException retry)) {
                return Promise.failed(failure);
              }
              return remainingCount == 1
                  ? Promise.failed(retry.toSqlException())
                  : new RetrySchedule(gateway)
                      .awaitRetry(retry, schema.getVersion())
                      .then(_ -> runAttempts(slice, cancellation, remainingCount - 1));
            });
  }

  private Promise<Unit> checkTables(
      Schema schema, AuditWorker.Slice slice, Cancellation cancellation, AuditTally tally) {
    // The rows of a locked table may already follow the rules of the next version.
    if (schema.getCatalog().tables().stream()
        .anyMatch(table -> table.state() == ElementState.LOCKED)) {
      return Promise.failed(new RetryException(RetryException.Reason.SCHEMA_CHANGING));
    }
    var snapshot = new Snapshot(gateway);
    WriteScope scope = WriteScope.createReadOnly(gateway, schema, snapshot, errors, cancellation);

    var orphanSearch =
        new OrphanSearch(
            scope, WriteScope.createReadOnly(gateway, schema, null, errors, cancellation));
    Iterator<TableSchema> tables =
        schema.getTables().stream()
            .filter(table -> schema.findByNameOf(table.getTable()) == table)
            // A bulk load writes a row and its entries separately.
            .filter(
                table ->
                    DatabaseLock.findLock(
                            schema.getCatalog(), table.getTable().namespace().databaseId())
                        .map(DatabaseLock::allowsReads)
                        .orElse(true))
            .iterator();
    return scope
        .keys()
        .pinSnapshot()
        .then(
            _ ->
                Promise.repeatWhile(
                    () ->
                        tables.hasNext()
                            ? new TableAudit(
                                    gateway.loop().getScheduler(),
                                    scope,
                                    orphanSearch,
                                    tables.next(),
                                    tally)
                                .runPass(slice)
                                .map(_ -> true)
                            : Promise.of(false)))
        .andFinally(snapshot::close);
  }
}
