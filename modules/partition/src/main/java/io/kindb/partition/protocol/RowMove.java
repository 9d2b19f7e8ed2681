package io.kindb.partition.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The net effect of one transaction's primary-key updates on a stored row.
 *
 * @param oldStamp the creation stamp of the row before the transaction
 * @param newKey null if the transaction has then deleted the row
 * @param newStamp its creation stamp at {@code newKey}
 */
public record RowMove(long oldStamp, byte @Nullable [] newKey, long newStamp) {}
