package io.kindb.control.leader;

import io.kindb.control.ClusterSettings;
import io.kindb.control.image.Assignment;
import io.kindb.control.image.Topology;
import io.kindb.replication.Replica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Turns the difference between the assignments and a planned placement into moves, within the
 * configured rate and a limit on the concurrent moves to each node. Repairs go first.
 */
final class MoveScheduler {
  static final int MAX_INCOMING_MOVE_COUNT = 12;

  private final IntPredicate liveness;
  private double tokenCount = 1;

  MoveScheduler(IntPredicate liveness) {
    this.liveness = liveness;
  }

  /**
   * Adds the moves that may be started after {@code elapsedMillis}. At most a second's accumulate.
   */
  void addTokens(ClusterSettings settings, long elapsedMillis) {
    double movesPerSecond = settings.movesPerMinute() / 60.0;
    double limit = movesPerSecond == 0 ? 0 : Math.max(1, movesPerSecond);
    tokenCount = Math.min(limit, tokenCount + movesPerSecond * elapsedMillis / 1_000);
  }

  /**
   * Returns the assignments to change now, by group id. {@code plan} has the voters of each group.
   * A voter that a partition loses stays as a learner if it satisfies {@code isRetained}.
   *
   * @param declinedGroupIds the groups whose running move has a recipient without space for it
   */
  NavigableMap<Integer, Assignment> selectChanges(
      Topology topology,
      List<List<Integer>> plan,
      IntPredicate isRetained,
      Set<Integer> declinedGroupIds) {
    var changes = new TreeMap<Integer, Assignment>();
    var incomingCounts = new HashMap<Integer, Integer>();
    var outgoingCounts = new HashMap<Integer, Integer>();
    var balancingMoves = new ArrayList<Integer>();
    var repairs = new ArrayList<Integer>();
    for (int groupId = 0; groupId < plan.size(); groupId++) {
      Assignment assignment = topology.assignments().get(groupId);
      List<Integer> voters = plan.get(groupId);
      if (assignment.isMoving() && canProceed(assignment)) {
        listAddedNodeIds(assignment)
            .forEach(nodeId -> incomingCounts.merge(nodeId, 1, Integer::sum));
        outgoingCounts.merge(assignment.previousVoters().getFirst(), 1, Integer::sum);
      }
      if (!assignment.hasVoters(voters)) {
        (needsRepair(assignment, voters) ? repairs : balancingMoves).add(groupId);
      } else if (assignment.getPreferredLeaderNodeId() != voters.getFirst()) {
        changes.put(groupId, assignment.withVoterOrder(voters));
      }
    }
    var candidates = new ArrayDeque<>(interleaveSenders(topology, repairs, outgoingCounts));
    candidates.addAll(interleaveSenders(topology, balancingMoves, outgoingCounts));
    while (tokenCount >= 1 && !candidates.isEmpty()) {
      int groupId = candidates.removeFirst();
      Assignment assignment = topology.assignments().get(groupId);
      Assignment move =
          groupId == Replica.METADATA_GROUP_ID
              ? assignment.startMove(plan.get(groupId))
              : assignment.startMove(plan.get(groupId), isRetained);
      boolean hasSpace =
          groupId == Replica.METADATA_GROUP_ID
              || listAddedNodeIds(move).stream().noneMatch(topology::isLowOnSpace);
      if (hasSpace
          && (declinedGroupIds.contains(groupId) || canReplace(assignment, move))
          && hasFreeSlots(move, incomingCounts)) {
        listAddedNodeIds(move).forEach(nodeId -> incomingCounts.merge(nodeId, 1, Integer::sum));
        changes.put(groupId, move);
        tokenCount--;
      }
    }
    return changes;
  }

  /**
   * Orders {@code groupIds} so that their leaders, which send the snapshots, have equally many
   * moves. Consecutive groups have the same leader, whose throttle would limit all moves to a node.
   *
   * @param outgoingCounts the moves of each leader, to which those of {@code groupIds} are added
   */
  private static List<Integer> interleaveSenders(
      Topology topology, List<Integer> groupIds, Map<Integer, Integer> outgoingCounts) {
    var ranksByGroupId = new HashMap<Integer, Integer>();
    for (int groupId : groupIds) {
      int senderId = topology.assignments().get(groupId).getPreferredLeaderNodeId();
      ranksByGroupId.put(groupId, outgoingCounts.merge(senderId, 1, Integer::sum));
    }
    return groupIds.stream().sorted(Comparator.comparing(ranksByGroupId::get)).toList();
  }

  /** A running move is redirected only if it has a silent target, and so might never finish. */
  private boolean canReplace(Assignment current, Assignment move) {
    return !(current.isMoving() && areLive(current.voters()))
        && (current.isMoving() ? areLive(listAddedNodeIds(move)) : canProceed(move))
        && (areLive(move.voters()) || keepsLiveVoters(current, move));
  }

  private static boolean hasFreeSlots(Assignment move, Map<Integer, Integer> incomingCounts) {
    return listAddedNodeIds(move).stream()
        .allMatch(nodeId -> incomingCounts.getOrDefault(nodeId, 0) < MAX_INCOMING_MOVE_COUNT);
  }

  /** Only a group with a majority has a leader to perform its move. No other move holds a slot. */
  private boolean canProceed(Assignment move) {
    List<Integer> sourceNodeIds = move.previousVoters();
    return sourceNodeIds.stream().filter(liveness::test).count() > sourceNodeIds.size() / 2
        && areLive(listAddedNodeIds(move));
  }

  private boolean keepsLiveVoters(Assignment current, Assignment move) {
    return current.voters().stream().filter(liveness::test).allMatch(move.voters()::contains);
  }

  private boolean needsRepair(Assignment assignment, List<Integer> plannedVoters) {
    return assignment.voters().size() < plannedVoters.size() || !areLive(assignment.voters());
  }

  private boolean areLive(List<Integer> nodeIds) {
    return nodeIds.stream().allMatch(liveness::test);
  }

  private static List<Integer> listAddedNodeIds(Assignment move) {
    return move.voters().stream()
        .filter(nodeId -> !move.previousVoters().contains(nodeId))
        .toList();
  }
}
