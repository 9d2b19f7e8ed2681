package io.kindb.control.node;

import static java.util.Objects.requireNonNull;

import io.kindb.control.image.ImageStore;
import io.kindb.control.image.ImageUpdate;
import io.kindb.control.image.Member;
import io.kindb.control.image.NodeDescriptor;
import io.kindb.control.image.Topology;
import io.kindb.control.metadata.MetadataClient;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.control.metadata.MetadataResponse;
import io.kindb.replication.node.ReplicationNode;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one {@code Watch} request open at the metadata leader. It delivers each revision as soon as
 * that is applied, and doubles as the node's heartbeat. Runs on loop 0.
 */
final class ImageWatcher {
  private static final long FRESHNESS_MILLIS = 2 * MetadataRequest.MAX_WAIT_MILLIS + 1_000;

  private final EventLoop loop;
  private final ImageStore store;
  private final MetadataClient client;
  private final Promise<Unit> firstUpdate = new Promise<>();
  private final DecommissionProgress decommission = new DecommissionProgress();
  private volatile long freshUntilMillis = Long.MIN_VALUE;
  private boolean connected;
  private BooleanSupplier pinCheck = () -> false;

  ImageWatcher(EventLoop loop, ImageStore store, MetadataClient client) {
    this.loop = loop;
    this.store = store;
    this.client = client;
  }

  void setPinCheck(BooleanSupplier check) {
    pinCheck = check;
  }

  DecommissionProgress getDecommission() {
    return decommission;
  }

  /**
   * Starts watching. The result completes when the leader has first answered. A gateway has no
   * {@code replication}.
   */
  Promise<Unit> start(NodeDescriptor descriptor, @Nullable ReplicationNode replication) {
    if (replication != null) {
      // A bulk load can use up the reserve before the open request ends.
      replication.setDiskStateListener(
          () -> client.sendOnce(createWatch(descriptor, replication, /* awaitChange= */ false)));
    }
    Promise.repeatWhile(() -> watchOnce(descriptor, replication)).onValue(_ -> {});
    return firstUpdate;
  }

  /** Returns whether the image was the newest a few seconds ago. Thread-safe. */
  boolean isImageFresh(long nowMillis) {
    return nowMillis < freshUntilMillis;
  }

  private Promise<Boolean> watchOnce(
      NodeDescriptor identity, @Nullable ReplicationNode replication) {
    long startMillis = loop.getMonotonicMillis();
    return client
        .sendOnce(createWatch(identity, replication, connected))
        .then(
            response -> {
              if (response.orElse(null) instanceof MetadataResponse.Done) {
                return loop.executeBlocking(requireNonNull(replication)::recordRestoreReport)
                    .map(_ -> true);
              }
              connected = response.isPresent();
              if (response.orElse(null) instanceof MetadataResponse.Update(ImageUpdate update)) {
                store.applyUpdate(update);
                freshUntilMillis = startMillis + FRESHNESS_MILLIS;
                firstUpdate.complete(Unit.VALUE);
              }
              return Promise.of(true);
            });
  }

  MetadataRequest.Watch createWatch(
      NodeDescriptor identity, @Nullable ReplicationNode replication, boolean awaitChange) {
    NodeDescriptor descriptor =
        identity.withMemoryBudget(loop.getMemoryBudget().getCapacityBytes());
    return new MetadataRequest.Watch(
        descriptor,
        store.getImage().revision(),
        awaitChange,
        servesReads(identity),
        awaitsPinRelease(),
        store.getImage().catalog().version(),
        replication != null && replication.hasUnreportedRestore(),
        replication == null ? null : replication.getDiskReport());
  }

  private boolean servesReads(NodeDescriptor identity) {
    Topology topology = store.getTopology();
    Member self = topology.findMemberByStoreId(identity.storeId());
    return self != null
        && !decommission.updateProgress(
            topology, self, this::awaitsPinRelease, loop.getMonotonicMillis());
  }

  private boolean awaitsPinRelease() {
    return pinCheck.getAsBoolean() && !decommission.hasPinTimeoutExpired(loop.getMonotonicMillis());
  }
}
