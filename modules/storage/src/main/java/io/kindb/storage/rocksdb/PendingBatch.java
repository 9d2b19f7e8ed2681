package io.kindb.storage.rocksdb;

import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import io.kindb.storage.Storage;
import java.util.Arrays;

/**
 * A session's unsubmitted writes, in RocksDB's serialized batch format, so that a whole batch
 * crosses JNI in one call. A small filter tells which reads may depend on them.
 */
final class PendingBatch {
  /** A sequence number (8 bytes) and the record count (4 bytes, little-endian). */
  private static final int HEADER_SIZE_BYTES = 12;

  private static final int DELETE_RECORD = 0x0;
  private static final int PUT_RECORD = 0x1;
  private static final int DELETE_RANGE_RECORD = 0xF;
  private static final int FILTER_INDEX_BITS = 13;
  private static final int MAX_RETAINED_BYTES = 1 << 20;

  private final long[] prefixFilter = new long[(1 << FILTER_INDEX_BITS) / Long.SIZE];
  private ByteWriter records = createBuffer();
  private int recordCount;
  private boolean rangeDeletion;

  void addPut(byte[] key, byte[] value) {
    addRecord(PUT_RECORD, key);
    records.writeBytes(value);
  }

  void addDelete(byte[] key) {
    addRecord(DELETE_RECORD, key);
  }

  void addDeleteRange(byte[] startKey, byte[] endKey) {
    addRecord(DELETE_RANGE_RECORD, startKey);
    records.writeBytes(endKey);
    rangeDeletion = true;
    Arrays.fill(prefixFilter, -1L);
  }

  boolean hasRangeDeletion() {
    return rangeDeletion;
  }

  boolean isEmpty() {
    return recordCount == 0;
  }

  int getSizeBytes() {
    return records.getSize();
  }

  /** Returns false if no pending write affects a key with the same filter prefix as {@code key}. */
  boolean mayAffectPrefix(byte[] key) {
    if (recordCount == 0) {
      return false;
    }
    int bit = hashPrefix(key);
    return (prefixFilter[bit / Long.SIZE] & (1L << bit)) != 0;
  }

  /** Returns the serialized batch and becomes empty. */
  byte[] drain() {
    byte[] serialized = records.toByteArray();
    Bytes.setInt(serialized, Long.BYTES, Integer.reverseBytes(recordCount));
    recordCount = 0;
    rangeDeletion = false;
    Arrays.fill(prefixFilter, 0);
    if (serialized.length > MAX_RETAINED_BYTES) {
      records = createBuffer();
    }
    records.truncate(HEADER_SIZE_BYTES);
    return serialized;
  }

  private void addRecord(int type, byte[] key) {
    records.writeByte(type);
    records.writeBytes(key);
    recordCount++;
    int bit = hashPrefix(key);
    prefixFilter[bit / Long.SIZE] |= 1L << bit;
  }

  private static ByteWriter createBuffer() {
    var buffer = new ByteWriter();
    buffer.writeRaw(new byte[HEADER_SIZE_BYTES]);
    return buffer;
  }

  /** Keys that are shorter than a prefix are hashed by their group id alone. */
  private static int hashPrefix(byte[] key) {
    long hash =
        key.length < Storage.FILTER_PREFIX_LENGTH
            ? (key[0] << 8) + key[1]
            : Bytes.getLong(key, 0) * 0xC2B2AE3D27D4EB4FL
                + Bytes.getLong(key, Storage.FILTER_PREFIX_LENGTH - Long.BYTES);
    return (int)
        (((hash ^ (hash >>> 32)) * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - FILTER_INDEX_BITS));
  }
}
