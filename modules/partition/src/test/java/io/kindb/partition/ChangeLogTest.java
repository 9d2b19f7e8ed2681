package io.kindb.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.CommittedChange;
import io.kindb.partition.protocol.LoggedEntry;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionRequest.Prepare;
import io.kindb.partition.protocol.PartitionRequest.ReadChanges;
import io.kindb.partition.protocol.PartitionRequest.ReadLog;
import io.kindb.partition.protocol.PartitionRequest.Resolve;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.PartitionResponse.Changes;
import io.kindb.partition.protocol.PartitionResponse.LogPage;
import io.kindb.partition.protocol.PartitionResponse.LogUnavailable;
import io.kindb.partition.state.LogBlocks;
import io.kindb.runtime.Promise;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangeLogTest extends PartitionTestBase {
  private static final long HOLDER_ID = 1;
  private static final int MAX_BYTES = 1 << 20;

  @Test
  void nothingIsStoredWithoutAHold() {
    commit(insertParent(ALONE, 1, 10));
    partition.replaceLeader();
    assertThat(countBlocks()).isZero();

    long start = acquireHold(HOLDER_ID);
    commit(insertParent(ALONE, 2, 10));
    partition.replaceLeader();
    assertThat(countBlocks()).isPositive();

    partition.call(new PartitionRequest.ReleaseLogHold(HOLDER_ID));
    acquireHold(HOLDER_ID); // A late duplicate.
    commit(insertParent(ALONE, 3, 10));
    partition.replaceLeader();
    assertThat(countBlocks()).isZero();
    assertThat(call(new ReadChanges(HOLDER_ID, start, MAX_BYTES))).isEqualTo(new LogUnavailable());
  }

  @Test
  void changesHaveTheRowBeforeAndAfter() {
    long start = acquireHold(HOLDER_ID);
    commit(insertParent(ALONE, 1, 10));
    partition.replaceLeader();
    commit(updateParent(ALONE, 1, 11));
    commit(deleteRow(getParentKey(1)));
    assertThat(readChanges(start, MAX_BYTES).changes())
        .flatExtracting(CommittedChange::rows)
        .extracting(
            row ->
                decodeColumn(row.key(), row.oldValue())
                    + " to "
                    + decodeColumn(row.key(), row.newValue()))
        .containsExactly("null to 10", "10 to 11", "11 to null");
  }

  @Test
  void openVoteDelaysLaterChangesUntilTheirOrderIsKnown() {
    long start = acquireHold(HOLDER_ID);
    Prepare insert = insertParent(WITH_OTHERS, 1, 10);
    long voteTimestamp = prepare(insert);
    long laterTimestamp = commit(insertParent(ALONE, 2, 10));
    assertThat(readChanges(start, MAX_BYTES))
        .isEqualTo(new Changes(List.of(), voteTimestamp - 1, false));

    partition.call(new Resolve(insert.id(), voteTimestamp));
    Changes first = readChanges(start, 1);
    assertThat(first.changes())
        .extracting(CommittedChange::timestamp)
        .containsExactly(voteTimestamp);
    assertThat(first.hasMore()).isTrue();
    assertThat(readChanges(first.resolvedTimestamp(), MAX_BYTES).changes())
        .extracting(CommittedChange::timestamp)
        .containsExactly(laterTimestamp);
  }

  @Test
  void limitedPageEndsBeforeEveryChangeThatMayNeedALargerEntry() {
    long start = acquireHold(HOLDER_ID);
    long firstTimestamp = commit(insertParent(ALONE, 1, 10));
    Prepare insert = insertParent(WITH_OTHERS, 2, 10);
    long voteTimestamp = prepare(insert);
    long laterTimestamp = commit(insertParent(ALONE, 3, 10));
    Prepare largeInsert = mergePrepares(200, index -> insertParent(WITH_OTHERS, 100 + index, 10));
    long largeTimestamp = prepare(largeInsert);
    partition.call(new Resolve(largeInsert.id(), largeTimestamp));
    partition.call(new Resolve(insert.id(), voteTimestamp));

    var first = (Changes) call(new ReadChanges(HOLDER_ID, start, MAX_BYTES, 1_000));
    assertThat(first.changes())
        .extracting(CommittedChange::timestamp)
        .containsExactly(firstTimestamp);
    long cursor = first.resolvedTimestamp();
    assertThat(call(new ReadChanges(HOLDER_ID, cursor, MAX_BYTES, 1_000)))
        .isEqualTo(new Changes(List.of(), cursor, true));
    assertThat(readChanges(cursor, MAX_BYTES).changes())
        .extracting(CommittedChange::timestamp)
        .containsExactly(voteTimestamp, laterTimestamp, largeTimestamp);
  }

  @Test
  void trimKeepsTheVoteOfALaterOutcome() {
    long start = acquireHold(HOLDER_ID);
    commit(insertParent(ALONE, 1, 10));
    commit(insertParent(ALONE, 2, 10));
    partition.runFor(301);
    Prepare insert = insertParent(WITH_OTHERS, 3, 10);
    prepare(insert);
    commit(insertParent(ALONE, 4, 10));
    long cursor = commit(insertParent(ALONE, 5, 10));
    call(new PartitionRequest.AdvanceLogHold(HOLDER_ID, cursor));
    long commitTimestamp = partition.createId().timestamp();
    partition.call(new Resolve(insert.id(), commitTimestamp));

    assertThat(readChanges(cursor, MAX_BYTES).changes())
        .extracting(CommittedChange::timestamp)
        .containsExactly(commitTimestamp);
    assertThat(call(new ReadChanges(HOLDER_ID, start, MAX_BYTES))).isEqualTo(new LogUnavailable());
    assertThat(call(new ReadLog(HOLDER_ID, start, cursor, MAX_BYTES)))
        .isEqualTo(new LogUnavailable());
  }

  @Test
  void releaseOfOneHoldKeepsTheEntriesOfAnother() {
    acquireHold(2);
    commit(insertParent(ALONE, 1, 10));
    long start = acquireHold(HOLDER_ID);
    long timestamp = commit(insertParent(ALONE, 2, 10));
    partition.call(new PartitionRequest.ReleaseLogHold(2));
    assertThat(readChanges(start, MAX_BYTES).changes())
        .extracting(CommittedChange::timestamp)
        .containsExactly(timestamp);
  }

  @Test
  void readWaitsForTheProposalsUpToItsEnd() {
    long start = acquireHold(HOLDER_ID);
    partition.send(insertParent(ALONE, 1, 10));
    var page =
        (LogPage) call(new ReadLog(HOLDER_ID, start, partition.createId().timestamp(), MAX_BYTES));
    assertThat(page.entries()).hasSize(1);
  }

  @Test
  void cutAtAVoteTimestampHasExactlyThatVote() {
    long start = acquireHold(HOLDER_ID);
    long voteTimestamp = prepare(insertParent(WITH_OTHERS, 1, 10));
    commit(insertParent(ALONE, 2, 10));
    var page = (LogPage) call(new ReadLog(HOLDER_ID, start, voteTimestamp, MAX_BYTES));
    assertThat(page.entries()).extracting(LoggedEntry::timestamp).containsExactly(voteTimestamp);
  }

  @Test
  void deposedLeaderClosesNoTimestamp() {
    long start = acquireHold(HOLDER_ID);
    partition.leadershipConfirmed = false;
    assertThat(call(new ReadLog(HOLDER_ID, start, partition.createId().timestamp(), MAX_BYTES)))
        .isInstanceOf(PartitionResponse.NotLeader.class);
    assertThat(call(new ReadChanges(HOLDER_ID, start, MAX_BYTES)))
        .isInstanceOf(PartitionResponse.NotLeader.class);
  }

  @Test
  void holdEndsWhenTheLogExceedsItsShareOfTheDisk() {
    long start = acquireHold(HOLDER_ID);
    commit(insertParent(ALONE, 1, 10));
    partition.runFor(3);
    assertThat(readChanges(start, MAX_BYTES).changes()).hasSize(1);

    partition.simulation.getNodes().getFirst().setDiskCapacityBytes(0);
    partition.runFor(3);
    assertThat(call(new ReadChanges(HOLDER_ID, start, MAX_BYTES))).isEqualTo(new LogUnavailable());
    assertThat(countBlocks()).isZero();

    acquireHold(HOLDER_ID);
    assertThat(call(new ReadLog(HOLDER_ID, start, partition.createId().timestamp(), MAX_BYTES)))
        .isEqualTo(new LogUnavailable());
  }

  private long acquireHold(long holderId) {
    return ((PartitionResponse.LogHeld) call(new PartitionRequest.AcquireLogHold(holderId, true)))
        .timestamp();
  }

  private Changes readChanges(long afterTimestamp, int maxBytes) {
    return (Changes) call(new ReadChanges(HOLDER_ID, afterTimestamp, maxBytes));
  }

  /** Leaves time for worker threads. */
  private PartitionResponse call(PartitionRequest<?> request) {
    Promise<PartitionResponse> response = partition.send(request);
    partition.runFor(2);
    return response.getValue();
  }

  private int countBlocks() {
    return partition
        .getStorage()
        .scanKeys(LogBlocks.createPrefix(1), Keys.createRelationPrefix(2, 0), 1_000)
        .size();
  }

  private Object decodeColumn(byte[] key, byte[] storedValue) {
    return storedValue == null
        ? null
        : partition
            .getTable(TestPartition.PARENTS)
            .getRowCodec()
            .decodeRow(key, storedValue)
            .values()[1];
  }
}
