package io.kindb.control.stream;

import io.kindb.partition.protocol.TransactionId;

/**
 * The DELETE of a row that other rows of the consumer may still reference.
 *
 * @param lsn an otherwise unused one of the transaction that has deleted the row
 * @param deleteId that transaction, or the delete whose step it is. It is {@link #NO_CASCADE} if
 *     that delete cannot reach a row that references this one
 * @param mayBeKeyUpdate whether the row is missing from the net effect of a client's transaction,
 *     without a tombstone, as after an update of its primary key
 * @param isPublished whether the row's DELETE was published at that commit
 */
public record DelayedDelete(
    long lsn,
    TransactionId deleteId,
    byte[] key,
    byte[] storedValue,
    boolean hasTombstone,
    boolean mayBeKeyUpdate,
    boolean isPublished) {
  static final TransactionId NO_CASCADE = new TransactionId(0, 0);

  int computeSizeBytes() {
    return 3 * Long.BYTES + key.length + storedValue.length;
  }

  DelayedDelete withoutTombstone() {
    return new DelayedDelete(lsn, deleteId, key, storedValue, false, mayBeKeyUpdate, isPublished);
  }
}
