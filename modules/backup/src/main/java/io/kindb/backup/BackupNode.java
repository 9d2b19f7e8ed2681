package io.kindb.backup;

import static java.util.Objects.requireNonNull;

import io.kindb.backup.archive.Archive;
import io.kindb.backup.archive.ArchiveWriter;
import io.kindb.backup.archive.ObjectStore;
import io.kindb.backup.protocol.BackupRequest;
import io.kindb.backup.protocol.BackupResponse;
import io.kindb.backup.protocol.Ownership;
import io.kindb.backup.protocol.TaskTable;
import io.kindb.backup.restore.ClusterRestore;
import io.kindb.backup.restore.RestoredStore;
import io.kindb.backup.upload.BackupCoordinator;
import io.kindb.backup.upload.BaseUpload;
import io.kindb.backup.upload.LogUpload;
import io.kindb.backup.upload.OwnershipFile;
import io.kindb.control.node.ControlNode;
import io.kindb.kvclient.Gateway;
import io.kindb.partition.PartitionHost;
import io.kindb.replication.Replica;
import io.kindb.replication.node.ReplicationNode;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.LoopCalls;
import io.kindb.runtime.Network;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.OperationalFailure;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.UnreachableException;
import io.kindb.storage.Storage;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One node's part in backups and restores. Its methods are called on loop 0. */
public final class BackupNode {
  /** Covers a destination's first answers. */
  private static final long COMMAND_TIMEOUT_MILLIS = 25_000;

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final ControlNode control;
  private final Gateway gateway;
  private final List<PartitionHost> partitionHosts;
  private final ObjectStore.Factory stores;

  /** Null on a gateway, which only forwards commands. */
  private final @Nullable RestoredStore restoredStore;

  private final TaskTable tasks;
  private @Nullable BackupCoordinator coordinator;

  /** Null until the store is open. */
  private @Nullable OwnershipFile ownershipFile;

  /**
   * Blocks on the disk. {@code gateway} is that of loop 0, and each loop has one of {@code
   * partitionHosts}.
   */
  public BackupNode(
      NodeRuntime runtime,
      @Nullable Storage storage,
      ControlNode control,
      Gateway gateway,
      List<PartitionHost> partitionHosts,
      ObjectStore.Factory stores) {
    this.runtime = runtime;
    this.control = control;
    this.gateway = gateway;
    this.partitionHosts = partitionHosts;
    this.stores = stores;
    loop = gateway.loop();
    restoredStore = storage == null ? null : new RestoredStore(runtime, storage);
    tasks = new TaskTable(loop);
  }

  /** Must precede {@link ControlNode#joinCluster}. */
  public void start() {
    loop.getMessenger()
        .serve(
            BackupRequest.SERVICE,
            (_, request) ->
                Promise.start(() -> handleRequest(request))
                    .recover(
                        failure ->
                            failure instanceof OperationalFailure
                                ? Promise.of(
                                    new BackupResponse.Failed(String.valueOf(failure.getMessage())))
                                : Promise.failed(failure)));
    control.addLeadershipListener(
        leadership -> {
          coordinator =
              new BackupCoordinator(
                  runtime, gateway, leadership, stores, requireNonNull(ownershipFile));
          coordinator.start();
        });
  }

  /** Must complete between the node's joining and the opening of its replicas. */
  public Promise<Unit> prepareStorage() {
    return requireNonNull(restoredStore).joinCluster(control.getClusterId());
  }

  /** Blocks on the disk. Must precede {@link ControlNode#start}. */
  public void openOwnershipFile(ReplicationNode replication) {
    ownershipFile =
        new OwnershipFile(
            runtime.getDisk(),
            runtime.getNetwork().getLocalAddress(),
            replication.isFirstBoot(),
            replication.hasUnreportedRestore());
  }

  /** Yields nothing if no coordinator answers. */
  public Promise<Optional<BackupResponse.Status>> fetchStatus() {
    return forwardCommand(new BackupRequest.GetStatus())
        .map(
            response ->
                response instanceof BackupResponse.Status status
                    ? Optional.of(status)
                    : Optional.empty());
  }

  private Promise<BackupResponse> handleRequest(BackupRequest request) {
    return switch (request) {
      case BackupRequest.Command command -> forwardCommand(command);
      case BackupRequest.Forward(BackupRequest command) ->
          runCommand((BackupRequest.Command) command);
      case BackupRequest.ReadClock _ ->
          Promise.of(new BackupResponse.ClockReading(runtime.getWallClockMicros()));
      case BackupRequest.MergeOwnership(Ownership ownership) ->
          ownershipFile == null
              ? Promise.of(new BackupResponse.Pending())
              : ownershipFile
                  .raiseOwnership(loop, ownership)
                  .map(BackupResponse.MergedOwnership::new);
      case BackupRequest.Task task -> tasks.pollTask(task, () -> runTask(task));
    };
  }

  /** Asks all metadata voters at once, so that a silent one delays nothing. */
  private Promise<BackupResponse> forwardCommand(BackupRequest.Command command) {
    if (runtime.getNetwork().getLocalNodeId() == Network.NO_NODE) {
      return Promise.of(new BackupResponse.Failed("the node has not joined a cluster"));
    }
    var result = new Promise<BackupResponse>();
    List<Integer> nodeIds =
        Arrays.stream(control.getClusterView().getReplicaNodeIds(Replica.METADATA_GROUP_ID))
            .boxed()
            .toList();
    Parallel.forEach(
            nodeIds,
            nodeId ->
                loop.getMessenger()
                    .call(
                        BackupRequest.SERVICE,
                        nodeId,
                        0,
                        new BackupRequest.Forward(command),
                        COMMAND_TIMEOUT_MILLIS)
                    .map(
                        response -> {
                          if (!(response instanceof BackupResponse.NotLeader)) {
                            result.complete(response);
                          }
                          return response;
                        }))
        .andFinally(() -> result.complete(new BackupResponse.Pending()));
    return result;
  }

  private Promise<BackupResponse> runCommand(BackupRequest.Command command) {
    if (coordinator == null) {
      return Promise.of(new BackupResponse.NotLeader());
    }
    return coordinator
        .handleCommand(command)
        .recover(
            failure ->
                failure instanceof UnreachableException
                    ? Promise.of(new BackupResponse.NotLeader())
                    : Promise.failed(failure));
  }

  private Promise<BackupResponse> runTask(BackupRequest.Task task) {
    return switch (task) {
      case BackupRequest.UploadBase upload -> uploadBase(upload);
      case BackupRequest.UploadLog upload ->
          LogUpload.uploadLog(gateway, openWriter(upload.destination()), upload);
      case BackupRequest.Restore restore ->
          new ClusterRestore(runtime, openArchive(restore.url()), restore)
              .restoreCluster(control.getInitializer());
      case BackupRequest.Load load ->
          requireNonNull(restoredStore).loadReplicas(openArchive(load.url()), load);
    };
  }

  private Promise<BackupResponse> uploadBase(BackupRequest.UploadBase request) {
    EventLoop owner = runtime.getEventLoop(request.partitionId());
    return LoopCalls.callLoop(
            loop,
            owner,
            () ->
                partitionHosts
                    .get(owner.getIndex())
                    .captureBase(request.partitionId(), request.destination().chainId()))
        .then(
            base ->
                base.isEmpty()
                    ? Promise.of(new BackupResponse.NotLeader())
                    : BaseUpload.uploadBase(
                        loop, openWriter(request.destination()), request, base.get()));
  }

  private ArchiveWriter openWriter(BackupRequest.Destination destination) {
    return ArchiveWriter.createForCluster(openArchive(destination.url()), destination.clusterId());
  }

  private Archive openArchive(String url) {
    return new Archive(stores, url, runtime.getClusterVersion());
  }
}
