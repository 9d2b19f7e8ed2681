package io.kindb.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Row;
import io.kindb.partition.leader.cascade.TombstoneHandle;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.Fence;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.Step;
import io.kindb.partition.protocol.StepList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CascadeStepTest extends PartitionTestBase {
  private final Row child = createRow(TestPartition.CHILDREN, 5, 1);

  @BeforeEach
  void insertRows() {
    commit(insertParent(ALONE, 1, 10));
    commit(insertChild(ALONE, child));
  }

  @Test
  void lateStepSparesRecreatedRow() {
    assertThat(applyStep(1)).isEqualTo(createDoneResult(1));
    commit(insertChild(ALONE, createRow(TestPartition.CHILDREN, 5, 1)));
    assertThat(applyStep(1)).isEqualTo(createDoneResult(0));
    assertThat(readValue(child.key(), ReadTime.LATEST)).isEqualTo(1L);
  }

  @Test
  void tombstoneTravelsInSnapshotAndReservesItsKey() {
    commit(deleteRow(getParentKey(1)));
    partition.replaceLeader();
    assertThat(partition.tombstones)
        .extracting(TombstoneHandle::isActive)
        .containsExactly(false, true);
    assertThat(getAbortReason(insertParent(ALONE, 1, 11))).isEqualTo(AbortReason.TOMBSTONE);
  }

  @Test
  void rootThatWaitsForOtherCascadesIsListedWithItsProgress() {
    commit(deleteRow(getParentKey(1)));
    TombstoneHandle root = partition.tombstones.getFirst();
    root.finishSteps(List.of());

    var listing =
        (PartitionResponse.Tombstones) partition.call(new PartitionRequest.ListTombstones());

    assertThat(listing.roots()).hasSize(1);
    assertThat(listing.progress())
        .extracting(PartitionResponse.CascadeProgress::cascadeId)
        .containsExactly(root.getTombstone().cascadeId());
  }

  @Test
  void closedVersionAcceptsStepsUntilItHasDrained() {
    commit(deleteRow(getParentKey(1)));
    partition.installCatalog(2, "renamed");
    var closed = new Fence(1, 2, 2);
    assertThat(partition.call(new PartitionRequest.AdvanceFence(closed, 0)))
        .isEqualTo(new PartitionResponse.FenceStatus(closed, false, TestPartition.PARENTS));
    assertThat(getAbortReason(insertParent(ALONE, 2, 20))).isEqualTo(AbortReason.SENDER_BEHIND);
    assertThat(applyStep(1)).isInstanceOf(PartitionResponse.StepResults.class);
    partition.tombstones.getFirst().finishTombstone();
    partition.applyLog();
    var retired = new Fence(2, 2, 2);
    assertThat(partition.call(new PartitionRequest.AdvanceFence(retired, 0)))
        .isEqualTo(new PartitionResponse.FenceStatus(retired, true, 0));
    assertThat(applyStep(1)).isEqualTo(new PartitionResponse.SenderBehind(2));
    assertThat(applyStep(3)).isEqualTo(new PartitionResponse.PartitionBehind());
  }

  @Test
  void versionDrainsBesideACascadeThatItDoesNotAffect() {
    commit(deleteRow(getParentKey(1)));
    var closed = new Fence(1, 2, 2);
    var request = new PartitionRequest.AdvanceFence(closed, 0);
    assertThat(partition.call(request))
        .isEqualTo(new PartitionResponse.FenceStatus(closed, false, TestPartition.PARENTS));
    partition.installCatalog(2);
    assertThat(partition.call(request))
        .isEqualTo(new PartitionResponse.FenceStatus(closed, true, 0));
  }

  @Test
  void stepOfADroppedForeignKeyChangesNothing() {
    assertThat(applyStep(1, TestPartition.FOREIGN_KEY + 1)).isEqualTo(createDoneResult(0));
    assertThat(readValue(child.key(), ReadTime.LATEST)).isEqualTo(1L);
  }

  private static PartitionResponse createDoneResult(long rowCount) {
    return new PartitionResponse.StepResults(
        List.of(PartitionResponse.StepStatus.DONE), rowCount, List.of(), 0, null);
  }

  private PartitionResponse applyStep(long catalogVersion) {
    return applyStep(catalogVersion, TestPartition.FOREIGN_KEY);
  }

  private PartitionResponse applyStep(long catalogVersion, int foreignKeyId) {
    var steps = new StepList.Builder();
    steps.addStep(Step.forEntry(foreignKeyId, getEntryKey(child)));
    return partition.call(
        new PartitionRequest.ApplySteps(
            catalogVersion,
            new CascadeAddress(partition.createId(), CascadeAddress.ANY_PARTITION),
            1,
            steps.build(),
            /* width= */ 1,
            /* tombstoneWidth= */ 1,
            /* longPoll= */ true,
            /* lockWaitMillis= */ 0,
            /* paced= */ false));
  }
}
