package io.kindb.replication.peer;

import io.kindb.replication.NodeHealth;

/** The recent quality of the link to one peer, counted in heartbeat intervals. */
final class LinkHealth {
  /** An echo is normally up to two ticks old, because each side waits for its next heartbeat. */
  private static final int LATE_ECHO_TICKS = 3;

  /** With a longer round trip, a timely echo can be one tick older. */
  private static final int MAX_SHORT_ROUND_TRIP_MILLIS = 20;

  /** Of the last 32. One retransmission timeout of TCP makes fewer ticks late. */
  private static final int SLOW_LINK_LATE_TICKS = 3;

  /** Exceeds the difference between the times at which two nodes notice a third one's change. */
  private static final int SETTLING_TICKS = 15;

  /** Selects the ticks during which a stall or a late echo can still delay other echoes. */
  static final int RECENT_TICKS_MASK = 0b11111;

  static final int UNKNOWN_ROUND_TRIP = -1;

  private NodeHealth peerHealth = NodeHealth.INITIAL;
  private long receivedTick;
  private long echoedTick;
  private long currentTick;
  private int lateTickBits;

  /** The late ticks that congestion of neither end explains. */
  private int unexplainedTickBits;

  /** The late ticks that a later heartbeat of the peer may still explain. */
  private int pendingTickBits;

  private boolean isUp;
  private boolean hasFailed;
  private int unchangedTicks;
  private int roundTripMillis = UNKNOWN_ROUND_TRIP;

  void handleHeartbeat(Heartbeat heartbeat) {
    peerHealth = heartbeat.health();
    receivedTick = heartbeat.tick();
    echoedTick = heartbeat.echoedTick();
    if (heartbeat.isCongested()) {
      pendingTickBits = 0;
      return;
    }
    // The heartbeat may predate the ticks after its echo, so it cannot rule out congestion in them.
    int unechoedTickCount = Math.clamp(currentTick - echoedTick, 0, Integer.SIZE - 1);
    int echoedTickBits = pendingTickBits & (-1 << unechoedTickCount);
    unexplainedTickBits |= echoedTickBits;
    pendingTickBits &= ~echoedTickBits;
  }

  void countTick(long tick, boolean isNowUp, boolean hasLocalStall) {
    currentTick = tick;
    unchangedTicks = isNowUp == isUp ? Math.min(unchangedTicks + 1, SETTLING_TICKS) : 0;
    int lateEchoTicks = LATE_ECHO_TICKS + (roundTripMillis > MAX_SHORT_ROUND_TRIP_MILLIS ? 1 : 0);
    boolean isLate = isUp && isNowUp && tick - echoedTick >= lateEchoTicks;
    lateTickBits = (lateTickBits << 1) | (isLate ? 1 : 0);
    pendingTickBits = isNowUp ? (pendingTickBits << 1) | (isLate && !hasLocalStall ? 1 : 0) : 0;
    unexplainedTickBits <<= 1;
    hasFailed |= isUp && !isNowUp;
    isUp = isNowUp;
  }

  /** Ignores small changes, so that a round trip near a threshold does not keep moving leaders. */
  void recordRoundTrip(int measuredMillis) {
    if (roundTripMillis == UNKNOWN_ROUND_TRIP
        || Math.abs(measuredMillis - roundTripMillis) > 1 + roundTripMillis / 4) {
      roundTripMillis = measuredMillis;
    }
  }

  int getRoundTripMillis() {
    return roundTripMillis;
  }

  /**
   * Returns whether work that another peer can do should go there. A repaired link has a backlog.
   */
  boolean shouldAvoidPeer() {
    return (hasFailed && !isSteadilyUp()) || peerHealth.isDegraded() || peerHealth.isCatchingUp();
  }

  NodeHealth getPeerHealth() {
    return peerHealth;
  }

  /** Returns the tick that the next heartbeat to the peer echoes. */
  long getReceivedTick() {
    return receivedTick;
  }

  boolean hasUnexplainedDelay() {
    return unexplainedTickBits != 0;
  }

  boolean isSlow() {
    return Integer.bitCount(unexplainedTickBits) >= SLOW_LINK_LATE_TICKS;
  }

  boolean isRecentlyLate() {
    return (lateTickBits & RECENT_TICKS_MASK) != 0;
  }

  boolean isSteadilyUp() {
    return isUp && unchangedTicks == SETTLING_TICKS;
  }

  boolean isSteadilyDown() {
    return !isUp && unchangedTicks == SETTLING_TICKS;
  }
}
