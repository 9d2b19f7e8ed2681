package io.kindb.kvclient.read;

import io.kindb.catalog.Keys;
import io.kindb.catalog.RowProjection;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.runtime.Bytes;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * The keys {@code [startKey, endKey)} of one table or index, and the direction of a scan. If the
 * keys have {@link KeyCodec#ANY_PARTITION}, the range spans all partitions.
 *
 * @param rowTableId for index entries, the indexed table or {@link #ENTRIES_ONLY}; 0 for rows
 * @param projection if not null, each page of rows is read as one item that holds its result
 */
public record KeyRange(
    byte[] startKey,
    byte[] endKey,
    boolean descending,
    int rowTableId,
    @Nullable RowProjection projection) {
  /** Reads index entries without their rows, in one partition or unordered. */
  public static final int ENTRIES_ONLY = -1;

  private static final int MAX_PROJECTED_PAGE_SIZE = 4_096;
  private static final int MAX_PROJECTED_VALUE_COUNT = 1 << 17;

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
    return Keys.LOGICAL_ORDER.compare(startKey, endKey) >= 0;
  }

  /** Returns the same columns in one partition, or in {@link KeyCodec#ANY_PARTITION}. */
  public KeyRange withPartition(int partitionId) {
    return new KeyRange(
        Keys.replacePartition(startKey, partitionId),
        Keys.replacePartition(endKey, partitionId),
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

  /** Returns the most keys that one request reads. A projected page is decoded as a whole. */
  int getMaxPageSize() {
    return projection == null
        ? KeyCursor.MAX_PAGE_SIZE
        : Math.clamp(
            MAX_PROJECTED_VALUE_COUNT / projection.columns().size(),
            KeyCursor.MAX_PAGE_SIZE / 2,
            MAX_PROJECTED_PAGE_SIZE);
  }

  boolean liesWithin(byte[] outerStartKey, byte[] outerEndKey) {
    return Bytes.ORDER.compare(outerStartKey, startKey) <= 0
        && Bytes.ORDER.compare(endKey, outerEndKey) <= 0;
  }

  boolean containsKey(byte[] key) {
    return Bytes.ORDER.compare(startKey, key) <= 0 && Bytes.ORDER.compare(key, endKey) < 0;
  }

  /** Returns the order in which a scan meets the keys. */
  public Comparator<byte[]> getScanOrder() {
    return descending ? Keys.LOGICAL_ORDER.reversed() : Keys.LOGICAL_ORDER;
  }

  PartitionRequest.Read<? extends PartitionResponse.PageResult> createRequest(
      FenceTag tag, ReadTime time, int limit, int maxBytes) {
    PartitionRequest.Scan scan = createScan(tag, time, limit, maxBytes);
    return projection != null && scan instanceof PartitionRequest.ScanRows rows
        ? new PartitionRequest.ProjectRows(rows, projection)
        : scan;
  }

  /** Returns the request without the projection. */
  PartitionRequest.Scan createScan(FenceTag tag, ReadTime time, int limit, int maxBytes) {
    return rowTableId != 0
        ? new PartitionRequest.ScanEntries(
            tag, time, startKey, endKey, descending, limit, Math.max(0, rowTableId), maxBytes)
        : new PartitionRequest.ScanRows(tag, time, startKey, endKey, descending, limit, maxBytes);
  }
}
