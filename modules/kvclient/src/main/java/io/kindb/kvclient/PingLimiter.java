package io.kindb.kvclient;

import java.util.function.IntSupplier;

/**
 * Limits one event loop's pings. Delays cause pings, so without a limit they keep an overloaded
 * node, whether their sender or their recipient, from ever catching up. The interval between two
 * pings of one node grows with the number of peers, since each of them may be pinging it too.
 */
final class PingLimiter {
  /** Pings to one node that are this close together count as one. */
  private static final long COALESCING_MILLIS = 5;

  /** The intervals stop growing at this many peers, so that failover stays fast. */
  private static final int MAX_PEER_COUNT = 75;

  private static final long SLOW_INTERVAL_MILLIS_PER_PEER = 40;

  // A token bucket for all nodes together.
  private static final long MILLIS_PER_TOKEN = 5;
  private static final long BURST_MILLIS = 250;

  private final IntSupplier peerCount;
  private long nextTokenMillis = Long.MIN_VALUE;

  PingLimiter(IntSupplier peerCount) {
    this.peerCount = peerCount;
  }

  /** Returns the interval after an unanswered ping, and that for background requests. */
  long getSlowIntervalMillis() {
    return SLOW_INTERVAL_MILLIS_PER_PEER * getFastIntervalMillis();
  }

  /** Returns whether the node of {@code activity} may be pinged now, and counts the ping if so. */
  boolean tryStartPing(NodeActivity activity, long nowMillis) {
    if (activity.lastPingMillis >= nowMillis - COALESCING_MILLIS) {
      return true;
    }
    long intervalMillis =
        activity.lastResponseMillis >= activity.lastPingMillis
            ? getFastIntervalMillis()
            : getSlowIntervalMillis();
    if (activity.lastPingMillis > nowMillis - intervalMillis || nextTokenMillis > nowMillis) {
      return false;
    }
    activity.lastPingMillis = nowMillis;
    nextTokenMillis = Math.max(nextTokenMillis, nowMillis - BURST_MILLIS) + MILLIS_PER_TOKEN;
    return true;
  }

  private long getFastIntervalMillis() {
    return Math.min(MAX_PEER_COUNT, peerCount.getAsInt());
  }
}
