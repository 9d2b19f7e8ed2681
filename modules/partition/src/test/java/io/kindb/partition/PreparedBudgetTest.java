package io.kindb.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionRequest.Prepare;
import io.kindb.partition.protocol.PartitionResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The test partition's budget is 1 MiB, and a row of these transactions counts as 110 bytes. */
class PreparedBudgetTest extends PartitionTestBase {
  private static final int TWO_THIRDS_ROW_COUNT = 6_400;
  private static final int OVERSIZED_ROW_COUNT = 12_800;

  private long nextRowId = 1;

  @Test
  void admitsOneTransactionBeyondTheBudget() {
    prepare(insertRows(TWO_THIRDS_ROW_COUNT));
    prepare(insertRows(OVERSIZED_ROW_COUNT));
    assertThat(getAbortReason(insertRows(TWO_THIRDS_ROW_COUNT))).isEqualTo(AbortReason.OVERLOADED);
  }

  @Test
  void neverRefusesSmallTransaction() {
    prepare(insertRows(OVERSIZED_ROW_COUNT));
    assertThat(partition.call(insertRows(10))).isInstanceOf(PartitionResponse.Prepared.class);
  }

  @Test
  void countsVotesThatAreOnlyProposed() {
    partition.send(insertRows(OVERSIZED_ROW_COUNT));
    assertThat(getAbortReason(insertRows(TWO_THIRDS_ROW_COUNT))).isEqualTo(AbortReason.OVERLOADED);
  }

  @Test
  void countsTransactionsOfSnapshotUntilTheyAreResolved() {
    Prepare first = insertRows(OVERSIZED_ROW_COUNT);
    long timestamp = prepare(first);
    partition.replaceLeader();
    Prepare second = insertRows(OVERSIZED_ROW_COUNT);
    assertThat(getAbortReason(second)).isEqualTo(AbortReason.OVERLOADED);

    partition.call(new PartitionRequest.Resolve(first.id(), timestamp));
    partition.runFor(4);
    assertThat(partition.call(createRetry(second))).isInstanceOf(PartitionResponse.Prepared.class);
  }

  @Test
  void keepsExemptionForOldestRefusedTransaction() {
    Prepare oldest = insertRows(OVERSIZED_ROW_COUNT);
    Prepare holder = insertRows(OVERSIZED_ROW_COUNT);
    long holderTimestamp = prepare(holder);
    assertThat(getAbortReason(oldest)).isEqualTo(AbortReason.OVERLOADED);
    partition.call(new PartitionRequest.Resolve(holder.id(), holderTimestamp));

    Prepare youngest = insertRows(OVERSIZED_ROW_COUNT);
    assertThat(getAbortReason(youngest)).isEqualTo(AbortReason.OVERLOADED);
    Prepare retry = createRetry(oldest);
    partition.call(new PartitionRequest.Resolve(retry.id(), prepare(retry)));
    assertThat(partition.call(createRetry(youngest)))
        .isInstanceOf(PartitionResponse.Prepared.class);
  }

  @Test
  void endsExemptionOfTransactionThatStopsRetrying() {
    Prepare abandoned = insertRows(OVERSIZED_ROW_COUNT);
    prepare(abandoned);
    partition.call(new PartitionRequest.Resolve(abandoned.id(), PartitionRequest.Resolve.ABORT));
    partition.runFor(4);
    assertThat(partition.call(insertRows(OVERSIZED_ROW_COUNT)))
        .isInstanceOf(PartitionResponse.Prepared.class);
  }

  private Prepare insertRows(int rowCount) {
    return mergePrepares(rowCount, _ -> insertParent(WITH_OTHERS, nextRowId++, 0));
  }

  private Prepare createRetry(Prepare first) {
    return new Prepare(
        partition.createId(),
        first.age(),
        first.lockToken(),
        first.tag(),
        first.participantIds(),
        first.conditions(),
        first.writes(),
        first.resolved(),
        first.awaitsCascade(),
        /* hasCascadePermit= */ false,
        /* deletingPartitionCount= */ 0,
        /* deleteIntent= */ null,
        /* events= */ List.of(),
        /* transferMillis= */ 0,
        /* scope= */ null);
  }
}
