package io.kindb.server;

import static io.kindb.runtime.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.backup.BackupNode;
import io.kindb.backup.restore.RestoredStore;
import io.kindb.backup.undo.BackupDeleteArchive;
import io.kindb.cascade.CascadeDriver;
import io.kindb.catalog.SchemaRegistry;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.control.node.ControlNode;
import io.kindb.control.node.DecommissionProgress;
import io.kindb.control.stream.ReplicationSlots;
import io.kindb.kvclient.ClusterView;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.read.BarrierTimestamp;
import io.kindb.kvclient.read.RangeBarrier;
import io.kindb.kvclient.recovery.ParticipantRecovery;
import io.kindb.partition.ChangeLogSizes;
import io.kindb.partition.PartitionHost;
import io.kindb.partition.leader.TransactionShares;
import io.kindb.partition.leader.TransferDelay;
import io.kindb.partition.leader.cascade.DeleteBudget;
import io.kindb.partition.leader.commit.PrepareRequestBudget;
import io.kindb.replication.InvalidStoreException;
import io.kindb.replication.NodePhase;
import io.kindb.replication.Replica;
import io.kindb.replication.StateMachine;
import io.kindb.replication.node.ReplicationNode;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.LoopCalls;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.ddl.StoredExpressionCompiler;
import io.kindb.sql.session.SessionFactory;
import io.kindb.sql.spill.SpillDirectory;
import io.kindb.storage.Storage;
import io.kindb.transaction.database.ClusterDatabase;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One database node: replication, partitions, transactions, the control plane and SQL, on any
 * runtime and store. A gateway is a node without a store, and so without replicas. The constructor
 * registers handlers on every loop, so it is called before the loops run. The returned promises
 * belong to loop 0.
 */
public final class Node implements AutoCloseable {
  /** A reason why the process must stop this node. */
  public sealed interface Exit {
    /** The node was decommissioned or replaced, or is a gateway that was silent. */
    record Removed() implements Exit {}

    /** The store is corrupt or was rolled back. The node may join again with an empty one. */
    record InvalidStore(String reason) implements Exit {}
  }

  /** Holds the id under which the store has served, as text. */
  public static final String NODE_ID_FILE_NAME = "node-id";

  private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);

  /** A transfer that is postponed for the longest time must still be able to finish. */
  private static final long HAND_OVER_TIMEOUT_MILLIS = TransferDelay.MAX_DELAY_MILLIS + 2_000;

  /** Covers a heartbeat and the peers' next tick, and lets gateways follow their redirects. */
  private static final long STOP_NOTICE_MILLIS = 300;

  private static final long LOCK_ERASURE_TIMEOUT_MILLIS = 5_000;
  private static final long PIN_RELEASE_TIMEOUT_MILLIS = 10_000;
  private static final long PIN_POLL_INTERVAL_MILLIS = 100;

  private final NodeRuntime runtime;
  private final @Nullable Storage storage;
  private final NodeOptions options;
  private final EventLoop controlLoop;
  private final ControlNode control;
  private final boolean startedWithoutImage;
  private final SqlLayer sql;
  private final BackupNode backup;
  private final List<Gateway> gateways = new ArrayList<>();
  private final List<PartitionHost> partitionHosts = new ArrayList<>();
  private final List<SqlLayer.LoopEngine> engines = new ArrayList<>();
  private final Promise<Exit> exit = new Promise<>();
  private volatile @Nullable ReplicationNode replication;

  /**
   * Blocks on the disk. Throws {@link InvalidStoreException} if the node's identity is corrupt. A
   * gateway has no {@code storage}.
   */
  public Node(NodeRuntime runtime, @Nullable Storage storage, NodeOptions options) {
    checkInvariant(
        options.control().isGateway() == (storage == null),
        "storage=%s does not match %s",
        storage,
        options.control());
    this.runtime = runtime;
    this.storage = storage;
    this.options = options;
    var schemas = new SchemaRegistry(new StoredExpressionCompiler());
    controlLoop = runtime.getEventLoop(0);
    control = new ControlNode(runtime, options.control(), schemas);
    startedWithoutImage = schemas.findLatestSchema() == null;
    control.getRemoval().onValue(_ -> exit.complete(new Exit.Removed()));
    sql = new SqlLayer(runtime, schemas, control);
    var changeLogSizes = new ChangeLogSizes(runtime.getEventLoops().size());
    var deleteBudget = new DeleteBudget(runtime.getMemoryBudget());
    var commitShares = new TransactionShares();
    var requestBudget = new PrepareRequestBudget(runtime.getMemoryBudget());
    for (EventLoop loop : runtime.getEventLoops()) {
      Gateway gateway = Gateway.create(loop, runtime, control.getClusterView());
      var services =
          new PartitionHost.Services(
              control::requestCatalog,
              new ParticipantRecovery(gateway),
              new CascadeDriver(gateway),
              deleteBudget,
              commitShares,
              requestBudget,
              changeLogSizes);
      gateways.add(gateway);
      partitionHosts.add(new PartitionHost(runtime, loop, schemas, services, options.cascades()));
      partitionHosts.getLast().setReplicaSelector(gateway.router().getForwardedRows());
      gateway.sharedBarriers().serveRequests(BarrierTimestamp.createRunner(gateway));
      gateway.rangeBarriers().serveRequests(RangeBarrier.createRunner(gateway));
      engines.add(
          sql.createEngine(
              gateway,
              new BackupDeleteArchive(
                  gateway,
                  this::getClusterId,
                  () -> fetchBackupUrl(loop),
                  options.objectStores(),
                  runtime.getDisk(),
                  SpillDirectory.NAME)));
    }
    control.setGatewayRemovalListener(
        nodeId ->
            runtime
                .getEventLoops()
                .forEach(
                    loop -> loop.execute(() -> getPartitionHost(loop).releaseLocksOf(nodeId))));
    control.setOperationRateGetter(
        id -> partitionHosts.get(id % partitionHosts.size()).getOperationsPerSecond(id));

    backup =
        new BackupNode(
            runtime, storage, control, gateways.getFirst(), partitionHosts, options.objectStores());
    control.setPinCheck(
        () -> hasPins() || gateways.stream().anyMatch(gateway -> gateway.pinCount().get() > 0));
  }

  /**
   * Joins the cluster and recovers the replicas. Called on loop 0. The result completes when the
   * node can serve SQL, and never if {@link #getExit} completes first.
   */
  public Promise<Unit> start() {
    var ready = new Promise<Unit>();
    backup.start();
    control
        .joinCluster(
            () ->
                ReplicationNode.readMetadataReplica(
                    runtime, requireNonNull(storage), options.replication()))
        .then(
            nodeId ->
                storage == null
                    ? control.startGateway()
                    : backup
                        .prepareStorage()
                        .map(_ -> openReplication(nodeId))
                        .then(this::startControl))
        .onComplete(
            (_, failure) -> {
              switch (failure) {
                case null -> ready.complete(Unit.VALUE);
                case InvalidStoreException invalidStore -> reportInvalidStore(invalidStore);
                default -> throw failure;
              }
            });
    return ready;
  }

  private Promise<Optional<String>> fetchBackupUrl(EventLoop loop) {
    return LoopCalls.callLoop(loop, controlLoop, backup::fetchStatus)
        .map(
            status ->
                Optional.ofNullable(
                    status
                        .orElseThrow(
                            () ->
                                new SqlException(
                                    SqlState.SERIALIZATION_FAILURE,
                                    "the backup's location is unknown while the metadata group has no leader"))
                        .url()));
  }

  public Promise<Exit> getExit() {
    return exit;
  }

  /** Returns whether this is a gateway that was removed, or is finding that out. Thread-safe. */
  public boolean mayBeRemovedGateway() {
    return control.mayBeRemovedGateway();
  }

  /** Has a stopping gateway removed at once, unless no metadata leader answers. On loop 0. */
  public Promise<Unit> leaveIfGateway() {
    return control.leaveIfGateway();
  }

  /** Returns addresses through which a node can join this one's cluster. Thread-safe. */
  public List<NodeAddress> selectPeerAddresses() {
    return control.selectPeerAddresses();
  }

  public DecommissionProgress getDecommission() {
    return control.getDecommission();
  }

  public SessionFactory getSessionFactory(EventLoop loop) {
    return engines.get(loop.getIndex()).sessionFactory();
  }

  public ClusterView getClusterView() {
    return control.getClusterView();
  }

  public long getClusterId() {
    return control.getClusterId();
  }

  public ClusterDatabase getDatabase(EventLoop loop) {
    return engines.get(loop.getIndex()).database();
  }

  public Gateway getGateway(EventLoop loop) {
    return gateways.get(loop.getIndex());
  }

  public ReplicationSlots getSlots(EventLoop loop) {
    return engines.get(loop.getIndex()).slots();
  }

  public PartitionHost getPartitionHost(EventLoop loop) {
    return partitionHosts.get(loop.getIndex());
  }

  /** Called on loop 0. */
  public boolean isMetadataLeader() {
    return control.isMetadataLeader();
  }

  public StatusCollector createStatusCollector() {
    return new StatusCollector(control, backup, storage, gateways, partitionHosts, engines);
  }

  /** Keeps another node's latency history for the status page. On loop 0. */
  public void startHistoryCopies() {
    engines.getFirst().collector().startHistoryCopies();
  }

  /**
   * Yields the statements per second of a sample of the other nodes: the lower of the recent rate
   * and that just before {@code earlierMicros} on the wall clock. On loop 0.
   */
  public Promise<Double> measurePeerStatementRate(long earlierMicros) {
    return engines
        .getFirst()
        .collector()
        .collectSampleHistory()
        .map(
            history ->
                Math.min(
                    history.computeRecentRate(runtime.getWallClockMicros()),
                    history.computeEarlierRate(earlierMicros)));
  }

  /** Returns how long a read now waits for a worker that reads from the disk. Thread-safe. */
  public long getReadDelayMicros() {
    ReplicationNode started = replication;
    return started == null
        ? 0
        : started.getHost(controlLoop).getHealthView().local().readDelayMicros();
  }

  /** Tells the peers whether this node wants work. It has no effect before the start. On loop 0. */
  public void setPhase(NodePhase phase) {
    if (replication != null) {
      replication.setPhase(phase);
    }
  }

  /** Passes every leadership to another node, so that a shutdown causes no election. On loop 0. */
  public Promise<Unit> handOverLeaderships() {
    ReplicationNode opened = replication;
    if (opened == null) {
      return Promise.done();
    }
    opened.setPhase(NodePhase.STOPPING);
    control.prepareShutdown();
    return LoopCalls.callAll(
            runtime,
            index ->
                opened
                    .getHost(runtime.getEventLoop(index))
                    .handOverLeaderships(HAND_OVER_TIMEOUT_MILLIS))
        .then(_ -> controlLoop.sleep(STOP_NOTICE_MILLIS));
  }

  /**
   * Waits until the advisory locks of the closed sessions stay free without this node, or until a
   * timeout. On loop 0.
   */
  public Promise<Unit> awaitAdvisoryLockErasures() {
    return LoopCalls.callAll(
            runtime,
            index ->
                engines
                    .get(index)
                    .database()
                    .awaitAdvisoryLockErasures(LOCK_ERASURE_TIMEOUT_MILLIS))
        .map(
            results -> {
              if (results.contains(false)) {
                LOGGER.warn(
                    "advisory locks are still stored after timeoutMillis={}; they last until this node restarts or is declared dead",
                    LOCK_ERASURE_TIMEOUT_MILLIS);
              }
              return Unit.VALUE;
            });
  }

  /**
   * Waits until the readers of the snapshots that this node has pinned have ended, or until a
   * timeout. A node without leaderships gets no new pin. On loop 0.
   */
  public Promise<Unit> awaitPinReleases() {
    long deadlineMillis = controlLoop.getMonotonicMillis() + PIN_RELEASE_TIMEOUT_MILLIS;
    return Promise.repeatWhile(
        () ->
            hasPins() && controlLoop.getMonotonicMillis() < deadlineMillis
                ? controlLoop.sleep(PIN_POLL_INTERVAL_MILLIS).map(_ -> true)
                : Promise.of(false));
  }

  private boolean hasPins() {
    return partitionHosts.stream().anyMatch(PartitionHost::hasPins);
  }

  /** Closes the log's files. Called after the loops have stopped. */
  @Override
  public void close() {
    if (replication != null) {
      replication.close();
    }
  }

  /** Blocks loop 0, whose storage session the recovery uses. The node serves nothing yet. */
  private ReplicationNode openReplication(int nodeId) {
    if (startedWithoutImage) {
      checkNodeId(nodeId);
    }
    if (control.isVoter(nodeId)) {
      ReplicationNode.checkWalOfVoter(runtime.getDisk());
    }
    LOGGER.info("recovering the replicas of nodeId={}", nodeId);
    return ReplicationNode.open(
        runtime,
        requireNonNull(storage),
        options.replication(),
        this::createStateMachine,
        this::reportInvalidStore);
  }

  /** A removed node that has lost its image is admitted under a new id, despite its replicas. */
  private void checkNodeId(int nodeId) {
    byte[] content = runtime.getDisk().readFile(NODE_ID_FILE_NAME);
    String storedId = content == null ? null : new String(content, StandardCharsets.UTF_8).strip();
    if (storedId != null && !storedId.equals(Integer.toString(nodeId))) {
      throw new InvalidStoreException(
          "the store of node %s was admitted as nodeId=%d".formatted(storedId, nodeId));
    }
  }

  private Promise<Unit> startControl(ReplicationNode opened) {
    replication = opened;
    backup.openOwnershipFile(opened);
    return control.start(
        opened, gateways, sql.getRowEvaluator(), runtime.getMemoryBudget().getCacheBytes());
  }

  private StateMachine createStateMachine(Replica replica, byte @Nullable [] savedState) {
    int groupId = replica.getGroupId();
    byte[] state = savedState != null ? savedState : RestoredStore.findInitialState(replica);
    return groupId == Replica.METADATA_GROUP_ID
        ? control.createStateMachine(replica, state)
        : getPartitionHost(runtime.getEventLoop(groupId)).createStateMachine(replica, state);
  }

  private void reportInvalidStore(InvalidStoreException exception) {
    controlLoop.execute(
        () -> exit.complete(new Exit.InvalidStore(String.valueOf(exception.getMessage()))));
  }
}
