package io.kindb.partition.protocol;

import io.kindb.runtime.Service;
import io.kindb.runtime.Since;
import io.kindb.runtime.codec.RecordCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Small reads of the partitions that one event loop is presumed to lead. A batch waits for no
 * writer and follows no redirect: a read that needs either gets no answer, and is sent again alone.
 *
 * @param allowsFollowerConfirmation is ignored, and set only by release 0.5.0
 * @param queriedFollower likewise
 * @param isConfirmedBySender whether the answers may have {@link UnconfirmedReads}, instead of
 *     waiting for rounds
 */
public record ReadBatch(
    List<Item> items,
    List<RowRead> rowReads,
    boolean allowsFollowerConfirmation,
    @Since(5) @Nullable QueriedFollower queriedFollower,
    @Since(7) boolean isConfirmedBySender) {
  /** The service that carries batches. Its shard is the id of one of the partitions. */
  public static final Service<ReadBatch, Answers> SERVICE =
      new Service<>(21, RecordCodec.create(ReadBatch.class), RecordCodec.create(Answers.class));

  public ReadBatch(List<Item> items, List<RowRead> rowReads, boolean isConfirmedBySender) {
    this(items, rowReads, false, null, isConfirmedBySender);
  }

  /** Part of the format of release 0.5.0. */
  public record QueriedFollower(int nodeId, long timestamp) {}

  /** Part of the format of release 0.5.0. */
  public record Claim(int confirmingNodeId, long[] values) {}

  /**
   * One read.
   *
   * @param followedTerm is ignored, and set only by release 0.5.0
   */
  public record Item(int partitionId, long followedTerm, PartitionRequest.Read<?> request) {}

  /**
   * A read of one row at a snapshot, at a fraction of the cost of an {@link Item}. It is answered
   * only if the row has no pending writer and no change after {@code timestamp}, so the result is
   * never uncertain and needs no observed clock.
   *
   * @param followedTerm as in {@link Item}
   * @param maxBytes a larger row gets no answer
   */
  public record RowRead(
      long followedTerm, long catalogVersion, long timestamp, byte[] key, int maxBytes) {}

  /**
   * The results in the order of the items and of the row reads, with null for no answer.
   *
   * @param loopCount the node's event loops, by which the sender groups its next reads
   * @param claim is ignored, and set only by release 0.5.0
   * @param clock a value of the node's clock, or 0
   * @param voteBounds empty, or for each row a value that the node's clock had not passed when the
   *     last write of that row got its vote
   * @param requiredTerm as {@code claim}
   * @param unconfirmedReads what the sender must confirm before it uses any result, or null
   */
  public record Answers(
      int loopCount,
      List<@Nullable PartitionResponse> responses,
      List<@Nullable StoredRow> rows,
      @Nullable Claim claim,
      @Since(5) long clock,
      @Since(5) long[] voteBounds,
      @Since(5) long requiredTerm,
      @Since(7) @Nullable UnconfirmedReads unconfirmedReads) {
    public Answers(
        int loopCount,
        List<@Nullable PartitionResponse> responses,
        List<@Nullable StoredRow> rows,
        long clock,
        long[] voteBounds) {
      this(loopCount, responses, rows, null, clock, voteBounds, 0, null);
    }

    /** Returns these results with the condition {@code reads}, and without a claim. */
    public Answers withUnconfirmedReads(@Nullable UnconfirmedReads reads) {
      return new Answers(loopCount, responses, rows, null, clock, voteBounds, 0, reads);
    }
  }
}
