package io.kindb.partition.protocol;

/**
 * Names a cascade, and tells where its root tombstones are.
 *
 * @param id the transaction that deleted the roots
 * @param rootPartitionId the partition of all roots; or the negated primary of a transaction with
 *     several participants, which knows the others; or {@link #ANY_PARTITION}
 */
public record CascadeAddress(TransactionId id, int rootPartitionId) {
  /** Format versions 1 and 2 did not record the primary. */
  public static final int ANY_PARTITION = 0;

  /** {@code participantIds} is the list of any participant. Each starts with the primary. */
  public static CascadeAddress forCommit(TransactionId id, int[] participantIds) {
    return new CascadeAddress(
        id, participantIds.length == 1 ? participantIds[0] : -participantIds[0]);
  }

  /** Returns the request, to {@link #getAskedPartitionId}, that waits for all roots. */
  public PartitionRequest.AwaitSteps createRequest(long timeoutMillis) {
    return new PartitionRequest.AwaitSteps(id, rootPartitionId < 0, timeoutMillis);
  }

  public int getAskedPartitionId() {
    return Math.abs(rootPartitionId);
  }
}
