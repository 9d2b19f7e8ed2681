package io.kindb.replication.peer;

import io.kindb.replication.HealthView;
import io.kindb.replication.NodeHealth;
import io.kindb.replication.NodePhase;
import io.kindb.replication.ReplicaProblems;
import io.kindb.replication.wal.WriteAheadLog;
import io.kindb.runtime.Messenger;
import io.kindb.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that this node works, but badly. A slow link has two ends, so a node blames itself only
 * if most of its links are slow, and load does not explain that: neither end has stalled, and the
 * peer's other links are fast. See journal/design/gray-failures.md.
 */
final class HealthMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(HealthMonitor.class);

  /** Of the last 32 ticks, those that one sync of the log must span. */
  private static final int SLOW_DISK_BLOCKED_TICKS = 12;

  /** A problem is reported for this long after its last sign, so that leaders do not oscillate. */
  private static final int RECOVERY_TICKS = 150;

  /** Covers the time that peers need to report a load that has begun on all nodes at once. */
  private static final long CONFIRMATION_MILLIS = 300;

  /** A shorter episode costs less than moving all leaderships away and back. */
  private static final long HIGH_LATENCY_CONFIRMATION_MILLIS = 2_500;

  private static final int DELAY_LOG_INTERVAL_TICKS = 10;
  private static final long MIN_LOGGED_READ_DELAY_MICROS = 100_000;
  private static final long MIN_LOGGED_LOOP_DELAY_MICROS = 20_000;

  private final NodeRuntime runtime;
  private final int localNodeId;
  private final WriteAheadLog wal;
  private final long intervalMillis;
  private final SlownessDetector slowLoopDetector = new SlownessDetector(CONFIRMATION_MILLIS);
  private final SlownessDetector highLatencyDetector =
      new SlownessDetector(HIGH_LATENCY_CONFIRMATION_MILLIS);
  private final SlownessDetector slowReadsDetector = new SlownessDetector(CONFIRMATION_MILLIS);
  private final Map<Integer, ReplicaProblems> replicaProblemsByLoopIndex =
      new ConcurrentSkipListMap<>();
  private volatile NodePhase phase = NodePhase.RUNNING;
  private int stalledTickBits;
  private int linkCount;
  private int lateLinkCount;
  private long syncingPosition = WriteAheadLog.NOT_SYNCING;
  private int blockedTickBits;
  private long diskRecoveryTick;
  private long linkRecoveryTick;
  private NodeHealth reportedHealth = NodeHealth.INITIAL;
  private volatile HealthView view;

  HealthMonitor(NodeRuntime runtime, WriteAheadLog wal, long intervalMillis) {
    this.runtime = runtime;
    localNodeId = runtime.getNetwork().getLocalNodeId();
    this.wal = wal;
    this.intervalMillis = intervalMillis;
    view =
        new HealthView(
            localNodeId, NodeHealth.INITIAL, new TreeMap<>(), List.of(), ReplicaProblems.NONE);
  }

  /** Thread-safe. */
  HealthView getView() {
    return view;
  }

  /** Adds the problem to the last view, for a node whose ticks have ended. */
  void publishDivergence() {
    var problems =
        new ReplicaProblems(/* hasLaggingReplica= */ false, /* hasDivergedReplica= */ true);
    publishView(new HealthView(localNodeId, view.local(), new TreeMap<>(), List.of(), problems));
  }

  boolean reportsDivergence() {
    return view.replicaProblems().hasDivergedReplica();
  }

  /** Thread-safe. */
  void setReplicaProblems(int loopIndex, ReplicaProblems problems) {
    replicaProblemsByLoopIndex.put(loopIndex, problems);
  }

  /** Thread-safe. */
  void setPhase(NodePhase newPhase) {
    phase = newPhase;
  }

  /** Returns what heartbeats state. */
  NodeHealth getReportedHealth() {
    return reportedHealth;
  }

  /** Returns {@link Heartbeat#isCongested} for the peer of {@code link}. */
  boolean isCongested(LinkHealth link) {
    int otherLateCount = lateLinkCount - (link.isRecentlyLate() ? 1 : 0);
    return hasRecentStall() || 2 * otherLateCount > Math.max(1, linkCount - 1);
  }

  /** {@code timerDelayMillis} is the time by which the event loop ran this tick late. */
  void countTick(
      long tick, long timerDelayMillis, LoopDelay loopDelay, SortedMap<Integer, PeerState> peers) {
    stalledTickBits = (stalledTickBits << 1) | (2 * timerDelayMillis >= intervalMillis ? 1 : 0);
    lateLinkCount = 0;
    var steadyNodeIds = new ArrayList<Integer>();
    var linkedNodeIds = new ArrayList<Integer>();
    var healthByNodeId = new TreeMap<Integer, NodeHealth>();
    int slowLinkCount = 0;
    int suspectLinkCount = 0;
    for (var entry : peers.entrySet()) {
      LinkHealth link = entry.getValue().linkHealth;
      link.countTick(tick, entry.getValue().getLiveBoot() != null, hasRecentStall());
      healthByNodeId.put(entry.getKey(), link.getPeerHealth());
      if (link.isSteadilyUp()) {
        steadyNodeIds.add(entry.getKey());
      }
      if (!link.isSteadilyDown()) {
        linkedNodeIds.add(entry.getKey());
        slowLinkCount += link.isSlow() ? 1 : 0;
        suspectLinkCount += link.hasUnexplainedDelay() ? 1 : 0;
        lateLinkCount += link.isRecentlyLate() ? 1 : 0;
      }
    }
    linkCount = linkedNodeIds.size();
    if (isCauseOfDelays(linkCount, slowLinkCount, suspectLinkCount)) {
      linkRecoveryTick = tick + RECOVERY_TICKS;
    }
    if (sampleDisk()) {
      diskRecoveryTick = tick + RECOVERY_TICKS;
    }
    ReplicaProblems replicaProblems =
        replicaProblemsByLoopIndex.values().stream()
            .reduce(ReplicaProblems.NONE, ReplicaProblems::mergeProblems);
    var measured =
        new NodeHealth(
            tick < diskRecoveryTick,
            tick < linkRecoveryTick,
            linkedNodeIds,
            /* hasSlowLoop= */ false,
            phase,
            replicaProblems.hasLaggingReplica(),
            loopDelay.totalMicros(),
            measureRoundTrips(peers),
            runtime.getEventLoop(0).getMessenger().getLinkDelayNanos() / 1_000,
            /* hasHighLatency= */ false,
            loopDelay.readMicros(),
            /* hasSlowReads= */ false);
    List<Integer> missingNodeIds = listMissingNodeIds(peers);
    NodeHealth local =
        detectSlowness(
            new HealthView(localNodeId, measured, healthByNodeId, missingNodeIds, replicaProblems),
            loopDelay);
    if (tick % DELAY_LOG_INTERVAL_TICKS == 0) {
      logLongDelays(local);
    }
    reportedHealth = local.withLinkedNodeIds(steadyNodeIds);
    publishView(
        new HealthView(localNodeId, local, healthByNodeId, missingNodeIds, replicaProblems));
  }

  /** A delay that most peers share is no problem of this node, but explains slow requests. */
  private static void logLongDelays(NodeHealth health) {
    if (health.readDelayMicros() >= MIN_LOGGED_READ_DELAY_MICROS
        || health.loopDelayMicros() >= MIN_LOGGED_LOOP_DELAY_MICROS) {
      LOGGER.info(
          "this node is slow: readDelayMillis={} loopDelayMillis={} linkDelayMillis={}",
          health.readDelayMicros() / 1_000,
          health.loopDelayMicros() / 1_000,
          health.linkDelayMicros() / 1_000);
    }
  }

  /**
   * Compares the delays with those of the peers. A saturated node is not slow, since its work would
   * saturate any other node too. Neither is one whose warm-up loads the processors on purpose.
   */
  private NodeHealth detectSlowness(HealthView measured, LoopDelay loopDelay) {
    long nowMillis = runtime.getEventLoop(0).getMonotonicMillis();
    boolean isWarm = measured.local().phase() != NodePhase.WARMING_UP;
    slowLoopDetector.updateState(
        nowMillis,
        isWarm && measured.isLoopOverloaded(loopDelay.starvedMicros()),
        measured.isLoopBusy(loopDelay.starvedMicros()));
    highLatencyDetector.updateState(
        nowMillis,
        isWarm && !loopDelay.isFullyBusy() && measured.areLinksOverloaded(),
        !loopDelay.isFullyBusy() && measured.areLinksBusy());
    slowReadsDetector.updateState(
        nowMillis, measured.areReadsOverloaded(), measured.areReadsBusy());
    return measured
        .local()
        .withSlowness(
            slowLoopDetector.isSlow(), highLatencyDetector.isSlow(), slowReadsDetector.isSlow());
  }

  private SortedMap<Integer, Integer> measureRoundTrips(SortedMap<Integer, PeerState> peers) {
    Messenger messenger = runtime.getEventLoop(0).getMessenger();
    var millisByNodeId = new TreeMap<Integer, Integer>();
    peers.forEach(
        (nodeId, peer) -> {
          LinkHealth link = peer.linkHealth;
          if (link.isSteadilyUp()) {
            messenger.findBaseRoundTripMillis(nodeId).ifPresent(link::recordRoundTrip);
          }
          if (link.getRoundTripMillis() != LinkHealth.UNKNOWN_ROUND_TRIP) {
            millisByNodeId.put(nodeId, link.getRoundTripMillis());
          }
        });
    return millisByNodeId;
  }

  /**
   * A link with few packets loses few, so most links must be suspect, but only some slow. One lossy
   * peer and one stray late echo are not enough. {@code suspectCount} includes the slow links.
   */
  static boolean isCauseOfDelays(int linkCount, int slowCount, int suspectCount) {
    return 2 * suspectCount > linkCount
        && slowCount >= (linkCount - 1) / 2
        && (slowCount >= Math.min(2, linkCount) || suspectCount >= 3);
  }

  private boolean hasRecentStall() {
    return (stalledTickBits & LinkHealth.RECENT_TICKS_MASK) != 0;
  }

  /** Returns whether the disk is slow. */
  private boolean sampleDisk() {
    long position = wal.getSyncingPosition();
    boolean isBlocked = position != WriteAheadLog.NOT_SYNCING && position == syncingPosition;
    syncingPosition = position;
    blockedTickBits = (blockedTickBits << 1) | (isBlocked ? 1 : 0);
    return Integer.bitCount(blockedTickBits) >= SLOW_DISK_BLOCKED_TICKS;
  }

  private static List<Integer> listMissingNodeIds(SortedMap<Integer, PeerState> peers) {
    return peers.entrySet().stream()
        .filter(entry -> entry.getValue().linkHealth.isSteadilyDown())
        .map(entry -> entry.getKey())
        .filter(
            nodeId ->
                peers.values().stream()
                    .filter(peer -> peer.linkHealth.isSteadilyUp())
                    .anyMatch(
                        peer -> peer.linkHealth.getPeerHealth().linkedNodeIds().contains(nodeId)))
        .toList();
  }

  private void publishView(HealthView newView) {
    List<String> problems = newView.listProblems();
    if (!problems.equals(view.listProblems())) {
      if (problems.isEmpty()) {
        LOGGER.info("this node is healthy again");
      } else {
        LOGGER.warn("this node is degraded: {}", String.join(", ", problems));
      }
    }
    view = newView;
  }
}
