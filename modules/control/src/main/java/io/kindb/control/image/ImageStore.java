package io.kindb.control.image;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.SchemaRegistry;
import io.kindb.control.plan.CatalogSizes;
import io.kindb.replication.DiskState;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Network;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The node's copy of the cluster image. Any thread may read it; only loop 0 changes it.
 *
 * <p>Invariant (I12): the image only moves forwards, by whole revisions, and its catalog is in the
 * schema registry before the image is visible.
 */
public final class ImageStore {
  private static final int HISTORY_LENGTH = 256;

  /** An image with its assignments in the form that routing needs. */
  private record Current(
      ClusterImage image, int[][] nodeIdsByGroup, Set<Integer> fullDiskNodeIds) {}

  private final Network network;
  private final ClusterVersion clusterVersion;
  private final SchemaRegistry schemas;

  /** Null on a gateway. */
  private final @Nullable ImageCache cache;

  private final long maxHistoryBytes;
  private final ArrayDeque<ImageDelta> history = new ArrayDeque<>();
  private final List<Runnable> listeners = new ArrayList<>();
  private volatile @Nullable Current current;
  private long catalogRevision;
  private long historyBytes;

  /** Loads the cached image, if there is one. Blocks on the disk. */
  public ImageStore(NodeRuntime runtime, SchemaRegistry schemas) {
    this(runtime, schemas, new ImageCache(runtime));
  }

  /** Returns the store of a gateway, which writes no file. */
  public static ImageStore createInMemory(NodeRuntime runtime, SchemaRegistry schemas) {
    return new ImageStore(runtime, schemas, null);
  }

  private ImageStore(NodeRuntime runtime, SchemaRegistry schemas, @Nullable ImageCache cache) {
    this.schemas = schemas;
    network = runtime.getNetwork();
    clusterVersion = runtime.getClusterVersion();
    this.cache = cache;
    maxHistoryBytes = runtime.getEventLoop(0).getMemoryBudget().getCacheBytes();
    ClusterImage image = cache == null ? null : cache.readImage();
    if (image != null) {
      publishImage(image);
    }
  }

  /** Returns addresses of the cluster that the node last belonged to. Blocks on the disk. */
  public List<NodeAddress> readPeerAddresses() {
    return cache == null ? List.of() : cache.readPeerAddresses();
  }

  public SchemaRegistry getSchemas() {
    return schemas;
  }

  /** Returns the image, or null if the node has not joined a cluster. */
  public @Nullable ClusterImage findImage() {
    Current snapshot = current;
    return snapshot == null ? null : snapshot.image();
  }

  public ClusterImage getImage() {
    return requireNonNull(findImage(), "the node has not joined a cluster");
  }

  public Topology getTopology() {
    return getImage().topology();
  }

  public Set<Integer> getFullDiskNodeIds() {
    Current snapshot = current;
    return snapshot == null ? Set.of() : snapshot.fullDiskNodeIds();
  }

  /** Returns {@link Assignment#listNodeIds} as a shared array; empty before the node has joined. */
  public int[] getNodeIds(int groupId) {
    Current snapshot = current;
    return snapshot == null ? new int[0] : snapshot.nodeIdsByGroup()[groupId];
  }

  /** Returns the revision at which this node first had its catalog version. Called on loop 0. */
  public long getCatalogRevision() {
    return catalogRevision;
  }

  /** Calls {@code listener} on loop 0 after each change. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** Makes the node's first image durable and only then visible. */
  public Promise<Unit> installFirstImage(ClusterImage image) {
    return (cache == null ? Promise.done() : cache.writeImage(image))
        .map(
            done -> {
              publishImage(image);
              return done;
            });
  }

  /** Completes when the current image is durable. Called on loop 0. */
  public Promise<Unit> flushImage() {
    return requireNonNull(cache).flushImage();
  }

  /** Applies the part of {@code update} that directly follows the current revision. */
  public void applyUpdate(ImageUpdate update) {
    ClusterImage oldImage = getImage();
    ClusterImage image =
        switch (update) {
          case ImageUpdate.Deltas deltas -> applyDeltas(oldImage, deltas);
          case ImageUpdate.Snapshot snapshot -> snapshot.image();
        };
    // Until the metadata leader has adopted the revisions that its log has lost, a later revision
    // can have an older catalog, or precede this node's admission.
    if (image.revision() > oldImage.revision()
        && (cache == null || image.topology().nextNodeId() > network.getLocalNodeId())
        && image.catalog().version() >= oldImage.catalog().version()) {
      if (update instanceof ImageUpdate.Snapshot) {
        history.clear();
        historyBytes = 0;
      }
      publishImage(image);
      if (cache != null && !changesOnlyGateways(update)) {
        cache.scheduleWrite(image);
      }
      listeners.forEach(Runnable::run);
    }
  }

  /** Gateways start and stop too often for every node to rewrite its file. */
  private static boolean changesOnlyGateways(ImageUpdate update) {
    return update instanceof ImageUpdate.Deltas(_, List<ImageDelta> deltas)
        && deltas.stream().allMatch(ImageDelta.GatewayChange.class::isInstance);
  }

  /** Returns what a node at {@code revision} lacks. */
  public ImageUpdate createUpdate(long revision) {
    long missingCount = Math.max(0, getImage().revision() - revision);
    if (missingCount > history.size()) {
      return new ImageUpdate.Snapshot(getImage());
    }
    return new ImageUpdate.Deltas(
        revision, history.reversed().stream().limit(missingCount).toList().reversed());
  }

  private ClusterImage applyDeltas(ClusterImage oldImage, ImageUpdate.Deltas update) {
    ClusterImage image = oldImage;
    long revision = update.baseRevision();
    for (ImageDelta delta : update.deltas()) {
      if (revision++ == image.revision()) {
        image = image.applyDelta(delta);
        history.addLast(delta);
        historyBytes += estimateDeltaBytes(delta);
        while (history.size() > HISTORY_LENGTH
            || (history.size() > 1 && historyBytes > maxHistoryBytes)) {
          historyBytes -= estimateDeltaBytes(history.removeFirst());
        }
      }
    }
    return image;
  }

  private static long estimateDeltaBytes(ImageDelta delta) {
    return delta instanceof ImageDelta.CatalogChange change
        ? CatalogSizes.estimateDeltaBytes(change.delta())
        : 0;
  }

  private void publishImage(ClusterImage image) {
    Current previous = current;
    Topology topology = image.topology();
    clusterVersion.observeCommittedVersion(topology.clusterVersion());
    if (previous == null || previous.image().catalog().version() != image.catalog().version()) {
      catalogRevision = image.revision();
    }
    schemas.install(image.catalog(), image.previousCatalog(), topology.getPartitionCount());
    publishGateways(
        previous == null ? Gateways.NONE : previous.image().topology().getGateways(),
        topology.getGateways());
    if (previous != null
        && previous.image().topology().members().equals(topology.members())
        && previous.image().topology().assignments().equals(topology.assignments())) {
      current = new Current(image, previous.nodeIdsByGroup(), previous.fullDiskNodeIds());
      return;
    }
    for (Member member : topology.members().values()) {
      if (previous == null
          || !member.equals(previous.image().topology().members().get(member.nodeId()))) {
        network.setPeerAddress(member.nodeId(), member.descriptor().address());
      }
    }
    var nodeIdsByGroup = new int[topology.assignments().size()][];
    Arrays.setAll(
        nodeIdsByGroup,
        groupId -> {
          Assignment assignment = topology.assignments().get(groupId);
          return previous != null
                  && assignment.equals(previous.image().topology().assignments().get(groupId))
              ? previous.nodeIdsByGroup()[groupId]
              : toNodeIdArray(assignment);
        });
    Set<Integer> fullDiskNodeIds =
        topology.members().values().stream()
            .filter(member -> member.diskState() == DiskState.FULL)
            .map(Member::nodeId)
            .collect(Collectors.toSet());
    current = new Current(image, nodeIdsByGroup, fullDiskNodeIds);
  }

  private void publishGateways(Gateways previous, Gateways gateways) {
    if (!gateways.equals(previous)) {
      network.removePeers(gateways::isRemoved);
      gateways
          .descriptorsById()
          .forEach(
              (nodeId, descriptor) -> {
                if (!previous.hasGateway(nodeId, descriptor)) {
                  network.setPeerAddress(nodeId, descriptor.address());
                }
              });
    }
  }

  private static int[] toNodeIdArray(Assignment assignment) {
    return assignment.listNodeIds().stream().mapToInt(Integer::intValue).toArray();
  }
}
