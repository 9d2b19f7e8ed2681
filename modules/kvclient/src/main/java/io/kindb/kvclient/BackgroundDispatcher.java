package io.kindb.kvclient;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.WorkPriority;
import io.kindb.runtime.WorkQueue;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.function.Supplier;

/**
 * The flow control of one event loop's background requests of one class. One {@link DelayWindow}
 * covers all peers. So a cluster's traffic grows with its node count, not with the square of it,
 * and yet the only sender of a cascade can keep every node busy.
 *
 * <p>Each peer has a queue, earliest deadline first. Peers alternate, and each receives a
 * <i>burst</i> of requests, which share their frames. If that empties its queue, its next burst
 * waits until half of this one is answered. A request is built when it leaves its queue, so batches
 * and bursts grow meanwhile.
 *
 * <p>Peers whose last burst has stalled get one burst at a time among them, outside the window, so
 * they block no other. The measurements are in journal/design/background-window.md.
 */
final class BackgroundDispatcher {
  /** An older burst is waiting for a lock or a dead node, and counts as answered. */
  static final long STALL_MILLIS = 500;

  /** The cost of a request's messages and log entry. */
  private static final int REQUEST_COST = 16;

  /** The cost of a burst's frames, and of those that replicate it. */
  private static final int BURST_COST = 256;

  /** A burst is full when its requests have this cost, or that of half the window. */
  private static final int MAX_BURST_COST = 2_048;

  /** This delay is always acceptable while the loop serves no client. */
  private static final double IDLE_DELAY_NANOS = 40e6;

  /** The target delay grows with the square of a job's age, and has doubled at this age. */
  private static final double TARGET_DOUBLING_MILLIS = 4_000;

  private static final class Peer {
    final WorkQueue<Supplier<BackgroundRequest>> queue = new WorkQueue<>();

    /** Whether the peer waits for a burst, or for the first half of its responses. */
    boolean isBusy;

    boolean isStalled;
  }

  private final EventLoop loop;
  private final WindowSettings settings;
  private final Int2ObjectMap<Peer> peersByNodeId = new Int2ObjectOpenHashMap<>();
  private final ArrayDeque<Peer> waitingPeers = new ArrayDeque<>();
  private final ArrayDeque<Peer> stalledPeers = new ArrayDeque<>();
  private DelayWindow window;
  private int windowBurstCount;
  private boolean hasStalledPeerBurst;
  private long lastResponseMillis;
  private boolean dispatchScheduled;

  BackgroundDispatcher(EventLoop loop, WindowSettings settings) {
    this.loop = loop;
    this.settings = settings;
    window = new DelayWindow(settings.minLimit());
  }

  /** Calls {@code sender} when the window has room, after the call has returned. */
  void submitRequest(int nodeId, WorkPriority priority, Supplier<BackgroundRequest> sender) {
    Peer peer = peersByNodeId.computeIfAbsent(nodeId, _ -> new Peer());
    peer.queue.addTask(priority, sender);
    if (!peer.isBusy) {
      peer.isBusy = true;
      resumePeer(peer);
    }
  }

  private void resumePeer(Peer peer) {
    if (peer.queue.isEmpty()) {
      peer.isBusy = false;
    } else {
      waitingPeers.add(peer);
      scheduleDispatch();
    }
  }

  private void scheduleDispatch() {
    if (!dispatchScheduled && !(waitingPeers.isEmpty() && stalledPeers.isEmpty())) {
      dispatchScheduled = true;
      loop.executeAtEndOfIteration(this::dispatchBursts);
    }
  }

  private void dispatchBursts() {
    dispatchScheduled = false;
    if (windowBurstCount == 0 && loop.getMonotonicMillis() - lastResponseMillis > STALL_MILLIS) {
      window = new DelayWindow(settings.minLimit()); // The old measurements describe another load.
    }
    while (!waitingPeers.isEmpty()
        && window.hasCapacity()
        && windowBurstCount < settings.maxBurstCount()) {
      Peer peer = waitingPeers.remove();
      if (peer.isStalled) {
        stalledPeers.add(peer);
      } else {
        windowBurstCount++;
        new Burst(peer, /* isInWindow= */ true)
            .sendRequests(Math.min(window.getLimit() / 2, MAX_BURST_COST));
      }
    }
    if (!stalledPeers.isEmpty() && !hasStalledPeerBurst) {
      hasStalledPeerBurst = true;
      new Burst(stalledPeers.remove(), /* isInWindow= */ false).sendRequests(MAX_BURST_COST);
    }
  }

  private long computeTargetNanos(WorkPriority priority) {
    double age =
        Math.max(0, loop.getMonotonicMillis() - priority.startMillis()) / TARGET_DOUBLING_MILLIS;
    return (long) (1e6 * settings.targetDelayMillis() * (1 + age * age));
  }

  /** Requests that leave for one peer together. */
  private final class Burst {
    private final Peer peer;
    private final boolean isInWindow;
    private final long startNanos = loop.getMonotonicNanos();
    private final EventLoop.Timer stallTimer = loop.schedule(STALL_MILLIS, this::handleStall);
    private long targetNanos;
    private int totalCost = BURST_COST;
    private int unansweredCost;
    private boolean hasResumedPeer;

    Burst(Peer peer, boolean isInWindow) {
      this.peer = peer;
      this.isInWindow = isInWindow;
    }

    void sendRequests(double maxCost) {
      var requests = new ArrayList<BackgroundRequest>();
      do {
        WorkQueue.Entry<Supplier<BackgroundRequest>> entry = peer.queue.removeFirst();
        targetNanos = Math.max(targetNanos, computeTargetNanos(entry.priority()));
        requests.add(entry.task().get());
        totalCost += REQUEST_COST + requests.getLast().cost();
      } while (!peer.queue.isEmpty() && totalCost - BURST_COST < maxCost);
      unansweredCost = totalCost;
      if (isInWindow) {
        window.addRequest(totalCost);
      }
      if (!peer.queue.isEmpty()) {
        hasResumedPeer = true;
        resumePeer(peer);
      }
      int overheadCost = BURST_COST + REQUEST_COST;
      for (BackgroundRequest request : requests) {
        int cost = overheadCost + request.cost();
        overheadCost = REQUEST_COST;
        request.response().onComplete((_, _) -> handleResponse(cost));
      }
    }

    private void handleResponse(int cost) {
      if (unansweredCost > 0) {
        peer.isStalled = false;
        releaseCost(cost);
      }
    }

    private void handleStall() {
      peer.isStalled = unansweredCost == totalCost;
      releaseCost(unansweredCost);
    }

    private void releaseCost(int cost) {
      unansweredCost -= cost;
      if (isInWindow) {
        long nowNanos = loop.getMonotonicNanos();
        double allowedNanos =
            Math.max(
                window.computeAllowedDelayNanos(targetNanos, settings.baseDelayFactor()),
                loop.getScheduler().isServingClients() ? 0 : IDLE_DELAY_NANOS);
        window.finishRequest(cost, nowNanos - startNanos, allowedNanos, nowNanos);
        lastResponseMillis = loop.getMonotonicMillis();
      }
      if (!hasResumedPeer && 2 * unansweredCost <= totalCost) {
        hasResumedPeer = true;
        resumePeer(peer);
      }
      if (unansweredCost == 0) {
        stallTimer.cancel();
        if (isInWindow) {
          windowBurstCount--;
        } else {
          hasStalledPeerBurst = false;
        }
      }
      scheduleDispatch();
    }
  }
}
