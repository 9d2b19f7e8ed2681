package io.kindb.partition.state;

import io.kindb.partition.protocol.RowEvent;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.Since;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Changes that are applied atomically. {@code writes} never contains a {@code DeleteRow} or {@code
 * PatchRow}, and may remove entries of other partitions, which are then queued as stale.
 *
 * @param details null unless a holder of the {@link ChangeLog} needs them
 * @param deletePages what the {@link DeleteLog} retains of the writes
 */
public record Mutation(
    List<Write> writes,
    List<Tombstone> tombstones,
    @Since(4) List<ExclusiveWrite> exclusiveWrites,
    @Since(5) @Nullable Details details,
    @Since(5) List<DeleteLog.EncodedPage> deletePages) {
  /** A tag or a flag, and the lengths of a key and a value. */
  static final int ENCODING_BYTES_PER_KEY = 8;

  /** The ids, numbers and lengths of a mutation, a tombstone or a page. */
  private static final int ENCODING_BYTES_PER_RECORD = 64;

  /**
   * What a reader needs to decode the writes.
   *
   * @param beforeImages one for each written row that existed, in the order of the writes
   * @param events those of the prepare
   */
  public record Details(
      long catalogVersion, List<BeforeImage> beforeImages, @Since(6) List<RowEvent> events) {
    int computeSizeBytes() {
      int byteCount = 0;
      for (BeforeImage image : beforeImages) {
        byteCount += image.key.length + image.storedValue.length;
      }
      for (RowEvent event : events) {
        byteCount += event.computeSizeBytes();
      }
      return byteCount;
    }
  }

  /** A row as it was before the mutation, which leaves a tombstone if {@code hasTombstone}. */
  public record BeforeImage(byte[] key, byte[] storedValue, boolean hasTombstone) {}

  /**
   * An update of the row {@code key} under a lock that excludes key sharing.
   *
   * @param movesRow whether the row gets a new primary key
   */
  public record ExclusiveWrite(byte[] key, boolean movesRow) {}

  public Mutation(List<Write> writes, List<Tombstone> tombstones) {
    this(writes, tombstones, List.of(), null, List.of());
  }

  public Mutation withDetails(Details newDetails) {
    return new Mutation(writes, tombstones, exclusiveWrites, newDetails, deletePages);
  }

  public Mutation withDeletePages(List<DeleteLog.EncodedPage> newPages) {
    return new Mutation(writes, tombstones, exclusiveWrites, details, newPages);
  }

  public static Mutation createEmpty() {
    return new Mutation(new ArrayList<>(), new ArrayList<>(0), new ArrayList<>(0), null, List.of());
  }

  /** Returns an upper bound of the encoded size. It must count every component. */
  public long estimateEncodedBytes() {
    long byteCount = ENCODING_BYTES_PER_RECORD;
    for (int index = 0; index < writes.size(); index++) {
      Write write = writes.get(index);
      int payloadLength = write instanceof Write.PutRow put ? put.payload().length : 0;
      byteCount += ENCODING_BYTES_PER_KEY + write.key().length + payloadLength;
    }
    for (int index = 0; index < tombstones.size(); index++) {
      Tombstone tombstone = tombstones.get(index);
      int keyCount = tombstone.childRanges().size() + tombstone.keptEntryKeys().size();
      byteCount +=
          ENCODING_BYTES_PER_RECORD
              + (long) ENCODING_BYTES_PER_KEY * keyCount
              + tombstone.computeKeyBytes()
              + tombstone.primaryKeyValues().length;
    }
    for (int index = 0; index < exclusiveWrites.size(); index++) {
      byteCount += ENCODING_BYTES_PER_KEY + exclusiveWrites.get(index).key.length;
    }
    for (int index = 0; index < deletePages.size(); index++) {
      byteCount += ENCODING_BYTES_PER_RECORD + deletePages.get(index).content().length;
    }
    if (details != null) {
      byteCount +=
          details.computeSizeBytes() + (long) ENCODING_BYTES_PER_KEY * details.beforeImages.size();
    }
    return byteCount;
  }

  public boolean startsCascade() {
    return !tombstones.isEmpty();
  }
}
