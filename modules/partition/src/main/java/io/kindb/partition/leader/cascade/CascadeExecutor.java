package io.kindb.partition.leader.cascade;

import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.WorkPriority;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Does the part of cascades that involves other partitions. */
public interface CascadeExecutor {
  /** Steps of a local partition, of {@code cost} point reads, that have just been started. */
  record StartedSteps(int cost, Promise<Unit> applied) {}

  /** Calls {@code starter} when the loop's window for batched steps has capacity. */
  void submitLocalSteps(WorkPriority priority, Supplier<StartedSteps> starter);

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

  /** Yields nothing if {@code partitionId} is unavailable. May fail. */
  Promise<Optional<PartitionResponse.ChildCount>> countChildren(
      int partitionId, PartitionRequest.CountChildren request, boolean awaitsElection);

  /** Renews or releases the permit of {@code age} for the roots in {@code partitionId}. */
  void updatePermit(TransactionId age, int partitionId, UpdateCascadePermit.Action action);

  /**
   * Yields whether {@code partitionId} is known to need the permit of {@code age} no longer. Never
   * fails.
   */
  Promise<Boolean> confirmPermitRelease(TransactionId age, int partitionId);

  /** Returns the memory budget of the smallest node of the cluster. */
  long getMinBudgetBytes();

  /**
   * Returns how long {@code partitionId} retains a delete, or -1 if this node does not know yet.
   */
  long getUndoRetentionSeconds(int partitionId);

  /** Removes stale entries of one partition. Completes when that is durable, and may fail. */
  Promise<Unit> removeEntries(int partitionId, List<byte[]> entryKeys);
}
