package io.kindb.partition.leader;

import io.kindb.partition.state.KeyMap;
import io.kindb.runtime.HybridClock;
import java.util.Iterator;
import java.util.Map;

/**
 * The rows whose primary key or UNIQUE keys a commit has recently tried to update. If such a row is
 * absent, a transaction that waited for it must look for it again, whereas it skips a deleted one.
 */
final class MovedKeys {
  private static final long RETENTION_MILLIS = 5_000;

  /** Covers the time from a vote to its commit. */
  private static final long COMMIT_DELAY_TICKS = 2_000_000L << HybridClock.LOGICAL_BITS;

  private record Move(long timestamp, long expiryMillis) {}

  /** In the order of expiry. */
  private final Map<byte[], Move> movesByKey = KeyMap.createMap();

  private long forgottenTimestamp;

  /** Nothing is known about the updates before {@code startTimestamp}. */
  MovedKeys(long startTimestamp) {
    forgottenTimestamp = startTimestamp;
  }

  void addKey(byte[] key, long timestamp, long nowMillis) {
    movesByKey.remove(key);
    movesByKey.put(key, new Move(timestamp, nowMillis + RETENTION_MILLIS));
  }

  /** Returns a timestamp after which the row {@code key} has not been moved. */
  long getLastPossibleMove(byte[] key) {
    return movesByKey.containsKey(key) ? Long.MAX_VALUE : forgottenTimestamp;
  }

  void removeExpiredKeys(long nowMillis) {
    if (movesByKey.isEmpty()) {
      return;
    }
    for (Iterator<Move> moves = movesByKey.values().iterator(); moves.hasNext(); ) {
      Move move = moves.next();
      if (move.expiryMillis >= nowMillis) {
        break;
      }
      forgottenTimestamp = move.timestamp + COMMIT_DELAY_TICKS;
      moves.remove();
    }
  }
}
