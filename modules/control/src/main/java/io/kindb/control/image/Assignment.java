package io.kindb.control.image;

import io.kindb.runtime.Since;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Where one Raft group should be. The group's leader carries it out, and the group's own log, not
 * this record, decides who votes.
 *
 * @param voters the node ids, with the preferred leader first
 * @param previousVoters during a move, the nodes that the group is moving from; otherwise empty
 * @param moveCount the number of moves that have been started, which orders the group's targets
 * @param retainedLearners the nodes that were dead when they lost their vote. They stay members of
 *     the group, so they can return without a snapshot
 * @param votersBeforeRepair the voters before that; empty if there is no such node
 */
public record Assignment(
    List<Integer> voters,
    List<Integer> previousVoters,
    long moveCount,
    @Since(5) List<Integer> retainedLearners,
    @Since(5) List<Integer> votersBeforeRepair) {
  public Assignment(List<Integer> voters, List<Integer> previousVoters, long moveCount) {
    this(voters, previousVoters, moveCount, List.of(), List.of());
  }

  public static Assignment of(List<Integer> voters) {
    return new Assignment(voters, List.of(), 0);
  }

  public Assignment startMove(List<Integer> newVoters) {
    return startMove(newVoters, _ -> false);
  }

  /**
   * The voters that the move removes become retained learners if they satisfy {@code isRetained}.
   */
  public Assignment startMove(List<Integer> newVoters, IntPredicate isRetained) {
    List<Integer> learners =
        Stream.concat(retainedLearners.stream(), voters.stream().filter(isRetained::test)).toList();
    return new Assignment(
            newVoters,
            listNodeIds(),
            moveCount + 1,
            learners,
            retainedLearners.isEmpty() ? voters : votersBeforeRepair)
        .filterLearners(nodeId -> !newVoters.contains(nodeId));
  }

  public Assignment filterLearners(IntPredicate isKept) {
    List<Integer> learners = retainedLearners.stream().filter(isKept::test).toList();
    return new Assignment(
        voters,
        previousVoters,
        moveCount,
        learners,
        learners.isEmpty() ? List.of() : votersBeforeRepair);
  }

  public Assignment withVoterOrder(List<Integer> orderedVoters) {
    return new Assignment(
        orderedVoters, previousVoters, moveCount, retainedLearners, votersBeforeRepair);
  }

  public Assignment finishMove() {
    return new Assignment(voters, List.of(), moveCount, retainedLearners, votersBeforeRepair);
  }

  public boolean isMoving() {
    return !previousVoters.isEmpty();
  }

  public List<Integer> getVotersBeforeMove() {
    return isMoving() ? previousVoters : voters;
  }

  public int getPreferredLeaderNodeId() {
    return voters.getFirst();
  }

  /** Returns whether {@code nodeIds} are the voters, in any order. */
  public boolean hasVoters(List<Integer> nodeIds) {
    return voters.size() == nodeIds.size() && voters.containsAll(nodeIds);
  }

  public boolean involvesNode(int nodeId) {
    return voters.contains(nodeId) || previousVoters.contains(nodeId);
  }

  /**
   * Returns the nodes that hold or are about to hold a replica, with the preferred leader first.
   */
  public List<Integer> listNodeIds() {
    return isMoving()
        ? Stream.concat(voters.stream(), previousVoters.stream()).distinct().toList()
        : voters;
  }
}
