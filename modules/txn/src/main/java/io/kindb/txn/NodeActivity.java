package io.kindb.txn;

/** When one event loop last heard from a node, whichever partition answered. */
final class NodeActivity {
  /** Pings this soon after the first unanswered one are not repetitions of it. */
  private static final long PING_BURST_MILLIS = 20;

  private static final long UNANSWERED_PING_TIMEOUT_MILLIS = 3_000;

  private boolean awaitingPingResponse;
  private long firstUnansweredPingMillis;

  long lastResponseMillis = Long.MIN_VALUE;
  long nextPingMillis = Long.MIN_VALUE;

  /** Set by the first route that times the node out, so that the others need not wait as well. */
  boolean silent;

  void recordResponse(long nowMillis) {
    lastResponseMillis = nowMillis;
    silent = false;
    awaitingPingResponse = false;
  }

  /**
   * Returns whether a large cluster allows a ping now, and records it if so. Without a limit, the
   * pings of all other nodes would keep an overloaded node from ever catching up.
   */
  boolean tryStartPing(long nowMillis) {
    if (!awaitingPingResponse
        || nowMillis - firstUnansweredPingMillis >= UNANSWERED_PING_TIMEOUT_MILLIS) {
      awaitingPingResponse = true;
      firstUnansweredPingMillis = nowMillis;
    }
    return nowMillis - firstUnansweredPingMillis <= PING_BURST_MILLIS;
  }
}
