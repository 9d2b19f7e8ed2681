package io.kindb.server.process;

import static java.util.Objects.requireNonNull;

import io.kindb.backup.store.AbortableStores;
import io.kindb.backup.store.ObjectStores;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.control.node.DecommissionProgress;
import io.kindb.partition.leader.cascade.CascadeThresholds;
import io.kindb.pgwire.PgServer;
import io.kindb.pgwire.PgServerOptions;
import io.kindb.replication.NodePhase;
import io.kindb.replication.ReplicationOptions;
import io.kindb.replication.node.ReplicationNode;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.netty.ConnectionLimits;
import io.kindb.runtime.netty.HeapMonitor;
import io.kindb.runtime.netty.LoopFutures;
import io.kindb.runtime.netty.NettyRuntime;
import io.kindb.runtime.netty.PeerSecurity;
import io.kindb.runtime.netty.RuntimeOptions;
import io.kindb.runtime.netty.TemporaryDisk;
import io.kindb.server.Node;
import io.kindb.server.NodeOptions;
import io.kindb.server.admin.AdminServer;
import io.kindb.server.admin.StatusSource;
import io.kindb.sql.session.SessionFactory;
import io.kindb.storage.rocksdb.RocksStorage;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a {@link Node} on real threads, sockets and files. Used outside the event loops. */
final class Server implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Server.class);
  private static final long DRAIN_TIMEOUT_MILLIS = 5_000;
  private static final long TERMINATION_TIMEOUT_MILLIS = 500;

  /** Peers that have served for this long have compiled their code, whenever they started. */
  private static final long MAX_START_AGE_MILLIS = 60_000;

  /** The least time for which /ready fails before a decommission drains the clients. */
  private static final long DECOMMISSION_DRAIN_DELAY_MILLIS = 10_000;

  private final ServerOptions options;
  private final @Nullable DataDirectory directory;
  private final @Nullable SslContext tlsContext;
  private final @Nullable RocksStorage storage;
  private final NettyRuntime runtime;
  private final Node node;
  private final HeapMonitor heapMonitor;
  private final AbortableStores backupStores = new AbortableStores(new ObjectStores());
  private final ConnectionLimits connectionLimits = ConnectionLimits.readProcessLimits();
  private final CompletableFuture<Node.Exit> exit = new CompletableFuture<>();
  private final CompletableFuture<Unit> drainRequest = new CompletableFuture<>();
  private final CompletableFuture<Unit> start = new CompletableFuture<>();
  private @Nullable PgServer sqlServer;
  private @Nullable AdminServer adminServer;
  private volatile boolean acceptingSessions;
  private volatile boolean decommissioning;
  private volatile boolean draining;
  private volatile boolean drained;

  /**
   * Opens the store, unless {@code directory} is null, as on a gateway. Nothing runs until {@link
   * #start}.
   */
  Server(
      ServerOptions options,
      @Nullable DataDirectory directory,
      Consumer<Throwable> fatalErrorHandler) {
    this.options = options;
    this.directory = directory;
    if (directory == null) {
      tlsContext = options.tls().createContext(options.advertisedAddress().host());
    } else {
      tlsContext =
          options.tls().loadContext(options.dataDirectory(), options.advertisedAddress().host());
      ReplicationNode.checkStorage(
          directory.getDisk(), key -> RocksStorage.readValue(directory.getStoragePath(), key));
    }
    ResourceBudget budget = options.budget();
    var runtimeOptions =
        new RuntimeOptions(
            options.advertisedAddress(),
            budget.loopCount(),
            new PeerSecurity(
                options.credentials().clusterSecret()::getAcceptedValues,
                tlsContext,
                options.tls().isRequiredOfPeers()),
            budget.getBufferHeapBytes(),
            budget.getSendBufferLimitBytes(),
            fatalErrorHandler);
    runtime =
        new NettyRuntime(
            runtimeOptions,
            directory == null ? new TemporaryDisk(options.dataDirectory()) : directory.getDisk());
    try {
      storage =
          directory == null
              ? null
              : RocksStorage.open(
                  directory.getStoragePath(),
                  budget.getStorageMemory(),
                  budget.loopCount(),
                  connectionLimits.getMaxStorageFileCount());
    } catch (RuntimeException exception) {
      runtime.close();
      throw exception;
    }
    try {
      if (storage != null) {
        var _ = storage.startPrefetch(budget.getPrefetchBytes());
      }
      node =
          new Node(
              runtime,
              storage,
              new NodeOptions(
                  options.control(),
                  ReplicationOptions.DEFAULT.withWalLimits(
                      budget.getCheckpointWalBytes(), budget.getRetainedWalBytes()),
                  CascadeThresholds.DEFAULT,
                  backupStores));
    } catch (RuntimeException exception) {
      runtime.close();
      closeStorage();
      throw exception;
    }
    node.getExit().onValue(exit::complete);
    heapMonitor = new HeapMonitor(runtime.getMemoryBudget());
    watchDecommission(node.getDecommission());
  }

  private void watchDecommission(DecommissionProgress decommission) {
    decommission.setClientCheck(() -> !drained);
    decommission
        .getStart()
        .then(
            _ -> {
              decommissioning = true;
              LOGGER.info("this node is being decommissioned, so /ready answers 503");
              return runtime.getEventLoop(0).sleep(DECOMMISSION_DRAIN_DELAY_MILLIS);
            })
        .then(_ -> decommission.getDataHandoff())
        .onValue(drainRequest::complete);
  }

  /** Binds the ports, then starts to join the cluster. */
  void start() {
    runtime.start();
    PgServer clients = listenForClients();
    runtime.listen(options.listenAddress());
    listenForOperators(clients);
    LOGGER.info(
        "listening on {} as {} with {}",
        options.listenAddress().getHostAddress(),
        options.advertisedAddress(),
        options.budget());
    runtime
        .getEventLoop(0)
        .execute(() -> node.start().then(_ -> publishNodeId()).onValue(start::complete));
  }

  /** Completes when the node could serve SQL. It refuses clients until {@link #acceptSessions}. */
  CompletableFuture<Unit> getStart() {
    return start;
  }

  /** Blocks for the {@link WarmUp} of the started node, if it needs one. */
  void runWarmUp(BooleanSupplier isCanceled) {
    EventLoop loop = runtime.getEventLoop(0);
    // Peers that served nothing before this process began have no more compiled code than it has.
    long uptimeMillis =
        Math.min(ManagementFactory.getRuntimeMXBean().getUptime(), MAX_START_AGE_MILLIS);
    long startMicros = runtime.getWallClockMicros() - 1_000 * uptimeMillis;
    var warmUp =
        new WarmUp(
            options,
            () ->
                LoopFutures.startOperation(loop, () -> node.measurePeerStatementRate(startMicros))
                    .join(),
            isCanceled);
    if (warmUp.isNeeded()) {
      loop.execute(() -> node.setPhase(NodePhase.WARMING_UP));
      warmUp.runToEnd();
      loop.execute(() -> node.setPhase(NodePhase.RUNNING));
    }
  }

  void acceptSessions() {
    acceptingSessions = true;
    runtime.getEventLoop(0).execute(node::startHistoryCopies);
    LOGGER.info("nodeId={} accepts SQL", runtime.getNetwork().getLocalNodeId());
  }

  NodeService.Context createServiceContext() {
    return new NodeService.Context(
        options, node, runtime.getNetwork().getLocalNodeId(), runtime.getEventLoop(0));
  }

  CompletableFuture<Node.Exit> getExit() {
    return exit;
  }

  /** Completes when this node's decommission waits only for {@link #drain}. */
  CompletableFuture<Unit> getDrainRequest() {
    return drainRequest;
  }

  /**
   * Lets running statements and transactions finish, hands over all leaderships, and then ends the
   * remaining sessions and frees their advisory locks.
   */
  void drain() {
    draining = true;
    runtime.getEventLoop(0).execute(() -> node.setPhase(NodePhase.STOPPING));
    if (sqlServer != null) {
      sqlServer.drain(DRAIN_TIMEOUT_MILLIS);
    }
    LoopFutures.startOperation(runtime.getEventLoop(0), node::handOverLeaderships).join();
    if (sqlServer != null) {
      sqlServer.close();
    }
    var pinReleases = LoopFutures.startOperation(runtime.getEventLoop(0), node::awaitPinReleases);
    LoopFutures.startOperation(runtime.getEventLoop(0), node::awaitAdvisoryLockErasures).join();
    pinReleases.join();
    LoopFutures.startOperation(runtime.getEventLoop(0), node::leaveIfGateway).join();
    drained = true;
  }

  /** Ends the sessions of a gateway that was removed, whose locks others may have taken. */
  void terminateSessions() {
    acceptingSessions = false;
    requireNonNull(sqlServer)
        .terminateSessions(
            new SqlException(
                SqlState.CONNECTION_FAILURE,
                "terminating connection because the cluster has removed this gateway"),
            TERMINATION_TIMEOUT_MILLIS);
  }

  List<NodeAddress> selectPeerAddresses() {
    return node.selectPeerAddresses();
  }

  @Override
  public void close() {
    heapMonitor.close();
    if (adminServer != null) {
      adminServer.close();
    }
    if (sqlServer != null) {
      sqlServer.close();
    }
    backupStores.close();
    runtime.close();
    node.close();
    closeStorage();
  }

  private void closeStorage() {
    if (storage != null) {
      storage.close();
    }
  }

  private PgServer listenForClients() {
    var sqlOptions =
        new PgServerOptions(
            getPasswords(),
            connectionLimits.getMaxSessionCount(),
            runtime.getMemoryBudget(),
            tlsContext,
            options.tls().isRequiredOfClients(),
            node::mayBeRemovedGateway);
    sqlServer =
        new PgServer(
            runtime.getEventLoopGroup(),
            runtime.getServerChannelClass(),
            runtime::getEventLoop,
            this::getSessionFactory,
            sqlOptions);
    options.credentials().password().setChangeListener(sqlServer::reloadPasswords);
    int port = options.advertisedAddress().port();
    try {
      sqlServer.bind(options.listenAddress(), port);
    } catch (Exception exception) {
      // Netty throws the IOException of a failed bind without declaring it.
      throw new UncheckedIOException(
          "cannot listen for clients on %s:%d: %s"
              .formatted(options.listenAddress().getHostAddress(), port, exception.getMessage()),
          new IOException(exception));
    }
    return sqlServer;
  }

  private void listenForOperators(PgServer clients) {
    var source =
        new StatusSource(
            runtime,
            node.createStatusCollector(),
            () -> acceptingSessions && !draining,
            () -> decommissioning,
            clients::getConnectionCount,
            heapMonitor.getGovernor());
    adminServer =
        new AdminServer(
            new InetSocketAddress(
                options.listenAddress(), options.advertisedAddress().getAdminPort()),
            getPasswords(),
            tlsContext,
            source);
  }

  private @Nullable Supplier<List<String>> getPasswords() {
    Secret password = options.credentials().password();
    return password.isSet() ? password::getAcceptedValues : null;
  }

  private SessionFactory getSessionFactory(EventLoop loop) {
    if (!acceptingSessions) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          "the node is starting, or is waiting to join a cluster (see 'kindb init')");
    }
    return node.getSessionFactory(loop);
  }

  private Promise<Unit> publishNodeId() {
    DataDirectory dataDirectory = directory;
    if (dataDirectory == null) {
      return Promise.done();
    }
    int nodeId = runtime.getNetwork().getLocalNodeId();
    return runtime
        .getEventLoop(0)
        .executeBlocking(
            () -> {
              dataDirectory.publishNodeId(nodeId);
              return Unit.VALUE;
            });
  }
}
