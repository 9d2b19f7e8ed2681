package io.kindb.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionRequest.Prepare;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.Promise;
import io.kindb.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A global snapshot can be pinned after the history, of 640 kB, has discarded its versions. */
class RetainedStateTest extends PartitionTestBase {
  private static final long PIN_ID = 7;
  private static final int CHILD_COUNT = 1_600;
  private static final ReadTime PINNED = new ReadTime.Pinned(PIN_ID);

  RetainedStateTest() {
    super(List.of(1, 0));
  }

  /** Parents 1 and 2 have enough children for a range deletion. */
  @BeforeEach
  void insertRows() {
    for (int parentId = 1; parentId <= 5; parentId++) {
      commit(insertParent(ALONE, parentId, 0));
    }
    for (int index = 0; index < 2 * CHILD_COUNT; index++) {
      commit(insertChild(ALONE, createChild(index / 2, 1 + index % 2)));
    }
  }

  @Test
  void pinHasTheRowsOfALaterRangeDeletionAndNoLaterUpdate() {
    long timestamp = closeBarrier(openBarrier());
    commit(updateParent(ALONE, 3, 1));
    commit(deleteRow(getParentKey(1)));
    commit(updateParent(ALONE, 4, 1));
    assertThat(readValue(createChild(CHILD_COUNT - 1, 1).key(), ReadTime.LATEST)).isNull();

    pinTimestamp(timestamp);

    assertThat(scanValues(TestPartition.PARENTS)).containsExactly(0L, 0L, 0L, 0L, 0L);
    assertThat(scanValues(TestPartition.CHILDREN)).hasSize(2 * CHILD_COUNT);
  }

  @Test
  void openBarrierRetainsAStateForEachRangeDeletion() {
    TransactionId firstId = openBarrier();
    TransactionId secondId = openBarrier();
    long firstTimestamp = partition.createId().timestamp();
    dropRelation(TestPartition.PARENTS);
    long secondTimestamp = partition.createId().timestamp();
    dropRelation(TestPartition.CHILDREN);
    closeBarrier(firstId, firstTimestamp);
    closeBarrier(secondId, secondTimestamp);

    pinTimestamp(firstTimestamp);
    assertThat(scanValues(TestPartition.PARENTS)).hasSize(5);
    partition.call(new PartitionRequest.Unpin(PIN_ID));
    pinTimestamp(secondTimestamp);
    assertThat(scanValues(TestPartition.CHILDREN)).hasSize(2 * CHILD_COUNT);
  }

  @Test
  void pinHasOnlyThePreparedWritesThatCommitBeforeItsTimestamp() {
    Prepare earlier =
        mergePrepares(
            3,
            index ->
                switch (index) {
                  case 0 -> updateParent(ALONE, 3, 30);
                  case 1 -> deleteRow(getParentKey(5));
                  default -> insertParent(ALONE, 6, 60);
                });
    Prepare later = updateParent(WITH_OTHERS, 4, 40);
    long earlierVoteTimestamp = prepare(earlier);
    prepare(later);
    long timestamp = closeBarrier(openBarrier());
    dropRelation(TestPartition.CHILDREN);
    partition.call(new PartitionRequest.Resolve(earlier.id(), earlierVoteTimestamp));
    partition.call(new PartitionRequest.Resolve(later.id(), timestamp + 1));

    pinTimestamp(timestamp);

    assertThat(scanValues(TestPartition.PARENTS)).containsExactly(0L, 0L, 30L, 0L, 60L);
    assertThat(readValue(getParentKey(3), PINNED)).isEqualTo(30L);
    assertThat(readValue(getParentKey(5), PINNED)).isNull();
  }

  @Test
  void pinLacksARangeWhoseEarlierDeletionWasNotAppliedYet() {
    partition.send(deleteRow(getParentKey(1)));
    partition.applyNextEntry();
    long timestamp = closeBarrier(openBarrier());
    partition.send(new PartitionRequest.DropRelations(new int[] {TestPartition.PARENTS}));
    assertThat(partition.getUnappliedEntryCount()).isEqualTo(2);
    partition.applyLog();

    pinTimestamp(timestamp);

    assertThat(scanValues(TestPartition.CHILDREN)).hasSize(CHILD_COUNT).containsOnly(2L);
    assertThat(readValue(createChild(CHILD_COUNT - 1, 1).key(), PINNED)).isNull();
  }

  @Test
  void pinOutlastsUpdatesOfManyTimesTheHistoryAndNeedsFewOfThem() {
    long timestamp = closeBarrier(openBarrier());
    for (int round = 1; round <= 12; round++) {
      commitPrepared(mergePrepares(1_000, id -> updateRow(ALONE, createChild(id, 1))));
    }

    assertThat(getSnapshotBytes()).isLessThan(320 << 10);
    pinTimestamp(timestamp);
    assertThat(scanValues(TestPartition.CHILDREN)).hasSize(2 * CHILD_COUNT);
    partition.call(new PartitionRequest.Unpin(PIN_ID));
    partition.runFor(4);
    assertThat(getSnapshotBytes()).isZero();
  }

  @Test
  void pinOutlastsEvictionByEntryRemovals() {
    long timestamp = closeBarrier(openBarrier());
    commit(updateParent(ALONE, 3, 1));
    List<byte[]> entryKeys =
        LongStream.range(0, 4_000).mapToObj(id -> getEntryKey(createChild(id, 5))).toList();
    partition.send(new PartitionRequest.RemoveEntries(entryKeys));
    partition.runFor(1);

    pinTimestamp(timestamp);

    assertThat(readValue(getParentKey(3), PINNED)).isEqualTo(0L);
  }

  @Test
  void pinThatWaitsForAPreparedWriteKeepsTheHistory() {
    Prepare update = updateParent(WITH_OTHERS, 4, 40);
    long voteTimestamp = prepare(update);
    long timestamp = closeBarrier(openBarrier());
    commit(updateParent(ALONE, 3, 1));
    Promise<PartitionResponse> pin = partition.send(new PartitionRequest.Pin(PIN_ID, timestamp));
    partition.runFor(8);
    partition.call(new PartitionRequest.Resolve(update.id(), voteTimestamp));

    assertThat(pin.getValue()).isInstanceOf(PartitionResponse.Pinned.class);
    assertThat(scanValues(TestPartition.PARENTS)).containsExactly(0L, 0L, 0L, 40L, 0L);
  }

  @Test
  void snapshotOfASlowBarrierOutlastsTheHistory() {
    Prepare update = updateParent(WITH_OTHERS, 4, 40);
    prepare(update);
    TransactionId id = openBarrier();
    long timestamp = partition.createId().timestamp();
    partition.call(new PartitionRequest.Resolve(update.id(), timestamp + 1));
    partition.runFor(8);
    closeBarrier(id, timestamp);
    partition.runFor(2);

    pinTimestamp(timestamp);

    assertThat(readValue(getParentKey(4), PINNED)).isEqualTo(0L);
  }

  /** A transfer goes ahead like this once it has been postponed for the longest time. */
  @Test
  @ExpectedFailure("a handover has the removed range, but no retained state")
  void retainedStateFollowsALeadershipTransfer() {
    long timestamp = closeBarrier(openBarrier());
    commit(deleteRow(getParentKey(1)));
    partition.beginTransfer();
    partition.finishTransfer();
    partition.applyLog();

    pinTimestamp(timestamp);

    List<byte[]> keys = List.of(createChild(CHILD_COUNT - 1, 1).key());
    assertThat(partition.call(new PartitionRequest.GetRows(TAG, PINNED, keys)))
        .isInstanceOf(PartitionResponse.Rows.class);
  }

  /** The before-images are evicted, although they are far below the limit of a handover. */
  @Test
  @ExpectedFailure("only a removed range postpones a transfer, and no retained state follows it")
  void evictedVersionsEndNoSnapshotAtATransfer() {
    long timestamp = closeBarrier(openBarrier());
    for (int round = 1; round <= 12; round++) {
      commitPrepared(mergePrepares(1_000, id -> updateRow(ALONE, createChild(id, 1))));
    }
    if (partition.admitTransfer()) {
      partition.beginTransfer();
      partition.finishTransfer();
      partition.applyLog();
    }

    assertThat(partition.call(new PartitionRequest.Pin(PIN_ID, timestamp)))
        .isInstanceOf(PartitionResponse.Pinned.class);
    List<byte[]> keys = List.of(createChild(0, 1).key());
    assertThat(partition.call(new PartitionRequest.GetRows(TAG, PINNED, keys)))
        .isInstanceOf(PartitionResponse.Rows.class);
  }

  @Test
  void transferAwaitsThePinOfARetainedRange() {
    long timestamp = closeBarrier(openBarrier());
    assertThat(partition.admitTransfer()).isTrue();
    commit(deleteRow(getParentKey(1)));
    assertThat(partition.admitTransfer()).isFalse();
    partition.runFor(1);
    assertThat(partition.admitTransfer()).isFalse();

    pinTimestamp(timestamp);
    partition.runFor(3);
    assertThat(partition.admitTransfer()).isTrue();
    partition.beginTransfer();
    partition.finishTransfer();
    partition.applyLog();

    List<byte[]> keys = List.of(createChild(CHILD_COUNT - 1, 1).key());
    assertThat(partition.call(new PartitionRequest.GetRows(TAG, PINNED, keys)))
        .isInstanceOf(PartitionResponse.Rows.class);
  }

  /** A dropped relation stands for the ranges of entries that a wide cascade removes. */
  @Test
  @ExpectedFailure("only subtrees wait for a postponed transfer, which therefore has a time limit")
  void continuedRangeRemovalsEndNoSnapshotAtATransfer() {
    for (int second = 0; second < 7; second++) {
      commit(insertParent(ALONE, 10 + second, 0));
      closeBarrier(openBarrier());
      dropRelation(TestPartition.PARENTS);

      assertThat(partition.admitTransfer()).as("second=%d", second).isFalse();
      partition.runFor(1);
    }
  }

  @Test
  void subtreeStaysWhileATransferIsPostponed() {
    closeBarrier(openBarrier());
    commit(deleteRow(getParentKey(1)));
    assertThat(partition.admitTransfer()).isFalse();
    byte[] childKey = createChild(CHILD_COUNT - 1, 2).key();

    commit(deleteRow(getParentKey(2)));

    assertThat(readValue(childKey, ReadTime.LATEST)).isNotNull();
    partition.runFor(3);
    assertThat(readValue(childKey, ReadTime.LATEST)).isNull();
  }

  @Test
  void rangeDeletionRetainsNothingWithoutARecentSnapshot() {
    long timestamp = closeBarrier(openBarrier());
    partition.runFor(4);
    commit(deleteRow(getParentKey(1)));
    partition.call(new PartitionRequest.Pin(PIN_ID, timestamp));

    assertThat(
            partition.call(
                new PartitionRequest.GetRows(TAG, PINNED, List.of(createChild(0, 1).key()))))
        .isInstanceOf(PartitionResponse.SnapshotUnavailable.class);
  }

  private Row createChild(long id, long parentId) {
    return createRow(TestPartition.CHILDREN, id, parentId);
  }

  private void commitPrepared(Prepare request) {
    partition.call(new PartitionRequest.Resolve(request.id(), prepare(request)));
  }

  private void dropRelation(int relationId) {
    partition.call(new PartitionRequest.DropRelations(new int[] {relationId}));
  }

  private TransactionId openBarrier() {
    TransactionId id = partition.createId();
    var open = new ReadTime.OpenBarrier(id, 20_000, /* recordsTombstones= */ false);
    partition.send(new PartitionRequest.GetRows(TAG, open, List.of()));
    return id;
  }

  private long closeBarrier(TransactionId id) {
    return closeBarrier(id, partition.createId().timestamp());
  }

  private long closeBarrier(TransactionId id, long timestamp) {
    var close = new ReadTime.CloseBarrier(id, timestamp);
    assertThat(partition.send(new PartitionRequest.GetRows(TAG, close, List.of())).getValue())
        .isInstanceOf(PartitionResponse.Rows.class);
    return timestamp;
  }

  private void pinTimestamp(long timestamp) {
    assertThat(partition.call(new PartitionRequest.Pin(PIN_ID, timestamp)))
        .isInstanceOf(PartitionResponse.Pinned.class);
  }

  /** Returns the second column of the pin's rows, which a descending scan must find too. */
  private List<Object> scanValues(int tableId) {
    List<Object> values = scanValues(tableId, /* descending= */ false);
    assertThat(scanValues(tableId, /* descending= */ true)).isEqualTo(values.reversed());
    return values;
  }

  private List<Object> scanValues(int tableId, boolean descending) {
    byte[] startKey = Keys.createRelationPrefix(1, tableId);
    byte[] endKey = Bytes.computePrefixEnd(startKey);
    int limit = tableId == TestPartition.PARENTS ? 2 : 500;
    var values = new ArrayList<Object>();
    while (true) {
      Promise<PartitionResponse> response =
          partition.send(
              new PartitionRequest.ScanRows(
                  TAG, PINNED, startKey, endKey, descending, limit, /* maxBytes= */ 1 << 20));
      var page = (PartitionResponse.Page) partition.simulation.await(response);
      for (int index = 0; index < page.keys().size(); index++) {
        byte[] key = page.keys().get(index);
        values.add(
            partition
                .getTable(tableId)
                .getRowCodec()
                .decodeRow(key, page.values().get(index))
                .values()[1]);
      }
      if (!page.hasMore()) {
        return values;
      }
      startKey = descending ? startKey : Bytes.computeSuccessor(page.keys().getLast());
      endKey = descending ? page.keys().getLast() : endKey;
    }
  }

  private long getSnapshotBytes() {
    return partition
        .host
        .getContext()
        .runtime()
        .getMemoryBudget()
        .getUsage(MemoryClass.SNAPSHOTS)
        .reservedBytes();
  }
}
