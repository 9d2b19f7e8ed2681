package io.kindb.partition.protocol;

import io.kindb.catalog.Keys;
import io.kindb.runtime.Since;
import io.kindb.runtime.Topic;
import io.kindb.runtime.codec.RecordCodec;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The read of an entry's row, which the leader of the index sends for a gateway to a majority of
 * the row's replicas. Their leader answers with the row, and each other one with the term that it
 * follows. No node but the gateway keeps any state for it.
 *
 * @param replicaCount the number of recipients, or 0 if the leader has to confirm itself
 */
@Since(5)
public record ForwardedRead(
    int gatewayNodeId, Recipient recipient, ReadBatch.RowRead read, @Since(7) int replicaCount) {
  /** Its shard is the id of the row's partition. */
  public static final Topic<ForwardedRead> TOPIC =
      new Topic<>(30, RecordCodec.create(ForwardedRead.class));

  /** The gateway batches the reads of a longer page. */
  public static final int MAX_ROW_COUNT = 64;

  /** Returns the keys whose reads are forwarded for {@code page}, in the order of their entries. */
  public static List<byte[]> listRowKeys(PartitionResponse.Page page, int rowTableId) {
    var keys = new ArrayList<byte[]>();
    for (int index = 0;
        index < page.keys().size() && page.keys().size() <= MAX_ROW_COUNT;
        index++) {
      if (page.values().get(index) == null) {
        keys.add(Keys.getRowKey(page.keys().get(index), rowTableId));
      }
    }
    return keys;
  }

  /**
   * The gateway's event loop, and a random id of the scan there.
   *
   * @param expectsLeases whether the reads go to no follower
   */
  public record Recipient(int loopIndex, long scanId, @Since(7) boolean expectsLeases) {}

  /** Chooses the recipients of a forwarded read. */
  public interface ReplicaSelector {
    /** Returns the presumed leader and then its followers, or no node if no leader is known. */
    IntList selectReplicas(int partitionId, int gatewayNodeId, Recipient recipient);
  }

  /** The term that the process {@code bootId} followed at a forwarded read. */
  @Since(7)
  public record FollowerReport(long bootId, long term) {}

  /**
   * The result of a forwarded read, as a batch of one row.
   *
   * @param nodeId the replica that has answered
   * @param followerReport null unless that replica follows a leader
   */
  @Since(5)
  public record Answer(
      ForwardedRead request,
      int nodeId,
      ReadBatch.Answers answers,
      @Since(7) @Nullable FollowerReport followerReport) {
    /** From a leader of release 0.5.0, to the follower that has to verify the answers' claim. */
    public static final Topic<Answer> FOLLOWER_TOPIC =
        new Topic<>(31, RecordCodec.create(Answer.class));

    public static final Topic<Answer> GATEWAY_TOPIC = new Topic<>(32, FOLLOWER_TOPIC.codec());
  }

  /** Tells the index's event loop that the reads which it forwarded to these partitions failed. */
  @Since(5)
  public record Failure(int[] partitionIds) {
    public static final Topic<Failure> TOPIC = new Topic<>(33, RecordCodec.create(Failure.class));
  }
}
