package io.kindb.transaction;

import io.kindb.cascade.CascadeDriver;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SchemaRegistry;
import io.kindb.kvclient.ClusterView;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.PartitionRouter;
import io.kindb.kvclient.recovery.ParticipantRecovery;
import io.kindb.partition.ChangeLogSizes;
import io.kindb.partition.PartitionHost;
import io.kindb.partition.leader.TransactionShares;
import io.kindb.partition.leader.cascade.CascadeExecutor;
import io.kindb.partition.leader.cascade.CascadeThresholds;
import io.kindb.partition.leader.cascade.DeleteBudget;
import io.kindb.partition.leader.cascade.TombstoneHandle;
import io.kindb.partition.leader.commit.PrepareRequestBudget;
import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.Fence;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit;
import io.kindb.partition.protocol.PartitionResponse.ChildCount;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.replication.ReplicationOptions;
import io.kindb.replication.node.ReplicationNode;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.WorkPriority;
import io.kindb.simulator.runtime.SimulatedNode;
import io.kindb.simulator.runtime.SimulatedProcess;
import io.kindb.simulator.runtime.Simulation;
import io.kindb.transaction.audit.AuditWorker;
import io.kindb.transaction.audit.Auditor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Three simulated nodes with replicated partitions and the cascade driver. There is no metadata
 * group: placement is fixed, and the test installs catalog versions.
 */
final class TestCluster {
  static final int PARTITION_COUNT = 16;
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3);

  final Simulation simulation;

  /** The partitions' catalog, which clients fetch when they are told that they are behind. */
  private final SchemaRegistry schemas = new SchemaRegistry();

  /** Carries the requests of the cascade drivers. */
  final RequestGate cascadeGate = new RequestGate();

  /** Wraps each tombstone before a cascade driver gets it. */
  UnaryOperator<TombstoneHandle> handleDecorator = UnaryOperator.identity();

  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final Map<Integer, PartitionHost> hostsByNodeId = new TreeMap<>();
  private final Map<Integer, SimulatedNode> clientNodesById = new TreeMap<>();
  private int lastNodeId = NODE_IDS.getLast();

  TestCluster(CatalogBuilder catalog) {
    this(catalog, 1);
  }

  TestCluster(CatalogBuilder catalog, long seed) {
    simulation = new Simulation(seed);
    schemas.install(catalog.build(1), null, PARTITION_COUNT);
    NODE_IDS.forEach(_ -> nodes.add(simulation.addNode(1)));
    nodes.forEach(node -> node.setMemoryBudgetBytes(1L << 30));
    NODE_IDS.forEach(this::startNode);
    simulation.runFor(1_000);
  }

  SimulatedNode getNode(int nodeId) {
    return nodes.get(nodeId - 1);
  }

  Schema getSchema() {
    return schemas.findLatestSchema();
  }

  void startNode(int nodeId) {
    SimulatedProcess process = startProcess(getNode(nodeId), nodeId);
    EventLoop loop = process.getEventLoop(0);
    Gateway gateway = Gateway.create(cascadeGate.wrapLoop(loop), process, new FixedView(schemas));
    AuditWorker.serveSlices(loop, new Auditor(gateway, TestClient.EVALUATOR));
    var services =
        new PartitionHost.Services(
            _ -> {},
            new ParticipantRecovery(gateway),
            createDriver(gateway),
            new DeleteBudget(process.getMemoryBudget()),
            new TransactionShares(),
            new PrepareRequestBudget(process.getMemoryBudget()),
            new ChangeLogSizes(process.getEventLoops().size()));
    var host = new PartitionHost(process, loop, schemas, services, CascadeThresholds.DEFAULT);

    hostsByNodeId.put(nodeId, host);
    ReplicationNode replication =
        ReplicationNode.open(
            process,
            process.getStorage(),
            ReplicationOptions.DEFAULT,
            host,
            failure -> {
              throw failure;
            });
    loop.execute(
        () -> {
          for (int partitionId = 1; partitionId <= PARTITION_COUNT; partitionId++) {
            replication
                .getHost(loop)
                .bootstrapGroup(partitionId, NODE_IDS, listReplicas(partitionId)[0]);
          }
        });
  }

  /** Returns a gateway on a node of its own, which holds no replicas. */
  TestClient addClient() {
    return addClient(3L << 30);
  }

  TestClient addClient(long memoryBudgetBytes) {
    SimulatedNode node = simulation.addNode(1);
    node.setMemoryBudgetBytes(memoryBudgetBytes);
    SimulatedProcess process = startProcess(node, ++lastNodeId);
    // Gateways ask each other about lock waits.
    clientNodesById.put(lastNodeId, node);
    for (SimulatedNode client : clientNodesById.values()) {
      clientNodesById.forEach(
          (id, peer) -> client.getProcess().getNetwork().setPeerAddress(id, peer.getAddress()));
    }
    var view = new FixedView(new SchemaRegistry());
    view.requestRefresh();
    var gate = new RequestGate();
    return new TestClient(
        simulation, Gateway.create(gate.wrapLoop(process.getEventLoop(0)), process, view), gate);
  }

  /** Installs the next catalog version on the partitions and retires its predecessor. */
  void installCatalog(CatalogBuilder catalog) {
    long version = publishCatalog(catalog);
    PartitionRouter router = addClient().gateway.router();
    var request = new PartitionRequest.AdvanceFence(new Fence(version, version, version), 0);
    simulation.await(
        Parallel.forEachPartition(
            PARTITION_COUNT, partitionId -> router.send(partitionId, request)));
  }

  /** Adds a version without retiring its predecessor, and returns its number. */
  long publishCatalog(CatalogBuilder catalog) {
    long version = schemas.getLatestVersion() + 1;
    schemas.install(catalog.build(version), null, PARTITION_COUNT);
    return version;
  }

  /** The processes start with the oldest cluster version. */
  void activateLatestVersion() {
    Stream.concat(nodes.stream(), clientNodesById.values().stream())
        .map(node -> node.getProcess().getClusterVersion())
        .forEach(version -> version.observeCommittedVersion(ClusterVersion.LATEST));
  }

  /** Runs until no transaction is prepared and no cascade is running. */
  void waitUntilIdle() {
    simulation.runFor(100);
    simulation.runUntil(
        () ->
            hostsByNodeId.values().stream()
                .map(PartitionHost::computeBacklog)
                .allMatch(
                    backlog ->
                        backlog.preparedCount()
                                + backlog.tombstoneCount()
                                + backlog.staleEntryCount()
                            == 0));
  }

  private SimulatedProcess startProcess(SimulatedNode node, int nodeId) {
    SimulatedProcess process = node.start();
    process.getNetwork().setIdentity(1, nodeId);
    NODE_IDS.forEach(
        peerId -> process.getNetwork().setPeerAddress(peerId, getNode(peerId).getAddress()));
    return process;
  }

  private static int[] listReplicas(int partitionId) {
    return IntStream.range(0, NODE_IDS.size())
        .map(offset -> NODE_IDS.get((partitionId + offset) % NODE_IDS.size()))
        .toArray();
  }

  private final class FixedView implements ClusterView {

    private final SchemaRegistry localSchemas;

    FixedView(SchemaRegistry localSchemas) {
      this.localSchemas = localSchemas;
    }

    @Override
    public int[] getReplicaNodeIds(int partitionId) {
      return listReplicas(partitionId);
    }

    @Override
    public Set<Integer> getMemberIds() {
      return new TreeSet<>(NODE_IDS);
    }

    @Override
    public SchemaRegistry getSchemas() {
      return localSchemas;
    }

    @Override
    public void requestRefresh() {
      localSchemas.install(getSchema().getCatalog(), null, PARTITION_COUNT);
    }
  }

  private CascadeExecutor createDriver(Gateway gateway) {
    var driver = new CascadeDriver(gateway);
    return new CascadeExecutor() {
      @Override
      public void submitLocalSteps(WorkPriority priority, Supplier<StartedSteps> starter) {
        driver.submitLocalSteps(priority, starter);
      }

      @Override
      public void driveTombstone(TombstoneHandle handle) {
        driver.driveTombstone(handleDecorator.apply(handle));
      }

      @Override
      public Promise<List<CascadeAddress>> awaitRoots(TransactionId cascadeId, int[] partitionIds) {
        return driver.awaitRoots(cascadeId, partitionIds);
      }

      @Override
      public Promise<List<CascadeAddress>> awaitSpilledSteps(TransactionId cascadeId) {
        return driver.awaitSpilledSteps(cascadeId);
      }

      @Override
      public Promise<Optional<ChildCount>> countChildren(
          int partitionId, PartitionRequest.CountChildren request, boolean awaitsElection) {
        return driver.countChildren(partitionId, request, awaitsElection);
      }

      @Override
      public void updatePermit(
          TransactionId age, int partitionId, UpdateCascadePermit.Action action) {
        driver.updatePermit(age, partitionId, action);
      }

      @Override
      public Promise<Boolean> confirmPermitRelease(TransactionId age, int partitionId) {
        return driver.confirmPermitRelease(age, partitionId);
      }

      @Override
      public long getUndoRetentionSeconds(int partitionId) {
        return 0;
      }

      @Override
      public long getMinBudgetBytes() {
        return Long.MAX_VALUE;
      }

      @Override
      public Promise<Unit> awaitOverlaps(List<CascadeAddress> overlaps) {
        return driver.awaitOverlaps(overlaps);
      }

      @Override
      public Promise<Unit> removeEntries(int partitionId, List<byte[]> entryKeys) {
        return driver.removeEntries(partitionId, entryKeys);
      }
    };
  }
}
