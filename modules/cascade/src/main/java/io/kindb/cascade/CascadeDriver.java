package io.kindb.cascade;

import io.kindb.catalog.Schema;
import io.kindb.kvclient.Gateway;
import io.kindb.partition.leader.CascadeExecutor;
import io.kindb.partition.leader.TombstoneHandle;
import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.WorkClass;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Drives the tombstones of the partitions that one event loop leads. */
public final class CascadeDriver implements CascadeExecutor {

  final SetNullQueue.LockWaitBudget lockWaitBudget = new SetNullQueue.LockWaitBudget();

  private final Gateway gateway;
  private final CascadeOverlaps overlaps;

  private final Map<CascadeLevel.Id, CascadeLevel> levelsById = new HashMap<>();

  /** The weight of the unfinished steps and reads of all levels. */
  private long unfinishedWeight;

  private final List<CascadePermitClient> permitClients = new ArrayList<>();
  private boolean stopping;

  public CascadeDriver(Gateway gateway) {
    this.gateway = gateway;
    overlaps = new CascadeOverlaps(gateway);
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
  public Promise<Unit> acquirePermit(
      TransactionId age,
      List<Tombstone> tombstones,
      int partitionCount,
      BooleanSupplier isReleased) {
    Schema schema =
        gateway.cluster().getSchemas().findSchema(tombstones.getFirst().catalogVersion());
    if (schema == null) {
      return Promise.done();
    }
    return new CascadeSizeEstimator(gateway, schema)
        .isCascadeLarge(tombstones, partitionCount)
        .then(large -> large ? startPermitClient(age, isReleased) : Promise.done());
  }

  private Promise<Unit> startPermitClient(TransactionId age, BooleanSupplier isReleased) {
    var client = new CascadePermitClient(gateway, age);
    permitClients.add(client);
    client.awaitRelease().onValue(_ -> permitClients.remove(client));
    return client.acquirePermit(() -> stopping || isReleased.getAsBoolean());
  }

  /** Releases this loop's permits before the node stops. Waits at most {@code timeoutMillis}. */
  public Promise<Unit> releasePermits(long timeoutMillis) {
    stopping = true;
    if (permitClients.isEmpty()) {
      return Promise.done();
    }
    Promise<Unit> finished = gateway.loop().sleep(timeoutMillis);
    Promise.all(permitClients.stream().map(CascadePermitClient::awaitRelease).toList())
        .onValue(_ -> finished.complete(Unit.VALUE));
    return finished;
  }

  @Override
  public boolean isLeaderMissing(int partitionId) {
    return gateway.router().isLeaderMissing(partitionId);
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
            tombstone.getCascade(), tombstone.catalogVersion(), tombstone.depth() + 1);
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
