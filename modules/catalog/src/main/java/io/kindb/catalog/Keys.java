package io.kindb.catalog;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;

/**
 * The layout of storage keys.
 *
 * <pre>
 * row:   partitionId(2) tableId(4) primaryKey
 * entry: partitionId(2) indexId(4) indexedColumns primaryKey referenceId(8) rowPartitionId(2)
 *        primaryKeyLength(2)
 * </pre>
 *
 * An entry has an empty value. Because its key includes the reference id, it is never written
 * twice: removing it late cannot affect a reference that was set again.
 */
public final class Keys {
  /** The length of the partition id and the relation id. */
  public static final int HEADER_LENGTH = 6;

  /** The limit on the encoded columns of a primary key or an index. */
  public static final int MAX_COLUMNS_LENGTH = 8192;

  /** A limit of n keys allows n times this many bytes, and so fewer keys if they are longer. */
  public static final int MAX_SHORT_KEY_LENGTH = 256;

  private static final int ENTRY_TRAILER_LENGTH = 12;

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private static final int PARTITION_ID_LENGTH = 2;

  /** Orders keys by relation and columns, whatever their partitions. */
  public static final Comparator<byte[]> LOGICAL_ORDER =
      (first, second) ->
          Arrays.compareUnsigned(
              first, PARTITION_ID_LENGTH, first.length, second, PARTITION_ID_LENGTH, second.length);

  private Keys() {}

  /** Returns a copy of {@code key} with another partition id. */
  public static byte[] replacePartition(byte[] key, int partitionId) {
    byte[] copy = key.clone();
    copy[0] = (byte) (partitionId >>> Byte.SIZE);
    copy[1] = (byte) partitionId;
    return copy;
  }

  /** Returns a hash for tables in memory. It is never stored. */
  public static long computeHash(byte[] key) {
    return HASHER.hashBytesToLong(key);
  }

  /** Returns the prefix of all keys of a table, index or sequence in one partition. */
  public static byte[] createRelationPrefix(int partitionId, int relationId) {
    return createKey(partitionId, relationId, new byte[0], 0, 0);
  }

  public static int getPartitionId(byte[] key) {
    return getShort(key, 0);
  }

  public static int getRelationId(byte[] key) {
    return Bytes.getInt(key, 2);
  }

  /** Returns a copy of {@code key} for another relation in the same partition. */
  public static byte[] replaceRelation(byte[] key, int relationId) {
    return replaceHeader(key, getPartitionId(key), relationId);
  }

  /** Returns a copy of {@code key} for another partition and relation. */
  public static byte[] replaceHeader(byte[] key, int partitionId, int relationId) {
    return createKey(partitionId, relationId, key, HEADER_LENGTH, key.length - HEADER_LENGTH);
  }

  /** Returns the key of the row that an entry of an index on {@code tableId} points to. */
  public static byte[] getRowKey(byte[] entryKey, int tableId) {
    int start = getEntryPrefixLength(entryKey);
    int length = entryKey.length - ENTRY_TRAILER_LENGTH - start;
    return createKey(getRowPartitionId(entryKey), tableId, entryKey, start, length);
  }

  /** Returns the encoded primary-key columns of the row that an entry points to. */
  public static byte[] getPrimaryKey(byte[] entryKey) {
    return Arrays.copyOfRange(
        entryKey, getEntryPrefixLength(entryKey), entryKey.length - ENTRY_TRAILER_LENGTH);
  }

  /** {@code primaryKey} is a value of {@link #getPrimaryKey}. */
  public static byte[] createRowKey(int partitionId, int tableId, byte[] primaryKey) {
    return createKey(partitionId, tableId, primaryKey, 0, primaryKey.length);
  }

  public static int getRowPartitionId(byte[] entryKey) {
    return getShort(entryKey, entryKey.length - 4);
  }

  /**
   * Returns what follows the indexed columns of an entry, which identifies its row and its
   * reference.
   */
  public static ByteBuffer getEntrySuffix(byte[] entryKey) {
    int start = getEntryPrefixLength(entryKey);
    return ByteBuffer.wrap(entryKey, start, entryKey.length - start);
  }

  /** Returns the header and the indexed columns of an entry. */
  public static byte[] getEntryPrefix(byte[] entryKey) {
    return Arrays.copyOf(entryKey, getEntryPrefixLength(entryKey));
  }

  public static long getReferenceId(byte[] entryKey) {
    return Bytes.getLong(entryKey, entryKey.length - ENTRY_TRAILER_LENGTH);
  }

  static byte[] createEntryKey(byte[] entryPrefix, byte[] rowKey, long referenceId) {
    int primaryKeyLength = rowKey.length - HEADER_LENGTH;
    var writer = new ByteWriter(entryPrefix.length + primaryKeyLength + ENTRY_TRAILER_LENGTH);
    writer.writeRaw(entryPrefix);
    writer.writeRaw(rowKey, HEADER_LENGTH, primaryKeyLength);
    writer.writeLong(referenceId);
    writer.writeShort(getPartitionId(rowKey));
    writer.writeShort(primaryKeyLength);
    return writer.getBuffer();
  }

  static byte[] createKey(int partitionId, int relationId, byte[] columns, int offset, int length) {
    byte[] key = new byte[HEADER_LENGTH + length];
    key[0] = (byte) (partitionId >>> 8);
    key[1] = (byte) partitionId;
    Bytes.setInt(key, 2, relationId);
    System.arraycopy(columns, offset, key, HEADER_LENGTH, length);
    return key;
  }

  private static int getEntryPrefixLength(byte[] entryKey) {
    return entryKey.length - ENTRY_TRAILER_LENGTH - getShort(entryKey, entryKey.length - 2);
  }

  private static int getShort(byte[] key, int offset) {
    return ((key[offset] & 0xFF) << 8) | (key[offset + 1] & 0xFF);
  }
}
