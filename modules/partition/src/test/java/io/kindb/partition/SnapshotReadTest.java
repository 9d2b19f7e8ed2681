package io.kindb.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Row;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionRequest.Prepare;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SnapshotReadTest extends PartitionTestBase {
  @Test
  void readsOlderVersions() {
    long inserted = commit(insertParent(ALONE, 1, 10));
    long updated = commit(updateParent(ALONE, 1, 11));
    long deleted = commit(deleteRow(getParentKey(1)));
    assertThat(
            Stream.of(inserted - 1, inserted, updated, deleted)
                .map(timestamp -> readValue(getParentKey(1), createSnapshot(timestamp))))
        .containsExactly(null, 10L, 11L, null);
  }

  @Test
  void versionThatMayPrecedeTheStatementRestartsIt() {
    long inserted = commit(insertParent(ALONE, 1, 10));
    PartitionResponse response =
        partition.call(
            new PartitionRequest.GetRows(
                TAG, new ReadTime.Snapshot(inserted - 1, 0), List.of(getParentKey(1))));
    assertThat(((PartitionResponse.Uncertain) response).restartTimestamp()).isEqualTo(inserted);
  }

  @Test
  void deposedLeaderReportsNoObservedClock() {
    long inserted = commit(insertParent(ALONE, 1, 10));
    partition.leadershipConfirmed = false;
    var time = new ReadTime.Snapshot(inserted - 1, 0);
    assertThat(partition.call(new PartitionRequest.GetRows(TAG, time, List.of(getParentKey(1)))))
        .isInstanceOf(PartitionResponse.NotLeader.class);
  }

  @Test
  void latestReadWaitsForPreparedWriteAndAdvancesPastIt() {
    Prepare insert = insertParent(WITH_OTHERS, 1, 10);
    long commitTimestamp = prepare(insert) + (1L << 40);
    Promise<PartitionResponse> read =
        partition.send(
            new PartitionRequest.GetRows(TAG, ReadTime.LATEST, List.of(getParentKey(1))));
    assertThat(read.isDone()).isFalse();
    partition.call(new PartitionRequest.Resolve(insert.id(), commitTimestamp));
    assertThat(decodeValue(getParentKey(1), read.getValue())).isEqualTo(10L);
    assertThat(((PartitionResponse.Rows) read.getValue()).timestamp()).isEqualTo(commitTimestamp);
  }

  @Test
  void globalSnapshotIgnoresTransactionThatVotedBeforeItAndCommittedAfterIt() {
    Prepare insert = insertParent(WITH_OTHERS, 1, 10);
    long voteTimestamp = prepare(insert);
    partition.call(new PartitionRequest.Resolve(insert.id(), voteTimestamp + 2));
    assertThat(readValue(getParentKey(1), createSnapshot(voteTimestamp + 1))).isNull();
  }

  @Test
  void dropWaitsForPreparedWriteAndRemovesIt() {
    Prepare insert = insertParent(WITH_OTHERS, 1, 10);
    long voteTimestamp = prepare(insert);
    Promise<PartitionResponse> drop =
        partition.send(new PartitionRequest.DropRelations(new int[] {TestPartition.PARENTS}));
    assertThat(drop.isDone()).isFalse();
    partition.call(new PartitionRequest.Resolve(insert.id(), voteTimestamp));
    assertThat(readValue(getParentKey(1), ReadTime.LATEST)).isNull();
    assertThat(drop.getValue()).isEqualTo(PartitionResponse.DONE);
  }

  @Test
  void dropMakesOnlyThatRelationUnreadableAtEarlierTimestamps() {
    Row child = createRow(TestPartition.CHILDREN, 5, 1);
    commit(insertParent(ALONE, 1, 10));
    long inserted = commit(insertChild(ALONE, child));
    partition.call(new PartitionRequest.DropRelations(new int[] {TestPartition.CHILDREN}));
    partition.call(new PartitionRequest.Pin(7, inserted));
    for (ReadTime time : List.of(createSnapshot(inserted), new ReadTime.Pinned(7))) {
      assertThat(readValue(getParentKey(1), time)).isEqualTo(10L);
      assertThat(partition.call(new PartitionRequest.GetRows(TAG, time, List.of(child.key()))))
          .isEqualTo(new PartitionResponse.SnapshotUnavailable());
    }
  }

  @Test
  void beforeImagesAreOrderedWhicheverReadDecodesThemFirst() {
    var timestamps = new ArrayList<Long>();
    for (int value = 0; value < 4; value++) {
      timestamps.add(commit(insertParent(ALONE, 1, value)));
      commit(deleteRow(getParentKey(1)));
      if (value == 1) {
        assertThat(readValue(getParentKey(1), createSnapshot(timestamps.getLast()))).isEqualTo(1L);
      }
    }
    for (int value : new int[] {3, 0, 2, 1}) {
      assertThat(readValue(getParentKey(1), createSnapshot(timestamps.get(value))))
          .isEqualTo((long) value);
    }
  }

  @Test
  void scanSkipsLaterInsertsAndRestoresLaterDeletes() {
    commit(insertParent(ALONE, 1, 10));
    ReadTime snapshot = createSnapshot(commit(insertParent(ALONE, 5, 50)));
    Stream.of(2, 3, 4, 6, 7).forEach(id -> commit(insertParent(ALONE, id, 0)));
    commit(deleteRow(getParentKey(5)));
    byte[] end = getParentKey(9);
    var ascending =
        (PartitionResponse.Page)
            partition.call(
                new PartitionRequest.ScanRows(TAG, snapshot, getParentKey(2), end, false, 2));
    assertThat(ascending.keys()).containsExactly(getParentKey(5));
    var descending =
        (PartitionResponse.Page)
            partition.call(
                new PartitionRequest.ScanRows(TAG, snapshot, getParentKey(0), end, true, 10));
    assertThat(descending.keys()).containsExactly(getParentKey(5), getParentKey(1));
    assertThat(descending.hasMore()).isFalse();
  }

  @Test
  void manyInsertsLeaveEarlierTimestampsReadable() {
    long inserted = commit(insertParent(ALONE, 1, 10));
    // Their before-images would exceed the history's budget of 1 MiB.
    List<Row> rows =
        IntStream.range(2, 10_000).mapToObj(id -> createRow(TestPartition.PARENTS, id, 0)).toList();
    commit(
        createPrepare(
            ALONE,
            rows.stream()
                .<Condition>map(row -> new Condition.RowAbsent(row.key(), LockMode.EXCLUSIVE))
                .toList(),
            rows.stream().map(this::putRow).toList()));
    assertThat(partition.call(new PartitionRequest.Pin(7, inserted)))
        .isEqualTo(new PartitionResponse.Pinned(1));
    for (ReadTime time : List.of(createSnapshot(inserted), new ReadTime.Pinned(7))) {
      var page =
          (PartitionResponse.Page)
              partition.call(
                  new PartitionRequest.ScanRows(
                      TAG, time, getParentKey(0), getParentKey(10_000), true, 100));
      assertThat(page.keys()).containsExactly(getParentKey(1));
    }
  }

  @Test
  void insertWhoseVoteIsForgottenIsSkippedOnlyByGlobalSnapshot() {
    long inserted = commit(insertParent(ALONE, 1, 10));
    partition.runFor(7);
    assertThat(readValue(getParentKey(1), createSnapshot(inserted - 1))).isNull();
    assertThat(
            partition.call(
                new PartitionRequest.GetRows(
                    TAG, new ReadTime.Snapshot(inserted - 1, 0), List.of(getParentKey(1)))))
        .isEqualTo(new PartitionResponse.SnapshotUnavailable());
  }

  @Test
  void readBetweenDeleteAndSecondInsertFindsNoRow() {
    long inserted = commit(insertParent(ALONE, 1, 10));
    long deleted = commit(deleteRow(getParentKey(1)));
    long insertedAgain = commit(insertParent(ALONE, 1, 11));
    commit(updateParent(ALONE, 1, 12));
    assertThat(
            Stream.of(inserted - 1, inserted, deleted, insertedAgain)
                .map(timestamp -> readValue(getParentKey(1), createSnapshot(timestamp))))
        .containsExactly(null, 10L, null, 11L);
  }

  @Test
  void onlyAnUnchangedRowIsReadableWithoutBeforeImages() {
    long inserted = commit(insertParent(ALONE, 1, 10));
    partition.replaceLeader();
    ReadTime time = createSnapshot(inserted);

    assertThat(readValue(getParentKey(1), time)).isEqualTo(10L);
    for (PartitionRequest<?> request :
        List.of(
            new PartitionRequest.GetRows(TAG, time, List.of(getParentKey(2))),
            new PartitionRequest.ScanRows(TAG, time, getParentKey(0), getParentKey(9), false, 100),
            new PartitionRequest.Pin(7, inserted))) {
      assertThat(partition.call(request)).isEqualTo(new PartitionResponse.SnapshotUnavailable());
    }
  }

  @Test
  void inheritedUpdateIsNotMistakenForAnInsert() {
    commit(insertParent(ALONE, 1, 10));
    PartitionRequest.Prepare update = updateParent(WITH_OTHERS, 1, 11);
    prepare(update);
    partition.replaceLeader();
    long timestamp = partition.createId().timestamp();
    partition.call(new PartitionRequest.Resolve(update.id(), timestamp + 1));

    assertThat(
            partition.call(
                new PartitionRequest.GetRows(
                    TAG, createSnapshot(timestamp), List.of(getParentKey(1)))))
        .isEqualTo(new PartitionResponse.SnapshotUnavailable());
    assertThat(readValue(getParentKey(1), ReadTime.LATEST)).isEqualTo(11L);
  }

  @Test
  void pinOutlivesTheLeaderThatHadTheBeforeImages() {
    long inserted = commit(insertParent(ALONE, 1, 10));
    commit(updateParent(ALONE, 1, 11));
    assertThat(partition.call(new PartitionRequest.Pin(7, inserted)))
        .isEqualTo(new PartitionResponse.Pinned(1));
    partition.replaceLeader();
    commit(updateParent(ALONE, 1, 12));
    assertThat(
            partition.call(
                new PartitionRequest.GetRows(
                    TAG, createSnapshot(inserted), List.of(getParentKey(1)))))
        .isEqualTo(new PartitionResponse.SnapshotUnavailable());
    assertThat(readValue(getParentKey(1), new ReadTime.Pinned(7))).isEqualTo(10L);
  }

  private static ReadTime createSnapshot(long timestamp) {
    return new ReadTime.Snapshot(timestamp, ReadTime.Snapshot.NO_UNCERTAINTY);
  }
}
