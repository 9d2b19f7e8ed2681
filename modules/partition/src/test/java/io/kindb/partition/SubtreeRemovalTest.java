package io.kindb.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Row;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.Fence;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionRequest.Prepare;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.runtime.Promise;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No cascade driver runs here, so only a range deletion can remove the last child. */
class SubtreeRemovalTest extends PartitionTestBase {
  private static final int CHILD_COUNT = 3_000;

  private final Row lastChild = createRow(TestPartition.CHILDREN, CHILD_COUNT, 2);

  SubtreeRemovalTest() {
    super(List.of(1, 0));
  }

  @BeforeEach
  void insertRows() {
    for (int parentId = 1; parentId <= 3; parentId++) {
      commit(insertParent(ALONE, parentId, 0));
      commit(insertChild(ALONE, createRow(TestPartition.CHILDREN, 0, parentId)));
    }
    for (int childId = 1; childId < CHILD_COUNT; childId++) {
      commit(insertChild(ALONE, createRow(TestPartition.CHILDREN, childId, 2)));
    }
    commit(insertChild(ALONE, lastChild));
  }

  @Test
  void removesOnlyTheChildrenOfTheDeletedRow() {
    commit(deleteRow(getParentKey(2)));

    assertThat(readValue(lastChild.key(), ReadTime.LATEST)).isNull();
    for (long parentId : new long[] {1, 3}) {
      byte[] childKey = createRow(TestPartition.CHILDREN, 0, parentId).key();
      assertThat(readValue(childKey, ReadTime.LATEST)).isEqualTo(parentId);
    }
  }

  @Test
  void earlierSnapshotIsRefusedOnlyInTheRange() {
    long timestamp = commit(deleteRow(getParentKey(2)));

    var time = new ReadTime.Snapshot(timestamp - 1, ReadTime.Snapshot.NO_UNCERTAINTY);
    assertThat(partition.call(new PartitionRequest.GetRows(TAG, time, List.of(lastChild.key()))))
        .isInstanceOf(PartitionResponse.SnapshotUnavailable.class);
    assertThat(readValue(createRow(TestPartition.CHILDREN, 0, 3).key(), time)).isEqualTo(3L);
  }

  @Test
  void readAfterTheTimestampOfTheRemovalWaitsForIt() {
    partition.send(deleteRow(getParentKey(2)));
    partition.applyNextEntry();

    Promise<PartitionResponse> read =
        partition.send(
            new PartitionRequest.GetRows(TAG, ReadTime.LATEST, List.of(lastChild.key())));

    assertThat(read.isDone()).isFalse();
    partition.applyLog();
    assertThat(decodeValue(lastChild.key(), read.getValue())).isNull();
  }

  @Test
  void awaitsPreparedWriteAndRefusesNewOnes() {
    Prepare update = updateRow(WITH_OTHERS, lastChild);
    long voteTimestamp = prepare(update);
    commit(deleteRow(getParentKey(2)));

    Row otherChild = createRow(TestPartition.CHILDREN, CHILD_COUNT - 1, 2);
    assertThat(getAbortReason(updateRow(ALONE, otherChild))).isEqualTo(AbortReason.LOCK_CONFLICT);
    commit(updateRow(ALONE, createRow(TestPartition.CHILDREN, 0, 3)));
    partition.call(new PartitionRequest.Resolve(update.id(), voteTimestamp));

    assertThat(readValue(lastChild.key(), ReadTime.LATEST)).isNull();
    assertThat(getAbortReason(updateRow(ALONE, otherChild))).isEqualTo(AbortReason.ROW_ABSENT);
  }

  @Test
  void unresolvedTransactionLeavesTheRowsToTheDriver() {
    prepare(updateParent(WITH_OTHERS, 3, 1));
    commit(deleteRow(getParentKey(2)));
    assertThat(partition.tombstones).isEmpty();

    partition.runFor(6);

    assertThat(partition.tombstones).hasSize(1);
    commit(updateRow(ALONE, lastChild));
  }

  @Test
  void laterCatalogVersionLeavesTheRowsToTheDriver() {
    partition.send(deleteRow(getParentKey(2)));
    partition.installCatalog(2);
    partition.call(new PartitionRequest.AdvanceFence(new Fence(1, 1, 2), 0));

    assertThat(readValue(lastChild.key(), ReadTime.LATEST)).isEqualTo(2L);
    assertThat(partition.tombstones).hasSize(1);
  }
}
