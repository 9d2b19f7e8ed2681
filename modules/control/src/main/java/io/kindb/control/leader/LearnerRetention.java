package io.kindb.control.leader;

import io.kindb.control.image.Assignment;
import io.kindb.control.image.Member;
import io.kindb.control.image.Topology;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Lets a member that returns after its repair reuse its replicas. They stay in their groups as
 * learners, so the other members keep the log for them, and the next plan starts from the placement
 * before the repair. See journal/design/catch-up.md.
 */
final class LearnerRetention {
  static final long MAX_SILENCE_MILLIS = TimeUnit.HOURS.toMillis(1);

  private final NodeMonitor monitor;

  LearnerRetention(NodeMonitor monitor) {
    this.monitor = monitor;
  }

  /** Returns whether {@code nodeId} is a dead member whose replicas are kept as learners. */
  boolean isAwaited(Topology topology, int nodeId) {
    return hasState(topology, nodeId, Member.State.DEAD)
        && monitor.getSilenceMillis(nodeId) < MAX_SILENCE_MILLIS;
  }

  /** Returns the voters from which each group's plan starts. */
  static List<List<Integer>> listVotersToPlanFrom(Topology topology) {
    return topology.assignments().stream()
        .map(
            assignment ->
                assignment.retainedLearners().stream()
                        .anyMatch(nodeId -> hasState(topology, nodeId, Member.State.ACTIVE))
                    ? assignment.votersBeforeRepair()
                    : assignment.voters())
        .toList();
  }

  /** Returns the assignments that lose a learner that is neither awaited nor in {@code plan}. */
  SortedMap<Integer, Assignment> releaseLearners(Topology topology, List<List<Integer>> plan) {
    var changes = new TreeMap<Integer, Assignment>();
    for (int groupId = 0; groupId < plan.size(); groupId++) {
      Assignment assignment = topology.assignments().get(groupId);
      List<Integer> plannedVoters = plan.get(groupId);
      if (!assignment.retainedLearners().isEmpty()) {
        changes.put(
            groupId,
            assignment.filterLearners(
                nodeId -> plannedVoters.contains(nodeId) || isAwaited(topology, nodeId)));
        changes.remove(groupId, assignment);
      }
    }
    return changes;
  }

  private static boolean hasState(Topology topology, int nodeId, Member.State state) {
    Member member = topology.members().get(nodeId);
    return member != null && member.state() == state;
  }
}
