package io.kindb.txn;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.IntFunction;

/**
 * Paces the background requests of one event loop.
 *
 * <p>Requests to one node share packets, so they queue by node, and the rate counts nodes.
 * Responses may wait for other work, so probes measure the network instead. The rate rises
 * additively while they are prompt, and falls multiplicatively. The measurements are in
 * journal/cascade-congestion.md.
 */
final class CongestionController {
  static final double MIN_NODES_PER_SECOND = 20;

  /** Overrides the rate, so that cascades meet their deadline (I11). */
  static final long MAX_QUEUE_DELAY_MILLIS = 8_000;

  /** The delay is divided by the requests per node, down to this. Few loops have such a backlog. */
  static final long MAX_DENSE_QUEUE_DELAY_MILLIS = 5_000;

  /** The tolerated excess of a probe's round trip over the shortest one. */
  static final long TARGET_EXCESS_MILLIS = 10;

  private static final double INITIAL_NODES_PER_SECOND = 60;
  private static final double MAX_NODES_PER_SECOND = 5_000;
  private static final double RATE_INCREMENT = 4;
  private static final double RATE_DECREASE_FACTOR = 0.7;
  private static final long PROBE_INTERVAL_MILLIS = 100;

  private final EventLoop loop;
  private final IntFunction<Promise<?>> probe;
  private final SequencedMap<Integer, List<Runnable>> queuesByNodeId = new LinkedHashMap<>();
  private double nodesPerSecond = INITIAL_NODES_PER_SECOND;

  /**
   * The rate that the largest recent backlog needs, to leave in {@link #MAX_QUEUE_DELAY_MILLIS}.
   */
  private double boostedNodesPerSecond;

  private long boostEndMillis = Long.MIN_VALUE;
  private double nextSendMillis = Double.NEGATIVE_INFINITY;
  private long nextProbeMillis = Long.MIN_VALUE;
  private long minRoundTripMillis = Long.MAX_VALUE;
  private int queuedSendCount;
  private boolean scheduled;

  CongestionController(EventLoop loop, IntFunction<Promise<?>> probe) {
    this.loop = loop;
    this.probe = probe;
  }

  /** Runs {@code send} together with the others that are queued for {@code nodeId}. */
  void submitSend(int nodeId, Runnable send) {
    queuesByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>(2)).add(send);
    long nowMillis = loop.getMonotonicMillis();
    queuedSendCount++;
    double requiredRate =
        Math.min(
            1_000.0 * queuedSendCount / MAX_QUEUE_DELAY_MILLIS,
            1_000.0 * queuesByNodeId.size() / MAX_DENSE_QUEUE_DELAY_MILLIS);
    if (requiredRate >= boostedNodesPerSecond || nowMillis >= boostEndMillis) {
      boostedNodesPerSecond = requiredRate;
      boostEndMillis = nowMillis + MAX_QUEUE_DELAY_MILLIS;
    }
    if (!scheduled) {
      scheduled = true;
      nextSendMillis = Math.max(nextSendMillis, (double) nowMillis);
      loop.executeAtEndOfTurn(this::runDueSends);
    }
  }

  private void runDueSends() {
    long nowMillis = loop.getMonotonicMillis();
    while (!queuesByNodeId.isEmpty() && nextSendMillis <= nowMillis) {
      nextSendMillis += 1_000 / Math.max(nodesPerSecond, boostedNodesPerSecond);
      Map.Entry<Integer, List<Runnable>> queue = queuesByNodeId.pollFirstEntry();
      // Without a backlog the rate limits nothing, so it is not adjusted.
      if (nowMillis >= nextProbeMillis && !queuesByNodeId.isEmpty()) {
        nextProbeMillis = nowMillis + PROBE_INTERVAL_MILLIS;
        probe
            .apply(queue.getKey())
            .onComplete(
                (_, failure) -> adjustRate(loop.getMonotonicMillis() - nowMillis, failure == null));
      }
      queuedSendCount -= queue.getValue().size();
      queue.getValue().forEach(Runnable::run);
    }
    scheduled = !queuesByNodeId.isEmpty();
    if (scheduled) {
      loop.schedule((long) Math.ceil(nextSendMillis - nowMillis), this::runDueSends);
    }
  }

  private void adjustRate(long roundTripMillis, boolean answered) {
    if (answered) {
      minRoundTripMillis = Math.min(minRoundTripMillis, roundTripMillis);
    }
    boolean delayed = !answered || roundTripMillis - minRoundTripMillis > TARGET_EXCESS_MILLIS;
    nodesPerSecond =
        Math.clamp(
            delayed ? nodesPerSecond * RATE_DECREASE_FACTOR : nodesPerSecond + RATE_INCREMENT,
            MIN_NODES_PER_SECOND,
            MAX_NODES_PER_SECOND);
  }
}
