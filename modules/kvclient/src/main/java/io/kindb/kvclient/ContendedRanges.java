package io.kindb.kvclient;

import io.kindb.runtime.EventLoop;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;

/**
 * The ranges whose recent scans on one event loop have needed a barrier. A statement that begins
 * with such a scan takes its barrier at once, instead of an attempt that would probably restart.
 */
public final class ContendedRanges {
  private static final int MAX_RANGE_COUNT = 1_024;
  private static final long RETENTION_MILLIS = 2_000;

  /** A range is forgotten after this many successive barriers that have met no commit. */
  private static final int MAX_IDLE_BARRIER_COUNT = 4;

  private record Entry(long barrierTimestamp, int idleBarrierCount, long expiryMillis) {}

  private final EventLoop loop;

  /** In the order of their expiry. */
  private final LinkedHashMap<ByteBuffer, Entry> entriesByStartKey = new LinkedHashMap<>();

  ContendedRanges(EventLoop loop) {
    this.loop = loop;
  }

  public boolean containsRange(byte[] startKey) {
    while (!entriesByStartKey.isEmpty()
        && entriesByStartKey.firstEntry().getValue().expiryMillis <= loop.getMonotonicMillis()) {
      entriesByStartKey.pollFirstEntry();
    }
    return !entriesByStartKey.isEmpty() && entriesByStartKey.containsKey(ByteBuffer.wrap(startKey));
  }

  /** The statements that share a barrier each record it. */
  public void recordBarrier(byte[] startKey, long barrierTimestamp, boolean isContended) {
    ByteBuffer key = ByteBuffer.wrap(startKey);
    Entry previous = entriesByStartKey.remove(key);
    int idleCount = 0;
    if (!isContended) {
      idleCount =
          previous == null
              ? MAX_IDLE_BARRIER_COUNT
              : previous.idleBarrierCount + (previous.barrierTimestamp == barrierTimestamp ? 0 : 1);
    }
    if (idleCount < MAX_IDLE_BARRIER_COUNT && entriesByStartKey.size() < MAX_RANGE_COUNT) {
      entriesByStartKey.put(
          key,
          new Entry(barrierTimestamp, idleCount, loop.getMonotonicMillis() + RETENTION_MILLIS));
    }
  }
}
