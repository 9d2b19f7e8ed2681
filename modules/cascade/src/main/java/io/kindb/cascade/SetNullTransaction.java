package io.kindb.cascade;

import io.kindb.catalog.Edge;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.kvclient.AttemptFence;
import io.kindb.kvclient.CommitOutcome;
import io.kindb.kvclient.CommitRequest;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.IndexWork;
import io.kindb.kvclient.LockTarget;
import io.kindb.kvclient.lock.LockContext;
import io.kindb.kvclient.lock.LockSettings;
import io.kindb.kvclient.lock.TransactionLocks;
import io.kindb.kvclient.lock.TransactionLocks.OnConflict;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.LockResult;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.protocol.SetNullWrites;
import io.kindb.partition.protocol.Step;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;

/**
 * SET NULL steps that add index entries in other partitions, and so need a transaction. It holds
 * the rows' locks from their read to its commit, so other writers of a row cannot starve it (I11).
 */
final class SetNullTransaction {
  /** A step, with the partition of its row. */
  record Target(int partitionId, Step step) {}

  /** The result of one step. */
  enum Result {
    CLEARED,
    /** The row no longer held the reference. */
    STALE,
    /** Another transaction or step had the row, or another row of the same commit. */
    CONFLICT,
    /** The step is to be sent again. */
    REFUSED
  }

  /** A commit that loses a conflict by its age is the oldest after a few attempts. */
  private static final int MAX_COMMIT_COUNT = 8;

  private static final long OVERLOAD_DELAY_MILLIS = 50;

  private final Gateway gateway;
  private final FenceTag tag;
  private final TransactionId id;
  private final TransactionId cascadeId;
  private final TransactionLocks locks;
  private int commitCount;

  private SetNullTransaction(Gateway gateway, TransactionId cascadeId, long catalogVersion) {
    this.cascadeId = cascadeId;
    this.gateway = gateway;
    tag = new FenceTag(catalogVersion, true);
    id = gateway.committer().createTransactionId();
    locks = new TransactionLocks(gateway, id);
  }

  /** Makes one attempt. {@code onConflict} may wait only if there is a single target. */
  static Promise<List<Result>> clearReferences(
      Gateway gateway,
      TransactionId cascadeId,
      long catalogVersion,
      List<Target> targets,
      OnConflict onConflict) {
    Schema schema = gateway.cluster().getSchemas().findSchema(catalogVersion);
    if (schema == null) {
      gateway.cluster().requestRefresh();
    }
    var edges = new ArrayList<Edge>(targets.size());
    for (Target target : targets) {
      Edge edge = schema == null ? null : schema.findEdge(target.step.foreignKeyId());
      if (edge == null) {
        return Promise.of(Collections.nCopies(targets.size(), Result.REFUSED));
      }
      edges.add(edge);
    }
    var transaction = new SetNullTransaction(gateway, cascadeId, catalogVersion);
    return transaction
        .lockAndUpdate(targets, edges, onConflict)
        .andFinally(transaction.locks::close);
  }

  private Promise<List<Result>> lockAndUpdate(
      List<Target> targets, List<Edge> edges, OnConflict onConflict) {
    // A row is written once, so its further steps conflict.
    var indexesByRowKey = new TreeMap<byte[], Integer>(Bytes.ORDER);
    for (int index = 0; index < targets.size(); index++) {
      Target target = targets.get(index);
      int tableId = edges.get(index).getChild().getId();
      indexesByRowKey.putIfAbsent(
          Keys.createRowKey(target.partitionId, tableId, target.step.primaryKey()), index);
    }
    var context =
        new LockContext(
            new AttemptFence(gateway, tag), LockSettings.DEFAULT, true, false, false, () -> {});
    List<LockTarget> lockTargets =
        indexesByRowKey.keySet().stream()
            .map(rowKey -> new LockTarget(rowKey, RowLockMode.UPDATE))
            .toList();
    return locks
        .acquireLocks(context, lockTargets, onConflict)
        .then(
            lockResults -> {
              var results = new ArrayList<>(Collections.nCopies(targets.size(), Result.CONFLICT));
              var request = new CommitRequest(tag);
              var updates = new ArrayList<SetNullWrites.Update>();
              Iterator<LockResult> remainingLocks = lockResults.iterator();
              indexesByRowKey.forEach(
                  (rowKey, index) -> {
                    Step step = targets.get(index).step;
                    results.set(
                        index,
                        addUpdate(updates, edges.get(index), rowKey, step, remainingLocks.next()));
                  });
              return IndexWork.forEach(
                      gateway.loop(),
                      updates,
                      SetNullWrites.Update::estimateKeyWork,
                      SetNullWrites.Update::computeWrites,
                      (update, writes) -> addWrites(request, update.row(), writes))
                  .then(_ -> commitUpdates(request, results));
            });
  }

  private Result addUpdate(
      List<SetNullWrites.Update> updates, Edge edge, byte[] rowKey, Step step, LockResult lock) {
    if (lock.status() == LockResult.Status.BUSY) {
      return Result.CONFLICT;
    }
    Row row = Step.findTargetRow(edge, rowKey, lock.value(), step.referenceId());
    if (row == null) {
      return Result.STALE;
    }
    updates.add(
        SetNullWrites.Update.create(
            edge,
            row,
            Row.generateStamp(gateway.loop().getRandom()),
            gateway.wallClockMicros().getAsLong()));
    return Result.CLEARED;
  }

  private void addWrites(CommitRequest request, Row row, SetNullWrites writes) {
    byte[] rowKey = row.key();
    request.addCondition(
        new Condition.RowLive(
            rowKey, LockMode.EXCLUSIVE, row.version(), Condition.ANY, RowLockMode.UPDATE));
    writes.writes().forEach(request::addWrite);
    request
        .addDeleteIntent(rowKey, cascadeId, /* roleId= */ 0)
        .references()
        .add(writes.reference());
  }

  /** Yields {@code results} with the outcome of {@code request} in place of {@code CLEARED}. */
  private Promise<List<Result>> commitUpdates(CommitRequest request, List<Result> results) {
    if (!results.contains(Result.CLEARED)) {
      return Promise.of(results);
    }
    locks.addTokens(request);
    return sendCommit(request)
        .map(
            outcome ->
                results.stream()
                    .map(result -> result == Result.CLEARED ? outcome : result)
                    .toList());
  }

  private Promise<Result> sendCommit(CommitRequest request) {
    return gateway
        .committer()
        .commit(request, id)
        .then(
            outcome -> {
              if (outcome instanceof CommitOutcome.Committed) {
                locks.recordCommit();
                return Promise.of(Result.CLEARED);
              }
              AbortReason reason =
                  outcome instanceof CommitOutcome.Aborted aborted ? aborted.reason() : null;
              if (reason != AbortReason.LOCK_CONFLICT && reason != AbortReason.OVERLOADED) {
                return Promise.of(Result.REFUSED);
              }
              if (++commitCount == MAX_COMMIT_COUNT) {
                return Promise.of(Result.CONFLICT);
              }
              return gateway
                  .loop()
                  .sleep(reason == AbortReason.OVERLOADED ? OVERLOAD_DELAY_MILLIS : 0)
                  .then(_ -> sendCommit(request));
            });
  }
}
