package io.kindb.cascade;

import io.kindb.catalog.Edge;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.kvclient.CommitOutcome;
import io.kindb.kvclient.CommitRequest;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.lock.LockContext;
import io.kindb.kvclient.lock.LockSettings;
import io.kindb.kvclient.lock.LockTarget;
import io.kindb.kvclient.lock.TransactionLocks;
import io.kindb.kvclient.lock.TransactionLocks.OnConflict;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.protocol.SetNullWrites;
import io.kindb.partition.protocol.Step;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.Promise;
import java.util.List;

/**
 * A SET NULL step that adds index entries in other partitions, and so needs a transaction. It holds
 * the row's lock from its read to its commit, so other writers of the row cannot starve it (I11).
 */
final class SetNullTransaction {
  /** A commit that loses a conflict by its age is the oldest after a few attempts. */
  private static final int MAX_COMMIT_COUNT = 8;

  /** The row is held as it was read, decoded, updated, and in the request. */
  private static final int ROW_COPY_COUNT = 4;

  private final Gateway gateway;
  private final FenceTag tag;
  private final TransactionId id;
  private final TransactionLocks locks;
  private int commitCount;

  private SetNullTransaction(Gateway gateway, long catalogVersion) {
    this.gateway = gateway;
    tag = new FenceTag(catalogVersion, true);
    id = gateway.committer().createTransactionId();
    locks = new TransactionLocks(gateway, id);
  }

  /**
   * Makes one attempt, once there is memory for a row of {@code rowBytes}. Yields true if the row
   * no longer holds the step's reference.
   */
  static Promise<Boolean> clearReference(
      Gateway gateway, long catalogVersion, int partitionId, Step step, int rowBytes) {
    Schema schema = gateway.cluster().getSchemas().findSchema(catalogVersion);
    if (schema == null) {
      gateway.cluster().requestRefresh();
      return Promise.of(false);
    }
    Edge edge = schema.findEdge(step.foreignKeyId());
    if (edge == null) {
      return Promise.of(false);
    }
    byte[] rowKey = Keys.createRowKey(partitionId, edge.getChild().getId(), step.primaryKey());
    MemoryReservation reservation =
        gateway.loop().getMemoryBudget().createReservation(MemoryClass.READS);
    return reservation.runWithSize(
        gateway.loop(),
        (long) ROW_COPY_COUNT * rowBytes,
        null,
        () -> {
          var transaction = new SetNullTransaction(gateway, catalogVersion);
          return transaction
              .lockAndUpdate(edge, rowKey, step.referenceId())
              .andFinally(transaction.locks::close);
        });
  }

  private Promise<Boolean> lockAndUpdate(Edge edge, byte[] rowKey, long referenceId) {
    var context = new LockContext(tag, LockSettings.DEFAULT, true, false, () -> {});
    return locks
        .acquireLocks(context, List.of(new LockTarget(rowKey, RowLockMode.UPDATE)), OnConflict.WAIT)
        .then(
            results -> {
              Row row = Step.findTargetRow(edge, rowKey, results.getFirst().value(), referenceId);
              return row == null ? Promise.of(true) : commitUpdate(edge, row);
            });
  }

  private Promise<Boolean> commitUpdate(Edge edge, Row row) {
    var request = new CommitRequest(tag);
    request.addCondition(
        new Condition.RowLive(
            row.key(), LockMode.EXCLUSIVE, row.version(), Condition.ANY, RowLockMode.UPDATE));
    SetNullWrites.computeWrites(edge, row, Row.generateStamp(gateway.loop().getRandom()))
        .forEach(request::addWrite);
    locks.addTokens(request);
    return gateway
        .committer()
        .commit(request, id)
        .then(
            outcome -> {
              if (outcome instanceof CommitOutcome.Committed) {
                locks.recordCommit();
                return Promise.of(true);
              }
              return outcome instanceof CommitOutcome.Aborted aborted
                      && aborted.reason() == AbortReason.LOCK_CONFLICT
                      && ++commitCount < MAX_COMMIT_COUNT
                  ? commitUpdate(edge, row)
                  : Promise.of(false);
            });
  }
}
