package io.kindb.partition.leader;

import io.kindb.partition.state.KeyMap;
import java.util.Iterator;
import java.util.Map;

/**
 * The rows whose primary key or UNIQUE keys a commit has recently tried to update. If such a row is
 * absent, a transaction that waited for it must look for it again, whereas it skips a deleted one.
 */
final class MovedKeys {
  /** Longer than a statement can read at one snapshot without a pin. */
  private static final long RETENTION_MILLIS = 5_000;

  /** In the order of expiry. */
  private final Map<byte[], Long> expiryMillisByKey = KeyMap.createMap();

  void addKey(byte[] key, long nowMillis) {
    expiryMillisByKey.remove(key);
    expiryMillisByKey.put(key, nowMillis + RETENTION_MILLIS);
  }

  boolean contains(byte[] key) {
    return expiryMillisByKey.containsKey(key);
  }

  void removeExpiredKeys(long nowMillis) {
    if (!expiryMillisByKey.isEmpty()) {
      Iterator<Long> expiries = expiryMillisByKey.values().iterator();
      while (expiries.hasNext() && expiries.next() < nowMillis) {
        expiries.remove();
      }
    }
  }
}
