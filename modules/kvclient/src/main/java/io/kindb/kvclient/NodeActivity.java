package io.kindb.kvclient;

/** When one event loop last heard from a node, whichever partition answered. */
final class NodeActivity {
  private static final int RESIGNATION_LOSS_COUNT = 3;

  long lastResponseMillis = Long.MIN_VALUE;
  long nextPingMillis = Long.MIN_VALUE;

  /** The last answer to a read by key that came too late for a batch. */
  long lastLateAnswerMillis = Long.MIN_VALUE;

  /** Counts the late answers to clients' reads and commits. */
  long lateAnswerCount;

  /** The last ping that the {@link PingLimiter} has counted. */
  long lastPingMillis = Long.MIN_VALUE;

  /** Set by the first route that times the node out, so that the others need not wait as well. */
  boolean silent;

  /** The leaderships that the node has lost since it was last seen to have any. */
  private int lossCount;

  /**
   * Returns whether the node may have given up all leaderships, because it is degraded or down.
   * Routes then ask another replica for the leader.
   */
  boolean mayHaveResigned() {
    return lossCount >= RESIGNATION_LOSS_COUNT;
  }

  /** A node that names its successor may only be returning a few leaderships. */
  void recordLostLeadership(boolean namesSuccessor) {
    lossCount = namesSuccessor ? lossCount + 1 : RESIGNATION_LOSS_COUNT;
  }

  void recordLeadership() {
    lossCount = 0;
  }

  void recordResponse(long nowMillis) {
    lastResponseMillis = nowMillis;
    silent = false;
  }
}
