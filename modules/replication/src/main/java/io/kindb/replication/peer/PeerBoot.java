package io.kindb.replication.peer;

import java.util.concurrent.atomic.AtomicLong;

/**
 * One process of a peer. Thread-safe: every loop reports here what it receives from that process.
 */
final class PeerBoot {
  final long bootId;
  final int loopCount;

  /** Whether the round trip to it is much longer than that to the nearest peer. */
  volatile boolean isDistant;

  private final AtomicLong walPosition;
  private volatile boolean hasReceived;

  PeerBoot(StoreMark mark, int loopCount) {
    this.bootId = mark.bootId();
    this.loopCount = loopCount;
    this.walPosition = new AtomicLong(mark.walPosition());
  }

  void recordMessage(long senderWalPosition) {
    if (senderWalPosition > walPosition.get()) {
      walPosition.accumulateAndGet(senderWalPosition, Math::max);
    }
    if (!hasReceived) {
      hasReceived = true;
    }
  }

  /** Returns whether a message has arrived since the previous call. */
  boolean pollReceived() {
    boolean wasReceived = hasReceived;
    if (wasReceived) {
      hasReceived = false;
    }
    return wasReceived;
  }

  StoreMark getMark() {
    return new StoreMark(bootId, walPosition.get());
  }
}
