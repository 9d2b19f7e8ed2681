package io.kindb.partition.leader;

import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;

/** Does the part of cascades that involves other partitions. */
public interface CascadeExecutor {
  /**
   * What a sample of a delete's descendants shows.
   *
   * @param isKnownSmall whether all available child ranges were read, and have no large level
   */
  record Estimate(boolean needsPermit, boolean isKnownSmall, boolean reachesUnavailablePartition) {
    /** The result for a delete that gets no estimate. */
    public static final Estimate NONE = new Estimate(false, false, false);
  }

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
   * Estimates the cascade that {@code tombstones} would start, within 4 s. Never fails.
   *
   * @param partitionCount the number of partitions in which the delete creates similar tombstones
   * @param probesLeafPartitions whether to contact the partitions of childless rows too
   */
  Promise<Estimate> estimateCascade(
      List<Tombstone> tombstones, int partitionCount, boolean probesLeafPartitions);

  /**
   * Sends one {@code action} for the roots in {@code partitionId}. Yields whether the transaction
   * {@code age} is then known to hold a permit. Never fails.
   */
  Promise<Boolean> updatePermit(
      TransactionId age, int partitionId, UpdateCascadePermit.Action action);

  /**
   * Yields whether {@code partitionId} is known to need the permit of {@code age} no longer. Never
   * fails.
   */
  Promise<Boolean> confirmPermitRelease(TransactionId age, int partitionId);

  /** Returns whether this event loop's last request to {@code partitionId} found no leader. */
  boolean isLeaderMissing(int partitionId);

  /** Returns the memory budget of the smallest node of the cluster. */
  long getMinBudgetBytes();

  /** Removes stale entries of one partition. Completes when that is durable, and may fail. */
  Promise<Unit> removeEntries(int partitionId, List<byte[]> entryKeys);
}
