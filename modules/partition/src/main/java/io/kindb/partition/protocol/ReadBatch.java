package io.kindb.partition.protocol;

import io.kindb.runtime.FollowerConfirmed;
import io.kindb.runtime.Relayable;
import io.kindb.runtime.Service;
import io.kindb.runtime.Since;
import io.kindb.runtime.codec.RecordCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Small reads of the partitions that one event loop is presumed to lead. A batch waits for no
 * writer and follows no redirect: a read that needs either gets no answer, and is sent again alone.
 *
 * @param allowsFollowerConfirmation whether the answers may return through a follower that confirms
 *     the leader
 * @param queriedFollower the follower that the sender asks for its term in the partition of the
 *     only item, or null
 */
public record ReadBatch(
    List<Item> items,
    List<RowRead> rowReads,
    boolean allowsFollowerConfirmation,
    @Since(5) @Nullable QueriedFollower queriedFollower)
    implements Relayable {
  /** The service that carries batches. Its shard is the id of one of the partitions. */
  public static final Service<ReadBatch, Answers> SERVICE =
      new Service<>(21, RecordCodec.create(ReadBatch.class), RecordCodec.create(Answers.class));

  public ReadBatch(List<Item> items, List<RowRead> rowReads, boolean allowsFollowerConfirmation) {
    this(items, rowReads, allowsFollowerConfirmation, null);
  }

  @Override
  public boolean isRelayable() {
    return true;
  }

  /** The recipient of a {@link TermQuery} that raises its clock to at least {@code timestamp}. */
  public record QueriedFollower(int nodeId, long timestamp) {}

  /**
   * One read.
   *
   * @param followedTerm the term in which the sender's own replica follows a leader, or 0. The
   *     leader may count that replica instead of asking for a confirmation, so the sender must
   *     discard the answer unless the replica still follows that term when the answer arrives (I6).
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
   * @param claim the terms that a confirming follower must follow for the results to be valid (I6),
   *     or null
   * @param clock a value of the node's clock, or 0
   * @param voteBounds empty, or for each row a value that the node's clock had not passed when the
   *     last write of that row got its vote
   * @param requiredTerm the term that the queried follower must report for the result to be valid
   *     (I6), or 0
   */
  public record Answers(
      int loopCount,
      List<@Nullable PartitionResponse> responses,
      List<@Nullable StoredRow> rows,
      @Nullable Claim claim,
      @Since(5) long clock,
      @Since(5) long[] voteBounds,
      @Since(5) long requiredTerm)
      implements FollowerConfirmed {
    public Answers(
        int loopCount,
        List<@Nullable PartitionResponse> responses,
        List<@Nullable StoredRow> rows) {
      this(loopCount, responses, rows, null, 0, new long[0], 0);
    }

    public Answers withClaim(@Nullable Claim newClaim) {
      return new Answers(loopCount, responses, rows, newClaim, clock, voteBounds, requiredTerm);
    }
  }
}
