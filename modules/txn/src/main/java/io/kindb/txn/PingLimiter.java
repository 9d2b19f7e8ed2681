package io.kindb.txn;

/**
 * Limits one event loop's pings in a large cluster. Delays cause pings, so without a limit they
 * keep an overloaded node, whether their sender or their recipient, from ever catching up.
 */
final class PingLimiter {
  /** Pings to one node that are this close together count as one. */
  private static final long COALESCING_MILLIS = 5;

  private static final long ANSWERED_INTERVAL_MILLIS = 100;
  private static final long UNANSWERED_INTERVAL_MILLIS = 3_000;

  // A token bucket for all nodes together.
  private static final long MILLIS_PER_TOKEN = 5;
  private static final long BURST_MILLIS = 250;

  private final ClusterView cluster;
  private long nextTokenMillis = Long.MIN_VALUE;

  PingLimiter(ClusterView cluster) {
    this.cluster = cluster;
  }

  /** Returns whether the node of {@code activity} may be pinged now, and counts the ping if so. */
  boolean tryStartPing(NodeActivity activity, long nowMillis) {
    if (!cluster.isLarge() || activity.lastPingMillis >= nowMillis - COALESCING_MILLIS) {
      return true;
    }
    long intervalMillis =
        activity.lastResponseMillis >= activity.lastPingMillis
            ? ANSWERED_INTERVAL_MILLIS
            : UNANSWERED_INTERVAL_MILLIS;
    if (activity.lastPingMillis > nowMillis - intervalMillis || nextTokenMillis > nowMillis) {
      return false;
    }
    activity.lastPingMillis = nowMillis;
    nextTokenMillis = Math.max(nextTokenMillis, nowMillis - BURST_MILLIS) + MILLIS_PER_TOKEN;
    return true;
  }
}
