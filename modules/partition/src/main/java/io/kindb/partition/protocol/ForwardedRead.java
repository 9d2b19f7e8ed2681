package io.kindb.partition.protocol;

import io.kindb.catalog.Keys;
import io.kindb.runtime.Relayable;
import io.kindb.runtime.Since;
import io.kindb.runtime.Topic;
import io.kindb.runtime.codec.RecordCodec;
import java.util.ArrayList;
import java.util.List;

/**
 * The read of an entry's row, which the leader of the index sends to the leader of the row for a
 * gateway. No node but the gateway keeps any state for it.
 */
@Since(5)
public record ForwardedRead(int gatewayNodeId, Recipient recipient, ReadBatch.RowRead read)
    implements Relayable {
  /** Its shard is the id of the row's partition. */
  public static final Topic<ForwardedRead> TOPIC =
      new Topic<>(30, RecordCodec.create(ForwardedRead.class));

  /** The gateway batches the reads of a longer page. */
  public static final int MAX_ROW_COUNT = 64;

  @Override
  public boolean isRelayable() {
    return true;
  }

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

  /** The gateway's event loop, and a random id of the scan there. */
  public record Recipient(int loopIndex, long scanId) {}

  /** The result of a forwarded read, as a batch of one row. */
  @Since(5)
  public record Answer(ForwardedRead request, int leaderNodeId, ReadBatch.Answers answers)
      implements Relayable {
    /** To the confirming follower of the answers' claim. */
    public static final Topic<Answer> FOLLOWER_TOPIC =
        new Topic<>(31, RecordCodec.create(Answer.class));

    /** To the gateway, once the answers need no further confirmation. */
    public static final Topic<Answer> GATEWAY_TOPIC = new Topic<>(32, FOLLOWER_TOPIC.codec());

    @Override
    public boolean isRelayable() {
      return true;
    }
  }

  /** Tells the index's event loop that the reads which it forwarded to these partitions failed. */
  @Since(5)
  public record Failure(int[] partitionIds) {
    public static final Topic<Failure> TOPIC = new Topic<>(33, RecordCodec.create(Failure.class));
  }
}
