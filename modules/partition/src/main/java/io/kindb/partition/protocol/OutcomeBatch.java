package io.kindb.partition.protocol;

import io.kindb.runtime.Deferrable;
import io.kindb.runtime.Since;
import io.kindb.runtime.Topic;
import io.kindb.runtime.codec.RecordCodec;
import java.util.List;

/**
 * Commits that no client waits for, as one message to the node that leads their partitions. It has
 * no response. Its loss costs only time: a participant that stays prepared recovers the outcome.
 *
 * @param number identifies the batch among those of all runs of the sender's event loop
 * @param envelopes each has a {@link PartitionRequest.Resolve}
 */
@Since(7)
public record OutcomeBatch(long number, List<PartitionRequest.Envelope> envelopes)
    implements Deferrable {
  /** Any shard receives it. */
  public static final Topic<OutcomeBatch> TOPIC =
      new Topic<>(120, RecordCodec.create(OutcomeBatch.class));

  /** The longest time for which a receiver collects the batches of one {@link Receipt}. */
  public static final long RECEIPT_DELAY_MILLIS = 500;

  /** Names the batches of one event loop whose outcomes are all durable (I5). */
  @Since(7)
  public record Receipt(long[] batchNumbers) implements Deferrable {
    public static final Topic<Receipt> TOPIC = new Topic<>(121, RecordCodec.create(Receipt.class));

    @Override
    public boolean isDeferrable() {
      return true;
    }
  }

  @Override
  public boolean isDeferrable() {
    return true;
  }
}
