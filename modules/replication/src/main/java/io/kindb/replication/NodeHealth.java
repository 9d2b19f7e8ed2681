package io.kindb.replication;

import io.kindb.runtime.Since;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;

/**
 * A node's assessment of itself, which its heartbeats carry.
 *
 * @param hasSlowLinks whether round trips to most of its peers were slow lately, for example
 *     because it loses packets
 * @param linkedNodeIds the peers that it reaches directly
 * @param hasSlowLoop whether an event loop has lately been much slower than those of most peers
 * @param isCatchingUp whether one of its voting replicas lacks committed entries
 * @param loopDelayMicros the mean time for which a task has lately waited on its slowest loop
 * @param roundTripMillisByNodeId the last known round trip to each peer, without queueing
 * @param linkDelayMicros the queueing delay of its median frame, or 0 if it has few peers
 * @param hasHighLatency whether that delay has lately been much longer than those of most peers
 * @param readDelayMicros the time for which reads wait for the disk on its slowest loop
 * @param hasSlowReads whether that delay has lately been much longer than those of most peers
 */
public record NodeHealth(
    boolean hasSlowDisk,
    boolean hasSlowLinks,
    List<Integer> linkedNodeIds,
    @Since(5) boolean hasSlowLoop,
    @Since(5) NodePhase phase,
    @Since(5) boolean isCatchingUp,
    @Since(5) long loopDelayMicros,
    @Since(5) SortedMap<Integer, Integer> roundTripMillisByNodeId,
    @Since(5) long linkDelayMicros,
    @Since(5) boolean hasHighLatency,
    @Since(5) long readDelayMicros,
    @Since(5) boolean hasSlowReads) {
  public static final NodeHealth INITIAL = new NodeHealth(false, false, List.of());

  private NodeHealth(boolean hasSlowDisk, boolean hasSlowLinks, List<Integer> linkedNodeIds) {
    this(
        hasSlowDisk,
        hasSlowLinks,
        linkedNodeIds,
        false,
        NodePhase.RUNNING,
        false,
        0,
        Collections.emptySortedMap(),
        0,
        false,
        0,
        false);
  }

  public NodeHealth withSlowness(boolean isLoopSlow, boolean isLatencyHigh, boolean areReadsSlow) {
    return new NodeHealth(
        hasSlowDisk,
        hasSlowLinks,
        linkedNodeIds,
        isLoopSlow,
        phase,
        isCatchingUp,
        loopDelayMicros,
        roundTripMillisByNodeId,
        linkDelayMicros,
        isLatencyHigh,
        readDelayMicros,
        areReadsSlow);
  }

  /** Clears the problems that cost a request milliseconds, where slow reads may cost seconds. */
  public NodeHealth withoutSlowLoopOrLatency() {
    return withSlowness(/* isLoopSlow= */ false, /* isLatencyHigh= */ false, hasSlowReads);
  }

  public NodeHealth withLinkedNodeIds(List<Integer> nodeIds) {
    return new NodeHealth(
        hasSlowDisk,
        hasSlowLinks,
        nodeIds,
        hasSlowLoop,
        phase,
        isCatchingUp,
        loopDelayMicros,
        roundTripMillisByNodeId,
        linkDelayMicros,
        hasHighLatency,
        readDelayMicros,
        hasSlowReads);
  }

  /** Returns whether the node should pass all its leaderships to others. */
  public boolean isDegraded() {
    return hasSlowDisk
        || hasSlowLinks
        || hasSlowLoop
        || hasHighLatency
        || phase != NodePhase.RUNNING;
  }
}
