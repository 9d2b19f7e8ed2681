package io.kindb.simulator.cluster;

import static io.kindb.runtime.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.backup.archive.Archive;
import io.kindb.backup.protocol.BackupRequest;
import io.kindb.backup.protocol.BackupResponse;
import io.kindb.catalog.Catalog;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SchemaRegistry;
import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.control.ControlOptions;
import io.kindb.kvclient.ClusterView;
import io.kindb.kvclient.RetryException;
import io.kindb.partition.PartitionHost;
import io.kindb.partition.leader.cascade.CascadeThresholds;
import io.kindb.partition.state.ChangeListener;
import io.kindb.partition.state.DeleteLog;
import io.kindb.partition.state.Effect;
import io.kindb.replication.ReplicationOptions;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Service;
import io.kindb.server.Node;
import io.kindb.server.NodeOptions;
import io.kindb.simulator.runtime.SimulatedNode;
import io.kindb.simulator.runtime.SimulatedProcess;
import io.kindb.simulator.runtime.Simulation;
import io.kindb.sql.session.SessionFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of production nodes in one simulation. Nodes are named by the index of their machine.
 * As the real process does, a node with an invalid store joins again, empty, and a removed node
 * stops.
 */
public final class SimulatedCluster {
  public static final int REPLICA_COUNT = 3;

  /**
   * Small sizes, so that short runs reach checkpoints, log truncation and multi-chunk snapshots.
   */
  private static final ReplicationOptions REPLICATION_OPTIONS =
      new ReplicationOptions(64 << 10, 128 << 10, 5_000, 256 << 10, 100, 700, 4 << 10, 4);

  private static final long RETRY_DELAY_MILLIS = 100;
  private static final int MAX_JOIN_ADDRESS_COUNT = 5;

  private final Simulation simulation;
  private final List<SimulatedNode> machines = new ArrayList<>();
  private final List<SimulatedGateway> gateways = new ArrayList<>();
  private final Map<Integer, RunningNode> runningNodes = new TreeMap<>();
  private final Map<String, SimulatedObjectStore> objectStoresByUrl = new TreeMap<>();
  private final Set<Integer> removedNodeIndexes = new TreeSet<>();
  private final List<Consumer<Effect>> effectListeners = new ArrayList<>();
  private ChangeListener changeListener = ChangeListener.NONE;
  private final CascadeThresholds thresholds;
  private final EventLoop adminLoop;
  private final int maxLoopCount;
  private int connectionCount;
  private int zoneCount;
  private int maxClusterVersionOfNewNodes = ClusterVersion.LATEST;

  private SimulatedCluster(
      Simulation simulation, int nodeCount, int maxLoopCount, CascadeThresholds thresholds) {
    this.maxLoopCount = maxLoopCount;
    this.thresholds = thresholds;
    this.simulation = simulation;
    for (int index = 0; index < nodeCount; index++) {
      addMachine();
    }
    SimulatedNode adminMachine = simulation.addNode(1);
    adminMachine.setMaxClusterVersion(ClusterVersion.LATEST + 1);
    adminLoop = adminMachine.start().getEventLoop(0);
  }

  /** Returns a new cluster, with three replicas of each partition, whose nodes all serve SQL. */
  public static SimulatedCluster start(long seed, int nodeCount, int partitionCount) {
    return start(seed, nodeCount, partitionCount, CascadeThresholds.DEFAULT, ClusterVersion.LATEST);
  }

  public static SimulatedCluster start(
      long seed,
      int nodeCount,
      int partitionCount,
      CascadeThresholds thresholds,
      int clusterVersion) {
    return startWithReplicas(
        seed, nodeCount, partitionCount, REPLICA_COUNT, thresholds, clusterVersion);
  }

  public static SimulatedCluster startWithReplicas(
      long seed,
      int nodeCount,
      int partitionCount,
      int replicaCount,
      CascadeThresholds thresholds,
      int clusterVersion) {
    var request = new AdminRequest.Initialize(partitionCount, replicaCount, nodeCount);
    return start(seed, request, /* maxLoopCount= */ 3, thresholds, clusterVersion);
  }

  /** Returns a cluster whose nodes have one event loop each, as on two cores. */
  public static SimulatedCluster startWithOneLoop(long seed, int nodeCount, int partitionCount) {
    return startInVersion(seed, nodeCount, partitionCount, ClusterVersion.LATEST);
  }

  public static SimulatedCluster startWithOneLoop(
      long seed, int nodeCount, int partitionCount, CascadeThresholds thresholds) {
    var request = new AdminRequest.Initialize(partitionCount, REPLICA_COUNT, nodeCount);
    return start(seed, request, /* maxLoopCount= */ 1, thresholds, ClusterVersion.LATEST);
  }

  /** As {@link #startWithOneLoop}, with the node of index i in zone i modulo {@code zoneCount}. */
  public static SimulatedCluster startInZones(
      long seed, int nodeCount, int partitionCount, int zoneCount) {
    var cluster =
        new SimulatedCluster(new Simulation(seed), nodeCount, 1, CascadeThresholds.DEFAULT);
    cluster.zoneCount = zoneCount;
    return startAndInitialize(
        cluster, new AdminRequest.Initialize(partitionCount, REPLICA_COUNT, nodeCount));
  }

  /** Returns a cluster whose nodes all have {@code loopCount} event loops. */
  public static SimulatedCluster startWithLoops(
      long seed, int nodeCount, int partitionCount, int loopCount) {
    var cluster =
        new SimulatedCluster(new Simulation(seed), nodeCount, loopCount, CascadeThresholds.DEFAULT);
    cluster.machines.forEach(machine -> machine.setLoopCount(loopCount));
    return startAndInitialize(
        cluster, new AdminRequest.Initialize(partitionCount, REPLICA_COUNT, nodeCount));
  }

  /**
   * As {@link #startWithOneLoop}, with nodes that support no version above {@code clusterVersion}.
   */
  public static SimulatedCluster startInVersion(
      long seed, int nodeCount, int partitionCount, int clusterVersion) {
    return start(
        seed,
        new AdminRequest.Initialize(partitionCount, REPLICA_COUNT, nodeCount),
        /* maxLoopCount= */ 1,
        CascadeThresholds.DEFAULT,
        clusterVersion);
  }

  private static SimulatedCluster start(
      long seed,
      AdminRequest.Initialize request,
      int maxLoopCount,
      CascadeThresholds thresholds,
      int clusterVersion) {
    int nodeCount = request.minimumNodeCount();
    var cluster = new SimulatedCluster(new Simulation(seed), nodeCount, maxLoopCount, thresholds);
    cluster.machines.forEach(machine -> machine.setMaxClusterVersion(clusterVersion));
    return startAndInitialize(cluster, request);
  }

  private static SimulatedCluster startAndInitialize(
      SimulatedCluster cluster, AdminRequest.Initialize request) {
    IntStream.range(0, request.minimumNodeCount()).forEach(cluster::startNode);
    AdminResponse response = cluster.simulation.await(cluster.callAdmin(request));
    checkInvariant(response instanceof AdminResponse.Initialized, "init answered %s", response);
    cluster.waitUntilReady();
    return cluster;
  }

  /**
   * Returns nodes without a cluster, in a simulation of their own, that share the object stores so
   * far.
   */
  public SimulatedCluster startEmptyNodes(int nodeCount) {
    var other =
        new SimulatedCluster(
            new Simulation(simulation.getRandom().nextLong()), nodeCount, maxLoopCount, thresholds);
    other.objectStoresByUrl.putAll(objectStoresByUrl);
    int version =
        machines.stream().mapToInt(SimulatedNode::getMaxClusterVersion).max().orElseThrow();
    other.machines.forEach(machine -> machine.setMaxClusterVersion(version));
    other.setMaxClusterVersionOfNewNodes(version);
    IntStream.range(0, nodeCount).forEach(other::startNode);
    return other;
  }

  public SimulatedObjectStore getObjectStore(String url) {
    return objectStoresByUrl.computeIfAbsent(url, _ -> new SimulatedObjectStore());
  }

  public Archive openArchive(String url) {
    return new Archive(this::getObjectStore, url, new ClusterVersion(ClusterVersion.LATEST + 1));
  }

  /**
   * Sends {@code request} until it has an answer other than {@code Pending}. A command goes to each
   * node in turn.
   */
  public Promise<BackupResponse> callBackup(BackupRequest request) {
    return callUntilAnswered(
        BackupRequest.SERVICE,
        request,
        request instanceof BackupRequest.Command,
        BackupResponse.Pending.class);
  }

  public Simulation getSimulation() {
    return simulation;
  }

  /** Returns at once unless the cluster was founded in an older version. */
  public void waitUntilLatestVersionIsActive() {
    simulation.runUntil(
        () ->
            machines.stream()
                .allMatch(
                    machine ->
                        machine.getProcess().getClusterVersion().getActive()
                            == ClusterVersion.LATEST));
  }

  public int getNodeCount() {
    return machines.size();
  }

  /** Returns the number of nodes and gateways, which is the range of {@link #connect}. */
  public int getSqlNodeCount() {
    return machines.size() + gateways.size();
  }

  public List<SimulatedGateway> listGateways() {
    return List.copyOf(gateways);
  }

  /** Starts a gateway on a new machine. {@link #waitUntilReady} waits for its admission. */
  public SimulatedGateway addGateway() {
    gateways.add(new SimulatedGateway(this, addGatewayMachine()));
    gateways.getLast().start();
    return gateways.getLast();
  }

  public SimulatedNode getMachine(int nodeIndex) {
    return machines.get(nodeIndex);
  }

  public boolean isRemoved(int nodeIndex) {
    return removedNodeIndexes.contains(nodeIndex);
  }

  public boolean isReady(int nodeIndex) {
    RunningNode running = runningNodes.get(nodeIndex);
    return running != null && running.ready;
  }

  public int getNodeId(int nodeIndex) {
    return getMachine(nodeIndex).getProcess().getNetwork().getLocalNodeId();
  }

  /** Returns a node's view of the placement, or null unless the node is ready. */
  public @Nullable ClusterView findClusterView(int nodeIndex) {
    RunningNode running = runningNodes.get(nodeIndex);
    return running != null && running.ready ? running.node.getClusterView() : null;
  }

  /** Returns a catalog version, or null if no running node holds it. */
  public @Nullable Schema findSchema(long version) {
    return listSchemas(registry -> registry.findSchema(version)).findFirst().orElse(null);
  }

  /** Returns the newest catalog version that a running node holds. */
  public Schema getLatestSchema() {
    return listSchemas(SchemaRegistry::findLatestSchema)
        .max(Comparator.comparingLong(Schema::getVersion))
        .orElseThrow();
  }

  /** Returns the indexes of the running nodes that consider themselves the metadata leader. */
  public List<Integer> listMetadataLeaders() {
    return runningNodes.entrySet().stream()
        .filter(entry -> entry.getValue().node.isMetadataLeader())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the dropped or rolled-back relations of which a running node still stores a key. */
  public SortedSet<Integer> listAbandonedRelationIds() {
    SortedSet<Integer> relationIds = listStoredRelationIds();
    relationIds.removeAll(getLatestSchema().getCatalog().collectRelationIds());
    // Spilled tombstones and stale entries have negative relation ids.
    relationIds.subSet(0, Catalog.INITIAL.nextId()).clear();
    // The change log, which a replication slot may hold.
    relationIds.remove(-1);
    relationIds.remove(DeleteLog.RELATION_ID);
    return relationIds;
  }

  /** Returns the relations of which a running node stores a key. */
  public SortedSet<Integer> listStoredRelationIds() {
    Schema schema = getLatestSchema();
    var relationIds = new TreeSet<Integer>();
    for (RunningNode running : runningNodes.values()) {
      running
          .process
          .getStorage()
          .getSession(running.process.getEventLoop(0))
          .scan(
              Keys.createRelationPrefix(1, 0),
              Keys.createRelationPrefix(schema.getPartitionCount() + 1, 0),
              false,
              (key, _) -> {
                relationIds.add(Keys.getRelationId(key));
                return true;
              });
    }
    return relationIds;
  }

  /** {@code listener} sees each effect whenever a replica applies it. It must change nothing. */
  public void addEffectListener(Consumer<Effect> listener) {
    effectListeners.add(listener);
  }

  /** {@code listener} sees each change of rows whenever a replica applies it. */
  public void setChangeListener(ChangeListener listener) {
    changeListener = listener;
  }

  /** Runs the simulation until every running node and gateway serves SQL. */
  public void waitUntilReady() {
    simulation.runUntil(() -> streamProcesses().allMatch(running -> running.ready));
  }

  /** Returns the node of a running process. */
  public Node getNode(int nodeIndex) {
    return requireNonNull(runningNodes.get(nodeIndex)).node;
  }

  /** Returns the session factory of the first loop of a running node. */
  public SessionFactory getSessionFactory(int nodeIndex) {
    RunningNode running = requireNonNull(runningNodes.get(nodeIndex));
    return running.node.getSessionFactory(running.process.getEventLoop(0));
  }

  /**
   * Returns how many attempts the sessions of {@link #getSessionFactory} have repeated for {@code
   * reason}.
   */
  public long countRetries(int nodeIndex, RetryException.Reason reason) {
    RunningNode running = requireNonNull(runningNodes.get(nodeIndex));
    return running
        .node
        .createStatusCollector()
        .collectStatistics(running.process.getEventLoop(0))
        .retryCounts()
        .getOrDefault(reason, 0L);
  }

  /**
   * Returns a connection to a random loop of a node. The gateways have the indexes after those of
   * the nodes. It is not open unless the node is ready.
   */
  public SimulatedConnection connect(int nodeIndex) {
    return nodeIndex >= machines.size()
        ? gateways.get(nodeIndex - machines.size()).connect()
        : openConnection(isReady(nodeIndex) ? runningNodes.get(nodeIndex) : null);
  }

  SimulatedConnection openConnection(@Nullable RunningNode running) {
    return new SimulatedConnection(
        simulation, running, simulation.getRandom().nextInt(64), connectionCount++);
  }

  SimulatedNode addGatewayMachine() {
    return simulation.addNode(1 + simulation.getRandom().nextInt(maxLoopCount));
  }

  NodeOptions createOptions(String zone, boolean isGateway) {
    List<NodeAddress> joinAddresses =
        machines.stream().limit(MAX_JOIN_ADDRESS_COUNT).map(SimulatedNode::getAddress).toList();
    return new NodeOptions(
        new ControlOptions(joinAddresses, zone, isGateway),
        REPLICATION_OPTIONS,
        thresholds,
        this::getObjectStore);
  }

  int getMaxClusterVersionOfNewNodes() {
    return maxClusterVersionOfNewNodes;
  }

  public void setMaxClusterVersionOfNewNodes(int version) {
    maxClusterVersionOfNewNodes = version;
  }

  /** Starts a node on a new machine, and returns its index. It joins by itself. */
  public int addNode() {
    addMachine();
    startNode(machines.size() - 1);
    return machines.size() - 1;
  }

  /** Starts a process on a machine, unless it has one or its node was removed. */
  public void startNode(int nodeIndex) {
    SimulatedNode machine = getMachine(nodeIndex);
    if (machine.isRunning() || isRemoved(nodeIndex)) {
      return;
    }
    SimulatedProcess process = machine.start();
    NodeOptions options =
        createOptions(zoneCount == 0 ? "" : "z" + nodeIndex % zoneCount, /* isGateway= */ false);
    var running = new RunningNode(process, new Node(process, process.getStorage(), options));
    runningNodes.put(nodeIndex, running);
    for (EventLoop loop : process.getEventLoops()) {
      running
          .node
          .getPartitionHost(loop)
          .setEffectListener(
              effect -> effectListeners.forEach(listener -> listener.accept(effect)));
      running
          .node
          .getPartitionHost(loop)
          .setChangeListener(
              (timestamp, id, writes, ranges) ->
                  changeListener.onChange(timestamp, id, writes, ranges));
    }
    running
        .node
        .getExit()
        .onValue(exit -> simulation.schedule(0, () -> handleExit(nodeIndex, running, exit)));
    running.start();
  }

  /** Cuts a machine's power. */
  public void crashNode(int nodeIndex) {
    getMachine(nodeIndex).crash();
    disconnectClients(nodeIndex);
  }

  /** Stops a node as SIGTERM does: it hands over its leaderships, and then its process ends. */
  public void stopNode(int nodeIndex) {
    RunningNode running = requireNonNull(runningNodes.get(nodeIndex));
    running.ready = false;
    simulation.runUntil(running.openQueries::isEmpty);
    simulation.await(running.node.handOverLeaderships());
    killNode(nodeIndex);
  }

  /** Kills a node's process. */
  public void killNode(int nodeIndex) {
    getMachine(nodeIndex).kill();
    disconnectClients(nodeIndex);
  }

  /**
   * Sends {@code request} to the nodes in turn, until one gives an answer other than {@code Retry}.
   */
  public Promise<AdminResponse> callAdmin(AdminRequest request) {
    // Two nodes must not both form a cluster.
    return callUntilAnswered(
        AdminRequest.SERVICE,
        request,
        !(request instanceof AdminRequest.Initialize),
        AdminResponse.Retry.class);
  }

  /** Describes the queries that running nodes have not answered yet, the oldest first. */
  public List<String> describeOpenQueries() {
    return streamProcesses()
        .flatMap(running -> running.openQueries.stream())
        .sorted(Comparator.comparingLong(RunningNode.OpenQuery::startMillis))
        .map(query -> "since %d ms: %s".formatted(query.startMillis(), query.sql()))
        .toList();
  }

  /** Returns the backlog of every loop of every running node. */
  public List<PartitionHost.Backlog> listBacklogs() {
    return runningNodes.values().stream()
        .flatMap(
            running -> running.process.getEventLoops().stream().map(running.node::getPartitionHost))
        .map(PartitionHost::computeBacklog)
        .toList();
  }

  private <Q, R> Promise<R> callUntilAnswered(
      Service<Q, R> service, Q request, boolean triesAllNodes, Class<? extends R> retryType) {
    var response = new Promise<R>();
    int[] attemptCount = {0};
    Supplier<Promise<Optional<R>>> attempt =
        () -> {
          NodeAddress address =
              getMachine(triesAllNodes ? attemptCount[0]++ % machines.size() : 0).getAddress();
          Supplier<Promise<Optional<R>>> retry =
              () -> adminLoop.sleep(RETRY_DELAY_MILLIS).map(_ -> Optional.empty());
          return adminLoop
              .getMessenger()
              .callAddress(service, address, request, AdminRequest.TIMEOUT_MILLIS)
              .handle(
                  answer ->
                      retryType.isInstance(answer) ? retry.get() : Promise.of(Optional.of(answer)),
                  _ -> retry.get());
        };
    adminLoop.execute(
        () ->
            Promise.repeatUntilPresent(attempt)
                .onValue(answer -> simulation.schedule(0, () -> response.complete(answer))));
    return response;
  }

  private Stream<Schema> listSchemas(Function<SchemaRegistry, @Nullable Schema> finder) {
    return runningNodes.values().stream()
        .flatMap(
            running -> Stream.ofNullable(finder.apply(running.node.getClusterView().getSchemas())));
  }

  private Stream<RunningNode> streamProcesses() {
    return Stream.concat(
        runningNodes.values().stream(), gateways.stream().flatMap(SimulatedGateway::streamProcess));
  }

  private void addMachine() {
    machines.add(simulation.addNode(1 + simulation.getRandom().nextInt(maxLoopCount)));
    machines.getLast().setMaxClusterVersion(maxClusterVersionOfNewNodes);
  }

  private void handleExit(int nodeIndex, RunningNode running, Node.Exit exit) {
    if (!running.process.isRunning()) {
      return;
    }
    killNode(nodeIndex);
    if (exit instanceof Node.Exit.InvalidStore) {
      getMachine(nodeIndex).wipeDisk();
      startNode(nodeIndex);
    } else {
      removedNodeIndexes.add(nodeIndex);
    }
  }

  private void disconnectClients(int nodeIndex) {
    RunningNode stopped = runningNodes.remove(nodeIndex);
    if (stopped != null) {
      stopped.disconnectClients();
    }
  }
}
