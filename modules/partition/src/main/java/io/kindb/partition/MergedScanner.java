package io.kindb.partition;

import io.kindb.partition.protocol.MergedScan;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Answers one {@link MergedScan}.
 *
 * @param leaders returns null for a partition that this event loop does not lead
 */
record MergedScanner(
    EventLoop loop,
    int sourceNodeId,
    MergedScan request,
    IntFunction<@Nullable PartitionLeader> leaders) {
  /** Well below the sender's timeout. After it, the sender reads each partition by itself. */
  private static final long MAX_WAIT_MILLIS = 30;

  Promise<MergedScan.Answer> answerScan(
      Function<ReadBatch, Promise<ReadBatch.Answers>> batchReader) {
    ReadBatch batch = request.createBatch();
    return batchReader
        .apply(batch)
        .then(
            answers ->
                repeatBlockedReads(batch, answers.responses())
                    .map(
                        _ ->
                            request.createAnswer(
                                answers.loopCount(),
                                answers.responses(),
                                computeBarrierDebtMillis())));
  }

  private long computeBarrierDebtMillis() {
    long debtMillis = 0;
    if (request.scan().time() instanceof ReadTime.CloseBarrier) {
      for (int partitionId : request.partitionIds()) {
        PartitionLeader leader = leaders.apply(partitionId);
        if (leader != null) {
          debtMillis =
              Math.max(debtMillis, leader.getReadHandler().getBarriers().computeDebtMillis());
        }
      }
    }
    return debtMillis;
  }

  /** At an uncertain snapshot, a wait would usually end in a restart. */
  private Promise<Unit> repeatBlockedReads(
      ReadBatch batch, List<@Nullable PartitionResponse> responses) {
    if (!request.hasNoUncertaintyInterval() || !responses.contains(null)) {
      return Promise.done();
    }
    var reads = new ArrayList<Promise<Unit>>();
    for (int index = 0; index < responses.size(); index++) {
      ReadBatch.Item item = batch.items().get(index);
      PartitionLeader leader =
          responses.get(index) == null ? leaders.apply(item.partitionId()) : null;
      if (leader != null) {
        int position = index;
        reads.add(
            leader
                .handleRequest(sourceNodeId, item.request())
                .map(
                    response -> {
                      responses.set(position, response);
                      return Unit.VALUE;
                    }));
      }
    }
    var ended = new Promise<Unit>();
    EventLoop.Timer timer = loop.schedule(MAX_WAIT_MILLIS, () -> ended.complete(Unit.VALUE));
    Promise.all(reads).map(_ -> Unit.VALUE).forwardTo(ended);
    return ended.andFinally(timer::cancel);
  }
}
