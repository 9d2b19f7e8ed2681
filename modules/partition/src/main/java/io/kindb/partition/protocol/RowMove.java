package io.kindb.partition.protocol;

/**
 * The net effect of one transaction's primary-key updates on a stored row.
 *
 * @param oldStamp the creation stamp of the row before the transaction
 * @param newStamp its creation stamp at {@code newKey}
 */
public record RowMove(long oldStamp, byte[] newKey, long newStamp) {}
