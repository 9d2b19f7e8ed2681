package io.kindb.catalog;

import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/**
 * Makes equal large arrays one object. A starting node decodes its catalog from several files, each
 * with several versions. Thread-safe.
 */
final class SharedArrays {
  private static final int MIN_SHARED_BYTES = 64 << 10;
  private static final Map<Long, WeakReference<byte[]>> ARRAYS_BY_HASH = new TreeMap<>();

  private SharedArrays() {}

  /** Returns an array equal to {@code bytes}. Neither may be modified afterwards. */
  static byte[] internArray(byte[] bytes) {
    if (bytes.length < MIN_SHARED_BYTES) {
      return bytes;
    }
    long hash = Hashing.xxh3_64().hashBytesToLong(bytes);
    synchronized (ARRAYS_BY_HASH) {
      WeakReference<byte[]> reference = ARRAYS_BY_HASH.get(hash);
      byte[] shared = reference == null ? null : reference.get();
      if (shared != null && Arrays.equals(shared, bytes)) {
        return shared;
      }
      ARRAYS_BY_HASH.values().removeIf(other -> other.refersTo(null));
      ARRAYS_BY_HASH.put(hash, new WeakReference<>(bytes));
      return bytes;
    }
  }
}
