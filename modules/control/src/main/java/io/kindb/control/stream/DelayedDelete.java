package io.kindb.control.stream;

import io.kindb.partition.protocol.TransactionId;

/**
 * The DELETE of a row that other rows of the consumer may still reference.
 *
 * @param lsn an otherwise unused one of the transaction that has deleted the row
 * @param deleteId that transaction, or the delete whose step it is
 * @param mayBeKeyUpdate whether a client's transaction has removed the row without a tombstone, as
 *     an update of its primary key does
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
  int computeSizeBytes() {
    return 3 * Long.BYTES + key.length + storedValue.length;
  }

  DelayedDelete withoutTombstone() {
    return new DelayedDelete(lsn, deleteId, key, storedValue, false, mayBeKeyUpdate, isPublished);
  }
}
