package io.kindb.control.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Edits a list of copysets, one member at a time, until each has the right size, every node is
 * within its {@link NodeLimits}, each copyset has the best spread over hosts and zones, and the
 * nodes belong to equally many. The goals are in order of priority.
 */
final class CopysetBalancer {
  private static final int NONE = -1;

  private final NodeSet nodes;
  private final NodeLimits limits;
  private final List<List<Integer>> copysets = new ArrayList<>();
  private final int[] membershipCounts;

  /** Its seed is fixed, so that equal inputs give equal plans. */
  private final RandomGenerator tieBreaker = new SplittableRandom(1);

  /**
   * For each pair of nodes, the copysets that hold both. Distinct peers share a failover's load.
   */
  private final int[][] pairCounts;

  private CopysetBalancer(NodeSet nodes, NodeLimits limits, List<List<Integer>> initialCopysets) {
    this.nodes = nodes;
    this.limits = limits;
    membershipCounts = new int[nodes.getSize()];
    pairCounts = new int[nodes.getSize()][nodes.getSize()];
    for (List<Integer> members : initialCopysets) {
      var copyset = new ArrayList<Integer>();
      copysets.add(copyset);
      members.forEach(node -> addMember(copyset, node));
    }
  }

  /** Returns the edited copysets, in their original order. */
  static List<List<Integer>> balanceCopysets(
      NodeSet nodes, NodeLimits limits, List<List<Integer>> copysets, int replicaCount) {
    var balancer = new CopysetBalancer(nodes, limits, copysets);
    balancer.copysets.forEach(copyset -> balancer.resizeCopyset(copyset, replicaCount));
    balancer.copysets.forEach(balancer::replaceOverloadedMembers);
    balancer.copysets.forEach(balancer::spreadCopyset);
    balancer.equalizeMemberships();
    return balancer.copysets;
  }

  private void resizeCopyset(List<Integer> copyset, int replicaCount) {
    while (copyset.size() > replicaCount) {
      removeMember(
          copyset,
          Collections.max(
              copyset, Comparator.comparingLong(node -> computeCost(node, copyset, node))));
    }
    while (copyset.size() < replicaCount) {
      addMember(copyset, findBestNode(copyset, NONE));
    }
  }

  private void replaceOverloadedMembers(List<Integer> copyset) {
    for (int member : List.copyOf(copyset)) {
      int excessCost = computeExcessCost(member, member);
      int candidate = excessCost == 0 ? NONE : findBestNode(copyset, member);
      if (candidate != NONE && computeExcessCost(candidate, member) < excessCost) {
        removeMember(copyset, member);
        addMember(copyset, candidate);
      }
    }
  }

  private void spreadCopyset(List<Integer> copyset) {
    boolean changed = true;
    while (changed) {
      changed = false;
      for (int member : List.copyOf(copyset).reversed()) {
        int conflictCost = nodes.computeConflictCost(member, copyset, member);
        int candidate = conflictCost == 0 ? NONE : findBestNode(copyset, member);
        if (candidate != NONE
            && computeExcessCost(candidate, member) <= computeExcessCost(member, member)
            && nodes.computeConflictCost(candidate, copyset, member) < conflictCost) {
          removeMember(copyset, member);
          addMember(copyset, candidate);
          changed = true;
        }
      }
    }
  }

  /** Each transfer lowers the sum of the squared membership counts, so the loop terminates. */
  private void equalizeMemberships() {
    boolean changed = true;
    while (changed) {
      changed = false;
      int minimumCount = Integer.MAX_VALUE;
      for (int node : sortNodesByMembershipCount()) {
        if (membershipCounts[node] > minimumCount) {
          break;
        }
        if (takeMembership(node)) {
          minimumCount = membershipCounts[node] - 1;
          changed = true;
        }
      }
    }
  }

  private List<Integer> sortNodesByMembershipCount() {
    return IntStream.range(0, nodes.getSize())
        .boxed()
        .sorted(Comparator.comparingInt(node -> membershipCounts[node]))
        .toList();
  }

  /**
   * Replaces the most loaded node that {@code receiver} can replace. Returns false if there is
   * none.
   */
  private boolean takeMembership(int receiver) {
    List<Integer> bestCopyset = null;
    int bestDonor = NONE;
    long bestScore = Long.MIN_VALUE;
    int tieCount = 0;
    for (List<Integer> copyset : copysets) {
      for (int donor : copyset) {
        if (membershipCounts[donor] >= membershipCounts[receiver] + 2
            && canReplace(copyset, donor, receiver)) {
          long score =
              ((long) membershipCounts[donor] << 20)
                  + countPairs(donor, copyset, donor)
                  - countPairs(receiver, copyset, donor);
          tieCount = score > bestScore ? 1 : score == bestScore ? tieCount + 1 : tieCount;
          if (score >= bestScore && winsTie(tieCount)) {
            bestScore = score;
            bestCopyset = copyset;
            bestDonor = donor;
          }
        }
      }
    }
    if (bestCopyset != null) {
      removeMember(bestCopyset, bestDonor);
      addMember(bestCopyset, receiver);
    }
    return bestCopyset != null;
  }

  private boolean canReplace(List<Integer> copyset, int donor, int receiver) {
    return !copyset.contains(receiver)
        && computeExcessCost(receiver, donor) <= computeExcessCost(donor, donor)
        && nodes.computeConflictCost(receiver, copyset, donor)
            <= nodes.computeConflictCost(donor, copyset, donor);
  }

  /** Returns the cheapest non-member to add in exchange for {@code excluded}, or NONE. */
  private int findBestNode(List<Integer> copyset, int excluded) {
    int bestNode = NONE;
    long bestCost = Long.MAX_VALUE;
    int tieCount = 0;
    for (int node = 0; node < nodes.getSize(); node++) {
      long cost = computeCost(node, copyset, excluded);
      if (cost <= bestCost && !copyset.contains(node)) {
        tieCount = cost == bestCost ? tieCount + 1 : 1;
        bestCost = cost;
        bestNode = winsTie(tieCount) ? node : bestNode;
      }
    }
    return bestNode;
  }

  /**
   * Returns whether the last of {@code tieCount} equal candidates replaces the chosen one. Always
   * taking the first would divide a large cluster into blocks of nodes that share no peer.
   */
  private boolean winsTie(int tieCount) {
    return tieCount == 1
        || (nodes.getSize() > PlacementPlanner.PEER_COUNT
            && copysets.size() > 1
            && tieBreaker.nextInt(tieCount) == 0);
  }

  /**
   * Returns the cost of the membership that {@code node} has as {@code excluded}, or would gain.
   */
  private int computeExcessCost(int node, int excluded) {
    return limits.computeExcessCost(node, membershipCounts[node] + (node == excluded ? 0 : 1));
  }

  /**
   * Orders nodes by exceeded limits, then by failure-domain conflicts, then by load, then by
   * repeated peers.
   */
  private long computeCost(int node, List<Integer> copyset, int excluded) {
    return ((long) computeExcessCost(node, excluded) << 56)
        + ((long) nodes.computeConflictCost(node, copyset, excluded) << 40)
        + ((long) membershipCounts[node] << 20)
        + countPairs(node, copyset, excluded);
  }

  private int countPairs(int node, List<Integer> copyset, int excluded) {
    int count = 0;
    for (int member : copyset) {
      count += member == excluded ? 0 : pairCounts[member][node];
    }
    return count;
  }

  private void addMember(List<Integer> copyset, int node) {
    updateCounts(copyset, node, 1);
    copyset.add(node);
  }

  private void removeMember(List<Integer> copyset, int node) {
    copyset.remove(Integer.valueOf(node));
    updateCounts(copyset, node, -1);
  }

  private void updateCounts(List<Integer> peers, int node, int increment) {
    membershipCounts[node] += increment;
    for (int peer : peers) {
      pairCounts[node][peer] += increment;
      pairCounts[peer][node] += increment;
    }
  }
}
