package io.kindb.partition.protocol;

import io.kindb.runtime.Codec;
import io.kindb.runtime.Service;
import io.kindb.runtime.Since;
import io.kindb.runtime.codec.RecordCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks an event loop for a timestamp at which the given reads need no validation, and are never
 * uncertain. Equal requests share a barrier whose instant follows their arrival (I6, I19).
 *
 * @param scans ranges of one partition each, whose times are ignored. The barrier also covers the
 *     rows of the first {@code limit} entries of each, if it names their table
 */
@Since(7)
public record RangeBarrierRequest(
    FenceTag tag, int partitionCount, List<byte[]> rowKeys, List<PartitionRequest.Scan> scans) {
  public static final Codec<RangeBarrierRequest> CODEC =
      RecordCodec.create(RangeBarrierRequest.class);

  /** Its shard is the partition of the first scan. */
  public static final Service<RangeBarrierRequest, Answer> SERVICE =
      new Service<>(25, CODEC, RecordCodec.create(Answer.class));

  /**
   * What the barrier has covered, and has read at its timestamp.
   *
   * @param timestamp 0 if the barrier has failed. The sender learns the cause from one of its own
   * @param pages for each scan, the first entries that can be valid, without their rows
   * @param rowKeys those of the request and of the entries, in ascending order
   * @param rows for each of {@code rowKeys}, or null if it is too large
   * @param isContended whether the barrier has met a commit
   */
  @Since(7)
  public record Answer(
      long timestamp,
      List<PartitionResponse.Page> pages,
      List<byte[]> rowKeys,
      List<@Nullable StoredRow> rows,
      boolean isContended) {
    public static final Answer FAILED = new Answer(0, List.of(), List.of(), List.of(), false);
  }
}
