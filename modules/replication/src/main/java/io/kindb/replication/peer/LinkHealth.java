package io.kindb.replication.peer;

import io.kindb.replication.NodeHealth;

/** The recent quality of the link to one peer, counted in heartbeat intervals. */
final class LinkHealth {
  /** An echo is normally up to two ticks old, because each side waits for its next heartbeat. */
  private static final int LATE_ECHO_TICKS = 4;

  /** Of the last 32. One retransmission timeout of TCP makes fewer ticks late. */
  private static final int SLOW_LINK_LATE_TICKS = 3;

  /** Exceeds the difference between the times at which two nodes notice a third one's change. */
  private static final int SETTLING_TICKS = 15;

  private NodeHealth peerHealth = NodeHealth.INITIAL;
  private long receivedTick;
  private long echoedTick;
  private int lateTickBits;
  private boolean isUp;
  private int unchangedTicks;

  void handleHeartbeat(Heartbeat heartbeat) {
    peerHealth = heartbeat.health();
    receivedTick = heartbeat.tick();
    echoedTick = heartbeat.echoedTick();
  }

  void countTick(long tick, boolean isNowUp) {
    unchangedTicks = isNowUp == isUp ? Math.min(unchangedTicks + 1, SETTLING_TICKS) : 0;
    boolean isLate = isUp && isNowUp && tick - echoedTick >= LATE_ECHO_TICKS;
    lateTickBits = (lateTickBits << 1) | (isLate ? 1 : 0);
    isUp = isNowUp;
  }

  NodeHealth getPeerHealth() {
    return peerHealth;
  }

  /** Returns the tick that the next heartbeat to the peer echoes. */
  long getReceivedTick() {
    return receivedTick;
  }

  boolean isSlow() {
    return Integer.bitCount(lateTickBits) >= SLOW_LINK_LATE_TICKS;
  }

  boolean isSteadilyUp() {
    return isUp && unchangedTicks == SETTLING_TICKS;
  }

  boolean isSteadilyDown() {
    return !isUp && unchangedTicks == SETTLING_TICKS;
  }
}
