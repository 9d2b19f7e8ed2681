package io.kindb.kvclient;

import io.kindb.partition.protocol.UnconfirmedReads;
import io.kindb.replication.ReadQuorum;
import io.kindb.runtime.ClusterFeature;
import io.kindb.runtime.Echoes;
import io.kindb.runtime.Echoes.Echo;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.FollowedTerms;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Promise;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Confirms the leaders of one event loop's batched reads by the {@link Echoes} of their followers,
 * or by this node's own replica (I6). docs/internals/reads.md has the argument.
 */
final class ReadConfirmer {
  static final long MIN_OVERDUE_MILLIS = 2;

  /** Limits the estimate of a link that has not been measured. */
  private static final long MAX_ROUND_TRIP_MILLIS = 15;

  // Each exceeds the sum of all lower costs.
  private static final long OVERDUE_COST = 1L << 61;
  private static final long UNHEALTHY_COST = 1L << 60;

  /**
   * The instant before a call was sent, on the hybrid and on the monotonic clock. If {@code
   * isLeased}, the first is that of {@link ReadLeases}.
   */
  record CallStart(long timestamp, long monotonicMillis, boolean isLeased) {}

  private record SentCall(CallStart start, int leaderNodeId, IntList partitionIds) {}

  private final EventLoop loop;
  private final NodeRuntime runtime;
  private final ClusterView cluster;
  private final Echoes echoes;
  private final FollowedTerms followedTerms;
  private final ReadLeases leases;
  private final List<SentCall> sentCalls = new ArrayList<>();
  private final IntArrayList candidateNodeIds = new IntArrayList();
  private final Int2ObjectMap<Set<Wait>> waitsByNodeId = new Int2ObjectOpenHashMap<>();

  ReadConfirmer(EventLoop loop, NodeRuntime runtime, ClusterView cluster) {
    this.loop = loop;
    this.runtime = runtime;
    this.cluster = cluster;
    echoes = loop.getMessenger().getEchoes();
    followedTerms = runtime.getFollowedTerms();
    leases = new ReadLeases(loop, runtime.getClock());
    echoes.setListener(this::handleEcho);
  }

  /**
   * Must precede a call that reads {@code partitionIds} on {@code leaderNodeId}, and requests its
   * echoes. Returns null if the leaders have to confirm the reads by rounds.
   */
  @Nullable CallStart startCall(int leaderNodeId, IntList partitionIds, boolean allowsLease) {
    if (!runtime.getClusterVersion().isActive(ClusterFeature.ECHOES)) {
      return null;
    }
    boolean needsEchoes = false;
    for (int index = 0; index < partitionIds.size(); index++) {
      int missingCount =
          collectCandidates(partitionIds.getInt(index), leaderNodeId, Long.MAX_VALUE);
      if (missingCount > candidateNodeIds.size()) {
        return null;
      }
      needsEchoes |= missingCount > 0;
    }
    CallStart start = markStart(allowsLease);
    if (needsEchoes) {
      if (sentCalls.isEmpty()) {
        loop.executeAtEndOfIteration(this::requestEchoesOfSentCalls);
      }
      sentCalls.add(new SentCall(start, leaderNodeId, partitionIds));
    }
    return start;
  }

  /** Returns the start of reads that are sent from now on. */
  CallStart markStart(boolean allowsLease) {
    boolean isLeased = allowsLease && cluster.hasReadLeases();
    return new CallStart(
        isLeased ? leases.getLeaseTimestamp() : runtime.getClock().nextTimestamp(),
        loop.getMonotonicMillis(),
        isLeased);
  }

  /** Returns whether a read that allows a lease will probably need no follower's message. */
  boolean expectsLease() {
    return leases.coversMostReads() && cluster.hasReadLeases();
  }

  /**
   * Adds to {@code nodeIds}, which has the leader, the followers that {@code gatewayNodeId} needs
   * for a forwarded read.
   */
  void addFollowers(int partitionId, int gatewayNodeId, IntList nodeIds) {
    int[] replicaNodeIds = cluster.getReplicaNodeIds(partitionId);
    int missingCount = replicaNodeIds.length / 2;
    candidateNodeIds.clear();
    for (int nodeId : replicaNodeIds) {
      if (nodeId != nodeIds.getInt(0) && nodeId == gatewayNodeId) {
        missingCount--;
      } else if (nodeId != nodeIds.getInt(0)) {
        candidateNodeIds.add(nodeId);
      }
    }
    for (; missingCount > 0 && !candidateNodeIds.isEmpty(); missingCount--) {
      nodeIds.add(removeCheapestCandidate(partitionId, Long.MAX_VALUE));
    }
  }

  /** Yields whether the answer to the call that began at {@code start} is valid. */
  Promise<Boolean> confirmReads(CallStart start, UnconfirmedReads reads) {
    // A follower's clock has passed the timestamp that it echoes.
    long timestamp = Math.max(start.timestamp, reads.timestamp() - ReadQuorum.CEILING_LEAD);
    var wait = new Wait(timestamp);
    for (ReadQuorum quorum : reads.quorums()) {
      if (countMissingFollowers(quorum, timestamp) > 0) {
        wait.quorums.add(quorum);
      }
    }
    wait.advance();
    if (!wait.result.isDone()) {
      wait.timer =
          loop.schedule(computeOverdueMillis(start, wait.watchedNodeIds), wait::handleOverdue);
    }
    return wait.result;
  }

  /** An echo is overdue when it is twice as slow as the leader, and as its link has been. */
  private long computeOverdueMillis(CallStart start, IntList nodeIds) {
    long roundTripMillis = MAX_ROUND_TRIP_MILLIS;
    for (int index = 0; index < nodeIds.size(); index++) {
      int nodeId = nodeIds.getInt(index);
      if (!echoes.isOverdue(nodeId)) {
        roundTripMillis = Math.min(roundTripMillis, echoes.estimateCostNanos(nodeId) / 1_000_000);
      }
    }
    return MIN_OVERDUE_MILLIS
        + Math.max(roundTripMillis, loop.getMonotonicMillis() - start.monotonicMillis);
  }

  /** Follows the turn's other calls, so that a request can choose a link that has a frame. */
  private void requestEchoesOfSentCalls() {
    for (SentCall call : sentCalls) {
      for (int index = 0; index < call.partitionIds.size(); index++) {
        int partitionId = call.partitionIds.getInt(index);
        long timestamp = call.start.timestamp;
        int missingCount = collectCandidates(partitionId, call.leaderNodeId, timestamp);
        if (call.start.isLeased) {
          leases.recordRead(missingCount <= 0);
        }
        requestEchoes(partitionId, missingCount, timestamp);
      }
    }
    sentCalls.clear();
  }

  /**
   * Returns how many followers the placement suggests that a read still needs, and sets {@link
   * #candidateNodeIds} to those that can be asked. The leader's answer decides in the end.
   */
  private int collectCandidates(int partitionId, int leaderNodeId, long timestamp) {
    int[] nodeIds = cluster.getReplicaNodeIds(partitionId);
    int missingCount = nodeIds.length / 2 - (followedTerms.getTerm(partitionId) != 0 ? 1 : 0);
    candidateNodeIds.clear();
    for (int index = 0; index < nodeIds.length && missingCount > 0; index++) {
      int nodeId = nodeIds[index];
      if (nodeId != leaderNodeId && !isLocal(nodeId) && !echoes.isOverdue(nodeId)) {
        Echo echo = echoes.getEcho(nodeId);
        if (echo.timestamp() <= timestamp) {
          candidateNodeIds.add(nodeId);
        } else if (echo.getTerm(partitionId) != 0) {
          missingCount--;
        }
      }
    }
    return missingCount;
  }

  /**
   * Returns how many followers {@code quorum} still needs, and sets {@link #candidateNodeIds} to
   * those without an echo above {@code timestamp}.
   */
  private int countMissingFollowers(ReadQuorum quorum, long timestamp) {
    // The answer has raised this node's clock, which a later vote of its replica carries.
    int missingCount = quorum.requiredCount();
    for (int nodeId : quorum.nodeIds()) {
      if (isLocal(nodeId) && followedTerms.getTerm(quorum.groupId()) == quorum.term()) {
        missingCount--;
      }
    }
    candidateNodeIds.clear();
    for (int index = 0; index < quorum.nodeIds().length && missingCount > 0; index++) {
      int nodeId = quorum.nodeIds()[index];
      if (!isLocal(nodeId)) {
        Echo echo = echoes.getEcho(nodeId);
        if (echo.timestamp() <= timestamp) {
          candidateNodeIds.add(nodeId);
        } else if (echo.bootId() == quorum.bootIds()[index]
            && echo.getTerm(quorum.groupId()) == quorum.term()) {
          missingCount--;
        }
      }
    }
    return missingCount;
  }

  /** Requests the {@code count} cheapest echoes, and removes them from the candidates. */
  private void requestEchoes(int partitionId, int count, long timestamp) {
    for (int remaining = count; remaining > 0 && !candidateNodeIds.isEmpty(); remaining--) {
      int nodeId = removeCheapestCandidate(partitionId, timestamp);
      if (!echoes.isEchoRequested(nodeId, timestamp)) {
        echoes.requestEcho(nodeId);
      }
    }
  }

  private int removeCheapestCandidate(int partitionId, long timestamp) {
    int cheapestIndex = 0;
    long lowestCost = Long.MAX_VALUE;
    for (int index = 0; index < candidateNodeIds.size() && lowestCost > 0; index++) {
      long cost = computeCost(candidateNodeIds.getInt(index), partitionId, timestamp);
      if (cost < lowestCost) {
        cheapestIndex = index;
        lowestCost = cost;
      }
    }
    return candidateNodeIds.removeInt(cheapestIndex);
  }

  private long computeCost(int nodeId, int partitionId, long timestamp) {
    if (isLocal(nodeId)) {
      return 0;
    } else if (echoes.isOverdue(nodeId)) {
      return OVERDUE_COST;
    }
    Echo echo = echoes.getEcho(nodeId);
    boolean isUnhealthy =
        runtime.getNetwork().isNodeAvoided(nodeId)
            || (echo.timestamp() != 0 && echo.getTerm(partitionId) == 0);
    return (isUnhealthy ? UNHEALTHY_COST : 0)
        + (echoes.isEchoRequested(nodeId, timestamp) ? 0 : 1 + echoes.estimateCostNanos(nodeId));
  }

  private void handleEcho(int nodeId) {
    Set<Wait> waits = waitsByNodeId.remove(nodeId);
    if (waits != null) {
      waits.forEach(Wait::advance);
    }
  }

  private boolean isLocal(int nodeId) {
    return nodeId == runtime.getNetwork().getLocalNodeId();
  }

  /** An answer, and its quorums that lack echoes above {@code timestamp}. */
  private final class Wait {
    final long timestamp;
    final List<ReadQuorum> quorums = new ArrayList<>(0);
    final IntArrayList watchedNodeIds = new IntArrayList(0);
    final Promise<Boolean> result = new Promise<>();
    EventLoop.@Nullable Timer timer;

    Wait(long timestamp) {
      this.timestamp = timestamp;
    }

    void advance() {
      int keptCount = 0;
      for (int index = 0; index < quorums.size(); index++) {
        ReadQuorum quorum = quorums.get(index);
        int missingCount = countMissingFollowers(quorum, timestamp);
        if (missingCount > candidateNodeIds.size()) {
          finish(false);
          return;
        } else if (missingCount > 0) {
          quorums.set(keptCount++, quorum);
          candidateNodeIds.forEach(this::watchNode);
          requestEchoes(quorum.groupId(), missingCount, timestamp);
        }
      }
      quorums.subList(keptCount, quorums.size()).clear();
      if (keptCount == 0) {
        finish(true);
      }
    }

    /** Asks all followers, and makes later reads avoid those that have been asked. */
    void handleOverdue() {
      for (ReadQuorum quorum : quorums) {
        countMissingFollowers(quorum, timestamp);
        for (int nodeId : candidateNodeIds) {
          if (echoes.isEchoRequested(nodeId, timestamp)) {
            echoes.reportOverdue(nodeId);
          }
        }
      }
      for (int nodeId : watchedNodeIds) {
        if (echoes.getEcho(nodeId).timestamp() <= timestamp) {
          echoes.requestEcho(nodeId);
        }
      }
      timer = loop.schedule(ReadBatcher.computeTimeoutMillis(loop), this::handleTimeout);
    }

    private void handleTimeout() {
      for (ReadQuorum quorum : quorums) {
        countMissingFollowers(quorum, timestamp);
        candidateNodeIds.forEach(echoes::reportOverdue);
      }
      finish(false);
    }

    private void watchNode(int nodeId) {
      if (waitsByNodeId.computeIfAbsent(nodeId, _ -> new LinkedHashSet<>()).add(this)) {
        echoes.watchNode(nodeId, timestamp);
        if (!watchedNodeIds.contains(nodeId)) {
          watchedNodeIds.add(nodeId);
        }
      }
    }

    private void finish(boolean isConfirmed) {
      quorums.clear();
      if (timer != null) {
        timer.cancel();
      }
      for (int index = 0; index < watchedNodeIds.size(); index++) {
        Set<Wait> waits = waitsByNodeId.get(watchedNodeIds.getInt(index));
        if (waits != null) {
          waits.remove(this);
        }
      }
      result.complete(isConfirmed);
    }
  }
}
