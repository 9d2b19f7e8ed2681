package io.kindb.kvclient.read;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.PartitionRouter;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Network;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a global snapshot readable for as long as it is open. Partitions retain old row versions
 * only briefly, so a snapshot that is still open after {@link #PIN_DELAY_MILLIS} is pinned on every
 * partition. A pin is read from the node that took it, so it survives moves and leader changes.
 *
 * <p>A <i>lazy</i> pin is taken only at the partitions that refuse a read, since a request to every
 * partition for each slow statement would make all other statements slow too.
 */
final class SnapshotPin {
  private static final long PIN_DELAY_MILLIS = 1_000;
  private static final long RENEWAL_INTERVAL_MILLIS = 20_000;

  private final Gateway gateway;
  private final long timestamp;
  private final long pinId;
  private final boolean includesTombstones;

  /** By partition id, the node that holds the pin. */
  private final int[] nodeIds;

  private final List<Snapshot> owners = new ArrayList<>(1);

  /** The requests of {@link #acquirePartition}, by partition id. */
  private final Int2ObjectMap<Promise<Unit>> lazyAcquisitions = new Int2ObjectOpenHashMap<>(0);

  private EventLoop.Timer timer;
  private @Nullable Promise<Unit> acquisition;
  private boolean released;
  private boolean shared;
  private boolean isLazy;
  private boolean isDue;
  private boolean delaysDecommission;

  SnapshotPin(
      Gateway gateway, long timestamp, int partitionCount, boolean includesTombstones, long pinId) {
    this.includesTombstones = includesTombstones;
    this.gateway = gateway;
    this.timestamp = timestamp;
    this.pinId = pinId;
    nodeIds = new int[partitionCount + 1];
    timer = gateway.loop().schedule(PIN_DELAY_MILLIS, this::markDue);
  }

  static SnapshotPin borrowPin(Gateway gateway, PinLocations locations) {
    int[] holderIds = locations.nodeIds();
    var pin =
        new SnapshotPin(
            gateway,
            locations.timestamp(),
            holderIds.length - 1,
            /* includesTombstones= */ false,
            locations.pinId());
    System.arraycopy(holderIds, 0, pin.nodeIds, 0, holderIds.length);
    pin.timer.cancel();
    pin.acquisition = Promise.done();
    pin.shared = true;
    return pin;
  }

  PinLocations getLocations(long catalogVersion) {
    return new PinLocations(timestamp, pinId, catalogVersion, nodeIds.clone());
  }

  ReadTime getReadTime() {
    return new ReadTime.Pinned(pinId);
  }

  /** Returns the node that holds the pin, or {@link Network#NO_NODE}. */
  int getNodeId(int partitionId) {
    return nodeIds[partitionId];
  }

  boolean includesTombstones() {
    return includesTombstones;
  }

  /** As {@link #acquire}, but fails with SQLSTATE 40001 unless every partition holds the pin. */
  Promise<Unit> acquireAll() {
    return acquire()
        .map(
            unit -> {
              checkComplete();
              return unit;
            });
  }

  private void checkComplete() {
    for (int partitionId = 1; partitionId < nodeIds.length; partitionId++) {
      if (nodeIds[partitionId] == Network.NO_NODE) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "partition %d could not pin the snapshot: its leader has changed, or lacks memory for old row versions"
                .formatted(partitionId));
      }
    }
  }

  void recordLoss(int partitionId) {
    nodeIds[partitionId] = Network.NO_NODE;
  }

  /** Pins every partition that can be pinned. The others are still read at the timestamp. */
  Promise<Unit> acquire() {
    if (released) {
      return Promise.done();
    }
    if (acquisition == null) {
      startRenewals();
      acquisition =
          Parallel.forEachPartition(
              nodeIds.length - 1,
              id ->
                  lazyAcquisitions.containsKey(id.intValue())
                      ? lazyAcquisitions.get(id.intValue())
                      : pinPartition(id));
    }
    return acquisition;
  }

  /** As {@link #acquire}, but a lazy pin asks only {@code partitionId}. */
  Promise<Unit> acquirePartition(int partitionId) {
    if (!isLazy || acquisition != null || released) {
      return acquire();
    }
    startRenewals();
    isDue = true;
    return lazyAcquisitions.computeIfAbsent(partitionId, (int id) -> pinPartition(id));
  }

  /** Pins all partitions now if that has been omitted and {@code newIsLazy} is false. */
  void setLazy(boolean newIsLazy) {
    isLazy = newIsLazy;
    if (isOverdue() && !isLazy) {
      acquire();
    }
  }

  boolean isAcquired() {
    return acquisition != null;
  }

  /** Returns whether the pin was lazy when it became due, so that a partition may lack the rows. */
  boolean isOverdue() {
    return isDue && acquisition == null;
  }

  private void markDue() {
    isDue = true;
    setLazy(isLazy);
  }

  private void startRenewals() {
    if (lazyAcquisitions.isEmpty()) {
      // Otherwise overlapping snapshots would keep a drained node in the cluster without a limit.
      delaysDecommission = !gateway.cluster().isNodeDrained(gateway.network().getLocalNodeId());
      if (delaysDecommission) {
        gateway.pinCount().incrementAndGet();
      }
      timer.cancel();
      timer = gateway.loop().schedule(RENEWAL_INTERVAL_MILLIS, this::renew);
    }
  }

  /**
   * Returns the id for pins on other nodes. The partitions then keep it until none of them renews
   * it.
   */
  long share() {
    shared = true;
    return pinId;
  }

  void addOwner(Snapshot owner) {
    owners.add(owner);
  }

  /** Releases the pin once it has no other owner. */
  void release(Snapshot owner) {
    owners.remove(owner);
    if (!released && owners.isEmpty()) {
      released = true;
      if (delaysDecommission) {
        gateway.pinCount().decrementAndGet();
      }
      timer.cancel();
      if (!shared) {
        sendToHolders(new PartitionRequest.Unpin(pinId));
      }
    }
  }

  private Promise<Unit> pinPartition(int partitionId) {
    if (released) {
      return Promise.done();
    }
    return gateway
        .router()
        .send(partitionId, new PartitionRequest.Pin(pinId, timestamp, includesTombstones))
        .handle(
            response -> {
              if (response instanceof PartitionResponse.Pinned(int nodeId)) {
                nodeIds[partitionId] = nodeId;
                if (released && !shared) {
                  sendToHolder(partitionId, new PartitionRequest.Unpin(pinId));
                }
              }
              return Promise.done();
            },
            _ -> Promise.done());
  }

  private void renew() {
    sendToHolders(new PartitionRequest.GetRows(createTag(), getReadTime(), List.of()));
    timer = gateway.loop().schedule(RENEWAL_INTERVAL_MILLIS, this::renew);
  }

  private FenceTag createTag() {
    return FenceTag.forTransaction(gateway.cluster().getSchemas().getLatestVersion());
  }

  private void sendToHolders(PartitionRequest<?> request) {
    for (int partitionId = 1; partitionId < nodeIds.length; partitionId++) {
      if (nodeIds[partitionId] != Network.NO_NODE) {
        sendToHolder(partitionId, request);
      }
    }
  }

  private void sendToHolder(int partitionId, PartitionRequest<?> request) {
    gateway
        .router()
        .sendToNode(
            nodeIds[partitionId], partitionId, request, PartitionRouter.REQUEST_TIMEOUT_MILLIS);
  }
}
