package io.kindb.partition.protocol;

import io.kindb.catalog.RowProjection;
import io.kindb.partition.protocol.PartitionResponse.Page;
import io.kindb.replication.ReadQuorum;
import io.kindb.runtime.Service;
import io.kindb.runtime.Since;
import io.kindb.runtime.codec.RecordCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one range in all partitions that an event loop leads, or opens or closes a global barrier
 * there. It waits for no writer. The sender confirms the leaders, and reads each partition that no
 * confirmed answer covers by itself (I6).
 *
 * @param scan the range and the time, whatever the partition id in its keys. It yields the first
 *     {@code limit} keys, or with {@link #ALL_KEYS} the whole range if that is small
 * @param projection if not null, the answer has at most one item, the result for all rows
 * @param knownRosterId the roster of that loop which the sender has, or 0
 */
@Since(7)
public record LoopScan(
    PartitionRequest.Scan scan,
    @Nullable RowProjection projection,
    int partitionCount,
    long knownRosterId) {
  /** Its shard is the index of the event loop. */
  public static final Service<LoopScan, Answer> SERVICE =
      new Service<>(26, RecordCodec.create(LoopScan.class), RecordCodec.create(Answer.class));

  public static final int ALL_KEYS = Integer.MAX_VALUE;

  /** The size of a small range in all partitions together. */
  public static final int SMALL_RANGE_KEY_COUNT = 8_192;

  /**
   * The result for the partitions of a <i>roster</i>, which are those that the loop leads.
   *
   * @param quorums one for each partition of the roster, or null if the sender knows them
   * @param omittedIds the partitions of the roster that the page does not cover
   * @param page null if the keys are too many or too large, or if the barrier has expired
   * @param clock at least the timestamp of the read
   * @param barrierDebtMillis the time for which global barriers have exceeded their share
   */
  @Since(7)
  public record Answer(
      int loopCount,
      long rosterId,
      @Nullable List<ReadQuorum> quorums,
      List<Integer> omittedIds,
      @Nullable Page page,
      long clock,
      long barrierDebtMillis) {}
}
