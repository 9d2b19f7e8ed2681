package io.kindb.partition.protocol;

import io.kindb.runtime.Bytes;
import io.kindb.runtime.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one transaction, or one batch of cascade steps, has changed in one partition.
 *
 * @param transactionId the transaction, or the delete that has caused the steps
 * @param cascadeId the delete that has caused the steps, or null for a client's transaction
 * @param endedTombstoneKeys the deleted rows whose descendants are now all gone
 * @param events the partition's part of the transaction's events, which may concern its other
 *     partitions
 * @param followsUpgrade whether it was logged with row events enabled. A reader of the previous
 *     release cannot have sent it, so only then may the order of a stream differ from that
 *     release's
 */
public record CommittedChange(
    long timestamp,
    TransactionId transactionId,
    long catalogVersion,
    @Nullable TransactionId cascadeId,
    List<Row> rows,
    List<byte[]> endedTombstoneKeys,
    @Since(6) List<RowEvent> events,
    @Since(6) boolean followsUpgrade) {
  /**
   * Stored values. {@code oldValue} is null for an insert, and {@code newValue} for a delete.
   *
   * @param hasTombstone whether the children of a deleted row follow in later changes
   */
  public record Row(
      byte[] key, byte @Nullable [] oldValue, byte @Nullable [] newValue, boolean hasTombstone) {}

  /** Returns a change without rows, which precedes the others of its timestamp. */
  public static CommittedChange createTombstoneEnd(long timestamp, List<byte[]> rowKeys) {
    return new CommittedChange(
        timestamp,
        new TransactionId(0, 0),
        0,
        null,
        List.of(),
        rowKeys,
        List.of(),
        /* followsUpgrade= */ false);
  }

  public long computeSizeBytes() {
    long byteCount = Bytes.sumLengths(endedTombstoneKeys);
    for (Row row : rows) {
      byteCount +=
          row.key.length
              + (row.oldValue == null ? 0 : row.oldValue.length)
              + (row.newValue == null ? 0 : row.newValue.length);
    }
    for (RowEvent event : events) {
      byteCount += event.computeSizeBytes();
    }
    return byteCount;
  }
}
