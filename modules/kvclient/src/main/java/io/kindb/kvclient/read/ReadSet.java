package io.kindb.kvclient.read;

import static io.kindb.catalog.KeyCodec.ANY_PARTITION;

import io.kindb.catalog.Keys;
import io.kindb.catalog.RowCodec;
import io.kindb.kvclient.ClosedTimestamps;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.NodeClocks;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.MemoryAccount;
import io.kindb.runtime.MemoryUse;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The reads of a statement at an uncertain {@link Snapshot}, and which of them the {@link
 * ReadValidator} has to repeat.
 *
 * <p>A partition with a slow clock commits below the snapshot's timestamp until a read reaches it.
 * Such a write may follow one that an earlier read of another partition has missed. A partition's
 * <i>contact</i> is its first response that may hold a write which began after the statement. A
 * read is valid if it covers every vote up to the last contact.
 */
final class ReadSet {
  sealed interface Read {
    int getPartitionId();
  }

  record RowRead(byte[] key) implements Read {
    @Override
    public int getPartitionId() {
      return Keys.getPartitionId(key);
    }
  }

  /**
   * A page that the statement has read.
   *
   * @param lastKey where it has ended, or null if it has ended the range
   * @param entryKeys the result of an index scan, since entries have no versions
   */
  record PageRead(
      KeyRange range,
      int limit,
      int maxBytes,
      byte @Nullable [] lastKey,
      @Nullable List<byte[]> entryKeys)
      implements Read {
    @Override
    public int getPartitionId() {
      return range.getPartitionId();
    }
  }

  private static final int MAX_SMALL_READ_COUNT = 256;
  private static final int MAX_WIDE_READ_COUNT = 4_096;
  private static final int KEY_OVERHEAD_BYTES = 48;
  private static final int PAGE_OVERHEAD_BYTES = 256;

  /** The observation of a partition whose observed clock is below the snapshot's timestamp. */
  private static final int STALE = -1;

  private final ClosedTimestamps closedTimestamps;
  private final NodeClocks nodeClocks;
  private final EventLoop loop;
  private final RequestedRanges requestedRanges = new RequestedRanges();

  /** By partition id, the {@link #contactCount} at its first request. */
  private final Int2IntMap observations = new Int2IntOpenHashMap(1);

  /** By partition id, the {@link #contactCount} after its contact. */
  private final Int2IntMap contactNumbers = new Int2IntOpenHashMap(1);

  private long startSequenceNumber;
  private Int2LongMap startClocks;
  private @Nullable MemoryAccount memory;
  private List<Read> reads = new ArrayList<>();
  private int contactCount;
  private int validatedReadCount;
  private int validatedContactCount;
  private long sizeBytes;
  private boolean overflowed;
  private boolean closed;

  ReadSet(Gateway gateway) {
    closedTimestamps = gateway.closedTimestamps();
    startSequenceNumber = closedTimestamps.getSequenceNumber();
    nodeClocks = gateway.router().getNodeClocks();
    startClocks = nodeClocks.getRecentCopy();
    loop = gateway.loop();
  }

  /** Returns clocks that the nodes reported before the first read at the snapshot's timestamp. */
  Int2LongMap getStartClocks() {
    return startClocks;
  }

  /** Must precede each request to {@code partitionId}, which may be {@code ANY_PARTITION}. */
  void recordRequest(int partitionId) {
    observations.putIfAbsent(partitionId, contactCount);
  }

  void recordStaleClock(int partitionId) {
    observations.put(partitionId, STALE);
  }

  void recordRow(byte[] key, byte @Nullable [] value, long timestamp) {
    int partitionId = Keys.getPartitionId(key);
    if (value == null
        || !closedTimestamps.recordVersion(
            partitionId, RowCodec.getVersion(value), timestamp, startSequenceNumber)) {
      recordContact(partitionId);
    }
    recordEarlierRow(key);
  }

  /** Records a row whose last write began before the statement's reads. */
  void recordEarlierRow(byte[] key) {
    addRead(new RowRead(key), KEY_OVERHEAD_BYTES + key.length);
  }

  void recordPage(KeyRange range, int limit, int maxBytes, PartitionResponse.Page page) {
    recordContact(range.getPartitionId());
    addPage(range, limit, maxBytes, page);
  }

  private void addPage(KeyRange range, int limit, int maxBytes, PartitionResponse.Page page) {
    List<byte[]> entryKeys = range.rowTableId() == 0 ? null : List.copyOf(page.keys());
    long byteCount = (long) PAGE_OVERHEAD_BYTES + range.startKey().length + range.endKey().length;
    if (entryKeys != null) {
      for (int index = 0; index < entryKeys.size(); index++) {
        byteCount += KEY_OVERHEAD_BYTES + entryKeys.get(index).length;
      }
    }
    addRead(
        new PageRead(
            range, limit, maxBytes, page.hasMore() ? page.keys().getLast() : null, entryKeys),
        byteCount);
  }

  /** Records that the snapshot has discarded its timestamp and its observed clocks. */
  void recordRestart() {
    requestedRanges.recordRestart();
    startSequenceNumber = closedTimestamps.getSequenceNumber();
    startClocks = nodeClocks.createCopy();
    observations.clear();
    contactNumbers.clear();
    contactCount = 0;
  }

  /** Returns whether the current attempt has read many rows or pages. */
  boolean isLarge() {
    return overflowed || reads.size() > MAX_SMALL_READ_COUNT;
  }

  /**
   * Returns whether validation would repeat thousands of reads in many of {@code partitionCount}
   * partitions. A global snapshot then costs less, and outlives the partitions' history.
   */
  boolean isTooWide(int partitionCount) {
    return (overflowed || reads.size() > MAX_WIDE_READ_COUNT)
        && observations.size() > Math.min(partitionCount / 2, MAX_WIDE_READ_COUNT / 4);
  }

  RequestedRanges getRequestedRanges() {
    return requestedRanges;
  }

  /** Records a read that a barrier covers. It is no contact, and any contact invalidates it. */
  void recordCoveredRow(byte[] key) {
    recordStaleClock(Keys.getPartitionId(key));
    recordEarlierRow(key);
  }

  /** As {@link #recordCoveredRow}. */
  void recordCoveredPage(KeyRange range, int limit, int maxBytes, PartitionResponse.Page page) {
    recordStaleClock(range.getPartitionId());
    addPage(range, limit, maxBytes, page);
  }

  /**
   * Returns the reads that need validation, and counts them as validated. Returns null if they did
   * not fit the memory budget.
   */
  @Nullable List<Read> takeUnvalidatedReads() {
    if (contactCount == 0 || (reads.size() == 1 && reads.getFirst() instanceof RowRead)) {
      return List.of();
    }
    if (overflowed) {
      return observations.keySet().intStream().anyMatch(this::needsValidation) ? null : List.of();
    }
    var unvalidatedReads = new ArrayList<Read>();
    int startIndex = contactCount == validatedContactCount ? validatedReadCount : 0;
    for (Read read : reads.subList(startIndex, reads.size())) {
      if (needsValidation(read.getPartitionId())) {
        unvalidatedReads.add(read);
      }
    }
    validatedReadCount = reads.size();
    validatedContactCount = contactCount;
    return unvalidatedReads;
  }

  /** Discards the reads of an attempt. Its contacts remain, as long as the timestamp does. */
  void clearReads() {
    reads = new ArrayList<>();
    validatedReadCount = 0;
    sizeBytes = 0;
    overflowed = false;
    if (memory != null) {
      memory.forceResize(0);
    }
  }

  void close() {
    clearReads();
    closed = true;
  }

  /** A partition's own contact precedes its observed clock, unless that is stale. */
  private boolean needsValidation(int partitionId) {
    int observation = observations.get(partitionId);
    boolean hasOwnContact =
        partitionId != ANY_PARTITION && contactNumbers.get(partitionId) > observation;
    return contactCount - observation > (hasOwnContact ? 1 : 0);
  }

  private void recordContact(int partitionId) {
    if (!contactNumbers.containsKey(partitionId) && !contactNumbers.containsKey(ANY_PARTITION)) {
      contactNumbers.put(partitionId, ++contactCount);
    }
  }

  private boolean tryReserveMemory() {
    if (sizeBytes <= MemoryAccount.GUARANTEED_BYTES || closed) {
      return true;
    }
    if (memory == null) {
      memory = loop.createConnectionAccount().openAccount(MemoryUse.SCANS);
    }
    return memory.tryResize(sizeBytes);
  }

  private void addRead(Read read, long byteCount) {
    sizeBytes += byteCount;
    if (!overflowed && tryReserveMemory()) {
      reads.add(read);
    } else {
      clearReads();
      overflowed = true;
    }
  }
}
