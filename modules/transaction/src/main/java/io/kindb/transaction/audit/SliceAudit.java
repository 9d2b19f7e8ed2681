package io.kindb.transaction.audit;

import io.kindb.catalog.DatabaseLock;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.read.PinLocations;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.constraint.ConstraintErrors;
import io.kindb.transaction.constraint.OrphanSearch;
import io.kindb.transaction.constraint.WriteScope;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One attempt to audit the partitions of a slice, at one snapshot and under one schema. */
final class SliceAudit {
  /** A page passes through two event loops and a worker thread, and mostly waits for them. */
  private static final int CONCURRENT_PARTITION_COUNT = 4;

  /**
   * In a smaller cluster the waits are short, and pages that do not yield to short statements would
   * saturate the CPUs. See journal/design/audit-at-scale.md.
   */
  private static final int MIN_LARGE_NODE_COUNT = 12;

  private final Gateway gateway;
  private final Schema schema;
  private final ConstraintErrors errors;
  private final AuditWorker.Slice slice;
  private final Cancellation cancellation;
  private final Consumer<AuditProgress> progressListener;
  private final Snapshot snapshot;
  private final AuditTally tally;
  private final List<TableSchema> tables;

  SliceAudit(
      Gateway gateway,
      Schema schema,
      ConstraintErrors errors,
      AuditWorker.Slice slice,
      Cancellation cancellation,
      Consumer<AuditProgress> progressListener) {
    this.gateway = gateway;
    this.schema = schema;
    this.errors = errors;
    this.slice = slice;
    this.cancellation = cancellation;
    this.progressListener = progressListener;
    snapshot = new Snapshot(gateway);
    tally = new AuditTally(schema.getPartitionCount(), /* hasSketch= */ slice.mismatches() == null);
    tables =
        schema.getTables().stream()
            .filter(table -> schema.findByNameOf(table.getTable()) == table)
            // A bulk load writes a row and its entries separately.
            .filter(table -> DatabaseLock.isReadable(schema.getCatalog(), table.getTable()))
            .toList();
  }

  /** Pins a new snapshot if {@code borrowedPin} is null. */
  Promise<SliceResult> auditPartitions(@Nullable PinLocations borrowedPin) {
    if (borrowedPin != null) {
      snapshot.borrowPin(borrowedPin);
    }
    return createScope(snapshot)
        .keys()
        .pinSnapshot()
        .then(
            _ ->
                Parallel.forEach(
                    slice.partitionIds(), CONCURRENT_PARTITION_COUNT, this::auditPartition))
        .andFinally(snapshot::close)
        .then(
            _ ->
                slice.mismatches() == null
                    ? new ReplicaAudit(gateway, cancellation, tally)
                        .run(slice.partitionIds(), this::reportProgress)
                    : Promise.done())
        .map(_ -> new SliceResult(tally.createReport(slice.partitionIds().size()), tally.digest));
  }

  private Promise<Unit> auditPartition(int partitionId) {
    WriteScope scope = createScope(snapshot);
    scope.keys().restrictScans(List.of(partitionId));
    if (gateway.cluster().getMemberIds().size() >= MIN_LARGE_NODE_COUNT) {
      scope.keys().disableYielding();
    }
    var orphanSearch = new OrphanSearch(scope, createScope(null));
    return Parallel.forEach(
            tables,
            /* windowSize= */ 1,
            table ->
                new TableAudit(gateway.loop().getScheduler(), scope, orphanSearch, table, tally)
                    .runPass(slice.mismatches())
                    .andFinally(this::reportProgress))
        .map(
            unit -> {
              tally.scannedPartitionCount++;
              reportProgress();
              return unit;
            });
  }

  private void reportProgress() {
    progressListener.accept(tally.getProgress());
  }

  private WriteScope createScope(@Nullable Snapshot readSnapshot) {
    return WriteScope.createReadOnly(gateway, schema, readSnapshot, errors, cancellation);
  }
}
