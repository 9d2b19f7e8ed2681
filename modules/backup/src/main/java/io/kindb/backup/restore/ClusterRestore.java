package io.kindb.backup.restore;

import static java.util.Objects.requireNonNull;

import io.kindb.backup.archive.Archive;
import io.kindb.backup.archive.ArchiveIndex;
import io.kindb.backup.archive.BackupException;
import io.kindb.backup.archive.LogManifest;
import io.kindb.backup.protocol.BackupRequest;
import io.kindb.backup.protocol.BackupResponse;
import io.kindb.backup.protocol.TaskTable;
import io.kindb.control.AdminResponse;
import io.kindb.control.ClusterSettings;
import io.kindb.control.image.Assignment;
import io.kindb.control.image.ClusterImage;
import io.kindb.control.image.Member;
import io.kindb.control.image.NodeDescriptor;
import io.kindb.control.image.Topology;
import io.kindb.control.membership.ClusterInitializer;
import io.kindb.control.metadata.MetadataState;
import io.kindb.control.metadata.MetadataStateMachine;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Forms a cluster from a backup. Every node loads its replicas before the founder commits the first
 * image. That image has the backup's catalog and settings, a new cluster id, and node ids that the
 * backup's transactions and locks do not name. Runs on loop 0.
 */
public record ClusterRestore(NodeRuntime runtime, Archive archive, BackupRequest.Restore request)
    implements ClusterInitializer.Founding {
  private static final long DISCOVERY_TIMEOUT_MILLIS = 60_000;
  private static final int MAX_READ_COUNT = 8;

  /** Covers a decoded manifest with the commands of a migration. */
  private static final long BYTES_PER_READ = 32 << 20;

  /** A node that loads at full speed may answer late. */
  private static final int MAX_LOST_CALL_COUNT = 20;

  public Promise<BackupResponse> restoreCluster(ClusterInitializer initializer) {
    long deadlineMillis = getLoop().getMonotonicMillis() + DISCOVERY_TIMEOUT_MILLIS;
    return Promise.repeatUntilPresent(
        () ->
            initializer
                .formCluster(this)
                .map(
                    response ->
                        switch (response) {
                          case AdminResponse.Initialized(int nodeCount) ->
                              Optional.of(new BackupResponse.Restored(nodeCount));
                          case AdminResponse.Retry _
                              when getLoop().getMonotonicMillis() < deadlineMillis ->
                              Optional.empty();
                          case AdminResponse.Retry(String message) ->
                              throw new BackupException("%s", message);
                          case AdminResponse.Refused(String message) ->
                              throw new BackupException("%s", message);
                          default ->
                              throw new BackupException("the node already belongs to a cluster");
                        }));
  }

  @Override
  public int getMinimumNodeCount() {
    return request.minimumNodeCount();
  }

  @Override
  public Promise<AdminResponse> forwardTo(NodeAddress founder) {
    return runTask(founder, request)
        .map(
            response ->
                new AdminResponse.Initialized(((BackupResponse.Restored) response).nodeCount()));
  }

  @Override
  public Promise<ClusterImage> createImage(long clusterId, List<NodeDescriptor> nodes) {
    long attemptTimestamp = runtime.getClock().nextTimestamp();
    return readMetadata()
        .then(
            metadata ->
                getLoop().executeBlocking(() -> replaceTopology(metadata, clusterId, nodes)))
        .then(metadata -> loadNodes(metadata, attemptTimestamp).map(_ -> metadata.image()));
  }

  /** The commands of a large migration exceed the heap, so it applies a few intervals at a time. */
  private Promise<MetadataState> readMetadata() {
    ArchiveIndex.RestorePoint point = request.point();
    EventLoop loop = getLoop();
    int readCount =
        Math.clamp(
            runtime.getMemoryBudget().getCapacityBytes() / BYTES_PER_READ, 1, MAX_READ_COUNT);
    var state = new AtomicReference<MetadataState>();
    return loop.executeBlocking(
            () -> {
              state.set(archive.readBaseManifest(point.base().id()).metadata());
              return archive.listIntervals(point.base(), point.timestamp());
            })
        .then(
            intervals ->
                Parallel.forEach(
                    intervals.stream().gather(Gatherers.windowFixed(readCount)).toList(),
                    /* windowSize= */ 1,
                    window ->
                        Parallel.map(
                                window,
                                interval ->
                                    loop.executeBlocking(() -> archive.readLogManifest(interval)))
                            .then(
                                manifests ->
                                    loop.executeBlocking(() -> applyCommands(state, manifests)))))
        .map(_ -> requireNonNull(state.get()));
  }

  private Unit applyCommands(AtomicReference<MetadataState> state, List<LogManifest> manifests) {
    ArchiveIndex.RestorePoint point = request.point();
    manifests.stream()
        .flatMap(manifest -> manifest.metadataCommands().stream())
        .filter(command -> command.timestamp() <= point.timestamp())
        .forEach(command -> state.set(requireNonNull(state.get()).withCommand(command)));
    return Unit.VALUE;
  }

  /** Consecutive partitions get the same nodes, since they share the objects of the log. */
  private MetadataState replaceTopology(
      MetadataState source, long clusterId, List<NodeDescriptor> nodes) {
    ClusterImage sourceImage = source.image();
    ClusterSettings settings = sourceImage.topology().settings();
    ClusterImage planned =
        ClusterImage.createFoundingImage(
            clusterId,
            sourceImage.topology().nextNodeId(),
            nodes,
            sourceImage.topology().getPartitionCount(),
            settings.withReplicaCount(
                Objects.requireNonNullElse(request.replicaCount(), settings.replicaCount())));
    var voters = new ArrayList<>(planned.foundingVoters());
    voters
        .subList(1, voters.size())
        .sort(
            Comparator.comparing(
                nodeIds -> nodeIds.stream().mapToInt(id -> id).sorted().toArray(),
                Arrays::compare));
    Topology topology = planned.topology();
    var image =
        new ClusterImage(
            clusterId,
            planned.revision(),
            new Topology(
                    topology.settings(),
                    topology.nextNodeId(),
                    topology.members(),
                    voters.stream().map(Assignment::of).toList(),
                    topology.clusterVersion())
                .continueGatewayIds(sourceImage.topology()),
            sourceImage.catalog(),
            sourceImage.previousCatalog(),
            voters,
            sourceImage.recentRewrites());
    return new MetadataState(
        image,
        source.job(),
        source.recentResults(),
        source.restoreCount(),
        source.resolvedRestoreCount(),
        source.backgroundJobs());
  }

  /** Fails as soon as one node does. */
  private Promise<Unit> loadNodes(MetadataState metadata, long attemptTimestamp) {
    ClusterImage image = metadata.image();
    byte[] metadataState =
        MetadataStateMachine.encodeInitialState(runtime.getClusterVersion(), metadata);
    List<List<Integer>> voters = image.foundingVoters();
    var result = new Promise<Unit>();
    Collection<Member> members = image.topology().members().values();
    Parallel.forEach(
            members,
            members.size(),
            member -> {
              List<Integer> partitionIds =
                  IntStream.range(1, voters.size())
                      .filter(id -> voters.get(id).contains(member.nodeId()))
                      .boxed()
                      .toList();
              var load =
                  new BackupRequest.Load(
                      getLoop().getRandom().nextLong(),
                      attemptTimestamp,
                      image.clusterId(),
                      request.url(),
                      request.point(),
                      partitionIds,
                      voters.getFirst().contains(member.nodeId()) ? metadataState : null);
              NodeAddress address = member.descriptor().address();
              return runTask(address, load)
                  .handle(
                      _ -> Promise.done(),
                      failure -> {
                        result.fail(
                            new BackupException(
                                "node %s cannot load the backup: %s",
                                address, failure.getMessage()));
                        return Promise.done();
                      });
            })
        .forwardTo(result);
    return result;
  }

  private Promise<BackupResponse> runTask(NodeAddress address, BackupRequest.Task task) {
    return TaskTable.awaitTask(
        MAX_LOST_CALL_COUNT,
        () ->
            getLoop()
                .getMessenger()
                .callAddress(BackupRequest.SERVICE, address, task, TaskTable.CALL_TIMEOUT_MILLIS));
  }

  private EventLoop getLoop() {
    return runtime.getEventLoop(0);
  }
}
