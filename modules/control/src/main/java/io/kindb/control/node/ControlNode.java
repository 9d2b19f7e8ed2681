package io.kindb.control.node;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.SchemaRegistry;
import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.control.ClusterInspector;
import io.kindb.control.ClusterSettings;
import io.kindb.control.ControlOptions;
import io.kindb.control.PartitionLoad;
import io.kindb.control.SchemaChanger;
import io.kindb.control.image.Assignment;
import io.kindb.control.image.ImageStore;
import io.kindb.control.image.Topology;
import io.kindb.control.job.JobSubmitter;
import io.kindb.control.leader.MetadataLeader;
import io.kindb.control.membership.ClusterInitializer;
import io.kindb.control.membership.Membership;
import io.kindb.control.metadata.ImageFetcher;
import io.kindb.control.metadata.MetadataClient;
import io.kindb.control.metadata.MetadataLeadership;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.control.metadata.MetadataResponse;
import io.kindb.control.metadata.MetadataStateMachine;
import io.kindb.control.scan.ScanWorker;
import io.kindb.kvclient.ClusterView;
import io.kindb.kvclient.Gateway;
import io.kindb.replication.CommittedState;
import io.kindb.replication.Replica;
import io.kindb.replication.StateMachine;
import io.kindb.replication.node.ReplicationNode;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Network;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.UnreachableException;
import io.kindb.transaction.RowEvaluator;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The control plane of one node. It starts in four steps:
 *
 * <ol>
 *   <li>construct it, on any thread, and create each loop's gateway with {@link #getClusterView};
 *   <li>{@link #joinCluster} on loop 0;
 *   <li>open replication, with {@link #createStateMachine} for the metadata group;
 *   <li>{@link #start} on loop 0.
 * </ol>
 *
 * <p>A gateway calls {@link #startGateway} in place of the last two steps.
 */
public final class ControlNode {
  private static final int MAX_CASCADE_WAIT_COUNT = 3;

  /** How long a starting node waits for the newest image before it serves from its cached one. */
  private static final long FIRST_UPDATE_TIMEOUT_MILLIS = 2_000;

  private static final long VERSION_1_POLL_MILLIS = 100;

  private final NodeRuntime runtime;
  private final EventLoop controlLoop;
  private final ImageStore store;
  private final ImageFetcher fetcher;
  private final List<MetadataClient> clients;
  private final Membership membership;
  private final ClusterInitializer initializer;
  private final ImageWatcher watcher;
  private final @Nullable ClusterTime gatewayTime;
  private final List<Consumer<MetadataLeadership>> leadershipListeners = new ArrayList<>();
  private IntConsumer gatewayRemovalListener = _ -> {};
  private Set<Integer> knownGatewayIds = Set.of();
  private final List<ReplicaAgent> agents = new ArrayList<>();
  private final Promise<Gateway> controlGateway = new Promise<>();
  private final Promise<Unit> removal = new Promise<>();
  private @Nullable ReplicationNode replication;
  private @Nullable MetadataLeader leader;
  private volatile @Nullable GatewayHeartbeat gatewayHeartbeat;
  private volatile boolean isRemoved;
  private @Nullable Replica metadataReplica;
  private List<Assignment> knownAssignments = List.of();
  private IntFunction<@Nullable Long> operationRateGetter = _ -> null;

  /**
   * Reads the node's identity and cached image. Blocks on the disk.
   *
   * @throws InvalidStoreException if the identity is corrupt
   */
  public ControlNode(NodeRuntime runtime, ControlOptions options, SchemaRegistry schemas) {
    this.runtime = runtime;
    controlLoop = runtime.getEventLoop(0);
    store =
        options.isGateway()
            ? ImageStore.createInMemory(runtime, schemas)
            : new ImageStore(runtime, schemas);
    gatewayTime =
        options.isGateway() ? new ClusterTime(controlLoop, runtime.getClock(), store) : null;
    fetcher = new ImageFetcher(runtime, store);
    clients =
        runtime.getEventLoops().stream().map(loop -> new MetadataClient(loop, fetcher)).toList();
    membership = new Membership(runtime, options, store, clients.getFirst());
    initializer = new ClusterInitializer(controlLoop, membership);
    watcher = new ImageWatcher(controlLoop, store, clients.getFirst());
    membership.getClusterReplacement().forwardTo(removal);
    removal.onValue(_ -> isRemoved = true);
  }

  /**
   * Returns the placement and catalog for routing. Its {@code requestRefresh} fetches newer ones.
   */
  public ClusterView getClusterView() {
    return fetcher;
  }

  /** Fetches newer catalog versions in the background, unless the node has {@code version}. */
  public void requestCatalog(long version) {
    if (store.getSchemas().getLatestVersion() < version) {
      fetcher.requestRefresh();
    }
  }

  /** Returns the schema changer of the gateway's loop. */
  public SchemaChanger getSchemaChanger(Gateway gateway, RowEvaluator evaluator) {
    return getSchemaChanger(gateway, evaluator, MAX_CASCADE_WAIT_COUNT);
  }

  SchemaChanger getSchemaChanger(Gateway gateway, RowEvaluator evaluator, int maxCascadeWaitCount) {
    return new JobSubmitter(
        gateway, fetcher, getClient(gateway.loop()), evaluator, maxCascadeWaitCount);
  }

  /** Returns the newest settings that this node knows. The node must have joined. */
  public ClusterSettings getSettings() {
    return store.getTopology().settings();
  }

  /** The node must have joined. */
  public int getGatewayCount() {
    return store.getTopology().getGateways().descriptorsById().size();
  }

  /** Returns addresses through which a node can join the cluster again, if this one has joined. */
  public List<NodeAddress> selectPeerAddresses() {
    return store.findImage() == null ? List.of() : store.getTopology().selectPeerAddresses();
  }

  /** Returns whether {@code nodeId} has a replica, not counting those that are moving to it. */
  public boolean isVoter(int nodeId) {
    return store.getTopology().assignments().stream()
        .anyMatch(assignment -> assignment.getVotersBeforeMove().contains(nodeId));
  }

  /** Returns the conditions of the placement that need an operator. The node must have joined. */
  public List<String> listPlacementWarnings() {
    return PlacementWarnings.listWarnings(getTopology());
  }

  public long getClusterId() {
    return store.getImage().clusterId();
  }

  Topology getTopology() {
    return store.getTopology();
  }

  public ClusterInitializer getInitializer() {
    return initializer;
  }

  /** Calls {@code listener} on loop 0 whenever this node starts to lead the metadata group. */
  public void addLeadershipListener(Consumer<MetadataLeadership> listener) {
    leadershipListeners.add(listener);
  }

  /** Calls {@code listener} on loop 0 with each gateway whose removal reaches this node's image. */
  public void setGatewayRemovalListener(IntConsumer listener) {
    gatewayRemovalListener = listener;
  }

  public ClusterInspector getInspector(EventLoop loop) {
    return new PollingInspector(loop, store, getClient(loop));
  }

  /**
   * Returns a promise of loop 0 that completes when the node learns that it is no longer a member.
   */
  public Promise<Unit> getRemoval() {
    return removal;
  }

  public DecommissionProgress getDecommission() {
    return watcher.getDecommission();
  }

  /** A decommission does not end while the thread-safe {@code check} reports a pinned snapshot. */
  public void setPinCheck(BooleanSupplier check) {
    watcher.setPinCheck(check);
  }

  /** {@code getter} supplies {@link PartitionLoad#operationsPerSecond}, on the partition's loop. */
  public void setOperationRateGetter(IntFunction<@Nullable Long> getter) {
    operationRateGetter = getter;
  }

  /**
   * Yields the node's id once it is a member, at once after a restart. By then the network has its
   * identity and the registry has a catalog. For a node that was removed, only {@link #getRemoval}
   * completes.
   *
   * @param metadataReader calls {@link ReplicationNode#readMetadataReplica}
   */
  public Promise<Integer> joinCluster(Supplier<@Nullable CommittedState> metadataReader) {
    var admin =
        new AdminService(
            controlLoop,
            initializer,
            store,
            getClient(controlLoop),
            getInspector(controlLoop),
            this::declareLost);
    controlLoop
        .getMessenger()
        .serve(AdminRequest.SERVICE, (_, request) -> admin.handleRequest(request));
    var nodeId = new Promise<Integer>();
    membership
        .joinCluster(metadataReader)
        .onComplete(
            (_, failure) -> {
              if (failure != null) {
                nodeId.fail(failure);
                return;
              }
              int localNodeId = store.getTopology().findNodeId(membership.getDescriptor());
              if (localNodeId == Network.NO_NODE) {
                removal.complete(Unit.VALUE);
                return;
              }
              runtime
                  .getClusterVersion()
                  .setRemovalListener(
                      membership.getMaxAnnouncedVersion(),
                      () -> controlLoop.execute(() -> removal.complete(Unit.VALUE)));
              fetcher.serveFetches();
              controlLoop
                  .getMessenger()
                  .serve(MetadataRequest.SERVICE, this::handleMetadataRequest);
              runtime.getNetwork().setIdentity(store.getImage().clusterId(), localNodeId);
              nodeId.complete(localNodeId);
            });
    return nodeId;
  }

  /** Creates the node's replica of the metadata group. Replication calls it on loop 0. */
  public StateMachine createStateMachine(Replica replica, byte @Nullable [] state) {
    metadataReplica = replica;
    return new MetadataStateMachine(
        replica,
        runtime,
        state,
        store,
        leadership -> controlGateway.onValue(gateway -> startLeader(gateway, leadership)));
  }

  /**
   * Starts the node's duties. Completes when the node may accept clients.
   *
   * @param gateways one for each event loop, in their order
   * @param backfillBytes the heap that the loops together may use for the buffers of a backfill
   */
  public Promise<Unit> start(
      ReplicationNode replication,
      List<Gateway> gateways,
      RowEvaluator evaluator,
      long backfillBytes) {
    this.replication = replication;
    int nodeId = runtime.getNetwork().getLocalNodeId();
    for (Gateway gateway : gateways) {
      EventLoop loop = gateway.loop();
      var agent =
          new ReplicaAgent(
              loop, nodeId, replication.getHost(loop), store, watcher, getClient(loop));
      agents.add(agent);
      loop.execute(
          () -> {
            agent.start(gateways.size());
            new ScanWorker(gateway, fetcher, evaluator, backfillBytes / gateways.size()).start();
          });
    }
    ClusterTime.serveReadings(runtime);
    controlGateway.complete(gateways.getFirst());
    return startWatching();
  }

  /** Starts the duties of a gateway. Completes when it may accept clients. */
  public Promise<Unit> startGateway() {
    var heartbeat = new GatewayHeartbeat(controlLoop, store, watcher, membership.getDescriptor());
    gatewayHeartbeat = heartbeat;
    heartbeat.start();
    requireNonNull(gatewayTime).readNodeClock();
    return startWatching();
  }

  /** Returns whether this is a gateway that was removed, or is finding that out. Thread-safe. */
  public boolean mayBeRemovedGateway() {
    GatewayHeartbeat heartbeat = gatewayHeartbeat;
    // A heartbeat that brings the removal sets isRemoved before it ends the doubt.
    return heartbeat != null && (heartbeat.mayHaveMissedRemoval() || isRemoved);
  }

  /** Has a stopping gateway removed at once, unless no metadata leader answers. On loop 0. */
  public Promise<Unit> leaveIfGateway() {
    GatewayHeartbeat heartbeat = gatewayHeartbeat;
    return heartbeat == null ? Promise.done() : heartbeat.leaveCluster();
  }

  private Promise<Unit> startWatching() {
    int nodeId = runtime.getNetwork().getLocalNodeId();
    controlLoop.getMessenger().serve(NodeReport.SERVICE, (_, request) -> collectReport(request));
    membership.startPeerSearch(this::isImageFresh);
    knownGatewayIds = store.getTopology().getGateways().descriptorsById().keySet();
    store.addListener(() -> handleImageChange(nodeId));
    var ready = new Promise<Unit>();
    watcher.start(membership.getDescriptor(), replication).forwardTo(ready);
    controlLoop.sleep(FIRST_UPDATE_TIMEOUT_MILLIS).forwardTo(ready);
    return ready.then(_ -> awaitVersion1Cascades());
  }

  /**
   * Their tombstones keep no entries under their parents, so a new delete could not wait for them.
   */
  private Promise<Unit> awaitVersion1Cascades() {
    return Promise.repeatWhile(
        () ->
            store.getTopology().mayHaveVersion1Cascades()
                ? controlLoop.sleep(VERSION_1_POLL_MILLIS).map(_ -> true)
                : Promise.of(false));
  }

  /** Returns whether this node leads the metadata group. Called on loop 0. */
  public boolean isMetadataLeader() {
    return leader != null && leader.isActive();
  }

  /** Stops reclaiming leaderships. Called on loop 0 before they are handed over for a shutdown. */
  public void prepareShutdown() {
    runOnAgents(ReplicaAgent::stopRequestingLeadership);
  }

  /** Yields whether clients should use the started node. Called on loop 0. */
  public Promise<Boolean> checkReadiness() {
    ReplicationNode opened = replication;
    return collectReport(new NodeReport.Request(/* includePartitions= */ false))
        .map(
            report ->
                !report.isIsolated()
                    && !report.isRejoining()
                    && (opened == null
                        || !opened.getHost(controlLoop).getHealthView().shouldDivertClients()));
  }

  private Promise<NodeReport> collectReport(NodeReport.Request request) {
    GatewayHeartbeat heartbeat = gatewayHeartbeat;
    if (heartbeat != null) {
      return (isImageFresh() ? Promise.of(true) : heartbeat.reachesStorageNode())
          .map(
              isConnected ->
                  NodeReport.describeGateway(store.getSchemas().getLatestVersion(), !isConnected));
    }
    ReplicationNode opened = requireNonNull(replication);
    return NodeReport.collectReport(runtime, opened, store.getSchemas(), isImageFresh(), request)
        .then(
            report ->
                report.collectLoads(runtime, opened, store.getSchemas(), operationRateGetter));
  }

  private Promise<AdminResponse> declareLost(List<Integer> nodeIds) {
    ReplicationNode opened = replication;
    return opened == null
        ? Promise.of(new AdminResponse.Retry("the node has not opened its replicas"))
        : opened.declareLost(nodeIds).map(_ -> new AdminResponse.Done());
  }

  private boolean isImageFresh() {
    return watcher.isImageFresh(controlLoop.getMonotonicMillis());
  }

  private void handleImageChange(int nodeId) {
    Topology topology = store.getTopology();
    Set<Integer> gatewayIds = topology.getGateways().descriptorsById().keySet();
    knownGatewayIds.stream()
        .filter(id -> !gatewayIds.contains(id))
        .forEach(gatewayRemovalListener::accept);
    knownGatewayIds = gatewayIds;
    if (topology.findNodeId(membership.getDescriptor()) != nodeId) {
      removal.complete(Unit.VALUE);
    } else if (!topology.assignments().equals(knownAssignments)) {
      knownAssignments = topology.assignments();
      runOnAgents(ReplicaAgent::startMoves);
    }
  }

  private void runOnAgents(Consumer<ReplicaAgent> action) {
    for (int index = 0; index < agents.size(); index++) {
      ReplicaAgent agent = agents.get(index);
      runtime.getEventLoop(index).execute(() -> action.accept(agent));
    }
  }

  private void startLeader(Gateway gateway, MetadataLeadership leadership) {
    if (leadership.isActive()) {
      leader = new MetadataLeader(gateway, leadership, store, getInspector(controlLoop));
      leader.start();
      leadershipListeners.forEach(listener -> listener.accept(leadership));
    }
  }

  private Promise<MetadataResponse> handleMetadataRequest(
      int sourceNodeId, MetadataRequest request) {
    if (leader == null || !leader.isActive()) {
      return createRedirect();
    }
    return leader
        .handleRequest(sourceNodeId, request)
        .recover(
            failure ->
                failure instanceof UnreachableException
                    ? createRedirect()
                    : Promise.failed(failure));
  }

  private Promise<MetadataResponse> createRedirect() {
    return Promise.of(
        new MetadataResponse.NotLeader(
            metadataReplica == null ? Network.NO_NODE : metadataReplica.getLeaderNodeId()));
  }

  public MetadataClient getClient(EventLoop loop) {
    return clients.get(loop.getIndex());
  }
}
