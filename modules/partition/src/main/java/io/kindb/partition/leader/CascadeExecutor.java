package io.kindb.partition.leader;

import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Does the part of cascades that involves other partitions. */
public interface CascadeExecutor {
  /** Starts the work of a tombstone, after the call has returned. */
  void driveTombstone(TombstoneHandle handle);

  /**
   * Yields the overlaps of the roots of {@code cascadeId} when their steps are done. Never fails.
   *
   * @param partitionIds those that may hold a root; if empty, all
   */
  Promise<List<CascadeAddress>> awaitRoots(TransactionId cascadeId, int[] partitionIds);

  /** As {@link #awaitRoots} in all partitions, for the spilled tombstones too. */
  Promise<List<CascadeAddress>> awaitSpilledSteps(TransactionId cascadeId);

  /**
   * Completes when {@code overlaps}, and transitively their overlaps, have finished their steps.
   * Never fails.
   */
  Promise<Unit> awaitOverlaps(List<CascadeAddress> overlaps);

  /**
   * Completes when the transaction {@code age} may commit: its cascade is estimated to be small, or
   * it has one of the cluster's permits, which it keeps until {@code isReleased}. Never fails.
   *
   * @param partitionCount the number of partitions in which it creates similar {@code tombstones}
   */
  Promise<Unit> acquirePermit(
      TransactionId age,
      List<Tombstone> tombstones,
      int partitionCount,
      BooleanSupplier isReleased);

  /** Returns whether this event loop's last request to {@code partitionId} found no leader. */
  boolean isLeaderMissing(int partitionId);

  /** Removes stale entries of one partition. Completes when that is durable, and may fail. */
  Promise<Unit> removeEntries(int partitionId, List<byte[]> entryKeys);
}
