package io.kindb.control.leader;

import static java.util.Objects.requireNonNull;

import io.kindb.control.PartitionStatus;
import io.kindb.control.image.Assignment;
import io.kindb.control.image.ImageDelta;
import io.kindb.control.image.Member;
import io.kindb.control.image.Topology;
import io.kindb.control.placement.ByteBalancer;
import io.kindb.control.placement.LoadBalancer;
import io.kindb.control.placement.Location;
import io.kindb.control.placement.PlacementPlanner;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps a planned placement for the current members, and starts and completes moves towards it. */
final class Rebalancer {
  /** Nodes are often added in a batch, and planning after each would move replicas twice. */
  private static final long PLANNING_DELAY_MILLIS = 1_000;

  private static final long LIMIT_CHECK_INTERVAL_MILLIS = 10_000;

  private record PlanInput(
      List<Location> locations,
      int replicaCount,
      List<Integer> lowSpaceNodeIds,
      List<Integer> unreportedNodeIds) {}

  private final EventLoop loop;
  private final NodeMonitor monitor;
  private final MoveScheduler scheduler;
  private final ReplicaRedirector redirector;
  private final ZoneMonitor zoneMonitor;
  private final LearnerRetention retention;
  private final Map<Integer, Long> reportedMoveCounts = new TreeMap<>();
  private final CapacityEstimator capacityEstimator;
  private final LoadBalancer loadBalancer = new LoadBalancer();
  private SortedMap<Integer, Integer> plannedLimits = new TreeMap<>();
  private long limitCheckMillis;
  private @Nullable PlanInput input;
  private long inputChangeMillis;
  private long lastUpdateMillis;

  /** The plan for {@code input}; null until planning starts. */
  private @Nullable Promise<List<List<Integer>>> plan;

  Rebalancer(EventLoop loop, NodeMonitor monitor) {
    this.loop = loop;
    this.monitor = monitor;
    scheduler = new MoveScheduler(monitor::isLive);
    redirector = new ReplicaRedirector(monitor);
    zoneMonitor = new ZoneMonitor(monitor);
    retention = new LearnerRetention(monitor);
    capacityEstimator = new CapacityEstimator(monitor);
    lastUpdateMillis = loop.getMonotonicMillis();
  }

  void recordMove(int groupId, long moveCount) {
    reportedMoveCounts.merge(groupId, moveCount, Math::max);
  }

  void recordLoads(Topology topology, List<PartitionStatus> partitions) {
    if (plan == null || !plan.isDone()) {
      return;
    }
    List<List<Integer>> voters = plan.getValue();
    loadBalancer.updateLeaders(voters, partitions);
    long[] sizes = findSettledSizes(topology, partitions);
    if (sizes != null) {
      Map<Integer, Long> capacities = capacityEstimator.computeCapacities(topology);
      Promise<List<List<Integer>>> basePlan = plan;
      loop.executeBlocking(() -> ByteBalancer.exchangePartitions(voters, sizes, capacities))
          .onValue(exchanged -> plan = basePlan.equals(plan) ? Promise.of(exchanged) : plan);
    }
  }

  /** Returns the bytes of each group, or null while anything else may move replicas. */
  private long @Nullable [] findSettledSizes(Topology topology, List<PartitionStatus> partitions) {
    if (!countPendingMoves(topology).equals(Optional.of(0))
        || topology.members().keySet().stream().anyMatch(topology::isLowOnSpace)
        || !topology.assignments().stream().allMatch(this::isFullyLive)) {
      return null;
    }
    long[] sizes = new long[topology.assignments().size()];
    for (PartitionStatus partition : partitions) {
      if (partition.load() == null) {
        return null;
      }
      sizes[partition.partitionId()] = partition.load().dataBytes();
    }
    return sizes;
  }

  private boolean isFullyLive(Assignment assignment) {
    return assignment.retainedLearners().isEmpty()
        && assignment.voters().stream().allMatch(monitor::isLive);
  }

  /** Returns the number of groups that are not in place, or nothing while there is no plan. */
  Optional<Integer> countPendingMoves(Topology topology) {
    if (plan == null || !plan.isDone() || !createInput(topology).equals(input)) {
      return Optional.empty();
    }
    List<List<Integer>> planned = plan.getValue();
    List<List<Integer>> voters = redirectReplicas(topology, planned);
    List<Assignment> assignments = topology.assignments();
    Set<Integer> nodeIds =
        requireNonNull(input).locations().stream()
            .map(Location::nodeId)
            .collect(Collectors.toSet());
    return Optional.of(
        (int)
            IntStream.range(0, voters.size())
                .filter(
                    groupId ->
                        assignments.get(groupId).isMoving()
                            || !assignments.get(groupId).hasVoters(voters.get(groupId))
                            // A repair, a decommission or an added replica waits for disk space.
                            || voters.get(groupId).stream().filter(nodeIds::contains).count()
                                < planned.get(groupId).size())
                .count());
  }

  /** Adds the moves that have finished, and those that start now, to {@code change}. */
  void collectChanges(Topology topology, ImageDelta.TopologyChange change) {
    long nowMillis = loop.getMonotonicMillis();
    scheduler.addTokens(topology.settings(), nowMillis - lastUpdateMillis);
    lastUpdateMillis = nowMillis;
    zoneMonitor.updateSuspensions(topology, nowMillis);
    updatePlan(topology, nowMillis);
    reportedMoveCounts.forEach(
        (groupId, moveCount) -> {
          Assignment assignment = topology.assignments().get(groupId);
          if (assignment.isMoving() && assignment.moveCount() == moveCount) {
            change.assignments().put(groupId, assignment.finishMove());
          }
        });
    if (plan != null && plan.isDone()) {
      Topology current = topology.applyChange(change);
      List<List<Integer>> voters =
          redirectReplicas(current, loadBalancer.reorderVoters(plan.getValue()));
      change
          .assignments()
          .putAll(
              scheduler.selectChanges(
                  current,
                  voters,
                  nodeId -> retention.isAwaited(topology, nodeId),
                  redirector.listDeclinedMoves(current)));
      change.assignments().putAll(retention.releaseLearners(topology.applyChange(change), voters));
    }
    reportedMoveCounts.clear();
  }

  private List<List<Integer>> redirectReplicas(Topology topology, List<List<Integer>> voters) {
    return redirector.redirectReplicas(topology, requireNonNull(input).locations(), voters);
  }

  private void updatePlan(Topology topology, long nowMillis) {
    PlanInput newInput = createInput(topology);
    if (!newInput.equals(input)) {
      input = newInput;
      inputChangeMillis = nowMillis;
      plan = null;
    } else if (plan == null && nowMillis - inputChangeMillis >= PLANNING_DELAY_MILLIS) {
      startPlanning(topology, newInput, capacityEstimator.computeLimits(topology));
    } else if (plan != null
        && plan.isDone()
        && nowMillis - limitCheckMillis >= LIMIT_CHECK_INTERVAL_MILLIS) {
      limitCheckMillis = nowMillis;
      SortedMap<Integer, Integer> limits = capacityEstimator.computeLimits(topology);
      // Planning again halfway costs additional moves.
      if (!limits.equals(plannedLimits)
          && (countPendingMoves(topology).orElseThrow() == 0
              || exceedsLimits(plan.getValue(), limits))) {
        startPlanning(topology, newInput, limits);
      }
    }
  }

  private void startPlanning(
      Topology topology, PlanInput planInput, SortedMap<Integer, Integer> limits) {
    plannedLimits = limits;
    List<Location> locations =
        planInput.locations().stream()
            .map(
                location ->
                    location.withMaxReplicaCount(
                        limits.getOrDefault(location.nodeId(), Location.UNLIMITED)))
            .toList();
    List<List<Integer>> voters = LearnerRetention.listVotersToPlanFrom(topology);
    plan =
        loop.executeBlocking(
            () -> PlacementPlanner.planPlacement(locations, planInput.replicaCount(), voters));
  }

  private static boolean exceedsLimits(List<List<Integer>> voters, Map<Integer, Integer> limits) {
    var remainingCounts = new HashMap<>(limits);
    voters.stream()
        .skip(1)
        .flatMap(List::stream)
        .forEach(nodeId -> remainingCounts.computeIfPresent(nodeId, (_, count) -> count - 1));
    return remainingCounts.values().stream().anyMatch(count -> count < 0);
  }

  /**
   * With too few active nodes, the others keep their replicas: they may be needed for a majority. A
   * dead node whose address a newer one has taken keeps them only if the groups would otherwise
   * shrink, as they do when that one was a member already.
   */
  private PlanInput createInput(Topology topology) {
    int replicaCount = topology.settings().replicaCount();
    Set<Integer> suspendedNodeIds = zoneMonitor.getSuspendedNodeIds(topology);
    Set<Integer> replacedNodeIds =
        topology.members().values().stream()
            .filter(member -> isReplaced(topology, member))
            .map(Member::nodeId)
            .collect(Collectors.toSet());
    Predicate<Member> isPlanned =
        member ->
            member.state() == Member.State.ACTIVE
                || (suspendedNodeIds.contains(member.nodeId())
                    && !replacedNodeIds.contains(member.nodeId()));
    List<Member> members =
        topology.members().values().stream()
            .sorted(
                Comparator.comparing((Member member) -> replacedNodeIds.contains(member.nodeId()))
                    .thenComparing(member -> !isPlanned.test(member))
                    .thenComparing(Member::state))
            .toList();
    long plannedCount = members.stream().filter(isPlanned).count();
    int maxVoterCount =
        topology.assignments().stream()
            .mapToInt(assignment -> assignment.voters().size())
            .max()
            .orElse(0);
    int minLocationCount =
        Math.min(replicaCount, Math.max(maxVoterCount, members.size() - replacedNodeIds.size()));
    return new PlanInput(
        members.stream()
            .limit(Math.max(plannedCount, minLocationCount))
            .map(Member::toLocation)
            .sorted(Comparator.comparingInt(Location::nodeId))
            .toList(),
        replicaCount,
        topology.members().keySet().stream().filter(topology::isLowOnSpace).toList(),
        capacityEstimator.listUnreportedNodeIds(topology));
  }

  private static boolean isReplaced(Topology topology, Member member) {
    return member.state() == Member.State.DEAD
        && topology.members().values().stream().anyMatch(member::isPredecessorOf);
  }
}
