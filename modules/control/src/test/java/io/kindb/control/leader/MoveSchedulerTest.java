package io.kindb.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.control.ClusterSettings;
import io.kindb.control.image.Assignment;
import io.kindb.control.image.Topology;
import io.kindb.runtime.ClusterVersion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class MoveSchedulerTest {
  private static final List<Integer> OLD_VOTERS = List.of(1, 2, 3);
  private static final List<Integer> NEW_VOTERS = List.of(1, 2, 4);

  private final Set<Integer> liveNodeIds = new HashSet<>(List.of(1, 2, 3, 4, 5));
  private final MoveScheduler scheduler = new MoveScheduler(liveNodeIds::contains);

  @Test
  void runningMovesCountAgainstANodesLimit() {
    var assignments = new ArrayList<>(Collections.nCopies(20, Assignment.of(OLD_VOTERS)));
    assignments.set(0, Assignment.of(OLD_VOTERS).startMove(NEW_VOTERS));
    assertThat(selectChanges(6_000, assignments, Collections.nCopies(20, NEW_VOTERS)))
        .hasSize(MoveScheduler.MAX_INCOMING_MOVE_COUNT - 1)
        .doesNotContainKey(0);
  }

  @Test
  void movesToOneNodeAreDividedAmongTheirSenders() {
    var assignments = new ArrayList<Assignment>();
    var plan = new ArrayList<List<Integer>>();
    for (List<Integer> voters : List.of(List.of(1, 2, 3), List.of(2, 3, 1), List.of(3, 1, 2))) {
      assignments.addAll(Collections.nCopies(12, Assignment.of(voters)));
      plan.addAll(Collections.nCopies(12, List.of(voters.get(0), voters.get(1), 4)));
    }
    for (int groupId : List.of(1, 2, 3)) {
      assignments.set(groupId, assignments.get(groupId).startMove(plan.get(groupId)));
    }

    assertThat(selectChanges(6_000, assignments, plan))
        .containsOnlyKeys(0, 12, 13, 14, 15, 24, 25, 26, 27);
  }

  @Test
  void movesThatHaveLostTheirMajorityHoldNoSlot() {
    List<Integer> planned = List.of(1, 4, 5);
    var assignments =
        new ArrayList<>(
            Collections.nCopies(20, Assignment.of(List.of(1, 6, 7)).startMove(planned)));
    assignments.set(19, Assignment.of(List.of(1, 5, 6)));

    assertThat(selectChanges(6_000, assignments, Collections.nCopies(20, planned)))
        .containsOnlyKeys(19);
  }

  @Test
  void repairGoesBeforeBalancing() {
    liveNodeIds.remove(5);
    List<Assignment> assignments =
        List.of(Assignment.of(OLD_VOTERS), Assignment.of(List.of(1, 2, 5)));
    assertThat(selectChanges(60, assignments, List.of(NEW_VOTERS, NEW_VOTERS))).containsOnlyKeys(1);
  }

  @Test
  void noMoveStartsTowardsASilentNode() {
    liveNodeIds.remove(4);
    assertThat(selectChanges(60, List.of(Assignment.of(OLD_VOTERS)), List.of(NEW_VOTERS)))
        .isEmpty();
  }

  @Test
  void runningMoveIsRedirectedOnlyFromASilentNode() {
    List<Assignment> assignments = List.of(Assignment.of(OLD_VOTERS).startMove(NEW_VOTERS));
    List<Integer> planned = List.of(1, 2, 5);
    assertThat(selectChanges(60, assignments, List.of(planned))).isEmpty();
    liveNodeIds.remove(4);
    assertThat(selectChanges(60, assignments, List.of(planned)))
        .containsEntry(0, new Assignment(planned, List.of(1, 2, 4, 3), 2));
  }

  @Test
  void preferredLeaderChangesEvenWhileMovesAreSuspended() {
    List<Integer> planned = List.of(2, 1, 3);
    assertThat(
            selectChanges(
                0, Collections.nCopies(2, Assignment.of(OLD_VOTERS)), List.of(planned, NEW_VOTERS)))
        .isEqualTo(Map.of(0, Assignment.of(planned)));
  }

  private Map<Integer, Assignment> selectChanges(
      int movesPerMinute, List<Assignment> assignments, List<List<Integer>> plan) {
    var settings =
        new ClusterSettings(3, movesPerMinute, 300, null, null, null, /* hasReadLeases= */ false);
    scheduler.addTokens(settings, 60_000);
    return scheduler.selectChanges(
        new Topology(settings, 6, new TreeMap<>(), assignments, ClusterVersion.LATEST),
        plan,
        _ -> false,
        Set.of());
  }
}
