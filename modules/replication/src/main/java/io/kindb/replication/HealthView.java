package io.kindb.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * What one node knows of its own health and that of its peers. It decides only where leaders should
 * be, so no safety property depends on it.
 *
 * <p>{@code local} still lists a link that has just failed, and a peer does not yet list one that
 * has just recovered. So a node that stops or starts, which its peers notice at different times,
 * makes none of them look better connected than another.
 *
 * @param peers the latest report of each peer, also of one that is down
 * @param missingNodeIds the peers that {@code local} does not list, although another peer does
 */
public record HealthView(
    int localNodeId,
    NodeHealth local,
    SortedMap<Integer, NodeHealth> peers,
    List<Integer> missingNodeIds) {
  private static final int UNABLE_TO_LEAD = -1;

  /** Returns false if {@link #listBetterLeaders} is empty for every group. */
  public boolean hasProblem() {
    return local.isDegraded() || !missingNodeIds.isEmpty();
  }

  /** Returns the voters that are healthier than this node, or reach more of the healthy members. */
  public List<Integer> listBetterLeaders(Configuration configuration) {
    if (!hasProblem()) {
      return List.of();
    }
    int localRank = computeRank(localNodeId, configuration);
    return configuration.voters().stream()
        .filter(local.linkedNodeIds()::contains)
        .filter(nodeId -> computeRank(nodeId, configuration) > localRank)
        .toList();
  }

  /** Returns a phrase for each problem of this node. */
  public List<String> listProblems() {
    var problems = new ArrayList<String>();
    if (local.hasSlowDisk()) {
      problems.add("slow disk");
    }
    if (local.hasSlowLinks()) {
      problems.add("slow or lossy links");
    }
    missingNodeIds.forEach(nodeId -> problems.add("no direct link to node " + nodeId));
    return problems;
  }

  private int computeRank(int nodeId, Configuration configuration) {
    NodeHealth health = getHealth(nodeId);
    List<Integer> voters = configuration.voters();
    if (!configuration.hasQuorum(
        voterId -> voterId == nodeId || health.linkedNodeIds().contains(voterId))) {
      return UNABLE_TO_LEAD;
    }
    int missingCount =
        (int)
            Stream.concat(voters.stream(), configuration.learners().stream())
                .filter(memberId -> memberId != nodeId && !getHealth(memberId).isDegraded())
                .filter(memberId -> !health.linkedNodeIds().contains(memberId))
                .count();
    int memberCount = voters.size() + configuration.learners().size();
    return (health.isDegraded() ? 1 : 2) * memberCount - missingCount;
  }

  private NodeHealth getHealth(int nodeId) {
    return nodeId == localNodeId ? local : peers.getOrDefault(nodeId, NodeHealth.INITIAL);
  }
}
