package io.kindb.txn.read;

import io.kindb.catalog.Keys;
import io.kindb.catalog.RowProjection;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.runtime.Bytes;
import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * The keys {@code [startKey, endKey)} of one table or index, and the direction of a scan. If the
 * keys have {@link KeyCodec#ANY_PARTITION}, the range spans all partitions.
 *
 * @param rowTableId for index entries, the indexed table; 0 for rows
 * @param projection if not null, each page of rows is read as one item that holds its result
 */
public record KeyRange(
    byte[] startKey,
    byte[] endKey,
    boolean descending,
    int rowTableId,
    @Nullable RowProjection projection) {
  private static final int PARTITION_ID_LENGTH = 2;

  /** Orders keys by relation and columns, whatever their partitions. */
  public static final Comparator<byte[]> LOGICAL_ORDER =
      (first, second) ->
          Arrays.compareUnsigned(
              first, PARTITION_ID_LENGTH, first.length, second, PARTITION_ID_LENGTH, second.length);

  public KeyRange(byte[] startKey, byte[] endKey, boolean descending, int rowTableId) {
    this(startKey, endKey, descending, rowTableId, null);
  }

  public KeyRange withProjection(RowProjection newProjection) {
    return new KeyRange(startKey, endKey, descending, rowTableId, newProjection);
  }

  /** Returns the ascending range of the keys that start with {@code prefix}. */
  public static KeyRange forPrefix(byte[] prefix, int rowTableId) {
    return new KeyRange(prefix, Bytes.computePrefixEnd(prefix), false, rowTableId);
  }

  public int getPartitionId() {
    return Keys.getPartitionId(startKey);
  }

  public boolean isEmpty() {
    return LOGICAL_ORDER.compare(startKey, endKey) >= 0;
  }

  /** Returns the same columns in one partition, or in {@link KeyCodec#ANY_PARTITION}. */
  public KeyRange withPartition(int partitionId) {
    return new KeyRange(
        replacePartition(startKey, partitionId),
        replacePartition(endKey, partitionId),
        descending,
        rowTableId,
        projection);
  }

  /** Returns what remains to be scanned after {@code page}, or null if nothing does. */
  public @Nullable KeyRange getRemainder(PartitionResponse.Page page) {
    if (!page.hasMore()) {
      return null;
    }
    byte[] lastKey = page.keys().getLast();
    return descending
        ? new KeyRange(startKey, lastKey, true, rowTableId, projection)
        : new KeyRange(Bytes.computeSuccessor(lastKey), endKey, false, rowTableId, projection);
  }

  /** Returns the order in which a scan meets the keys. */
  public Comparator<byte[]> getScanOrder() {
    return descending ? LOGICAL_ORDER.reversed() : LOGICAL_ORDER;
  }

  PartitionRequest.Read createRequest(FenceTag tag, ReadTime time, int limit) {
    if (rowTableId != 0) {
      return new PartitionRequest.ScanEntries(
          tag, time, startKey, endKey, descending, limit, rowTableId);
    }
    var scan = new PartitionRequest.ScanRows(tag, time, startKey, endKey, descending, limit);
    return projection == null ? scan : new PartitionRequest.ProjectRows(scan, projection);
  }

  private static byte[] replacePartition(byte[] key, int partitionId) {
    byte[] copy = key.clone();
    copy[0] = (byte) (partitionId >>> Byte.SIZE);
    copy[1] = (byte) partitionId;
    return copy;
  }
}
