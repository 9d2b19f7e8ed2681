package io.kindb.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.RowCodec;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.Fence;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.LockRequest;
import io.kindb.partition.protocol.LockResult;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionRequest.Prepare;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.protocol.Write;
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

    Promise<PartitionResponse> lock =
        partition.send(createLockRequest(RowLockMode.KEY_SHARE, 0, false));
    assertThat(lock.isDone()).isFalse();
    partition.call(new PartitionRequest.Resolve(insert.id(), timestamp));

    assertThat(lock.isDone()).isTrue();
  }

  @Test
  void newLeaderDoesNotRuleOutThatAnAbsentRowWasMoved() {
    var keyUpdate =
        new Condition.RowLive(
            getParentKey(1),
            LockMode.EXCLUSIVE,
            Condition.ANY,
            Condition.ANY,
            RowLockMode.KEY_UPDATE);
    long moveTimestamp =
        commit(
            runAsHolder(
                createPrepare(
                    ALONE, List.of(keyUpdate), List.of(new Write.DeleteRow(getParentKey(1))))));

    partition.replaceLeader();

    assertThat(findLastPossibleMove()).isGreaterThanOrEqualTo(moveTimestamp);
  }

  @Test
  void newLeaderRulesOutThatADeletedRowWasMoved() {
    long deleteTimestamp = commit(runAsHolder(deleteRow(getParentKey(1))));
    assertThat(findLastPossibleMove()).isLessThan(deleteTimestamp);

    partition.replaceLeader();

    assertThat(findLastPossibleMove()).isLessThan(deleteTimestamp);
  }

  @Test
  void waiterGetsTheCommittedRowBeforeItsOutcomeIsApplied() {
    Prepare update = runAsHolder(updateParent(WITH_OTHERS, 1, 30));
    long timestamp = prepare(update);
    Promise<PartitionResponse> lock =
        partition.send(createLockRequest(RowLockMode.UPDATE, 100, false));
    assertThat(lock.isDone()).isFalse();

    Promise<PartitionResponse> outcome =
        partition.send(new PartitionRequest.Resolve(update.id(), timestamp + 7));

    assertThat(outcome.isDone()).isFalse();
    byte[] handedValue = ((PartitionResponse.Locks) lock.getValue()).results().getFirst().value();
    assertThat(RowCodec.getVersion(handedValue)).isEqualTo(timestamp + 7);
    partition.applyLog();
    assertThat(requestLock(RowLockMode.KEY_SHARE, false).value()).isEqualTo(handedValue);
  }

  @Test
  void waiterIsRefusedIfItsCatalogVersionIsClosedDuringTheWait() {
    Promise<PartitionResponse> lock =
        partition.send(createLockRequest(RowLockMode.UPDATE, 100, false));
    partition.installCatalog(2);
    partition.call(new PartitionRequest.AdvanceFence(new Fence(1, 2, 2), 0));
    assertThat(lock.isDone()).isFalse();

    partition.call(
        new PartitionRequest.ReleaseLocks(
            holder, 0, PartitionRequest.ReleaseLocks.END_OF_TRANSACTION));

    assertThat(lock.getValue()).isEqualTo(new PartitionResponse.SenderBehind(2));
  }

  @Test
  void probeTakesNoLock() {
    assertThat(requestLock(RowLockMode.SHARE, true).status()).isEqualTo(LockResult.Status.BUSY);
    commit(runAsHolder(updateParent(ALONE, 1, 30)));

    assertThat(requestLock(RowLockMode.SHARE, true).status()).isEqualTo(LockResult.Status.LOCKED);

    commit(updateParent(ALONE, 1, 40));
  }

  private LockResult requestLock(RowLockMode mode, boolean probes) {
    var response = (PartitionResponse.Locks) partition.call(createLockRequest(mode, 0, probes));
    return response.results().getFirst();
  }

  private long findLastPossibleMove() {
    return requestLock(RowLockMode.UPDATE, false).lastPossibleMove();
  }

  private PartitionRequest<?> createLockRequest(RowLockMode mode, long waitMillis, boolean probes) {
    return new PartitionRequest.AcquireLocks(
        TAG,
        partition.createId(),
        List.of(new LockRequest(0, getParentKey(1), mode)),
        waitMillis,
        probes,
        0,
        false);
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
        request.resolved(),
        request.awaitsCascade(),
        /* hasCascadePermit= */ false,
        /* deletingPartitionCount= */ 0,
        /* deleteIntent= */ null,
        /* events= */ List.of(),
        /* transferMillis= */ 0,
        /* scope= */ null);
  }
}
