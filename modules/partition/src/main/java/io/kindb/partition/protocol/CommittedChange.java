package io.kindb.partition.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one transaction, or one batch of cascade steps, has changed in one partition.
 *
 * @param transactionId the transaction, or the delete that has caused the steps
 * @param cascadeId the delete that has caused the steps, or null for a client's transaction
 */
public record CommittedChange(
    long timestamp,
    TransactionId transactionId,
    long catalogVersion,
    @Nullable TransactionId cascadeId,
    List<Row> rows) {
  /** Stored values. {@code oldValue} is null for an insert, and {@code newValue} for a delete. */
  public record Row(byte[] key, byte @Nullable [] oldValue, byte @Nullable [] newValue) {}

  public long computeSizeBytes() {
    long byteCount = 0;
    for (Row row : rows) {
      byteCount +=
          row.key.length
              + (row.oldValue == null ? 0 : row.oldValue.length)
              + (row.newValue == null ? 0 : row.newValue.length);
    }
    return byteCount;
  }
}
