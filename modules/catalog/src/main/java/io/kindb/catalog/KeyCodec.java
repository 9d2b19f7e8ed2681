package io.kindb.catalog;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.kindb.runtime.ByteWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the columns of a primary key or an index as a key prefix, and chooses its partition.
 *
 * <p>The partition is a hash of the first column alone, whatever the relation and the integer
 * width, unless {@link Placement} says otherwise. In a nullable key, each column starts with a
 * marker byte that sorts NULL last.
 */
public final class KeyCodec {
  /** The partition id of a prefix whose entries may be in any partition. */
  public static final int ANY_PARTITION = 0;

  /** What determines the partition of a key. */
  enum Placement {
    FIRST_COLUMN,
    ROW,
    RELATION
  }

  private static final Hasher64 HASHER = Hashing.xxh3_64();
  private static final int VALUE_MARKER = 1;
  private static final int NULL_MARKER = 2;

  private final int relationId;
  private final int partitionCount;
  private final int[] columnIds;
  private final DataType[] dataTypes;
  private final boolean nullable;
  private final Placement placement;
  private final @Nullable ComputedKey computedKey;

  /**
   * {@code columnIds} are the columns that the key reads. Without {@code computedKey}, they are
   * {@code keyColumns}.
   */
  KeyCodec(
      int relationId,
      List<Column> keyColumns,
      List<Integer> columnIds,
      @Nullable ComputedKey computedKey,
      boolean nullable,
      Placement placement,
      int partitionCount) {
    this.computedKey = computedKey;
    this.relationId = relationId;
    this.partitionCount = partitionCount;
    this.columnIds = columnIds.stream().mapToInt(Integer::intValue).toArray();
    this.dataTypes =
        keyColumns.stream().map(column -> column.type().dataType()).toArray(DataType[]::new);
    this.nullable = nullable;
    this.placement = placement;
  }

  public int getRelationId() {
    return relationId;
  }

  public int getColumnCount() {
    return dataTypes.length;
  }

  /**
   * Returns the key's values for a row, in key order. All are null for a row that a partial index
   * excludes.
   */
  public @Nullable Object[] extractValues(@Nullable Object[] rowValues) {
    @Nullable Object[] keyValues = findValues(rowValues);
    return keyValues == null ? new Object[dataTypes.length] : keyValues;
  }

  /** As {@link #extractValues}, but returns null for an excluded row. */
  @Nullable Object @Nullable [] findValues(@Nullable Object[] rowValues) {
    if (computedKey != null) {
      return computedKey.findValues(rowValues);
    }
    @Nullable Object[] keyValues = new Object[columnIds.length];
    for (int index = 0; index < columnIds.length; index++) {
      keyValues[index] = rowValues[columnIds[index]];
    }
    return keyValues;
  }

  /**
   * Encodes the first {@code keyValues.length} columns. The partition id of the result is {@link
   * #ANY_PARTITION} if those values do not determine it. Returns null if a value is null and the
   * key is not nullable, since no such key exists.
   */
  public byte @Nullable [] encodePrefix(@Nullable Object[] keyValues) {
    var writer = new ByteWriter(40);
    int partitionId = placement == Placement.RELATION ? getRelationPartitionId() : ANY_PARTITION;
    for (int index = 0; index < keyValues.length; index++) {
      Object value = keyValues[index];
      if (nullable) {
        writer.writeByte(value == null ? NULL_MARKER : VALUE_MARKER);
      }
      if (value != null) {
        int start = writer.getSize();
        ValueCodec.writeKey(writer, dataTypes[index], value);
        if (index == 0 && placement == Placement.FIRST_COLUMN) {
          long hash = HASHER.hashBytesToLong(writer.getBuffer(), start, writer.getSize() - start);
          partitionId = 1 + (int) Long.remainderUnsigned(hash, partitionCount);
        }
      } else if (!nullable) {
        return null;
      } else if (index == 0 && hasNullsNotDistinct()) {
        partitionId = getRelationPartitionId();
      }
    }
    return Keys.createKey(partitionId, relationId, writer.getBuffer(), 0, writer.getSize());
  }

  private int getRelationPartitionId() {
    return 1 + Math.floorMod(relationId, partitionCount);
  }

  private boolean hasNullsNotDistinct() {
    return computedKey != null && computedKey.hasNullsNotDistinct();
  }

  /**
   * Returns the prefix that a unique key allows only one row to have, or null if {@code rowValues}
   * conflict with no row.
   */
  public byte @Nullable [] encodeUniqueKey(@Nullable Object[] rowValues) {
    @Nullable Object[] keyValues = findValues(rowValues);
    return keyValues == null || (!hasNullsNotDistinct() && Arrays.asList(keyValues).contains(null))
        ? null
        : encodePrefix(keyValues);
  }

  /**
   * Encodes all key columns of a row that is being stored, within the size limit. Throws if an
   * expression fails.
   */
  byte @Nullable [] encodeRow(@Nullable Object[] rowValues) {
    @Nullable Object[] keyValues =
        computedKey == null ? findValues(rowValues) : computedKey.computeValues(rowValues);
    byte[] key = keyValues == null ? null : encodePrefix(keyValues);
    if (key != null) {
      checkKeySize(key);
    }
    return key;
  }

  static void checkKeySize(byte[] key) {
    if (key.length - Keys.HEADER_LENGTH > Keys.MAX_COLUMNS_LENGTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "index row size %d exceeds maximum %d"
              .formatted(key.length - Keys.HEADER_LENGTH, Keys.MAX_COLUMNS_LENGTH));
    }
  }

  /** Returns the id of the reference that {@code row} holds in these columns. */
  long computeReferenceId(Row row) {
    long referenceId = columnIds.length == 0 ? row.creationStamp() : 0;
    for (int columnId : columnIds) {
      referenceId = referenceId * 31 + row.getColumnStamp(columnId);
    }
    return referenceId;
  }
}
