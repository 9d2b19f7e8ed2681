package io.kindb.kvclient.advisory;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.kvclient.advisory.LockBucket.Holder;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

/** An erasure takes 1 ms, or fails after 10 s in an unavailable partition. */
class ErasureQueueTest {
  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = simulation.addNode(1).start().getEventLoop(0);
  private final ErasureQueue queue = new ErasureQueue(loop, (holders, _) -> eraseHolders(holders));
  private final List<Holder> erasedHolders = new ArrayList<>();
  private IntPredicate isBucketAvailable = _ -> true;
  private int attemptCount;

  @Test
  void unavailablePartitionDoesNotDelayTheOthersAndIsRetried() {
    isBucketAvailable = bucketIndex -> bucketIndex % 4 != 0;
    addHolders(10_000, /* partitionCount= */ 4);
    simulation.runFor(1_000);
    assertThat(erasedHolders).hasSize(7_500);

    isBucketAvailable = _ -> true;
    simulation.runFor(12_000);
    assertThat(erasedHolders.stream().distinct().count()).isEqualTo(10_000);
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void boundsItsHoldersAndAttemptsDuringAnOutage() {
    isBucketAvailable = _ -> false;
    addHolders(200_000, /* partitionCount= */ 4_096);
    assertThat(attemptCount).isEqualTo(ErasureQueue.MAX_RUNNING_COUNT);

    isBucketAvailable = _ -> true;
    simulation.runFor(12_000);
    assertThat(erasedHolders).hasSize(ErasureQueue.MAX_HOLDER_COUNT);
    assertThat(attemptCount).isEqualTo(ErasureQueue.MAX_RUNNING_COUNT + 4_096);
  }

  private void addHolders(int holderCount, int partitionCount) {
    for (int index = 0; index < holderCount; index++) {
      var holder = new Holder(new AdvisoryKey(index, false), 1, 0, index);
      queue.addHolder(holder, /* hasUnknownCommit= */ false, partitionCount);
    }
  }

  private Promise<Boolean> eraseHolders(List<Holder> holders) {
    attemptCount++;
    return isBucketAvailable.test(LockBucket.computeIndex(holders.getFirst().key()))
        ? loop.sleep(1).map(_ -> erasedHolders.addAll(holders))
        : loop.sleep(10_000).then(_ -> Promise.failed(new IllegalStateException("unavailable")));
  }
}
