package io.kindb.control.image;

import java.util.List;
import java.util.stream.Stream;

/**
 * Where one Raft group should be. The group's leader carries it out, and the group's own log, not
 * this record, decides who votes.
 *
 * @param voters the node ids, with the preferred leader first
 * @param previousVoters during a move, the nodes that the group is moving from; otherwise empty
 * @param moveCount the number of moves that have been started, which orders the group's targets
 */
public record Assignment(List<Integer> voters, List<Integer> previousVoters, long moveCount) {
  public static Assignment of(List<Integer> voters) {
    return new Assignment(voters, List.of(), 0);
  }

  public Assignment startMove(List<Integer> newVoters) {
    return new Assignment(newVoters, listNodeIds(), moveCount + 1);
  }

  public Assignment finishMove() {
    return new Assignment(voters, List.of(), moveCount);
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
