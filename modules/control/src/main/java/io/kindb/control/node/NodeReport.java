package io.kindb.control.node;

import io.kindb.catalog.Schema;
import io.kindb.catalog.SchemaRegistry;
import io.kindb.control.NodeStatus;
import io.kindb.control.PartitionLoad;
import io.kindb.replication.DiskReport;
import io.kindb.replication.GroupStatus;
import io.kindb.replication.RecoveryStatus;
import io.kindb.replication.Replica;
import io.kindb.replication.node.ReplicationNode;
import io.kindb.runtime.ClusterFeature;
import io.kindb.runtime.LoopCalls;
import io.kindb.runtime.Network;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Service;
import io.kindb.runtime.Since;
import io.kindb.runtime.codec.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one node holds at the moment.
 *
 * @param ledPartitions the partitions that it leads; empty unless they were requested
 * @param awaitedNodeIds as in {@link NodeStatus}
 * @param loads those of {@code ledPartitions}
 */
record NodeReport(
    long catalogVersion,
    int replicaCount,
    int leaderCount,
    List<GroupStatus> ledPartitions,
    List<String> problems,
    @Since(5) List<Integer> awaitedNodeIds,
    @Since(5) NodeStatus.@Nullable Resources resources,
    @Since(5) List<PartitionLoad> loads) {
  static final Service<Request, NodeReport> SERVICE =
      new Service<>(46, RecordCodec.create(Request.class), RecordCodec.create(NodeReport.class));

  private static final String ISOLATION_PROBLEM = "no contact with any leader";
  private static final String REJOIN_PROBLEM = "replicas are rejoining their groups";

  record Request(boolean includePartitions) {}

  static NodeReport describeGateway(long catalogVersion, boolean isIsolated) {
    return new NodeReport(
        catalogVersion,
        0,
        0,
        List.of(),
        isIsolated ? List.of(ISOLATION_PROBLEM) : List.of(),
        List.of(),
        null,
        List.of());
  }

  boolean isIsolated() {
    return problems.contains(ISOLATION_PROBLEM);
  }

  /** Returns whether the loss of another node would now block some of this node's groups. */
  boolean isRejoining() {
    return problems.contains(REJOIN_PROBLEM);
  }

  /** Collects the report from all loops. Called on loop 0. */
  static Promise<NodeReport> collectReport(
      NodeRuntime runtime,
      ReplicationNode replication,
      SchemaRegistry schemas,
      boolean isImageFresh,
      Request request) {
    return LoopCalls.callAll(
            runtime,
            index -> Promise.of(replication.getHost(runtime.getEventLoop(index)).listReplicas()))
        .map(
            lists -> {
              List<GroupStatus> replicas =
                  lists.stream()
                      .flatMap(List::stream)
                      .filter(status -> status.groupId() != Replica.METADATA_GROUP_ID)
                      .toList();
              List<GroupStatus> led =
                  replicas.stream()
                      .filter(status -> status.role() == GroupStatus.Role.LEADER)
                      .toList();
              var problems =
                  new ArrayList<>(
                      replication.getHost(runtime.getEventLoop(0)).getHealthView().listProblems());
              // A dead member's learners have leaders even if it can reach no node that it knows.
              int nodeId = runtime.getNetwork().getLocalNodeId();
              if (!isImageFresh
                  && replicas.stream()
                      .filter(status -> status.configuration().isVoter(nodeId))
                      .allMatch(status -> status.leaderNodeId() == Network.NO_NODE)) {
                problems.add(ISOLATION_PROBLEM);
              }
              return new NodeReport(
                  schemas.getLatestVersion(),
                  replicas.size(),
                  led.size(),
                  request.includePartitions() ? led : List.of(),
                  problems,
                  List.of(),
                  describeResources(runtime, replication),
                  List.of());
            })
        .then(report -> replication.collectRecoveryStatus().map(report::withRecoveryStatus));
  }

  /** Yields this report with its loads. {@code rateGetter} is called on the partition's loop. */
  Promise<NodeReport> collectLoads(
      NodeRuntime runtime,
      ReplicationNode replication,
      SchemaRegistry schemas,
      IntFunction<@Nullable Long> rateGetter) {
    if (ledPartitions.isEmpty()) {
      return Promise.of(this);
    }
    int loopCount = runtime.getEventLoops().size();
    Schema schema =
        runtime.getClusterVersion().isActive(ClusterFeature.RELATION_EXCESSES)
            ? schemas.findLatestSchema()
            : null;
    Supplier<Set<Integer>> relationIds =
        () -> schema == null ? Set.of() : schema.getCatalog().collectRelationIds();
    return LoopCalls.callAll(
            runtime,
            index ->
                Promise.of(
                    ledPartitions.stream()
                        .map(GroupStatus::groupId)
                        .filter(id -> id % loopCount == index)
                        .map(id -> new PartitionLoad(id, rateGetter.apply(id), 0))
                        .toList()))
        .then(
            lists ->
                runtime
                    .getEventLoop(0)
                    .executeBlocking(
                        () ->
                            RelationExcesses.addExcesses(
                                addSizes(lists, replication), relationIds, replication)))
        .map(
            newLoads ->
                new NodeReport(
                    catalogVersion,
                    replicaCount,
                    leaderCount,
                    ledPartitions,
                    problems,
                    awaitedNodeIds,
                    resources,
                    newLoads));
  }

  private static List<PartitionLoad> addSizes(
      List<List<PartitionLoad>> lists, ReplicationNode replication) {
    return lists.stream()
        .flatMap(List::stream)
        .map(
            load ->
                new PartitionLoad(
                    load.partitionId(),
                    load.operationsPerSecond(),
                    replication.estimateGroupBytes(load.partitionId())))
        .toList();
  }

  private static NodeStatus.Resources describeResources(
      NodeRuntime runtime, ReplicationNode replication) {
    DiskReport disk = replication.getDiskReport();
    return new NodeStatus.Resources(
        replication.getHost(runtime.getEventLoop(0)).getHealthView().local().loopDelayMicros(),
        disk.usage().dataBytes(),
        disk.usage().freeBytes());
  }

  private NodeReport withRecoveryStatus(RecoveryStatus status) {
    var allProblems = new ArrayList<>(problems);
    if (status.rejoiningCount() > 0) {
      allProblems.add(REJOIN_PROBLEM);
    }
    List<Integer> nodeIds = status.listAwaitedNodeIds();
    if (!nodeIds.isEmpty()) {
      allProblems.add(
          "the recovery of %d groups waits for nodes %s"
              .formatted(status.awaitedNodeIdsByGroupId().size(), nodeIds));
    }
    return new NodeReport(
        catalogVersion,
        replicaCount,
        leaderCount,
        ledPartitions,
        allProblems,
        nodeIds,
        resources,
        loads);
  }
}
