package io.kindb.storage.rocksdb;

import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import io.kindb.storage.Storage;
import io.kindb.storage.table.UnflushedWrites;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * One group's unsubmitted writes, in RocksDB's serialized batch format, so that a whole batch
 * crosses JNI in one call. Small filters tell which reads may depend on them.
 */
final class PendingBatch {
  /** The memory of an empty batch. */
  static final int OVERHEAD_BYTES = 1_536;

  /** A sequence number (8 bytes) and the record count (4 bytes, little-endian). */
  private static final int HEADER_SIZE_BYTES = 12;

  private static final int INITIAL_CAPACITY_BYTES = 448;
  private static final int DELETE_RECORD = 0x0;
  private static final int PUT_RECORD = 0x1;

  // The offsets of each record.
  private static final int RECORD_START = 0;
  private static final int KEY_START = 1;
  private static final int KEY_END = 2;
  private static final int OFFSETS_PER_RECORD = 3;

  private static final int FILTER_WORD_INDEX_BITS = 6;

  /** Covers a uuid and the first eight bytes of the next column. */
  private static final int MAX_PREFIX_LENGTH = Storage.FILTER_PREFIX_LENGTH + 2 * Long.BYTES;

  private final long[] prefixFilter = new long[1 << FILTER_WORD_INDEX_BITS];

  /** Holds longer prefixes, since all composite keys of a tenant share their filter prefix. */
  private final long[] longPrefixFilter = new long[1 << FILTER_WORD_INDEX_BITS];

  private final ByteWriter records = new ByteWriter(INITIAL_CAPACITY_BYTES);
  private final IntArrayList offsets = new IntArrayList();
  private boolean isSorted = true;

  PendingBatch() {
    records.truncate(HEADER_SIZE_BYTES);
  }

  /** Returns the growth of {@link #getSizeBytes}. */
  int addPut(byte[] key, byte[] value) {
    int previousSize = records.getSize();
    addRecord(PUT_RECORD, key);
    records.writeBytes(value);
    return records.getSize() - previousSize;
  }

  /** Returns the growth of {@link #getSizeBytes}. */
  int addDelete(byte[] key) {
    int previousSize = records.getSize();
    addRecord(DELETE_RECORD, key);
    return records.getSize() - previousSize;
  }

  int getRecordCount() {
    return offsets.size() / OFFSETS_PER_RECORD;
  }

  int getMemoryBytes() {
    return OVERHEAD_BYTES + getSizeBytes();
  }

  int getSizeBytes() {
    return records.getSize() - HEADER_SIZE_BYTES;
  }

  /**
   * Returns false if no pending key starts with the first {@code length} bytes of {@code key}. That
   * length covers the filter prefix, or else the whole key, which then has to match exactly.
   */
  boolean mayAffectPrefix(byte[] key, int length) {
    long hash = hashPrefix(key);
    boolean found = containsHash(prefixFilter, hash);
    for (int offset = Storage.FILTER_PREFIX_LENGTH;
        found && hasWord(length, offset);
        offset += Long.BYTES) {
      hash = extendHash(hash, key, offset);
      found = containsHash(longPrefixFilter, hash);
    }
    return found;
  }

  /**
   * Returns the records in key order, with only the last one of each key. In that order an insert
   * into the memtable starts where the previous one ended. A batch is atomic, so nothing else
   * depends on its order.
   */
  byte[] serialize() {
    int recordCount = getRecordCount();
    if (isSorted) {
      return addHeader(records.toByteArray(), recordCount);
    }
    int[] order = new int[recordCount];
    Arrays.setAll(order, index -> index);
    IntArrays.stableSort(order, this::compareKeys);
    var sorted = new ByteWriter(records.getSize());
    sorted.truncate(HEADER_SIZE_BYTES);
    int keptCount = 0;
    for (int position = 0; position < recordCount; position++) {
      int index = order[position];
      if (position + 1 == recordCount || compareKeys(index, order[position + 1]) != 0) {
        int start = getOffset(index, RECORD_START);
        int end = index + 1 < recordCount ? getOffset(index + 1, RECORD_START) : records.getSize();
        sorted.writeRaw(records.getBuffer(), start, end - start);
        keptCount++;
      }
    }
    return addHeader(sorted.toByteArray(), keptCount);
  }

  void recordKeys(UnflushedWrites unflushedWrites) {
    for (int index = 0; index < getRecordCount(); index++) {
      int start = getOffset(index, KEY_START);
      unflushedWrites.recordKey(records.getBuffer(), start, getOffset(index, KEY_END) - start);
    }
  }

  private static byte[] addHeader(byte[] serialized, int recordCount) {
    Bytes.setInt(serialized, Long.BYTES, Integer.reverseBytes(recordCount));
    return serialized;
  }

  private int compareKeys(int firstIndex, int secondIndex) {
    return Arrays.compareUnsigned(
        records.getBuffer(),
        getOffset(firstIndex, KEY_START),
        getOffset(firstIndex, KEY_END),
        records.getBuffer(),
        getOffset(secondIndex, KEY_START),
        getOffset(secondIndex, KEY_END));
  }

  private int getOffset(int recordIndex, int field) {
    return offsets.getInt(OFFSETS_PER_RECORD * recordIndex + field);
  }

  private void addRecord(int type, byte[] key) {
    int index = getRecordCount();
    offsets.add(records.getSize());
    records.writeByte(type);
    records.writeBytes(key);
    offsets.add(records.getSize() - key.length);
    offsets.add(records.getSize());
    isSorted = isSorted && (index == 0 || compareKeys(index - 1, index) < 0);
    long hash = hashPrefix(key);
    addHash(prefixFilter, hash);
    for (int offset = Storage.FILTER_PREFIX_LENGTH;
        hasWord(key.length, offset);
        offset += Long.BYTES) {
      hash = extendHash(hash, key, offset);
      addHash(longPrefixFilter, hash);
    }
  }

  private static boolean hasWord(int length, int offset) {
    return offset + Long.BYTES <= Math.min(length, MAX_PREFIX_LENGTH);
  }

  private static void addHash(long[] filter, long hash) {
    filter[computeWordIndex(hash)] |= computeMask(hash);
  }

  private static boolean containsHash(long[] filter, long hash) {
    long mask = computeMask(hash);
    return (filter[computeWordIndex(hash)] & mask) == mask;
  }

  private static int computeWordIndex(long hash) {
    return (int) (hash >>> (Long.SIZE - FILTER_WORD_INDEX_BITS));
  }

  /** Selects three bits of one word. A shift uses only the low six bits of its distance. */
  private static long computeMask(long hash) {
    return (1L << (hash >>> 52)) | (1L << (hash >>> 46)) | (1L << (hash >>> 40));
  }

  /** All keys that are shorter than a prefix have the same hash. */
  private static long hashPrefix(byte[] key) {
    if (key.length < Storage.FILTER_PREFIX_LENGTH) {
      return 0;
    }
    return extendHash(Bytes.getLong(key, 0), key, Storage.FILTER_PREFIX_LENGTH - Long.BYTES);
  }

  private static long extendHash(long hash, byte[] key, int offset) {
    long sum = hash * 0xC2B2AE3D27D4EB4FL + Bytes.getLong(key, offset);
    return (sum ^ (sum >>> 32)) * 0x9E3779B97F4A7C15L;
  }
}
