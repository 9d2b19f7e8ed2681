package io.kindb.partition.leader;

import io.kindb.partition.protocol.RowMove;
import io.kindb.partition.state.KeyMap;
import io.kindb.partition.state.LastExclusiveWrites;
import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows that commits have recently written in one way, such as with a new primary key. A
 * statement that locks such a row after it has read it must know of that write.
 */
public final class RecentWrites {
  private static final long RETENTION_MILLIS = 5_000;

  /** This many writes outlast their retention. */
  private static final int MIN_WRITE_COUNT = 32;

  private record Write(int bucket, @Nullable RowMove move, long timestamp, long expiryMillis) {}

  /** In the order of expiry. */
  private final Map<byte[], Write> writesByKey = KeyMap.createMap();

  private final Int2LongMap forgottenTimestampsByBucket = new Int2LongArrayMap();

  /**
   * Records that any row in the tables of {@code bucket} may have been written until {@code
   * timestamp}.
   */
  void forgetWrites(int bucket, long timestamp) {
    forgottenTimestampsByBucket.put(
        bucket, Math.max(timestamp, forgottenTimestampsByBucket.get(bucket)));
  }

  void addKey(byte[] key, @Nullable RowMove move, long timestamp, long nowMillis) {
    writesByKey.remove(key);
    writesByKey.put(
        key,
        new Write(
            LastExclusiveWrites.computeBucket(key), move, timestamp, nowMillis + RETENTION_MILLIS));
  }

  /** Returns the timestamp of the last remembered write of {@code key}, or 0. */
  public long getLastWrite(byte[] key) {
    Write write = writesByKey.get(key);
    return write == null ? 0 : write.timestamp;
  }

  /** Returns the new primary key that the last remembered write of {@code key} set, or null. */
  public @Nullable RowMove findLastMove(byte[] key) {
    Write write = writesByKey.get(key);
    return write == null ? null : write.move;
  }

  /** Returns a timestamp after which no write of {@code key} has committed. */
  public long getLastPossibleCommit(byte[] key) {
    Write write = writesByKey.get(key);
    return write != null
        ? write.timestamp
        : forgottenTimestampsByBucket.get(LastExclusiveWrites.computeBucket(key));
  }

  public void removeExpiredKeys(long nowMillis) {
    if (writesByKey.size() <= MIN_WRITE_COUNT) {
      return;
    }
    for (Iterator<Write> writes = writesByKey.values().iterator(); writes.hasNext(); ) {
      Write write = writes.next();
      if (write.expiryMillis >= nowMillis || writesByKey.size() == MIN_WRITE_COUNT) {
        break;
      }
      forgetWrites(write.bucket, write.timestamp);
      writes.remove();
    }
  }
}
