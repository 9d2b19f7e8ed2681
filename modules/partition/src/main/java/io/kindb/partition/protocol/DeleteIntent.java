package io.kindb.partition.protocol;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells a participant which of its writes belong to a delete, besides each {@code DeleteRow}. A
 * transaction writes them itself when it expands a cascade.
 *
 * @param cascadeId the delete whose SET NULL steps the transaction applies, or null for a client's
 * @param rootKeys the rows that a statement deletes
 * @param descendantKeys the rows that a referential action deletes
 * @param nulledKeys the rows that lose their references to deleted rows
 */
public record DeleteIntent(
    @Nullable TransactionId cascadeId,
    int roleId,
    List<byte[]> rootKeys,
    List<byte[]> descendantKeys,
    List<byte[]> nulledKeys) {
  public static DeleteIntent createEmpty(@Nullable TransactionId cascadeId, int roleId) {
    return new DeleteIntent(
        cascadeId, roleId, new ArrayList<>(0), new ArrayList<>(0), new ArrayList<>(0));
  }
}
