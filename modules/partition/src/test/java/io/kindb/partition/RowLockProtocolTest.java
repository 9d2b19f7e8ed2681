package io.kindb.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.LockRequest;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionRequest.Prepare;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a leader's row locks mean to its successors (I17). */
class RowLockProtocolTest extends PartitionTestBase {
  private final TransactionId holder = TransactionId.create(1, 1, 0);
  private long token;

  @BeforeEach
  void lockFirstParent() {
    commit(insertParent(ALONE, 1, 10));
    token = lockRow(holder, getParentKey(1), RowLockMode.FOR_UPDATE);
  }

  @Test
  void tokenSurvivesATransfer() {
    partition.transferLeadership();

    assertThat(getAbortReason(updateParent(ALONE, 1, 20))).isEqualTo(AbortReason.ROW_LOCKED);
    commit(runAsHolder(updateParent(ALONE, 1, 30)));
  }

  @Test
  void newLeaderAnswersForNoLockUntilItHasClearedTheHandover() {
    partition.transferLeadership();
    Promise<PartitionResponse> status = partition.send(new PartitionRequest.DescribeLocks(holder));
    assertThat(status.isDone()).isFalse();

    partition.applyLog();
    assertThat(status.isDone()).isTrue();
    partition.replaceLeader();

    assertThat(getAbortReason(runAsHolder(updateParent(ALONE, 1, 30))))
        .isEqualTo(AbortReason.LOCKS_LOST);
  }

  @Test
  void preparedHolderExcludesOthersFromAnUnwrittenRowAfterACrash() {
    Prepare insert = runAsHolder(insertParent(WITH_OTHERS, 2, 20));
    long timestamp = prepare(insert);
    partition.replaceLeader();

    Promise<PartitionResponse> lock = partition.send(createLockRequest(RowLockMode.KEY_SHARE));
    assertThat(lock.isDone()).isFalse();
    partition.call(new PartitionRequest.Resolve(insert.id(), timestamp));

    assertThat(lock.isDone()).isTrue();
  }

  @Test
  void newLeaderDoesNotRuleOutThatAnAbsentRowWasMoved() {
    long deleteTimestamp = commit(runAsHolder(deleteRow(getParentKey(1))));
    assertThat(findLastPossibleMove()).isLessThan(deleteTimestamp);

    partition.replaceLeader();

    assertThat(findLastPossibleMove()).isGreaterThan(deleteTimestamp);
  }

  private long findLastPossibleMove() {
    var response = (PartitionResponse.Locks) partition.call(createLockRequest(RowLockMode.UPDATE));
    return response.results().getFirst().lastPossibleMove();
  }

  private PartitionRequest createLockRequest(RowLockMode mode) {
    return new PartitionRequest.AcquireLocks(
        TAG, partition.createId(), List.of(new LockRequest(0, getParentKey(1), mode)), 0);
  }

  private Prepare runAsHolder(Prepare request) {
    return new Prepare(
        request.id(),
        holder,
        token,
        request.tag(),
        request.participantIds(),
        request.conditions(),
        request.writes(),
        request.resolved());
  }
}
