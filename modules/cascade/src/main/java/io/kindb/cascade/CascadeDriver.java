package io.kindb.cascade;

import io.kindb.kvclient.BackgroundRequest;
import io.kindb.kvclient.CascadePermitClient;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.RemoteChildCounter;
import io.kindb.partition.leader.cascade.CascadeExecutor;
import io.kindb.partition.leader.cascade.TombstoneHandle;
import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit;
import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit.Action;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.PartitionResponse.ChildCount;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.WorkClass;
import io.kindb.runtime.WorkPriority;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Drives the tombstones of the partitions that one event loop leads. */
public final class CascadeDriver implements CascadeExecutor {

  private static final long PERMIT_REQUEST_TIMEOUT_MILLIS = 750;

  private static final long PERMIT_RELEASE_TIMEOUT_MILLIS = 30_000;

  final SetNullQueue.LockWaitBudget lockWaitBudget = new SetNullQueue.LockWaitBudget();

  private final Gateway gateway;
  private final CascadeOverlaps overlaps;

  private final Map<CascadeLevel.Id, CascadeLevel> levelsById = new HashMap<>();

  /** The weight of the unfinished steps and reads of all levels. */
  private long unfinishedWeight;

  public CascadeDriver(Gateway gateway) {
    this.gateway = gateway;
    overlaps = new CascadeOverlaps(gateway);
  }

  @Override
  public void submitLocalSteps(WorkPriority priority, Supplier<StartedSteps> starter) {
    gateway
        .router()
        .submitLocalWork(
            priority,
            () -> {
              StartedSteps steps = starter.get();
              return new BackgroundRequest(steps.cost(), steps.applied());
            });
  }

  @Override
  public long getMinBudgetBytes() {
    return gateway.cluster().getMinMemoryBudgetBytes();
  }

  /** A delete must free space on a full disk, and not take more. */
  @Override
  public long getUndoRetentionSeconds(int partitionId) {
    Set<Integer> fullNodeIds = gateway.cluster().getFullDiskNodeIds();
    return !fullNodeIds.isEmpty()
            && Arrays.stream(gateway.cluster().getReplicaNodeIds(partitionId))
                .anyMatch(fullNodeIds::contains)
        ? 0
        : gateway.cluster().getUndoRetentionSeconds();
  }

  @Override
  public Promise<Unit> removeEntries(int partitionId, List<byte[]> entryKeys) {
    return gateway
        .router()
        .sendInBackground(
            partitionId,
            new PartitionRequest.RemoveEntries(entryKeys),
            WorkClass.CLEANUP,
            entryKeys.size())
        .map(_ -> Unit.VALUE);
  }

  @Override
  public Promise<List<CascadeAddress>> awaitRoots(TransactionId cascadeId, int[] partitionIds) {
    return overlaps.awaitRoots(cascadeId, partitionIds);
  }

  @Override
  public Promise<List<CascadeAddress>> awaitSpilledSteps(TransactionId cascadeId) {
    return overlaps.awaitSpilledSteps(cascadeId);
  }

  @Override
  public Promise<Optional<ChildCount>> countChildren(
      int partitionId, PartitionRequest.CountChildren request, boolean awaitsElection) {
    return new RemoteChildCounter(gateway).countChildren(partitionId, request, awaitsElection);
  }

  @Override
  public void updatePermit(TransactionId age, int partitionId, Action action) {
    long timeoutMillis =
        action == Action.RELEASE ? PERMIT_RELEASE_TIMEOUT_MILLIS : PERMIT_REQUEST_TIMEOUT_MILLIS;
    var update =
        new UpdateCascadePermit(age, partitionId, action, /* permitCount= */ 0, /* stepCount= */ 0);
    CascadePermitClient.sendUpdate(gateway, update, timeoutMillis);
  }

  @Override
  public Promise<Boolean> confirmPermitRelease(TransactionId age, int partitionId) {
    return gateway
        .router()
        .send(
            partitionId,
            new PartitionRequest.ConfirmPermitRelease(age),
            gateway.loop().getMonotonicMillis() + PERMIT_REQUEST_TIMEOUT_MILLIS)
        .reportDefect(gateway.loop(), "a request to the holder of a cascade permit")
        .map(response -> response instanceof PartitionResponse.Done)
        .recover(_ -> Promise.of(false));
  }

  @Override
  public Promise<Unit> awaitOverlaps(List<CascadeAddress> cascades) {
    return overlaps.awaitOverlaps(cascades);
  }

  @Override
  public void driveTombstone(TombstoneHandle handle) {
    Tombstone tombstone = handle.getTombstone();
    var levelId =
        new CascadeLevel.Id(
            tombstone.getCascade(), tombstone.catalogVersion(), tombstone.computeStepDepth());
    levelsById
        .computeIfAbsent(levelId, id -> new CascadeLevel(gateway, this, id, handle.getThresholds()))
        .addTombstone(handle);
  }

  long getUnfinishedWeight() {
    return unfinishedWeight;
  }

  void addWeight(long weight) {
    unfinishedWeight += weight;
  }

  void removeLevel(CascadeLevel.Id levelId) {
    levelsById.remove(levelId);
  }
}
