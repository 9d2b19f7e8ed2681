package io.kindb.control.leader;

import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.control.ClusterInspector;
import io.kindb.control.image.ImageDelta.TopologyChange;
import io.kindb.control.image.Member;
import io.kindb.control.image.NodeDescriptor;
import io.kindb.control.image.Topology;
import io.kindb.control.metadata.MetadataCommand;
import io.kindb.control.metadata.MetadataLeadership;
import io.kindb.replication.DiskReport;
import io.kindb.replication.DiskState;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes every change of the topology. Changes are computed and proposed one at a time, so each is
 * based on the result of all earlier ones.
 */
final class TopologyManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(TopologyManager.class);

  /** Positive, and below the version of every {@link io.kindb.runtime.ClusterFeature}. */
  private static final int VERSION_WITHOUT_FEATURES = 3;

  private static final long UPDATE_INTERVAL_MILLIS = 200;
  private static final long LOAD_POLL_INTERVAL_MILLIS = 15_000;

  private final MetadataLeadership leadership;
  private final ClusterInspector inspector;
  private final NodeMonitor monitor;
  private final Rebalancer rebalancer;
  private Promise<Unit> lastChange = Promise.done();

  TopologyManager(EventLoop loop, MetadataLeadership leadership, ClusterInspector inspector) {
    this.inspector = inspector;
    this.leadership = leadership;
    monitor = new NodeMonitor(loop::getMonotonicMillis);
    rebalancer = new Rebalancer(loop, monitor);
  }

  void start() {
    leadership.repeatWhileActive(
        () ->
            leadership
                .sleep(LOAD_POLL_INTERVAL_MILLIS)
                .then(_ -> inspector.listPartitions())
                .map(
                    partitions -> {
                      rebalancer.recordLoads(leadership.getState().image().topology(), partitions);
                      return Unit.VALUE;
                    }));
    leadership.repeatWhileActive(
        () ->
            leadership
                .sleep(UPDATE_INTERVAL_MILLIS)
                .then(_ -> changeTopology(this::computePeriodicChange)));
  }

  /**
   * Records that the cascades of format version 1 are complete, but not that every member is
   * upgraded.
   */
  Promise<Unit> clearVersion1Cascades() {
    return changeTopology(_ -> TopologyChange.createUpgrade(VERSION_WITHOUT_FEATURES));
  }

  void recordHeartbeat(
      int nodeId, NodeDescriptor descriptor, boolean servesReads, boolean hasPins) {
    if (getTopology().members().containsKey(nodeId)) {
      monitor.recordHeartbeat(nodeId, descriptor, servesReads, hasPins);
    }
  }

  void recordDiskReport(int nodeId, @Nullable DiskReport report) {
    if (report != null && getTopology().members().containsKey(nodeId)) {
      monitor.recordDiskReport(nodeId, report);
    }
  }

  void recordMove(int groupId, long moveCount) {
    rebalancer.recordMove(groupId, moveCount);
  }

  Optional<Integer> countPendingMoves() {
    return rebalancer.countPendingMoves(getTopology());
  }

  /** A member at the same address has lost its store, so its replicas are re-created at once. */
  Promise<Unit> admitNode(NodeDescriptor node) {
    return changeTopology(
        topology -> {
          var change = TopologyChange.create(null);
          if (topology.findMemberByStoreId(node.storeId()) == null
              && node.maxClusterVersion() >= topology.getActiveVersion()) {
            change.members().add(new Member(topology.nextNodeId(), node, Member.State.ACTIVE));
            monitor.recordHeartbeat(topology.nextNodeId(), node, false, false);
            for (Member member : topology.members().values()) {
              if (member.state() == Member.State.ACTIVE
                  && member.descriptor().address().equals(node.address())) {
                monitor.forgetNode(member.nodeId());
                change.members().add(member.withState(Member.State.DEAD));
              }
            }
          }
          return change;
        });
  }

  Promise<AdminResponse> decommissionNode(int nodeId) {
    return startDecommission(List.of(nodeId))
        .map(
            response ->
                response instanceof AdminResponse.Done
                        && getTopology().members().containsKey(nodeId)
                    ? new AdminResponse.Decommissioning(getTopology().countAssignments(nodeId))
                    : response);
  }

  /** Marks all of {@code nodeIds} as leaving in one revision, or refuses without a change. */
  Promise<AdminResponse> startDecommission(List<Integer> nodeIds) {
    var response = new Promise<AdminResponse>();
    return changeTopology(
            topology -> {
              var change = TopologyChange.create(null);
              Optional<String> problem = findDecommissionProblem(topology, nodeIds);
              response.complete(
                  problem
                      .<AdminResponse>map(AdminResponse.Refused::new)
                      .orElseGet(AdminResponse.Done::new));
              if (problem.isEmpty()) {
                listStayingMembers(topology, nodeIds).stream()
                    .flatMap(
                        member ->
                            Stream.concat(
                                Stream.of(member),
                                monitor
                                    .listPredecessors(topology.members().values(), member)
                                    .stream()))
                    .distinct()
                    .forEach(
                        member -> change.members().add(member.withState(Member.State.LEAVING)));
              }
              return change;
            })
        .then(_ -> response);
  }

  Promise<AdminResponse> configureCluster(AdminRequest.Configure request) {
    return changeTopology(topology -> TopologyChange.create(request.applyTo(topology.settings())))
        .map(_ -> new AdminResponse.Done());
  }

  private static Optional<String> findDecommissionProblem(
      Topology topology, List<Integer> nodeIds) {
    for (int nodeId : nodeIds) {
      if (topology.getGateways().descriptorsById().containsKey(nodeId)) {
        return Optional.of(
            "node %d is a gateway, which leaves when its process stops".formatted(nodeId));
      }
      if (nodeId < 1 || nodeId >= topology.nextNodeId()) {
        return Optional.of("the cluster has no node " + nodeId);
      }
    }
    long remainingCount =
        topology.members().values().stream()
            .filter(
                member ->
                    member.state() == Member.State.ACTIVE && !nodeIds.contains(member.nodeId()))
            .count();
    if (remainingCount >= topology.settings().replicaCount()
        || listStayingMembers(topology, nodeIds).stream()
            .allMatch(member -> topology.countAssignments(member.nodeId()) == 0)) {
      return Optional.empty();
    }
    return Optional.of(
        "without node %s, fewer than %d nodes would remain for the replicas; add a node or lower the replica count first"
            .formatted(
                nodeIds.stream().map(String::valueOf).collect(Collectors.joining(" and node ")),
                topology.settings().replicaCount()));
  }

  /** Returns the members among {@code nodeIds} whose decommission has not started. */
  private static List<Member> listStayingMembers(Topology topology, List<Integer> nodeIds) {
    return topology.members().values().stream()
        .filter(
            member -> nodeIds.contains(member.nodeId()) && member.state() != Member.State.LEAVING)
        .toList();
  }

  /** Moves wait while members change, so that none is started towards a member being removed. */
  private TopologyChange computePeriodicChange(Topology topology) {
    int supportedVersion = topology.computeSupportedVersion();
    if (supportedVersion > topology.getActiveVersion() && !topology.mayHaveVersion1Cascades()) {
      LOGGER.info("Every node supports cluster version {}; activating it", supportedVersion);
      return TopologyChange.createUpgrade(supportedVersion);
    }
    var change = TopologyChange.create(null);
    monitor.collectChanges(topology, change);
    if (change.isEmpty()) {
      rebalancer.collectChanges(topology, change);
    }
    return change;
  }

  private Promise<Unit> changeTopology(Function<Topology, TopologyChange> computation) {
    lastChange =
        lastChange.then(
            _ -> {
              TopologyChange change = computation.apply(getTopology());
              change
                  .members()
                  .forEach(
                      member ->
                          LOGGER.info(
                              "Node {} at {} is {}{}",
                              member.nodeId(),
                              member.descriptor().address(),
                              member.state(),
                              member.diskState() == DiskState.SUFFICIENT
                                  ? ""
                                  : ", with disk state " + member.diskState()));
              change
                  .removedNodeIds()
                  .forEach(nodeId -> LOGGER.info("Node {} is removed from the cluster", nodeId));
              return change.isEmpty()
                  ? Promise.done()
                  : leadership.propose(new MetadataCommand.ChangeTopology(change));
            });
    return lastChange;
  }

  private Topology getTopology() {
    return leadership.getState().image().topology();
  }
}
