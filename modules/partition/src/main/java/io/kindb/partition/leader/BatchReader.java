package io.kindb.partition.leader;

import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Answers one {@link ReadBatch}, once every leader that has read for it is confirmed. */
public final class BatchReader {
  private static final int MAX_RESPONSE_BYTES = 256 << 10;

  private final Promise<ReadBatch.Answers> result = new Promise<>();
  private final ReadBatch.Answers answers;
  private int pendingCount = 1;
  private long responseBytes;

  private BatchReader(int loopCount, int itemCount) {
    answers = new ReadBatch.Answers(loopCount, new ArrayList<>(itemCount));
  }

  /** {@code leaders} returns null for a partition that this event loop does not lead. */
  public static Promise<ReadBatch.Answers> answerBatch(
      int sourceNodeId,
      ReadBatch batch,
      int loopCount,
      IntFunction<@Nullable PartitionLeader> leaders) {
    var reader = new BatchReader(loopCount, batch.items().size());
    for (ReadBatch.Item item : batch.items()) {
      reader.answerItem(sourceNodeId, item, leaders.apply(item.partitionId()));
    }
    reader.finishStep();
    return reader.result;
  }

  private void answerItem(int sourceNodeId, ReadBatch.Item item, @Nullable PartitionLeader leader) {
    PartitionResponse response =
        leader == null || responseBytes >= MAX_RESPONSE_BYTES
            ? null
            : leader.readWithoutWaiting(item.request());
    int index = answers.responses().size();
    answers.responses().add(response);
    if (leader == null || response == null) {
      return;
    }
    responseBytes += computeSizeBytes(response);
    if (!leader.getLeadership().formsMajorityWith(sourceNodeId, item.followedTerm())) {
      pendingCount++;
      leader
          .getLeadership()
          .confirmLeadership()
          .onComplete(
              (confirmed, _) -> {
                if (!Boolean.TRUE.equals(confirmed)) {
                  answers.responses().set(index, null);
                }
                finishStep();
              });
    }
  }

  private void finishStep() {
    if (--pendingCount == 0) {
      result.complete(answers);
    }
  }

  private static long computeSizeBytes(PartitionResponse response) {
    return switch (response) {
      case PartitionResponse.Rows rows -> sumLengths(rows.values());
      case PartitionResponse.Page page -> sumLengths(page.keys()) + sumLengths(page.values());
      default -> 0;
    };
  }

  private static long sumLengths(List<? extends byte @Nullable []> arrays) {
    long byteCount = 0;
    for (int index = 0; index < arrays.size(); index++) {
      byte[] array = arrays.get(index);
      byteCount += array == null ? 0 : array.length;
    }
    return byteCount;
  }
}
