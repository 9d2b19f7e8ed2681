package io.kindb.control.metadata;

import io.kindb.catalog.SchemaRegistry;
import io.kindb.control.image.ClusterImage;
import io.kindb.control.image.ImageStore;
import io.kindb.control.image.ImageUpdate;
import io.kindb.control.image.Member;
import io.kindb.control.image.Topology;
import io.kindb.kvclient.ClusterView;
import io.kindb.kvclient.SchemaChangeOwner;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Network;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * Pulls the image from other nodes on demand. It asks metadata voters and a sample of the members
 * in turn, so a revision that reached any node spreads even while the metadata group is down.
 * Thread-safe.
 */
public final class ImageFetcher implements ClusterView {
  private static final long FETCH_TIMEOUT_MILLIS = 5_000;
  private static final long MIN_FETCH_INTERVAL_MILLIS = 25;
  private static final int MAX_PEER_COUNT = 16;

  private static final long POLL_INTERVAL_MILLIS = 1;

  private final EventLoop loop;
  private final ImageStore store;
  private final AtomicBoolean fetchSuppressed = new AtomicBoolean();
  private final Set<Integer> calledNodeIds = new HashSet<>();
  private boolean askVoter;
  private List<Integer> peerNodeIds = List.of();
  private Set<Integer> sampledNodeIds = Set.of();

  public ImageFetcher(NodeRuntime runtime, ImageStore store) {
    loop = runtime.getEventLoop(0);
    this.store = store;
  }

  /** Answers the fetches of other nodes. Called on loop 0. */
  public void serveFetches() {
    loop.getMessenger()
        .serve(
            ImageUpdate.FETCH_SERVICE,
            (_, fetch) -> Promise.of(store.createUpdate(fetch.revision())));
  }

  @Override
  public int[] getReplicaNodeIds(int partitionId) {
    return store.getNodeIds(partitionId);
  }

  @Override
  public SchemaRegistry getSchemas() {
    return store.getSchemas();
  }

  @Override
  public Set<Integer> getMemberIds() {
    return store.getTopology().members().keySet();
  }

  @Override
  public List<Integer> listSqlNodeIds() {
    return store.getTopology().listSqlNodeIds();
  }

  @Override
  public Promise<SchemaChangeOwner> fetchSchemaChangeOwner(
      EventLoop callerLoop, boolean revokesStartToken) {
    return new MetadataClient(callerLoop, this).fetchJobOwner(revokesStartToken);
  }

  @Override
  public boolean isNodeDeadOrRemoved(int nodeId) {
    Topology topology = store.getTopology();
    if (Network.isGatewayId(nodeId)) {
      return topology.getGateways().isRemoved(nodeId);
    }
    Member member = topology.members().get(nodeId);
    return member == null ? nodeId < topology.nextNodeId() : member.state() == Member.State.DEAD;
  }

  @Override
  public Set<Integer> getFullDiskNodeIds() {
    return store.getFullDiskNodeIds();
  }

  @Override
  public long getUndoRetentionSeconds() {
    return store.findImage() == null
        ? -1
        : store.getTopology().settings().getUndoRetentionSeconds();
  }

  @Override
  public boolean hasReadLeases() {
    return store.findImage() != null && store.getTopology().settings().hasReadLeases();
  }

  @Override
  public boolean isNodeDrained(int nodeId) {
    return store.getTopology().isDrained(nodeId);
  }

  @Override
  public void requestRefresh() {
    if (store.findImage() != null && fetchSuppressed.compareAndSet(false, true)) {
      loop.execute(this::fetchUpdate);
    }
  }

  public long getRequestIntervalMillis() {
    return store.getTopology().computeRequestIntervalMillis();
  }

  /** Yields, on {@code caller}, whether the node has reached catalog {@code version} in time. */
  public Promise<Boolean> waitForCatalog(EventLoop caller, long version, long timeoutMillis) {
    long deadlineMillis = caller.getMonotonicMillis() + timeoutMillis;
    BooleanSupplier reached = () -> store.getImage().catalog().version() >= version;
    return Promise.repeatWhile(
            () -> {
              if (reached.getAsBoolean() || caller.getMonotonicMillis() >= deadlineMillis) {
                return Promise.of(false);
              }
              requestRefresh();
              return caller.sleep(POLL_INTERVAL_MILLIS).map(_ -> true);
            })
        .map(_ -> reached.getAsBoolean());
  }

  @Override
  public long getMinMemoryBudgetBytes() {
    if (store.findImage() == null) {
      return Long.MAX_VALUE;
    }
    return store.getTopology().members().values().stream()
        .mapToLong(member -> member.descriptor().memoryBudgetBytes())
        .filter(byteCount -> byteCount > 0)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Keeps one sample while the members stay the same, so that fetches open few connections. */
  private List<Integer> samplePeers(Set<Integer> nodeIds) {
    if (!nodeIds.equals(sampledNodeIds)) {
      sampledNodeIds = nodeIds;
      var candidates = new ArrayList<>(nodeIds);
      if (candidates.size() > MAX_PEER_COUNT) {
        Collections.shuffle(candidates, loop.getRandom());
      }
      peerNodeIds = candidates.stream().limit(MAX_PEER_COUNT).toList();
    }
    return peerNodeIds;
  }

  /** A silent node does not delay the next fetch, but has at most one call open. */
  private void fetchUpdate() {
    ClusterImage image = store.getImage();
    long intervalMillis = Math.max(MIN_FETCH_INTERVAL_MILLIS, getRequestIntervalMillis());
    loop.schedule(intervalMillis, () -> fetchSuppressed.set(false));
    askVoter = !askVoter;
    List<Integer> nodeIds =
        askVoter
            ? image.topology().listMetadataNodeIds()
            : samplePeers(image.topology().members().keySet());
    int nodeId = nodeIds.get(loop.getRandom().nextInt(nodeIds.size()));
    if (calledNodeIds.add(nodeId)) {
      loop.getMessenger()
          .call(
              ImageUpdate.FETCH_SERVICE,
              nodeId,
              0,
              new ImageUpdate.Fetch(image.revision()),
              FETCH_TIMEOUT_MILLIS)
          .onComplete(
              (update, _) -> {
                calledNodeIds.remove(nodeId);
                if (update != null) {
                  store.applyUpdate(update);
                }
              });
    }
  }
}
