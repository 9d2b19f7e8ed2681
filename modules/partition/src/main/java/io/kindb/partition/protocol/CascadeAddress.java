package io.kindb.partition.protocol;

import io.kindb.runtime.Since;

/**
 * Names a cascade, and tells where its root tombstones are.
 *
 * @param id the transaction that deleted the roots
 * @param rootPartitionId the partition of all roots; or the negated primary of a transaction with
 *     several participants, which knows the others; or {@link #ANY_PARTITION}
 * @param spilled whether the cascade has spilled tombstones, whose steps no root waits for
 */
public record CascadeAddress(TransactionId id, int rootPartitionId, @Since(4) boolean spilled) {
  /** Format versions 1 and 2 did not record the primary. */
  public static final int ANY_PARTITION = 0;

  public CascadeAddress(TransactionId id, int rootPartitionId) {
    this(id, rootPartitionId, /* spilled= */ false);
  }

  /** {@code participantIds} is the list of any participant. Each starts with the primary. */
  public static CascadeAddress forCommit(TransactionId id, int[] participantIds) {
    return new CascadeAddress(
        id, participantIds.length == 1 ? participantIds[0] : -participantIds[0]);
  }

  public CascadeAddress toSpilled() {
    return new CascadeAddress(id, rootPartitionId, /* spilled= */ true);
  }

  /** Returns the request, to {@link #getAskedPartitionId}, that waits for all steps. */
  public PartitionRequest.AwaitSteps createRequest(long timeoutMillis) {
    return new PartitionRequest.AwaitSteps(id, rootPartitionId < 0, timeoutMillis, spilled);
  }

  public int getAskedPartitionId() {
    return Math.abs(rootPartitionId);
  }
}
