package io.kindb.replication.peer;

import static java.util.Objects.requireNonNull;

import io.kindb.replication.HealthView;
import io.kindb.replication.InvalidStoreException;
import io.kindb.replication.NodePhase;
import io.kindb.replication.ReplicaProblems;
import io.kindb.replication.ReplicationOptions;
import io.kindb.replication.store.RecoveredStore;
import io.kindb.replication.store.StoreIdentity;
import io.kindb.replication.wal.WriteAheadLog;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Network;
import io.kindb.runtime.NodeRuntime;
import io.kindb.storage.Storage;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The node's failure detector and its check for lost writes (I4). It runs on event loop 0.
 *
 * <p>A link goes down when the peer is silent, when its connection closes, when it has restarted,
 * or when it says that it does not hear this node. The last makes a one-way partition symmetric. A
 * node with a stalled event loop stops hearing all its peers, so they replace its leaders.
 */
public final class PeerMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerMonitor.class);
  private static final int SAVE_INTERVAL_TICKS = 10;
  private static final int RETENTION_TICKS = 50;

  /** Covers the checks and the commit that follow the last growth of a huge transaction. */
  private static final int EXPECTED_PAUSE_TICKS = 150;

  private final EventLoop loop;
  private final Network network;
  private final int loopCount;
  private final long intervalMillis;
  private final int timeoutTicks;
  private final WriteAheadLog wal;
  private final StoreIdentity identity;
  private final boolean areMarksIgnored;
  private final PeerMarkFile markFile;
  private final Consumer<InvalidStoreException> invalidStoreListener;
  private final LoopWatchdog watchdog;
  private final HealthMonitor healthMonitor;
  private final List<PeerLinks> loopLinks = new ArrayList<>();
  private final SortedMap<Integer, PeerState> peers = new TreeMap<>();
  private long heartbeatSequence;
  private long tickCount;
  private long nextTickNanos;
  private long pausesEndTick;
  private boolean isRunning;
  private boolean hasStalledLoop;
  private boolean hasSeenDivergence;

  /** Blocks to read the stored marks of the peers. */
  public PeerMonitor(
      NodeRuntime runtime,
      ReplicationOptions options,
      RecoveredStore store,
      Storage storage,
      Consumer<InvalidStoreException> invalidStoreListener) {
    loop = runtime.getEventLoop(0);
    network = runtime.getNetwork();
    loopCount = runtime.getEventLoops().size();
    intervalMillis = options.heartbeatIntervalMillis();
    timeoutTicks = (int) Math.ceilDiv(options.failureTimeoutMillis(), intervalMillis);
    watchdog = new LoopWatchdog(runtime.getEventLoops(), storage, 2 * timeoutTicks);
    wal = store.wal();
    healthMonitor = new HealthMonitor(runtime, wal, intervalMillis);
    identity = store.identity();
    areMarksIgnored = runtime.arePeerMarksIgnored();
    this.invalidStoreListener = invalidStoreListener;
    markFile = new PeerMarkFile(runtime.getDisk());
    markFile.getSavedMarks().forEach((nodeId, mark) -> peers.put(nodeId, new PeerState(mark)));
  }

  /** Creates the links of one event loop. Called for every loop before {@link #start}. */
  public PeerLinks createLinks(EventLoop linkLoop, PeerLinks.Listener listener) {
    var links = new PeerLinks(linkLoop, this, listener);
    loopLinks.add(links);
    return links;
  }

  /** Starts the heartbeats. Until then the node appears to be down. */
  public void start() {
    isRunning = true;
    loop.getMessenger().subscribe(Heartbeat.TOPIC, this::handleHeartbeat);
    loop.getMessenger().addDisconnectListener(this::handleDisconnect);
    nextTickNanos = loop.getMonotonicNanos();
    tick();
  }

  /** Stops the heartbeats for good, and takes all links down. */
  public void stop() {
    peers.keySet().forEach(this::handleDisconnect);
    isRunning = false;
  }

  /** Returns whether a peer has reported a diverged replica, before or after {@link #stop}. */
  public boolean hasSeenDivergence() {
    return hasSeenDivergence;
  }

  /** Makes the health view show diverged replicas from now on. Called after {@link #stop}. */
  public void publishDivergence() {
    healthMonitor.publishDivergence();
  }

  /** Thread-safe. */
  public void setPhase(NodePhase phase) {
    healthMonitor.setPhase(phase);
  }

  /** Thread-safe. */
  void setReplicaProblems(int loopIndex, ReplicaProblems problems) {
    healthMonitor.setReplicaProblems(loopIndex, problems);
  }

  /** Thread-safe. */
  HealthView getHealthView() {
    return healthMonitor.getView();
  }

  /** Thread-safe. */
  boolean isNodeAvoided(int nodeId) {
    return network.isNodeAvoided(nodeId);
  }

  /** Returns this node's current mark. Thread-safe. */
  StoreMark getLocalMark() {
    return new StoreMark(identity.getBootId(), wal.getDurablePosition());
  }

  /** Reports that a loop has its first group with a peer, or no longer has any. Thread-safe. */
  void changeReferenceCount(int nodeId, int delta) {
    loop.execute(
        () -> {
          PeerState peer = findOrCreatePeer(nodeId);
          peer.referenceCount += delta;
          if (isRunning && peer.getLiveBoot() == null) {
            sendHeartbeat(nodeId, peer, /* isDeferrable= */ false);
          }
        });
  }

  private void handleHeartbeat(int nodeId, int sourceShard, Heartbeat heartbeat) {
    hasSeenDivergence |= heartbeat.hasDivergedReplica();
    if (!isRunning || hasStalledLoop || !verifyHeartbeat(nodeId, heartbeat)) {
      return;
    }
    PeerState peer = heartbeat.isNeeded() ? findOrCreatePeer(nodeId) : peers.get(nodeId);
    if (peer == null) {
      return;
    }
    if (heartbeat.isNeeded()) {
      peer.unneededTicks = 0;
    }
    if (peer.handleHeartbeat(heartbeat, identity.getBootId())) {
      sendHeartbeat(nodeId, peer, /* isDeferrable= */ false);
    }
    publishChange(nodeId, peer, /* hasFailed= */ false);
  }

  private boolean verifyHeartbeat(int nodeId, Heartbeat heartbeat) {
    StoreMark mark = heartbeat.recordedMark();
    if (areMarksIgnored || identity.hasHistory(mark.bootId(), mark.walPosition())) {
      return true;
    }
    stop();
    invalidStoreListener.accept(
        new InvalidStoreException(
            "the store was rolled back: nodeId=%d has seen bootId=%x at WAL position=%d"
                .formatted(nodeId, mark.bootId(), mark.walPosition())));
    return false;
  }

  private void handleDisconnect(int nodeId) {
    PeerState peer = peers.get(nodeId);
    if (isRunning && peer != null) {
      peer.stopHearing();
      publishChange(nodeId, peer, /* hasFailed= */ true);
    }
  }

  private void tick() {
    if (!isRunning) {
      return;
    }
    long timerDelayNanos = loop.getMonotonicNanos() - nextTickNanos;
    checkLoops(timerDelayNanos);
    if (loop.getMemoryBudget().pollCollectionRequest()) {
      pausesEndTick = tickCount + EXPECTED_PAUSE_TICKS;
    }
    boolean wasDegraded = getHealthView().local().isDegraded();
    healthMonitor.countTick(
        ++tickCount,
        TimeUnit.NANOSECONDS.toMillis(timerDelayNanos),
        watchdog.getLoopDelay(),
        peers);
    if (!wasDegraded && getHealthView().local().isDegraded()) {
      loopLinks.forEach(PeerLinks::postDegradation);
    }
    publishPeerPreferences();
    for (int nodeId : List.copyOf(peers.keySet())) {
      tickPeer(nodeId, requireNonNull(peers.get(nodeId)));
    }
    if (tickCount % SAVE_INTERVAL_TICKS == 0) {
      var marks = new TreeMap<Integer, StoreMark>();
      peers.forEach((nodeId, peer) -> marks.put(nodeId, peer.getRecordedMark()));
      markFile.saveMarks(loop, marks);
    }
    nextTickNanos = loop.getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(intervalMillis);
    loop.schedule(intervalMillis, this::tick);
  }

  /** Tells the loops which peers should neither relay calls nor confirm reads if others can. */
  private void publishPeerPreferences() {
    int shortestMillis =
        getHealthView().local().roundTripMillisByNodeId().values().stream()
            .min(Integer::compare)
            .orElse(0);
    var avoidedNodeIds = new IntOpenHashSet();
    peers.forEach(
        (nodeId, peer) -> {
          LinkHealth link = peer.linkHealth;
          if (link.shouldAvoidPeer()) {
            avoidedNodeIds.add(nodeId.intValue());
          }
          PeerBoot boot = peer.getLiveBoot();
          if (boot != null) {
            boot.isDistant = HealthView.isDistant(link.getRoundTripMillis(), shortestMillis);
          }
        });
    network.setAvoidedNodeIds(avoidedNodeIds);
  }

  private void checkLoops(long timerDelayNanos) {
    int loopIndex = watchdog.findStalledLoopIndex(timerDelayNanos);
    if (loopIndex != LoopWatchdog.NO_LOOP && !hasStalledLoop) {
      LOGGER.error("loopIndex={} is stalled; all links are down until it runs again", loopIndex);
      peers.keySet().forEach(this::handleDisconnect);
    }
    hasStalledLoop = loopIndex != LoopWatchdog.NO_LOOP;
  }

  private void tickPeer(int nodeId, PeerState peer) {
    peer.unneededTicks = peer.referenceCount > 0 ? 0 : peer.unneededTicks + 1;
    if (peer.unneededTicks > RETENTION_TICKS) {
      peers.remove(nodeId);
      loopLinks.forEach(links -> links.postRemoval(nodeId));
      return;
    }
    if (peer.countTick(timeoutTicks, network.pollBulkInput(nodeId))) {
      handleDisconnect(nodeId);
    }
    sendHeartbeat(nodeId, peer, /* isDeferrable= */ peer.getLiveBoot() != null);
  }

  private void publishChange(int nodeId, PeerState peer, boolean hasFailed) {
    PeerBoot boot = peer.getLiveBoot();
    if (Objects.equals(boot, peer.publishedBoot) && (!hasFailed || peer.isFailurePublished)) {
      return;
    }
    if (peer.publishedBoot != null || peer.isFailurePublished) {
      LOGGER.info("the link to nodeId={} is {}", nodeId, boot == null ? "down" : "up");
    }
    peer.publishedBoot = boot;
    peer.isFailurePublished = boot == null;
    loopLinks.forEach(links -> links.postChange(nodeId, boot));
  }

  private PeerState findOrCreatePeer(int nodeId) {
    return peers.computeIfAbsent(nodeId, _ -> new PeerState(StoreMark.NONE));
  }

  private void sendHeartbeat(int nodeId, PeerState peer, boolean isDeferrable) {
    var heartbeat =
        new Heartbeat(
            ++heartbeatSequence,
            loopCount,
            getLocalMark(),
            peer.getRecordedMark(),
            peer.getVerifiedMark(),
            peer.isHearing(),
            peer.referenceCount > 0,
            tickCount,
            peer.linkHealth.getReceivedTick(),
            healthMonitor.getReportedHealth(),
            healthMonitor.isCongested(peer.linkHealth),
            isDeferrable,
            healthMonitor.reportsDivergence(),
            tickCount < pausesEndTick);
    loop.getMessenger().send(Heartbeat.TOPIC, nodeId, 0, heartbeat);
  }
}
