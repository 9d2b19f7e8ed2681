package io.kindb.partition.state;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.DeletePage;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.HybridClock;
import io.kindb.storage.StorageWriter;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The {@link DeletePage pages} of a partition's recent deletes, from which they can be undone. They
 * are part of its replicated state.
 *
 * <pre>
 * key: partitionId(2) RELATION_ID(4) deleteTimestamp(8) deleteOrigin(4) pageId(8)
 * </pre>
 *
 * <p>Invariant (U1): storage has every page of each delete from the start timestamp on, and none of
 * an earlier one.
 */
public final class DeleteLog {
  /** The start timestamp of a log that retains nothing. */
  public static final long DISABLED = Long.MAX_VALUE;

  /**
   * A trim is a range deletion, which slows reads, so it removes whole intervals of this length.
   */
  private static final long INTERVAL = TimeUnit.MINUTES.toMicros(5) << HybridClock.LOGICAL_BITS;

  public static final int RELATION_ID = -6;

  /** A page in its stored form, which a follower does not decode. */
  public record EncodedPage(TransactionId deleteId, long pageId, byte[] content) {
    public static EncodedPage encodePage(
        ClusterVersion version, TransactionId deleteId, DeletePage page) {
      return new EncodedPage(
          deleteId, page.pageId(), version.encode(DeletePage.STORED_CODEC, page));
    }

    public DeletePage decodePage(ClusterVersion version) {
      return version.decode(DeletePage.STORED_CODEC, content, "a page of a delete");
    }
  }

  record Image(long startTimestamp, SortedMap<Long, Long> bytesByInterval) {}

  private final int partitionId;
  private final StorageWriter storage;
  private final TreeMap<Long, Long> bytesByInterval = new TreeMap<>();
  private long startTimestamp = DISABLED;

  DeleteLog(int partitionId, StorageWriter storage, @Nullable Image image) {
    this.partitionId = partitionId;
    this.storage = storage;
    if (image != null) {
      startTimestamp = image.startTimestamp;
      bytesByInterval.putAll(image.bytesByInterval);
    }
  }

  public long getStartTimestamp() {
    return startTimestamp;
  }

  public long sumRetainedBytes() {
    return bytesByInterval.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns the start that frees the intervals before {@code timestamp}, or 0 if all are empty. */
  public long findTrimmedStart(long timestamp) {
    long interval = timestamp / INTERVAL;
    return bytesByInterval.lowerKey(interval) == null ? 0 : interval * INTERVAL;
  }

  public static byte[] createKey(int partitionId, TransactionId deleteId, long pageId) {
    var writer = new ByteWriter(Keys.HEADER_LENGTH + 2 * Long.BYTES + Integer.BYTES);
    writer.writeShort(partitionId);
    writer.writeInt(RELATION_ID);
    writer.writeLong(deleteId.timestamp());
    writer.writeInt(deleteId.origin());
    writer.writeLong(pageId);
    return writer.toByteArray();
  }

  /** Returns the least key of the deletes from {@code timestamp} on. */
  public static byte[] createStartKey(int partitionId, long timestamp) {
    return createKey(partitionId, new TransactionId(timestamp, 0), 0);
  }

  public static EncodedPage readPage(byte[] key, byte[] value) {
    var reader = new ByteReader(key);
    reader.skip(Keys.HEADER_LENGTH);
    return new EncodedPage(
        new TransactionId(reader.readLong(), reader.readInt()), reader.readLong(), value);
  }

  @Nullable Image createImage() {
    return startTimestamp == DISABLED
        ? null
        : new Image(startTimestamp, new TreeMap<>(bytesByInterval));
  }

  void addPage(EncodedPage page) {
    long timestamp = page.deleteId.timestamp();
    if (timestamp >= startTimestamp) {
      byte[] key = createKey(partitionId, page.deleteId, page.pageId);
      storage.put(key, page.content);
      bytesByInterval.merge(
          timestamp / INTERVAL, (long) key.length + page.content.length, Long::sum);
    }
  }

  /** Enables a disabled log. Otherwise the start only advances. */
  void moveStart(long timestamp) {
    if (startTimestamp == DISABLED) {
      startTimestamp = timestamp;
    } else if (timestamp > startTimestamp) {
      if (!bytesByInterval.isEmpty()) {
        storage.deleteRange(
            createStartKey(partitionId, startTimestamp), createStartKey(partitionId, timestamp));
      }
      bytesByInterval.headMap(timestamp / INTERVAL).clear();
      startTimestamp = timestamp;
    }
  }
}
