package io.kindb.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionRequest.Prepare;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.runtime.Promise;
import org.junit.jupiter.api.Test;

/**
 * The test partition's limit is 18.5 MiB, and a row of these prepares counts as about 170 bytes.
 */
class PrepareRequestBudgetTest extends PartitionTestBase {
  private static final int TWO_THIRDS_ROW_COUNT = 76_000;
  private static final int OVERSIZED_ROW_COUNT = 125_000;

  @Test
  void refusesALargePrepareBesideOneThatWaitsForALock() {
    Prepare waiter = insertRows(0, TWO_THIRDS_ROW_COUNT);
    Promise<?> vote = sendBehindALock(waiter);

    assertThat(awaitVote(insertRows(1_000_000, TWO_THIRDS_ROW_COUNT)))
        .isEqualTo(new PartitionResponse.Aborted(AbortReason.OVERLOADED, -1));
    assertThat(awaitVote(insertRows(2_000_000, 10))).isInstanceOf(PartitionResponse.Prepared.class);
    assertThat(vote.isDone()).isFalse();
  }

  @Test
  void releasesTheShareOfAnAbortedPrepare() {
    Prepare waiter = insertRows(0, TWO_THIRDS_ROW_COUNT);
    var _ = sendBehindALock(waiter);

    partition.call(new PartitionRequest.Resolve(waiter.id(), PartitionRequest.Resolve.ABORT));

    assertThat(awaitVote(insertRows(1_000_000, TWO_THIRDS_ROW_COUNT)))
        .isInstanceOf(PartitionResponse.Prepared.class);
  }

  @Test
  void admitsAPrepareAboveTheLimitAlone() {
    assertThat(awaitVote(insertRows(0, OVERSIZED_ROW_COUNT)))
        .isInstanceOf(PartitionResponse.Prepared.class);
  }

  /** {@code waiter} is older than the lock's holder, so it is not refused for the conflict. */
  private Promise<?> sendBehindALock(Prepare waiter) {
    prepare(insertParent(WITH_OTHERS, 0, 0));
    Promise<?> vote = partition.send(waiter);
    partition.simulation.runFor(100);
    return vote;
  }

  private PartitionResponse awaitVote(Prepare request) {
    Promise<PartitionResponse> vote = partition.send(request);
    partition.runFor(1);
    return vote.getValue();
  }

  private Prepare insertRows(long firstId, int rowCount) {
    return mergePrepares(rowCount, index -> insertParent(WITH_OTHERS, firstId + index, 0));
  }
}
