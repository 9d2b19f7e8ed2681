package io.kindb.kvclient;

/** When one event loop last heard from a node, whichever partition answered. */
final class NodeActivity {
  long lastResponseMillis = Long.MIN_VALUE;
  long nextPingMillis = Long.MIN_VALUE;

  /** The last ping that the {@link PingLimiter} has counted. */
  long lastPingMillis = Long.MIN_VALUE;

  /** Set by the first route that times the node out, so that the others need not wait as well. */
  boolean silent;

  /**
   * Set when the node has lost one leadership, until it is seen to have any. It may have given up
   * all because it is degraded, so routes ask another replica for the leader.
   */
  boolean mayHaveResigned;

  void recordResponse(long nowMillis) {
    lastResponseMillis = nowMillis;
    silent = false;
  }
}
