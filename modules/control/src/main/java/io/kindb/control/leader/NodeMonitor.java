package io.kindb.control.leader;

import io.kindb.control.image.ImageDelta;
import io.kindb.control.image.Member;
import io.kindb.control.image.NodeDescriptor;
import io.kindb.control.image.Topology;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.replication.DiskReport;
import io.kindb.replication.DiskState;
import io.kindb.runtime.NodeAddress;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tracks heartbeats, and derives the members' states from them. */
final class NodeMonitor {
  /** The silence after which no move to a node is started. */
  private static final long LIVENESS_TIMEOUT_MILLIS = 2 * MetadataRequest.MAX_WAIT_MILLIS + 1_000;

  /** The time for which a dump waits for an unreachable node. */
  private static final long PIN_TIMEOUT_MILLIS = 60_000;

  private record Heartbeat(
      NodeDescriptor descriptor, boolean servesReads, boolean hasPins, long timeMillis) {}

  private final LongSupplier clock;
  private final long startMillis;
  private final Map<Integer, Heartbeat> heartbeats = new HashMap<>();
  private final Map<Integer, DiskReport> diskReports = new HashMap<>();

  /** {@code clock} returns monotonic milliseconds. */
  NodeMonitor(LongSupplier clock) {
    this.clock = clock;
    startMillis = clock.getAsLong();
  }

  void recordHeartbeat(
      int nodeId, NodeDescriptor descriptor, boolean servesReads, boolean hasPins) {
    heartbeats.put(nodeId, new Heartbeat(descriptor, servesReads, hasPins, clock.getAsLong()));
  }

  void recordDiskReport(int nodeId, DiskReport report) {
    diskReports.put(nodeId, report);
  }

  @Nullable DiskReport findDiskReport(int nodeId) {
    return diskReports.get(nodeId);
  }

  /** Disregards a node's past heartbeats, because another node has taken its address. */
  void forgetNode(int nodeId) {
    heartbeats.remove(nodeId);
    diskReports.remove(nodeId);
  }

  boolean isLive(int nodeId) {
    Heartbeat heartbeat = heartbeats.get(nodeId);
    return heartbeat != null
        && clock.getAsLong() - heartbeat.timeMillis() < LIVENESS_TIMEOUT_MILLIS;
  }

  /**
   * Returns the members that {@code member} has replaced, which would otherwise outlast it. A late
   * heartbeat may have made one active again, but it cannot run while {@code member} is live.
   */
  List<Member> listPredecessors(Collection<Member> members, Member member) {
    return members.stream()
        .filter(
            older ->
                older.isPredecessorOf(member)
                    && (older.state() == Member.State.DEAD || isLive(member.nodeId())))
        .toList();
  }

  /** Adds to {@code change} the members that have died, returned, moved or become removable. */
  void collectChanges(Topology topology, ImageDelta.TopologyChange change) {
    Map<NodeAddress, List<Member>> membersByAddress =
        topology.members().values().stream()
            .collect(Collectors.groupingBy(member -> member.descriptor().address()));
    for (Member member : topology.members().values()) {
      List<Member> successors =
          membersByAddress.getOrDefault(member.descriptor().address(), List.of()).stream()
              .filter(member::isPredecessorOf)
              .toList();
      Member updated = computeMember(member, successors, topology);
      if (!updated.equals(member)) {
        change.members().add(updated);
      } else if (isUnneeded(member, successors)
          && topology.countAssignments(member.nodeId()) == 0) {
        change.removedNodeIds().add(member.nodeId());
        forgetNode(member.nodeId());
      }
    }
  }

  /** Silence is counted from the start of this leadership, so an election makes no node dead. */
  long getSilenceMillis(int nodeId) {
    Heartbeat heartbeat = heartbeats.get(nodeId);
    return clock.getAsLong() - (heartbeat == null ? startMillis : heartbeat.timeMillis());
  }

  private Member computeMember(Member member, List<Member> successors, Topology topology) {
    Heartbeat heartbeat = heartbeats.get(member.nodeId());
    long silenceMillis = getSilenceMillis(member.nodeId());
    // A late heartbeat must not keep a member active whose address a newer one has taken.
    boolean isAddressTaken = successors.stream().anyMatch(other -> isLive(other.nodeId()));
    long timeoutMillis =
        isAddressTaken
            ? LIVENESS_TIMEOUT_MILLIS
            : 1_000L * topology.settings().deadNodeTimeoutSeconds();
    Member.State state =
        switch (member.state()) {
          case ACTIVE -> silenceMillis > timeoutMillis ? Member.State.DEAD : Member.State.ACTIVE;
          case DEAD ->
              isLive(member.nodeId()) && !isAddressTaken ? Member.State.ACTIVE : Member.State.DEAD;
          case LEAVING -> Member.State.LEAVING;
        };
    return (heartbeat == null ? member : member.withDescriptor(heartbeat.descriptor(), topology))
        .withState(state)
        .withDiskState(computeDiskState(member));
  }

  /** A silent node stores nothing, so its full disk is no reason to refuse writes. */
  private DiskState computeDiskState(Member member) {
    DiskReport report = diskReports.get(member.nodeId());
    DiskState state = report == null ? member.diskState() : report.state();
    return state == DiskState.FULL && getSilenceMillis(member.nodeId()) >= LIVENESS_TIMEOUT_MILLIS
        ? DiskState.LOW
        : state;
  }

  /** A dead node stays a member, so that it can return, unless a newer one has its address. */
  private boolean isUnneeded(Member member, List<Member> successors) {
    return switch (member.state()) {
      case ACTIVE -> false;
      case LEAVING -> !mayServeReads(member.nodeId());
      case DEAD -> !successors.isEmpty();
    };
  }

  /** Pinned snapshots do not move with their replicas. */
  private boolean mayServeReads(int nodeId) {
    Heartbeat heartbeat = heartbeats.get(nodeId);
    if (heartbeat != null && heartbeat.hasPins()) {
      return clock.getAsLong() - heartbeat.timeMillis() < PIN_TIMEOUT_MILLIS;
    }
    return heartbeat == null
        ? clock.getAsLong() - startMillis < LIVENESS_TIMEOUT_MILLIS
        : heartbeat.servesReads() && isLive(nodeId);
  }
}
