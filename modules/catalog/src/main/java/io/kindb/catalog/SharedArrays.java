package io.kindb.catalog;

import com.dynatrace.hash4j.hashing.Hashing;
import io.kindb.runtime.ByteReader;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.function.Function;

/**
 * Makes equal defaults, and equal lists of columns, one object. A job has several versions of each
 * table. A starting node decodes its catalog from several files, each with several versions.
 * Thread-safe.
 */
final class SharedArrays {
  private static final int MIN_SHARED_VALUE_BYTES = 64 << 10;
  private static final Map<List<Column>, WeakReference<List<Column>>> COLUMN_LISTS =
      new WeakHashMap<>();
  private static final Map<Long, WeakReference<byte[]>> ARRAYS_BY_HASH = new TreeMap<>();

  /** Arrays are compared by identity, and the map is never iterated. */
  private static final Map<byte[], Map<DataType, Object>> DECODED_VALUES = new WeakHashMap<>();

  private SharedArrays() {}

  /** Decodes an interned array. A large value is shared by all schemas that have it. */
  static Object decodeValue(byte[] bytes, DataType type) {
    Function<DataType, Object> decoder = _ -> ValueCodec.readValue(new ByteReader(bytes), type);
    if (bytes.length < MIN_SHARED_VALUE_BYTES) {
      return decoder.apply(type);
    }
    synchronized (DECODED_VALUES) {
      return DECODED_VALUES
          .computeIfAbsent(bytes, _ -> new EnumMap<>(DataType.class))
          .computeIfAbsent(type, decoder);
    }
  }

  /** Returns an immutable list equal to {@code columns}. */
  static List<Column> internColumns(List<Column> columns) {
    synchronized (COLUMN_LISTS) {
      WeakReference<List<Column>> reference = COLUMN_LISTS.get(columns);
      List<Column> shared = reference == null ? null : reference.get();
      if (shared == null) {
        shared = List.copyOf(columns);
        COLUMN_LISTS.put(shared, new WeakReference<>(shared));
      }
      return shared;
    }
  }

  /** Returns an array equal to {@code bytes}. Neither may be modified afterwards. */
  static byte[] internArray(byte[] bytes) {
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
