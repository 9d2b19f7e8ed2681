package io.kindb.partition;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Column;
import io.kindb.catalog.ColumnType;
import io.kindb.catalog.DataType;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.SchemaRegistry;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.leader.TransactionShares;
import io.kindb.partition.leader.cascade.CascadeExecutor;
import io.kindb.partition.leader.cascade.CascadeThresholds;
import io.kindb.partition.leader.cascade.DeleteBudget;
import io.kindb.partition.leader.cascade.TombstoneHandle;
import io.kindb.partition.leader.commit.PrepareRequestBudget;
import io.kindb.partition.leader.commit.TransactionResolver;
import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.Fence;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.PartitionResponse.ChildCount;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.replication.ReadQuorum;
import io.kindb.replication.Replica;
import io.kindb.replication.StateMachine;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.WorkPriority;
import io.kindb.simulator.runtime.SimulatedNode;
import io.kindb.simulator.runtime.SimulatedProcess;
import io.kindb.simulator.runtime.Simulation;
import io.kindb.storage.StorageSession;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** One partition whose log the test controls: proposals are applied only by {@link #applyLog}. */
final class TestPartition implements Replica, TransactionResolver, CascadeExecutor {
  static final int PARENTS = 100;
  static final int CHILDREN = 101;
  static final int REVERSE_INDEX = 102;
  static final int FOREIGN_KEY = 103;

  final Simulation simulation = new Simulation(1);
  final SchemaRegistry schemas = new SchemaRegistry();
  final List<TombstoneHandle> tombstones = new ArrayList<>();
  final List<TransactionId> recoveredIds = new ArrayList<>();
  final Promise<Unit> delivery = new Promise<>();
  final PartitionHost host;

  boolean leadershipConfirmed = true;

  /** Applies from the next leader on. */
  UnaryOperator<StorageSession> storageDecorator = UnaryOperator.identity();

  private final SimulatedProcess process = startProcess(simulation);
  private final ArrayDeque<byte[]> unappliedCommands = new ArrayDeque<>();
  private final List<Integer> childKeyColumnIds;
  private StateMachine machine;
  private long appliedIndex;

  TestPartition(List<Integer> childKeyColumnIds) {
    this.childKeyColumnIds = childKeyColumnIds;
    process.getNetwork().setIdentity(1, 1);
    installCatalog(1);
    host =
        new PartitionHost(
            process,
            getEventLoop(),
            schemas,
            new PartitionHost.Services(
                _ -> {},
                this,
                this,
                new DeleteBudget(process.getMemoryBudget()),
                new TransactionShares(),
                new PrepareRequestBudget(process.getMemoryBudget()),
                new ChangeLogSizes(process.getEventLoops().size())),
            CascadeThresholds.DEFAULT);
    machine = host.createStateMachine(this, null);
    machine.onLeadershipGained();
  }

  @Override
  public void restartLeadership() {
    throw new AssertionError("a handler has failed");
  }

  void installCatalog(long version) {
    installCatalog(version, "fk");
  }

  void installCatalog(long version, String foreignKeyName) {
    var reverseIndex =
        new Index(REVERSE_INDEX, "", Index.Kind.REVERSE, List.of(1), false, ElementState.PUBLIC);
    var foreignKey =
        new ForeignKey(
            FOREIGN_KEY,
            foreignKeyName,
            CHILDREN,
            List.of(1),
            PARENTS,
            List.of(0),
            PARENTS,
            REVERSE_INDEX,
            ReferentialAction.CASCADE,
            ReferentialAction.NO_ACTION,
            List.of(),
            null,
            false,
            ForeignKey.Timing.NOT_DEFERRABLE,
            true,
            ForeignKey.State.PUBLIC);
    List<Table> tables =
        List.of(
            createTable(PARENTS, List.of(0), List.of()),
            createTable(CHILDREN, childKeyColumnIds, List.of(reverseIndex)));
    schemas.install(
        new Catalog(version, 200, tables, List.of(foreignKey), List.of(), List.of()), null, 1);
  }

  TableSchema getTable(int tableId) {
    return schemas.findLatestSchema().getTable(tableId);
  }

  Fence getFence() {
    return ((PartitionReplica) machine).getState().getFence();
  }

  TransactionId createId() {
    return new TransactionId(process.getClock().nextTimestamp(), 1);
  }

  /** Delivers a request, and applies nothing. */
  Promise<PartitionResponse> send(PartitionRequest<?> request) {
    Promise<PartitionResponse> response =
        getEventLoop()
            .getMessenger()
            .call(
                PartitionRequest.SERVICE, 1, 0, new PartitionRequest.Envelope(1, request), 600_000);
    simulation.runFor(1);
    return response;
  }

  /** Delivers a request, applies the log and returns the response. */
  PartitionResponse call(PartitionRequest<?> request) {
    Promise<PartitionResponse> response = send(request);
    applyLog();
    if (!response.isDone() && request instanceof PartitionRequest.Resolve) {
      simulation.runUntil(() -> !unappliedCommands.isEmpty());
      applyLog();
    }
    return response.getValue();
  }

  int getUnappliedEntryCount() {
    return unappliedCommands.size();
  }

  void applyLog() {
    while (!unappliedCommands.isEmpty()) {
      applyNextEntry();
    }
  }

  void applyNextEntry() {
    machine.apply(++appliedIndex, unappliedCommands.remove());
    simulation.runFor(1);
  }

  void runFor(int seconds) {
    for (int second = 0; second < seconds; second++) {
      simulation.runFor(1_000);
      applyLog();
    }
  }

  /** Moves leadership to a replica that is built from a snapshot. The proposals so far commit. */
  void replaceLeader() {
    machine.onLeadershipLost();
    applyLog();
    byte[] state = machine.serializeState();
    machine.close();
    machine = host.createStateMachine(this, state);
    machine.onLeadershipGained();
    simulation.runFor(1);
  }

  /** As {@link #replaceLeader}, for a planned transfer. */
  void transferLeadership() {
    unappliedCommands.add(machine.createHandoverCommand());
    replaceLeader();
  }

  boolean admitTransfer() {
    return machine.admitTransfer();
  }

  /** Begins a planned transfer. Returns the handover command, which is appended, or null. */
  byte[] beginTransfer() {
    byte[] command = machine.createHandoverCommand();
    if (command != null) {
      propose(command);
    }
    machine.onLeadershipLost();
    return command;
  }

  /** Applies the log as a follower does, and leads again. */
  void finishTransfer() {
    applyLog();
    machine.onLeadershipGained();
    simulation.runFor(1);
  }

  @Override
  public int getGroupId() {
    return 1;
  }

  @Override
  public EventLoop getEventLoop() {
    return process.getEventLoop(0);
  }

  @Override
  public StorageSession getStorage() {
    return storageDecorator.apply(process.getStorage().getSession(getEventLoop()));
  }

  @Override
  public int getLeaderNodeId() {
    return 1;
  }

  @Override
  public long propose(byte[] command) {
    unappliedCommands.add(command);
    return appliedIndex + unappliedCommands.size();
  }

  @Override
  public long getTerm() {
    return 1;
  }

  @Override
  public ReadQuorum findReadQuorum() {
    return null;
  }

  @Override
  public boolean formsMajorityWith(int nodeId, long term) {
    return false;
  }

  @Override
  public boolean isPeerAlive(int nodeId) {
    return true;
  }

  @Override
  public Promise<Boolean> confirmLeadership() {
    return Promise.of(leadershipConfirmed);
  }

  @Override
  public Promise<Unit> recoverTransaction(TransactionId id, int[] participantIds) {
    recoveredIds.add(id);
    return new Promise<>();
  }

  @Override
  public Promise<Unit> deliverOutcome(
      TransactionId id, long commitTimestamp, int[] participantIds) {
    return delivery;
  }

  @Override
  public Promise<List<CascadeAddress>> awaitRoots(TransactionId cascadeId, int[] partitionIds) {
    throw new AssertionError("cascadeId=%s has roots in other partitions".formatted(cascadeId));
  }

  @Override
  public Promise<List<CascadeAddress>> awaitSpilledSteps(TransactionId cascadeId) {
    throw new AssertionError("cascadeId=%s has spilled tombstones".formatted(cascadeId));
  }

  @Override
  public Promise<Optional<ChildCount>> countChildren(
      int partitionId, PartitionRequest.CountChildren request, boolean awaitsElection) {
    throw new AssertionError("partitionId=%d does not exist".formatted(partitionId));
  }

  @Override
  public void updatePermit(TransactionId age, int partitionId, UpdateCascadePermit.Action action) {
    throw new AssertionError("the small cascade of age=%s needs no permit".formatted(age));
  }

  @Override
  public Promise<Boolean> confirmPermitRelease(TransactionId age, int partitionId) {
    throw new AssertionError("the small cascade of age=%s needs no permit".formatted(age));
  }

  @Override
  public Promise<Unit> awaitOverlaps(List<CascadeAddress> overlaps) {
    throw new AssertionError("one partition waits for overlaps=%s".formatted(overlaps));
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
  public void submitLocalSteps(WorkPriority priority, Supplier<StartedSteps> starter) {
    throw new UnsupportedOperationException("no test of one partition sends paced steps");
  }

  @Override
  public void driveTombstone(TombstoneHandle handle) {
    tombstones.add(handle);
  }

  @Override
  public Promise<Unit> removeEntries(int partitionId, List<byte[]> entryKeys) {
    throw new AssertionError("one partition has no stale entries");
  }

  private static Table createTable(int id, List<Integer> keyColumnIds, List<Index> indexes) {
    List<Column> columns =
        IntStream.range(0, 2)
            .mapToObj(
                columnId ->
                    new Column(
                        columnId,
                        "c" + columnId,
                        ColumnType.of(DataType.BIGINT),
                        true,
                        null,
                        null,
                        Column.Identity.NONE,
                        0,
                        false,
                        ElementState.PUBLIC))
            .toList();
    return new Table(
        id, "t" + id, columns, "pk" + id, keyColumnIds, indexes, List.of(), ElementState.PUBLIC);
  }

  /** The share of prepared transactions is 1 MiB. */
  private static SimulatedProcess startProcess(Simulation simulation) {
    SimulatedNode node = simulation.addNode(1);
    node.setMemoryBudgetBytes(10 << 20);
    return node.start();
  }
}
