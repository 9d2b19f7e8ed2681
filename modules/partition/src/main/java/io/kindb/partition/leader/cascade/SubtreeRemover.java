package io.kindb.partition.leader.cascade;

import io.kindb.catalog.KeySubtree;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.leader.CatalogFence;
import io.kindb.partition.leader.Leadership;
import io.kindb.partition.lock.LockOwner;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.DeleteLog;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.Mutation;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.WorkPriority;
import io.kindb.runtime.WorkScheduler;
import io.kindb.storage.StorageReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Removes the {@link KeySubtree} of a root tombstone with range deletions, if it is large. The time
 * for that does not depend on the number of rows, unless a {@link SubtreeCopier} retains them. The
 * cascade driver then finds what is left.
 *
 * <p>Invariant: no write is applied to a range after its deletion, unless it was also evaluated
 * after it. The ranges are closed to new writes first, and earlier transactions are awaited.
 */
public final class SubtreeRemover {
  private static final int SCANNED_ROWS_PER_COST = 4;

  /** A transaction may be waiting for a partition that the cascade does not need. */
  private static final long BARRIER_TIMEOUT_MILLIS = 5_000;

  private final Leadership leadership;
  private final CatalogFence fence;
  private final Supplier<Promise<Unit>> transactionBarrier;
  private final int minRowCount;

  /**
   * {@code transactionBarrier} completes when every transaction that has voted so far has ended.
   */
  public SubtreeRemover(
      Leadership leadership,
      CascadeContext context,
      CatalogFence fence,
      Supplier<Promise<Unit>> transactionBarrier) {
    this.leadership = leadership;
    this.fence = fence;
    this.transactionBarrier = transactionBarrier;
    minRowCount = context.thresholds().minSubtreeRowCount();
  }

  /** {@code tombstone} must not be removed before the result completes. */
  Promise<Unit> removeLargeSubtree(Tombstone tombstone) {
    Schema schema = leadership.context.schemas().findSchema(tombstone.catalogVersion());
    if (tombstone.depth() > 0 || schema == null) {
      return Promise.done();
    }
    TableSchema root = schema.getTable(Keys.getRelationId(tombstone.rowKey()));
    KeySubtree subtree = root.getKeySubtree();
    if (subtree.getTables().isEmpty()) {
      return Promise.done();
    }
    Object[] keyValues = tombstone.decodePrimaryKey(root.getTable()).toArray();
    List<byte[]> rowPrefixes = subtree.listRowPrefixes(keyValues);
    return countRows(rowPrefixes)
        .then(
            rowCount -> {
              if (rowCount < minRowCount) {
                return Promise.done();
              }
              var prefixes = new ArrayList<>(rowPrefixes);
              prefixes.addAll(subtree.listEntryPrefixes(keyValues, leadership.getPartitionId()));
              return removePrefixes(rowPrefixes, prefixes, tombstone);
            });
  }

  /** Counts up to {@code minRowCount} rows, as a task of the scheduler. */
  private Promise<Integer> countRows(List<byte[]> rowPrefixes) {
    var result = new Promise<Integer>();
    WorkScheduler.Task scan =
        () -> {
          Promise<Integer> rowCount =
              leadership.storage.readWithoutBlocking(storage -> countRows(storage, rowPrefixes));
          rowCount.forwardTo(result);
          return rowCount.isDone() ? rowCount.getValue() / SCANNED_ROWS_PER_COST : 1;
        };
    leadership.submitTask(WorkPriority.FOREGROUND, scan);
    return result;
  }

  private int countRows(StorageReader storage, List<byte[]> rowPrefixes) {
    int rowCount = 0;
    for (byte[] prefix : rowPrefixes) {
      if (leadership.isActive() && rowCount < minRowCount) {
        byte[] endKey = Bytes.computePrefixEnd(prefix);
        rowCount += storage.scanKeys(prefix, endKey, minRowCount - rowCount).size();
      }
    }
    return rowCount;
  }

  /**
   * Steps remove the rows of a subtree that overlaps another one's, so that no row is copied twice.
   */
  private Promise<Unit> removePrefixes(
      List<byte[]> rowPrefixes, List<byte[]> prefixes, Tombstone root) {
    if (leadership.needsDeletePages()
        && rowPrefixes.stream().anyMatch(leadership::overlapsClosedRange)) {
      return Promise.done();
    }
    leadership.closedPrefixes.addAll(prefixes);
    var drained = new Promise<Boolean>();
    transactionBarrier.get().onValue(_ -> drained.complete(true));
    leadership.context.loop().schedule(BARRIER_TIMEOUT_MILLIS, () -> drained.complete(false));
    return drained
        .then(
            isDrained -> {
              if (!isDrained || needsSteps(root)) {
                return Promise.done();
              }
              if (!leadership.needsDeletePages()) {
                return removeAfterTransferDelay(prefixes, root, List::of);
              }
              var copier = new SubtreeCopier(leadership, root.cascadeId());
              return copier
                  .copyRows(rowPrefixes)
                  .then(
                      _ ->
                          removeAfterTransferDelay(
                              prefixes, root, () -> List.of(copier.createCommitPage())));
            })
        .andFinally(() -> leadership.closedPrefixes.removeAll(prefixes));
  }

  /** The successor of a leadership that ends meanwhile starts the removal again. */
  private Promise<Unit> removeAfterTransferDelay(
      List<byte[]> prefixes, Tombstone root, Supplier<List<DeleteLog.EncodedPage>> deletePages) {
    return leadership
        .transferDelay
        .awaitEnd()
        .then(
            _ ->
                !leadership.isActive() || needsSteps(root)
                    ? Promise.done()
                    : proposeRemoval(prefixes, root.cascadeId(), deletePages.get()));
  }

  /**
   * A later version may have allowed rows without a parent, as DROP NOT NULL does. Only steps wait
   * for row locks, and log the rows that they delete.
   */
  private boolean needsSteps(Tombstone root) {
    return leadership.state.getChangeLog().needsRows()
        || fence.hasAcceptedVersionAbove(root.catalogVersion())
        || leadership.fence.hasPendingRepair()
        || leadership.rowLocks.hasLockedKey(leadership::isClosed);
  }

  /** Reads from the removal's timestamp on wait until it is applied, as for any other write. */
  private Promise<Unit> proposeRemoval(
      List<byte[]> prefixes, TransactionId cascadeId, List<DeleteLog.EncodedPage> deletePages) {
    List<Effect.KeySpan> ranges =
        prefixes.stream()
            .map(prefix -> new Effect.KeySpan(prefix, Bytes.computePrefixEnd(prefix)))
            .toList();
    long timestamp = leadership.nextTimestamp();
    var owner = new LockOwner(cascadeId, List.of());
    leadership.pendingWrites.addRanges(ranges, timestamp, owner);
    leadership.rangeBarriers.recordRemoval(ranges);
    ranges.forEach(range -> leadership.history.recordBulkRemoval(range, timestamp));
    Effect effect =
        new Effect.Mutate(
            timestamp, Mutation.createEmpty().withDeletePages(deletePages), cascadeId, ranges);
    leadership.propose(
        effect,
        () -> {
          leadership.pendingWrites.removeRun(timestamp);
          leadership.locks.release(owner);
        });
    return owner.awaitRelease();
  }
}
