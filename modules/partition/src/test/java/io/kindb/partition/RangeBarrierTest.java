package io.kindb.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.PartitionResponse.RangesOpened;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.Step;
import io.kindb.partition.protocol.StepList;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A barrier on key ranges delays, reports or is expired by each write of its keys (I19). */
class RangeBarrierTest extends PartitionTestBase {
  private static final long TIMEOUT_MILLIS = 2_000;

  private final TransactionId id = partition.createId();
  private final byte[] key = getParentKey(1);

  @BeforeEach
  void insertRows() {
    commit(insertParent(ALONE, 1, 10));
    commit(insertParent(ALONE, 2, 20));
  }

  @Test
  void delaysOnlyTheCommitsOfItsKeys() {
    RangesOpened opened = openRows(id, key);
    Promise<PartitionResponse> vote = partition.send(updateParent(ALONE, 1, 11));
    commit(updateParent(ALONE, 2, 21));
    commit(insertChild(ALONE, createRow(TestPartition.CHILDREN, 5, 2)));
    assertThat(vote.isDone()).isFalse();
    assertThat(decodeValue(key, closeRanges(opened, List.of(key)))).isEqualTo(10L);
    partition.applyLog();
    assertThat(vote.getValue()).isInstanceOf(PartitionResponse.Committed.class);
  }

  @Test
  void laterBarrierReportsAWaitingCommitInsteadOfDelayingIt() {
    RangesOpened opened = openRows(id, key);
    Promise<PartitionResponse> vote = partition.send(updateParent(WITH_OTHERS, 1, 11));
    TransactionId laterId = partition.createId();
    RangesOpened later = openRows(laterId, key);
    assertThat(later.participantIds()).isEqualTo(WITH_OTHERS);
    closeRanges(opened, List.of());
    partition.applyLog();
    assertThat(vote.getValue()).isInstanceOf(PartitionResponse.Prepared.class);
    var close = new ReadTime.CloseRanges(laterId, later.token(), partition.createId().timestamp());
    assertThat(partition.call(new PartitionRequest.GetRows(TAG, close, List.of())))
        .isInstanceOf(PartitionResponse.Rows.class);
  }

  @Test
  void reportsOnlyThePreparedCommitsOfItsKeys() {
    prepare(updateParent(WITH_OTHERS, 2, 21));
    assertThat(openRows(id, key).participantIds()).isEmpty();
    assertThat(openRows(id, getParentKey(2)).participantIds()).isEqualTo(WITH_OTHERS);
  }

  @Test
  void findsTheEntriesOfStoredAndPreparedAndWaitingCommits() {
    List<Row> children =
        LongStream.of(5, 6, 7)
            .mapToObj(childId -> createRow(TestPartition.CHILDREN, childId, 1))
            .toList();
    commit(insertChild(ALONE, children.get(0)));
    prepare(insertChild(WITH_OTHERS, children.get(1)));
    openEntries(partition.createId());
    partition.send(insertChild(WITH_OTHERS, children.get(2)));
    assertThat(openEntries(id).pages().getFirst().keys())
        .containsExactlyElementsOf(children.stream().map(this::getEntryKey).toList());
  }

  @Test
  void expiresAtACascadeStepThatDeletesItsRow() {
    Row child = createRow(TestPartition.CHILDREN, 5, 1);
    commit(insertChild(ALONE, child));
    RangesOpened opened = openRows(id, child.key());
    var steps = new StepList.Builder();
    steps.addStep(Step.forEntry(TestPartition.FOREIGN_KEY, getEntryKey(child)));
    partition.call(
        new PartitionRequest.ApplySteps(
            TAG.version(),
            new CascadeAddress(partition.createId(), CascadeAddress.ANY_PARTITION),
            /* depth= */ 1,
            steps.build(),
            /* width= */ 1,
            /* tombstoneWidth= */ 1,
            /* longPoll= */ true,
            /* lockWaitMillis= */ 0,
            /* paced= */ false));
    assertThat(readValue(child.key(), ReadTime.LATEST)).isNull();
    assertLost(opened);
  }

  @Test
  void repeatedOpeningDoesNotHideAnExpiry() {
    RangesOpened opened = openRows(id, key);
    Promise<PartitionResponse> vote = partition.send(updateParent(ALONE, 1, 11));
    partition.runFor(3);
    assertThat(vote.getValue()).isInstanceOf(PartitionResponse.Committed.class);
    openRows(id, key);
    assertLost(opened);
  }

  @Test
  void closeCanBeRepeatedButNotAtAnotherLeader() {
    RangesOpened opened = openRows(id, key);
    closeRanges(opened, List.of());
    assertThat(closeRanges(opened, List.of())).isInstanceOf(PartitionResponse.Rows.class);
    partition.replaceLeader();
    assertLost(opened);
  }

  private RangesOpened openRows(TransactionId barrierId, byte[] rowKey) {
    return (RangesOpened)
        partition.call(
            new PartitionRequest.OpenRanges(barrierId, TIMEOUT_MILLIS, List.of(rowKey), List.of()));
  }

  private RangesOpened openEntries(TransactionId barrierId) {
    var scan =
        new PartitionRequest.ScanEntries(
            TAG,
            ReadTime.LATEST,
            Keys.createRelationPrefix(1, TestPartition.REVERSE_INDEX),
            Keys.createRelationPrefix(1, TestPartition.REVERSE_INDEX + 1),
            /* descending= */ false,
            /* limit= */ 10,
            TestPartition.CHILDREN);
    return (RangesOpened)
        partition.call(
            new PartitionRequest.OpenRanges(barrierId, TIMEOUT_MILLIS, List.of(), List.of(scan)));
  }

  private PartitionResponse closeRanges(RangesOpened opened, List<byte[]> keys) {
    var close = new ReadTime.CloseRanges(id, opened.token(), partition.createId().timestamp());
    return partition.call(new PartitionRequest.GetRows(TAG, close, keys));
  }

  private void assertLost(RangesOpened opened) {
    assertThat(closeRanges(opened, List.of()))
        .isInstanceOf(PartitionResponse.SnapshotUnavailable.class);
  }
}
