package io.kindb.partition.protocol;

import io.kindb.catalog.RowProjection;
import io.kindb.partition.protocol.PartitionResponse.Page;
import io.kindb.runtime.Service;
import io.kindb.runtime.Since;
import io.kindb.runtime.codec.RecordCodec;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The predecessor of {@link LoopScan}, which only 0.5.0 sends. The answer omits every partition, so
 * the sender reads each by itself.
 */
public record MergedScan(
    PartitionRequest.Scan scan,
    int limit,
    @Nullable RowProjection projection,
    int[] partitionIds,
    long[] followedTerms,
    @Since(5) boolean allowsPartialAnswer) {
  public static final Service<MergedScan, Answer> SERVICE =
      new Service<>(22, RecordCodec.create(MergedScan.class), RecordCodec.create(Answer.class));

  public record Answer(
      int loopCount,
      @Nullable Page page,
      @Since(5) List<Integer> omittedIds,
      @Since(6) long barrierDebtMillis) {}

  public Answer createAnswer(int loopCount) {
    return new Answer(loopCount, null, IntList.of(partitionIds), /* barrierDebtMillis= */ 0);
  }
}
