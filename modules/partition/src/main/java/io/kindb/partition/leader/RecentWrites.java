package io.kindb.partition.leader;

import io.kindb.partition.state.KeyMap;
import io.kindb.runtime.HybridClock;
import java.util.Iterator;
import java.util.Map;

/**
 * The rows that commits have recently written, or tried to, in one way, such as with a new primary
 * key. A statement that locks such a row after it has read it must know of that write.
 */
final class RecentWrites {
  private static final long RETENTION_MILLIS = 5_000;

  /** Covers the time from a vote to its commit. */
  private static final long COMMIT_DELAY_TICKS = 2_000_000L << HybridClock.LOGICAL_BITS;

  private record Write(long timestamp, long expiryMillis) {}

  /** In the order of expiry. */
  private final Map<byte[], Write> writesByKey = KeyMap.createMap();

  private long forgottenTimestamp;

  /** Nothing is known about the writes before {@code startTimestamp}. */
  RecentWrites(long startTimestamp) {
    forgottenTimestamp = startTimestamp;
  }

  void addKey(byte[] key, long timestamp, long nowMillis) {
    writesByKey.remove(key);
    writesByKey.put(key, new Write(timestamp, nowMillis + RETENTION_MILLIS));
  }

  /** Returns the timestamp of the last remembered write of {@code key}, or 0. */
  long getLastWrite(byte[] key) {
    Write write = writesByKey.get(key);
    return write == null ? 0 : write.timestamp;
  }

  /** Returns a timestamp that follows the commits of all forgotten writes. */
  long getForgottenTimestamp() {
    return forgottenTimestamp;
  }

  /** Returns a timestamp after which no write of {@code key} has committed. */
  long getLastPossibleCommit(byte[] key) {
    return writesByKey.containsKey(key) ? Long.MAX_VALUE : forgottenTimestamp;
  }

  void removeExpiredKeys(long nowMillis) {
    if (writesByKey.isEmpty()) {
      return;
    }
    for (Iterator<Write> writes = writesByKey.values().iterator(); writes.hasNext(); ) {
      Write write = writes.next();
      if (write.expiryMillis >= nowMillis) {
        break;
      }
      forgottenTimestamp = write.timestamp + COMMIT_DELAY_TICKS;
      writes.remove();
    }
  }
}
