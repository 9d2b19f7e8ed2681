package io.kindb.partition.protocol;

import io.kindb.runtime.RecordCodec;
import io.kindb.runtime.Service;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Small reads of the partitions that one event loop is presumed to lead. A batch waits for no
 * writer and follows no redirect: a read that needs either gets no answer, and is sent again alone.
 */
public record ReadBatch(List<Item> items) {
  /** The service that carries batches. Its shard is the id of one of the partitions. */
  public static final Service<ReadBatch, Answers> SERVICE =
      new Service<>(21, RecordCodec.create(ReadBatch.class), RecordCodec.create(Answers.class));

  /**
   * One read.
   *
   * @param followedTerm the term in which the sender's own replica follows a leader, or 0. The
   *     leader may count that replica instead of asking for a confirmation, so the sender must
   *     discard the answer unless the replica still follows that term when the answer arrives (I6).
   */
  public record Item(int partitionId, long followedTerm, PartitionRequest.Read request) {}

  /**
   * The responses in the order of the items, with null for no answer.
   *
   * @param loopCount the node's event loops, by which the sender groups its next reads
   */
  public record Answers(int loopCount, List<@Nullable PartitionResponse> responses) {}
}
