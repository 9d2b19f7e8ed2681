package io.kindb.kvclient;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.WorkPriority;
import io.kindb.runtime.WorkQueue;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * The flow control of one event loop's background requests of one class. Each peer has a queue,
 * earliest deadline first, and a {@link DelayWindow}. Only a few peers have requests in flight at a
 * time, so a cluster's total grows with its node count, not with the square of it.
 *
 * <p>A request is built when it leaves its queue, so batches grow while the window is closed. The
 * measurements are in journal/background-scheduler.md.
 */
final class PeerWindows {
  /** The loop's own node does not count. */
  static final int MAX_ACTIVE_PEER_COUNT = 2;

  /** An older request is waiting for a lock or a dead node, and leaves its window. */
  static final long STALL_MILLIS = 500;

  /** The cost of a request's messages and log entry. */
  private static final int REQUEST_COST = 16;

  /** The target delay is this much longer while the loop serves no client. */
  private static final long IDLE_DELAY_MILLIS = 100;

  /** The target delay grows with the square of a job's age, and has doubled at this age. */
  private static final double TARGET_DOUBLING_MILLIS = 4_000;

  private enum State {
    IDLE,
    /** In {@code waitingPeers}. */
    WAITING,
    /** Has requests in flight. */
    ACTIVE,
    PAUSED
  }

  private static final class Peer {
    final WorkQueue<Supplier<BackgroundRequest>> queue = new WorkQueue<>();
    final boolean local;
    DelayWindow window = new DelayWindow();
    State state = State.IDLE;
    int inFlightCount;
    long idleSinceMillis;

    Peer(boolean local) {
      this.local = local;
    }
  }

  private final EventLoop loop;
  private final IntSupplier localNodeId;
  private final long targetDelayMillis;

  private final Int2ObjectMap<Peer> peersByNodeId = new Int2ObjectOpenHashMap<>();
  private final ArrayDeque<Peer> waitingPeers = new ArrayDeque<>();
  private final ArrayDeque<Peer> activePeers = new ArrayDeque<>();
  private boolean dispatchScheduled;

  PeerWindows(EventLoop loop, IntSupplier localNodeId, long targetDelayMillis) {
    this.localNodeId = localNodeId;
    this.loop = loop;
    this.targetDelayMillis = targetDelayMillis;
  }

  /**
   * Calls {@code sender} when the window of {@code nodeId} has room, after the call has returned.
   */
  void submitRequest(int nodeId, WorkPriority priority, Supplier<BackgroundRequest> sender) {
    Peer peer =
        peersByNodeId.computeIfAbsent(nodeId, _ -> new Peer(nodeId == localNodeId.getAsInt()));
    peer.queue.addTask(priority, sender);
    if (peer.state == State.IDLE) {
      if (loop.getMonotonicMillis() - peer.idleSinceMillis > STALL_MILLIS) {
        peer.window = new DelayWindow(); // The old measurements describe another load.
      }
      resumePeer(peer);
    }
    scheduleDispatch();
  }

  private void resumePeer(Peer peer) {
    if (peer.queue.isEmpty()) {
      peer.state = State.IDLE;
      peer.idleSinceMillis = loop.getMonotonicMillis();
    } else {
      peer.state = State.WAITING;
      if (peer.local) {
        waitingPeers.addFirst(peer);
      } else {
        waitingPeers.add(peer);
      }
      scheduleDispatch();
    }
  }

  private void scheduleDispatch() {
    if (!dispatchScheduled) {
      dispatchScheduled = true;
      loop.executeAtEndOfTurn(this::dispatchRequests);
    }
  }

  /** While peers wait, an active one gets no more requests, so that it makes room. */
  private void dispatchRequests() {
    dispatchScheduled = false;
    activePeers.removeIf(this::deactivateIfDrained);
    while (!waitingPeers.isEmpty()
        && (waitingPeers.getFirst().local || countActiveRemotePeers() < MAX_ACTIVE_PEER_COUNT)) {
      Peer peer = waitingPeers.remove();
      peer.state = State.ACTIVE;
      activePeers.add(peer);
      fillWindow(peer);
    }
    if (waitingPeers.isEmpty()) {
      activePeers.forEach(this::fillWindow);
    }
  }

  private long countActiveRemotePeers() {
    return activePeers.stream().filter(peer -> !peer.local).count();
  }

  private boolean deactivateIfDrained(Peer peer) {
    if (peer.inFlightCount > 0) {
      return false;
    }
    if (peer.window.needsPause()) {
      peer.state = State.PAUSED;
      loop.schedule(Math.min(STALL_MILLIS, peer.window.takePauseMillis()), () -> resumePeer(peer));
    } else {
      resumePeer(peer);
    }
    return true;
  }

  private void fillWindow(Peer peer) {
    while (!peer.queue.isEmpty() && peer.window.hasCapacity() && !peer.window.needsPause()) {

      WorkQueue.Entry<Supplier<BackgroundRequest>> entry = peer.queue.removeFirst();
      new Flight(peer, entry.priority(), entry.task().get()).start();
    }
  }

  private long computeTargetNanos(WorkPriority priority) {
    double age =
        Math.max(0, loop.getMonotonicMillis() - priority.startMillis()) / TARGET_DOUBLING_MILLIS;
    long idleMillis = loop.getScheduler().isServingClients() ? 0 : IDLE_DELAY_MILLIS;
    return (long) (1e6 * (targetDelayMillis * (1 + age * age) + idleMillis));
  }

  /** A request that occupies a window, until it is answered or stalls. */
  private final class Flight {
    private final Peer peer;
    private final WorkPriority priority;
    private final BackgroundRequest request;
    private final long startNanos = loop.getMonotonicNanos();
    private boolean finished;

    Flight(Peer peer, WorkPriority priority, BackgroundRequest request) {
      this.peer = peer;
      this.priority = priority;
      this.request = request;
    }

    void start() {
      peer.inFlightCount++;
      peer.window.addRequest(request.cost() + REQUEST_COST);
      EventLoop.Timer stallTimer = loop.schedule(STALL_MILLIS, this::finish);
      request
          .response()
          .onComplete(
              (_, _) -> {
                stallTimer.cancel();
                finish();
              });
    }

    private void finish() {
      if (!finished) {
        finished = true;
        long nowNanos = loop.getMonotonicNanos();
        peer.inFlightCount--;
        peer.window.finishRequest(
            request.cost() + REQUEST_COST,
            nowNanos - startNanos,
            computeTargetNanos(priority),
            nowNanos);
        scheduleDispatch();
      }
    }
  }
}
