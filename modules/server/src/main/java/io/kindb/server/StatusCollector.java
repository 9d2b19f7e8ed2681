package io.kindb.server;

import io.kindb.backup.BackupNode;
import io.kindb.backup.protocol.BackupResponse;
import io.kindb.cascade.CascadeLister;
import io.kindb.cascade.RunningCascade;
import io.kindb.catalog.Catalog;
import io.kindb.catalog.Role;
import io.kindb.control.ClusterInspector;
import io.kindb.control.PartitionStatus;
import io.kindb.control.SchemaChangeStatus;
import io.kindb.control.node.ControlNode;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.RetryException;
import io.kindb.partition.PartitionHost;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.activity.ClusterLoad;
import io.kindb.sql.activity.StatementStatistics;
import io.kindb.sql.session.SessionFactory;
import io.kindb.storage.ReadStatistics;
import io.kindb.storage.Storage;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reports the state of a node and its cluster. It works only on request. */
public final class StatusCollector {
  /**
   * The counters of one event loop.
   *
   * @param requestCount the requests that the loop's gateway has sent to partitions
   * @param cascadeAgesMillis one for each unfinished cascade whose root has a replica on the loop
   * @param storage null on a gateway
   */
  public record LoopStatistics(
      long requestCount,
      long fenceRefusalCount,
      PartitionHost.Backlog backlog,
      List<Long> cascadeAgesMillis,
      long deleteLogBytes,
      StatementStatistics statements,
      Map<RetryException.Reason, Long> retryCounts,
      int queuedStatementCount,
      @Nullable ReadStatistics storage) {}

  private final ControlNode control;
  private final BackupNode backup;
  private final @Nullable Storage storage;
  private final List<Gateway> gateways;
  private final List<PartitionHost> partitionHosts;
  private final List<SqlLayer.LoopEngine> engines;

  StatusCollector(
      ControlNode control,
      BackupNode backup,
      @Nullable Storage storage,
      List<Gateway> gateways,
      List<PartitionHost> partitionHosts,
      List<SqlLayer.LoopEngine> engines) {
    this.control = control;
    this.backup = backup;
    this.storage = storage;
    this.gateways = gateways;
    this.partitionHosts = partitionHosts;
    this.engines = engines;
  }

  /** Yields whether clients should use the started node. Called on loop 0. */
  public Promise<Boolean> checkReadiness() {
    return control.checkReadiness();
  }

  public boolean isGateway() {
    return storage == null;
  }

  /** Thread-safe, once the node serves SQL. */
  public int getGatewayCount() {
    return control.getGatewayCount();
  }

  /** Thread-safe, once the node serves SQL. */
  public long getCatalogVersion() {
    return control.getClusterView().getSchemas().getLatestVersion();
  }

  /** Called on {@code loop}. */
  public LoopStatistics collectStatistics(EventLoop loop) {
    Gateway gateway = gateways.get(loop.getIndex());
    PartitionHost host = partitionHosts.get(loop.getIndex());
    SqlLayer.LoopEngine engine = engines.get(loop.getIndex());
    return new LoopStatistics(
        gateway.router().getRequestCount(),
        host.getFenceRefusalCount(),
        host.computeBacklog(),
        host.listCascadeAgesMillis(),
        host.sumDeleteLogBytes(),
        engine.monitor().copyStatistics(),
        Map.copyOf(gateway.retryCounts()),
        engine.database().getQueuedStatementCount(),
        storage == null ? null : storage.getSession(loop).getStatistics());
  }

  /** Asks every node. Called on {@code loop}, once the node serves SQL. */
  public Promise<ClusterState> collectClusterState(EventLoop loop) {
    ClusterInspector inspector = control.getInspector(loop);
    Catalog catalog = gateways.get(loop.getIndex()).getLatestSchema().getCatalog();
    int replicaCount = control.getSettings().replicaCount();
    Promise<List<PartitionStatus>> partitionReport = inspector.listPartitions();
    return inspector
        .listNodes()
        .then(
            nodes ->
                partitionReport.map(
                    partitions ->
                        new ClusterState(
                            replicaCount,
                            nodes,
                            partitions,
                            catalog,
                            control.listPlacementWarnings(),
                            control.getSettings().deadNodeTimeoutSeconds())));
  }

  /** Asks every node. Called on {@code loop}, once the node serves SQL. */
  public Promise<ClusterLoad> collectLoad(EventLoop loop) {
    return engines.get(loop.getIndex()).collector().collectLoad();
  }

  /** Yields the role {@code name} in the node's newest catalog. Called on {@code loop}. */
  public Promise<Optional<Role>> findRole(EventLoop loop, String name) {
    SessionFactory factory = engines.get(loop.getIndex()).sessionFactory();
    return Promise.of(Optional.ofNullable(factory.findRole(name)));
  }

  /** Called on {@code loop}. See {@link SessionFactory#prepareLogin}. */
  public Promise<Unit> prepareLogin(EventLoop loop, String roleName) {
    return engines.get(loop.getIndex()).sessionFactory().prepareLogin(roleName);
  }

  /** Asks the metadata group. Called on {@code loop}, once the node serves SQL. */
  public Promise<List<SchemaChangeStatus>> listSchemaChanges(EventLoop loop) {
    return control.getInspector(loop).listSchemaChanges();
  }

  /** Asks the metadata group. Called on {@code loop}, once the node serves SQL. */
  public Promise<Optional<Integer>> countPendingMoves(EventLoop loop) {
    return control.getInspector(loop).countPendingMoves();
  }

  /** Asks the metadata group. Called on loop 0, once the node serves SQL. */
  public Promise<Optional<BackupResponse.Status>> fetchBackupStatus() {
    return backup.fetchStatus();
  }

  /** Asks every partition. Called on {@code loop}, once the node serves SQL. */
  public Promise<List<RunningCascade>> listCascades(EventLoop loop) {
    return CascadeLister.listCascades(gateways.get(loop.getIndex()));
  }
}
