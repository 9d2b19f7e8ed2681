package io.kindb.txn;

import io.kindb.runtime.EventLoop;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The rows on which this event loop's transactions have recently met other writers. */
public final class ContendedKeys {
  private static final int MAX_KEY_COUNT = 4_096;
  private static final long RETENTION_MILLIS = 10_000;

  private final EventLoop loop;

  /** In the order of expiry. */
  private final SequencedMap<ByteBuffer, Long> expiryMillisByKey = new LinkedHashMap<>();

  public ContendedKeys(EventLoop loop) {
    this.loop = loop;
  }

  public void recordConflict(byte[] key) {
    expiryMillisByKey.putLast(ByteBuffer.wrap(key), loop.getMonotonicMillis() + RETENTION_MILLIS);
    if (expiryMillisByKey.size() > MAX_KEY_COUNT) {
      expiryMillisByKey.pollFirstEntry();
    }
  }

  public boolean isContended(byte[] key) {
    while (!expiryMillisByKey.isEmpty()
        && expiryMillisByKey.firstEntry().getValue() < loop.getMonotonicMillis()) {
      expiryMillisByKey.pollFirstEntry();
    }
    return !expiryMillisByKey.isEmpty() && expiryMillisByKey.containsKey(ByteBuffer.wrap(key));
  }
}
