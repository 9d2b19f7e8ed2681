package io.kindb.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.RowPatch;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.PartitionRequest.Prepare;
import io.kindb.partition.protocol.PartitionRequest.Resolve;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.PartitionResponse.Committed;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.Promise;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RowPatchTest extends PartitionTestBase {
  @BeforeEach
  void insertRow() {
    commit(insertParent(ALONE, 1, 10));
  }

  @Test
  void patchesOfOneRowShareOneReplicationRound() {
    Promise<PartitionResponse> first = partition.send(addToParent(1));
    Promise<PartitionResponse> second = partition.send(addToParent(2));
    assertThat(partition.getUnappliedEntryCount()).isEqualTo(2);
    partition.applyLog();
    assertThat(readAt(((Committed) first.getValue()).commitTimestamp() - 1)).isEqualTo(10L);
    assertThat(readAt(((Committed) first.getValue()).commitTimestamp())).isEqualTo(11L);
    assertThat(readAt(((Committed) second.getValue()).commitTimestamp())).isEqualTo(13L);
  }

  @Test
  void patchDoesNotBuildOnPreparedPatch() {
    Prepare single = addToParent(1);
    Prepare prepared = createPrepare(WITH_OTHERS, single.conditions(), single.writes());
    prepare(prepared);
    partition.send(addToParent(2));
    assertThat(partition.getUnappliedEntryCount()).isZero();

    partition.call(new Resolve(prepared.id(), Resolve.ABORT));

    assertThat(readValue(getParentKey(1), ReadTime.LATEST)).isEqualTo(12L);
  }

  @Test
  void duplicatePatchIsAppliedOnce() {
    Prepare patch = addToParent(1);
    partition.send(patch);
    partition.replaceLeader();
    commit(patch);
    assertThat(readValue(getParentKey(1), ReadTime.LATEST)).isEqualTo(11L);
  }

  @Test
  void patchBuildsOnPreparedUpdateAndOnNoEarlierPatch() {
    partition.send(addToParent(1));
    Prepare update = updateParent(WITH_OTHERS, 1, 20);
    long timestamp = prepare(update);
    partition.send(addToParent(2));
    partition.call(new Resolve(update.id(), timestamp));
    assertThat(readValue(getParentKey(1), ReadTime.LATEST)).isEqualTo(22L);
  }

  @Test
  void patchIsRefusedUntilTheHolderOfItsRowCommits() {
    Prepare update = updateParent(ALONE, 1, 20);
    long token = lockRow(update.age(), getParentKey(1), RowLockMode.UPDATE);
    assertThat(getAbortReason(addToParent(2))).isEqualTo(AbortReason.ROW_LOCKED);
    commit(addToken(update, token));
    commit(addToParent(2));
    assertThat(readValue(getParentKey(1), ReadTime.LATEST)).isEqualTo(22L);
  }

  @Test
  void patchThatOverflowsOrFindsNoRowIsRefused() {
    assertThat(getAbortReason(addToParent(Long.MAX_VALUE))).isEqualTo(AbortReason.ROW_CHANGED);
    partition.send(addToParent(1));
    partition.send(deleteRow(getParentKey(1)));
    assertThat(getAbortReason(addToParent(1))).isEqualTo(AbortReason.ROW_ABSENT);
  }

  private Prepare addToParent(long amount) {
    byte[] key = getParentKey(1);
    return createPrepare(
        ALONE,
        List.of(
            new Condition.RowLive(
                key, LockMode.PATCH, Condition.ANY, Condition.ANY, RowLockMode.PATCH)),
        List.of(
            new Write.PatchRow(
                key, new RowPatch(List.of(), List.of(new RowPatch.AddInteger(1, amount))))));
  }

  private Object readAt(long timestamp) {
    return readValue(
        getParentKey(1), new ReadTime.Snapshot(timestamp, ReadTime.Snapshot.NO_UNCERTAINTY));
  }
}
