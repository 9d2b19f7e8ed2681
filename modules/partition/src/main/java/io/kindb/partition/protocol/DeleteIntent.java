package io.kindb.partition.protocol;

import io.kindb.runtime.Codec;
import io.kindb.runtime.EncodedList;
import io.kindb.runtime.Since;
import io.kindb.runtime.codec.RecordCodec;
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
 * @param nulledKeys before cluster version 6, the rows that lose their references to deleted rows
 * @param discardedKeys the deleted rows of tables that the transaction has then dropped or replaced
 * @param insertedRoots the rows that a statement deletes, if the transaction had inserted all those
 */
public record DeleteIntent(
    @Nullable TransactionId cascadeId,
    int roleId,
    List<byte[]> rootKeys,
    List<byte[]> descendantKeys,
    List<byte[]> nulledKeys,
    @Since(6) List<DeletePage.NulledReference> references,
    @Since(6) List<OwnWrite> ownWrites,
    @Since(6) List<byte[]> discardedKeys,
    @Since(6) List<DeletePage.Root> insertedRoots) {
  /**
   * Asks for a {@link DeletePage.WrittenRow}.
   *
   * @param earlierKey the row's key before the transaction, which is in this partition, or null
   */
  public record OwnWrite(byte[] key, long creationStamp, byte @Nullable [] earlierKey) {}

  private static final Codec<DeletePage.NulledReference> REFERENCE_CODEC =
      RecordCodec.create(DeletePage.NulledReference.class);

  /** With {@code isLarge}, the references are held encoded, at a fraction of their heap. */
  public static DeleteIntent createEmpty(
      @Nullable TransactionId cascadeId, int roleId, boolean isLarge) {
    return new DeleteIntent(
        cascadeId,
        roleId,
        new ArrayList<>(0),
        new ArrayList<>(0),
        new ArrayList<>(0),
        isLarge ? new EncodedList<>(REFERENCE_CODEC) : new ArrayList<>(0),
        new ArrayList<>(0),
        new ArrayList<>(0),
        new ArrayList<>(0));
  }
}
