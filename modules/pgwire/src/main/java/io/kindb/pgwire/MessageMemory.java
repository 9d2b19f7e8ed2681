package io.kindb.pgwire;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory for the large messages that a server's connections are receiving or executing. A
 * message of any permitted size is admitted if it is the only one. Thread-safe.
 */
final class MessageMemory {
  /** A parsed and planned query is many times larger than its text. */
  private static final int QUERY_EXPANSION = 16;

  private static final int DATA_EXPANSION = 2;
  private static final long MIN_RESERVATION_BYTES = 512 << 10;

  private final long capacityBytes;
  private final AtomicLong freeBytes;

  MessageMemory(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    freeBytes = new AtomicLong(capacityBytes);
  }

  /** Returns what a message must reserve, which is 0 if it is small. */
  long computeReservationBytes(char messageType, int length) {
    long byteCount =
        (long) length
            * (messageType == 'Q' || messageType == 'P' ? QUERY_EXPANSION : DATA_EXPANSION);
    return byteCount < MIN_RESERVATION_BYTES ? 0 : Math.min(byteCount, capacityBytes);
  }

  boolean tryReserve(long byteCount) {
    return freeBytes.getAndUpdate(free -> free >= byteCount ? free - byteCount : free) >= byteCount;
  }

  void release(long byteCount) {
    freeBytes.addAndGet(byteCount);
  }
}
