package io.kindb.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * What one node knows of its own health and that of its peers. It decides only which node does
 * which work, so no safety property depends on it. See journal/design/health-signal.md.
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
    List<Integer> missingNodeIds,
    ReplicaProblems replicaProblems) {
  /** A problem that costs milliseconds, so the node can still complete any majority. */
  public static final String HIGH_LATENCY = "high latency";

  private static final long BUSY_LOOP_DELAY_MICROS = 5_000;
  private static final long BUSY_LINK_DELAY_MICROS = 2_500;
  private static final int BUSY_PEER_RATIO = 2;
  private static final long SLOW_LOOP_DELAY_MICROS = 10_000;
  private static final int SLOW_LOOP_PEER_RATIO = 4;
  private static final long SLOW_LINK_DELAY_MICROS = 5_000;
  private static final int SLOW_LINK_PEER_RATIO = 3;
  private static final long BUSY_READ_DELAY_MICROS = 25_000;
  private static final long SLOW_READ_DELAY_MICROS = 100_000;
  private static final int SLOW_READ_PEER_RATIO = 4;

  /** Exceeds the differences between the zones of one region. */
  private static final int DISTANCE_MARGIN_MILLIS = 5;

  /** Returns whether {@code roundTripMillis} is so much longer that work should avoid it. */
  public static boolean isDistant(int roundTripMillis, int shortestRoundTripMillis) {
    return roundTripMillis > 2L * shortestRoundTripMillis + DISTANCE_MARGIN_MILLIS;
  }

  /** Returns false if {@link #listBetterLeaders} is empty for every group. */
  public boolean mayHaveBetterLeaders() {
    return local.isDegraded()
        || !missingNodeIds.isEmpty()
        || local.roundTripMillisByNodeId().values().stream()
            .anyMatch(millis -> isDistant(millis, 0));
  }

  /**
   * Returns {@link #listBestSuccessors} if their {@link LeaderRank} is above this node's. A slow
   * loop or a high latency does not lower that against a voter with slow reads.
   */
  public List<Integer> listBetterLeaders(Configuration configuration) {
    if (!mayHaveBetterLeaders()) {
      return List.of();
    }
    LeaderRank localRank = computeRank(localNodeId, configuration);
    LeaderRank readerRank =
        computeRank(localNodeId, local.withoutSlowLoopOrLatency(), configuration);
    return listBestSuccessors(configuration).stream()
        .filter(
            nodeId ->
                computeRank(nodeId, configuration)
                        .compareTo(getHealth(nodeId).hasSlowReads() ? readerRank : localRank)
                    > 0)
        .toList();
  }

  /** Returns the other voters that this node reaches, and that have the highest rank of those. */
  public List<Integer> listBestSuccessors(Configuration configuration) {
    NavigableMap<LeaderRank, List<Integer>> nodeIdsByRank =
        configuration.voters().stream()
            .filter(local.linkedNodeIds()::contains)
            .collect(
                Collectors.groupingBy(
                    nodeId -> computeRank(nodeId, configuration),
                    TreeMap::new,
                    Collectors.toList()));
    return nodeIdsByRank.isEmpty() ? List.of() : nodeIdsByRank.lastEntry().getValue();
  }

  /**
   * Returns the voters that read much sooner than this node, and would not pass the group back. So
   * this node is ranked as they see it, without the links that have just failed. A voter with a
   * slow loop or a high latency counts only if no other does.
   */
  public List<Integer> listFasterReaders(Configuration configuration, Predicate<Integer> isLinkUp) {
    NodeHealth reported =
        local.withLinkedNodeIds(local.linkedNodeIds().stream().filter(isLinkUp).toList());
    LeaderRank localRank = computeRank(localNodeId, reported, configuration);
    List<Integer> readerIds =
        configuration.voters().stream()
            .filter(reported.linkedNodeIds()::contains)
            .filter(
                nodeId ->
                    computeRank(nodeId, getHealth(nodeId).withoutSlowLoopOrLatency(), configuration)
                            .compareTo(localRank)
                        >= 0)
            .filter(
                nodeId ->
                    local.readDelayMicros()
                        >= SLOW_READ_PEER_RATIO * estimateReadMicros(getHealth(nodeId)))
            .toList();
    List<Integer> healthyIds =
        readerIds.stream().filter(nodeId -> !getHealth(nodeId).isDegraded()).toList();
    return healthyIds.isEmpty() ? readerIds : healthyIds;
  }

  private static long estimateReadMicros(NodeHealth peer) {
    return peer.readDelayMicros()
        + (peer.isDegraded() ? peer.loopDelayMicros() + peer.linkDelayMicros() : 0);
  }

  /** Returns whether this node may ask for further leaderships now. */
  public boolean canServeMore() {
    return local.phase() == NodePhase.RUNNING
        && !isLoopBusy(local.loopDelayMicros())
        && !areLinksBusy()
        && !local.hasSlowReads()
        && !areReadsBusy();
  }

  /** Returns whether {@code delayMicros} shows that this node cannot serve more work now. */
  public boolean isLoopBusy(long delayMicros) {
    return delayMicros >= BUSY_LOOP_DELAY_MICROS
        && exceedsHealthyPeers(delayMicros, BUSY_PEER_RATIO, NodeHealth::loopDelayMicros);
  }

  /** Returns whether {@code delayMicros} shows that this node cannot serve the work that it has. */
  public boolean isLoopOverloaded(long delayMicros) {
    return delayMicros >= SLOW_LOOP_DELAY_MICROS
        && areMostPeersHealthy(
            peer -> delayMicros >= SLOW_LOOP_PEER_RATIO * peer.loopDelayMicros());
  }

  /** Returns whether the link delay shows that this node cannot serve more work now. */
  public boolean areLinksBusy() {
    return local.linkDelayMicros() >= BUSY_LINK_DELAY_MICROS
        && exceedsHealthyPeers(
            local.linkDelayMicros(), BUSY_PEER_RATIO, NodeHealth::linkDelayMicros);
  }

  /** Returns whether the link delay shows that others would serve this node's work much faster. */
  public boolean areLinksOverloaded() {
    long delayMicros = local.linkDelayMicros();
    return delayMicros >= SLOW_LINK_DELAY_MICROS
        && areMostPeersHealthy(
            peer -> delayMicros >= SLOW_LINK_PEER_RATIO * peer.linkDelayMicros());
  }

  /** Returns whether the read delay shows that this node cannot serve more work now. */
  public boolean areReadsBusy() {
    return local.readDelayMicros() >= BUSY_READ_DELAY_MICROS
        && exceedsHealthyPeers(
            local.readDelayMicros(), BUSY_PEER_RATIO, NodeHealth::readDelayMicros);
  }

  /** Returns whether the read delay shows that this node cannot serve the work that it has. */
  public boolean areReadsOverloaded() {
    return local.readDelayMicros() >= SLOW_READ_DELAY_MICROS
        && exceedsHealthyPeers(
            local.readDelayMicros(), SLOW_READ_PEER_RATIO, NodeHealth::readDelayMicros);
  }

  /**
   * Returns whether clients should use other nodes. A slowness that most peers share is no reason.
   */
  public boolean shouldDivertClients() {
    return replicaProblems.hasDivergedReplica()
        || (local.isDegraded() && areMostPeersHealthy(_ -> true));
  }

  /** Returns a phrase for each problem of this node. */
  public List<String> listProblems() {
    var problems = new ArrayList<String>();
    switch (local.phase()) {
      case RUNNING -> {}
      case WARMING_UP -> problems.add("warming up");
      case STOPPING -> problems.add("stopping");
    }
    if (local.hasSlowLoop()) {
      problems.add("slow event loop");
    }
    if (local.hasSlowDisk()) {
      problems.add("slow disk");
    }
    if (local.hasSlowReads()) {
      problems.add("slow reads");
    }
    if (local.hasSlowLinks()) {
      problems.add("slow or lossy links");
    }
    if (local.hasHighLatency()) {
      problems.add(HIGH_LATENCY);
    }
    missingNodeIds.forEach(nodeId -> problems.add("no direct link to node " + nodeId));
    if (replicaProblems.hasLaggingReplica()) {
      problems.add("replicas are catching up");
    }
    if (replicaProblems.hasDivergedReplica()) {
      problems.add("diverged replicas");
    }
    return problems;
  }

  /**
   * Returns whether {@code delayMicros} is {@code ratio} times that of most healthy peers. Degraded
   * peers do not count, because their problems do not make this node any faster.
   */
  private boolean exceedsHealthyPeers(
      long delayMicros, int ratio, ToLongFunction<NodeHealth> delayGetter) {
    List<NodeHealth> healthyPeers =
        local.linkedNodeIds().stream()
            .map(this::getHealth)
            .filter(peer -> !peer.isDegraded())
            .toList();
    long fasterCount =
        healthyPeers.stream()
            .filter(peer -> delayMicros >= ratio * delayGetter.applyAsLong(peer))
            .count();
    return 2 * fasterCount > healthyPeers.size();
  }

  /** A condition for degrading this node, so that a load that slows all nodes degrades none. */
  private boolean areMostPeersHealthy(Predicate<NodeHealth> furtherCondition) {
    long healthyCount =
        local.linkedNodeIds().stream()
            .map(this::getHealth)
            .filter(peer -> !peer.isDegraded() && furtherCondition.test(peer))
            .count();
    return 2 * healthyCount > local.linkedNodeIds().size();
  }

  private LeaderRank computeRank(int nodeId, Configuration configuration) {
    return LeaderRank.computeRank(nodeId, configuration, this::getHealth);
  }

  /** Returns the rank that {@code nodeId} would have with {@code health}. */
  private LeaderRank computeRank(int nodeId, NodeHealth health, Configuration configuration) {
    return LeaderRank.computeRank(
        nodeId, configuration, id -> id == nodeId ? health : getHealth(id));
  }

  private NodeHealth getHealth(int nodeId) {
    return nodeId == localNodeId ? local : peers.getOrDefault(nodeId, NodeHealth.INITIAL);
  }
}
