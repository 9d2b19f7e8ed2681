package io.kindb.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Row;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionRequest.Prepare;
import io.kindb.partition.protocol.PartitionRequest.Resolve;
import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitProtocolTest extends PartitionTestBase {
  @Test
  void duplicateInsertDoesNotRestoreDeletedRow() {
    Prepare insert = insertParent(ALONE, 1, 10);
    long timestamp = commit(insert);
    commit(deleteRow(getParentKey(1)));
    partition.replaceLeader();
    assertThat(commit(insert)).isEqualTo(timestamp);
    partition.runFor(45);
    assertThat(partition.host.computeBacklog().outcomeCount()).isZero();
    assertThat(partition.call(insert)).isEqualTo(new PartitionResponse.OutcomeUnknown());
    assertThat(readValue(getParentKey(1), ReadTime.LATEST)).isNull();
  }

  @Test
  void noVoteStandsAfterItsConditionBecomesTrue() {
    Prepare insert = insertChild(WITH_OTHERS, createRow(TestPartition.CHILDREN, 5, 1));
    assertThat(getAbortReason(insert)).isEqualTo(AbortReason.ROW_ABSENT);
    commit(insertParent(ALONE, 1, 10));
    partition.replaceLeader();
    assertThat(getAbortReason(insert)).isEqualTo(AbortReason.ALREADY_ABORTED);
  }

  @Test
  void recoveryPreventsLaterYesVote() {
    Prepare insert = insertParent(WITH_OTHERS, 1, 10);
    assertThat(getAbortReason(new PartitionRequest.RecoverVote(insert.id())))
        .isEqualTo(AbortReason.ALREADY_ABORTED);
    assertThat(getAbortReason(insert)).isEqualTo(AbortReason.ALREADY_ABORTED);
  }

  @Test
  void newLeaderKeepsPreparedLocksAndStartsRecovery() {
    Prepare insert = insertParent(WITH_OTHERS, 1, 10);
    Promise<PartitionResponse> vote = partition.send(insert);
    partition.replaceLeader();
    assertThat(vote.getValue()).isInstanceOf(PartitionResponse.NotLeader.class);
    assertThat(getAbortReason(insertParent(WITH_OTHERS, 1, 11)))
        .isEqualTo(AbortReason.LOCK_CONFLICT);
    partition.runFor(1);
    assertThat(partition.recoveredIds).containsExactly(insert.id());
    partition.call(new Resolve(insert.id(), prepare(insert)));
    assertThat(readValue(getParentKey(1), ReadTime.LATEST)).isEqualTo(10L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeTransactionOfASilentGatewayIsRecoveredWithin60Seconds(boolean isLeaderReplaced) {
    Prepare part = mergePrepares(2_000, id -> insertParent(WITH_OTHERS, id, 0));
    prepare(
        createPrepare(IntStream.rangeClosed(1, 4_096).toArray(), part.conditions(), part.writes()));
    if (isLeaderReplaced) {
      partition.replaceLeader();
    }

    partition.runFor(45);

    assertThat(partition.recoveredIds).isNotEmpty();
  }

  @Test
  void commitIsRememberedUntilAllParticipantsHaveAppliedIt() {
    Prepare insert = insertParent(WITH_OTHERS, 1, 10);
    long timestamp = prepare(insert);
    partition.call(new Resolve(insert.id(), timestamp));
    commit(insertParent(ALONE, 2, 20));
    partition.runFor(45);
    assertThat(partition.call(new PartitionRequest.RecoverVote(insert.id())))
        .isEqualTo(new PartitionResponse.Committed(timestamp, true));
    partition.delivery.complete(Unit.VALUE);
    partition.runFor(10);
    assertThat(partition.host.computeBacklog().outcomeCount()).isZero();
  }

  @Test
  void outcomeSharesTheNextLogEntry() {
    Prepare first = insertParent(WITH_OTHERS, 1, 10);
    Promise<PartitionResponse> outcome = partition.send(new Resolve(first.id(), prepare(first)));
    assertThat(partition.getUnappliedEntryCount()).isZero();
    partition.send(insertParent(WITH_OTHERS, 2, 20));
    assertThat(partition.getUnappliedEntryCount()).isOne();
    assertThat(outcome.isDone()).isFalse();
    partition.replaceLeader();
    assertThat(readValue(getParentKey(1), ReadTime.LATEST)).isEqualTo(10L);
    assertThat(partition.host.computeBacklog().preparedCount()).isOne();
  }

  @Test
  void outcomeIsReplicatedAtOnceForWaitingReadOrLock() {
    Prepare first = insertParent(WITH_OTHERS, 1, 10);
    partition.send(new Resolve(first.id(), prepare(first)));
    assertThat(readValue(getParentKey(1), ReadTime.LATEST)).isEqualTo(10L);
    Prepare second = updateParent(WITH_OTHERS, 1, 11);
    partition.send(new Resolve(second.id(), prepare(second)));
    assertThat(partition.call(deleteRow(getParentKey(1))))
        .isInstanceOf(PartitionResponse.Committed.class);
  }

  @Test
  void outcomeThatNoLeaderReplicatedIsNotAcknowledged() {
    Prepare insert = insertParent(WITH_OTHERS, 1, 10);
    Promise<PartitionResponse> outcome = partition.send(new Resolve(insert.id(), prepare(insert)));
    partition.replaceLeader();
    assertThat(outcome.getValue()).isInstanceOf(PartitionResponse.NotLeader.class);
    assertThat(partition.host.computeBacklog().preparedCount()).isOne();
  }

  @Test
  void olderTransactionWaitsForYoungerOne() {
    commit(insertParent(ALONE, 1, 10));
    Prepare older = updateParent(WITH_OTHERS, 1, 11);
    Prepare younger = updateParent(WITH_OTHERS, 1, 12);
    prepare(younger);
    Promise<PartitionResponse> vote = partition.send(older);
    partition.applyLog();
    assertThat(vote.isDone()).isFalse();
    partition.call(new Resolve(younger.id(), Resolve.ABORT));
    assertThat(vote.getValue()).isInstanceOf(PartitionResponse.Prepared.class);
  }

  @Test
  void waitingDeleteExcludesNewReferences() {
    commit(insertParent(ALONE, 1, 10));
    Prepare first = insertChild(WITH_OTHERS, createRow(TestPartition.CHILDREN, 5, 1));
    long timestamp = prepare(first);
    Promise<PartitionResponse> delete = partition.send(deleteRow(getParentKey(1)));
    assertThat(getAbortReason(insertChild(WITH_OTHERS, createRow(TestPartition.CHILDREN, 6, 1))))
        .isEqualTo(AbortReason.LOCK_CONFLICT);
    partition.call(new Resolve(first.id(), timestamp));
    assertThat(((PartitionResponse.Committed) delete.getValue()).mayCascade()).isTrue();
    assertThat(getAbortReason(insertChild(ALONE, createRow(TestPartition.CHILDREN, 6, 1))))
        .isEqualTo(AbortReason.TOMBSTONE);
  }

  @Test
  void deleteLockExcludesReferencesAndIsLostWithLeadership() {
    commit(insertParent(ALONE, 1, 10));
    Prepare delete = deleteRow(getParentKey(1));
    long token = lockRow(delete.age(), getParentKey(1), RowLockMode.DELETE);
    assertThat(getAbortReason(insertChild(ALONE, createRow(TestPartition.CHILDREN, 5, 1))))
        .isEqualTo(AbortReason.ROW_LOCKED);
    partition.replaceLeader();
    assertThat(lockRow(delete.age(), getParentKey(1), RowLockMode.DELETE)).isNotEqualTo(token);
    assertThat(getAbortReason(addToken(delete, token))).isEqualTo(AbortReason.LOCKS_LOST);
  }

  @Test
  void deposedLeaderGrantsNoCascadePermit() {
    partition.leadershipConfirmed = false;
    var request =
        new UpdateCascadePermit(
            partition.createId(),
            UpdateCascadePermit.GATEWAY_HOLDER_ID,
            UpdateCascadePermit.Action.ACQUIRE,
            /* permitCount= */ 2,
            /* stepCount= */ 0);
    partition.runFor(4);

    assertThat(partition.call(request)).isInstanceOf(PartitionResponse.NotLeader.class);
  }

  @Test
  void removalOfAnEntryFollowsItsPreparedInsert() {
    commit(insertParent(ALONE, 1, 0));
    Row child = createRow(TestPartition.CHILDREN, 1, 1);
    byte[] entryKey = getEntryKey(child);
    PartitionRequest.Prepare insert = insertChild(WITH_OTHERS, child);
    long voteTimestamp = prepare(insert);

    assertThat(
            getAbortReason(
                createPrepare(ALONE, List.of(), List.of(new Write.RemoveEntry(entryKey)))))
        .isEqualTo(AbortReason.LOCK_CONFLICT);
    Promise<PartitionResponse> removal =
        partition.send(new PartitionRequest.RemoveEntries(List.of(entryKey)));
    partition.runFor(1);
    partition.call(new PartitionRequest.Resolve(insert.id(), voteTimestamp));
    partition.runFor(1);

    assertThat(removal.getValue()).isEqualTo(PartitionResponse.DONE);
    assertThat(partition.getStorage().get(entryKey)).isNull();
  }
}
