package io.kindb.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.BarrierArbiter;
import io.kindb.partition.protocol.BarrierScope;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionRequest.Prepare;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.read.HistoryBudget;
import io.kindb.partition.read.VersionHistory;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.HistoryImage;
import io.kindb.partition.state.Mutation;
import io.kindb.partition.state.PartitionFormat;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Promise;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After a leadership transfer, an earlier snapshot has its own rows or is unavailable. */
class HistoryHandoverTest extends PartitionTestBase {
  private static final long PIN_ID = 7;
  private static final int ABSENT_NODE_ID = 99;

  private final byte[] key = getParentKey(1);

  @BeforeEach
  void insertRow() {
    commit(insertParent(ALONE, 1, 10));
  }

  @Test
  void snapshotIsReadAndPinnedAfterSeveralTransfers() {
    ReadTime.Snapshot snapshot = takeGlobalSnapshot();
    for (long id = 2; id <= 4; id++) {
      commit(updateParent(ALONE, 1, id));
      commit(insertParent(ALONE, id, id));
      runTransfer();
    }
    partition.call(new PartitionRequest.Pin(PIN_ID, snapshot.timestamp()));
    for (ReadTime time : List.of(snapshot, new ReadTime.Pinned(PIN_ID))) {
      assertThat(readValue(key, time)).isEqualTo(10L);
      assertThat(readValue(getParentKey(2), time)).isNull();
    }
  }

  @Test
  void handoverIncludesUnappliedCommit() {
    ReadTime snapshot = takeGlobalSnapshot();
    partition.send(updateParent(ALONE, 1, 11));
    runTransfer();
    assertOnlyLaterReadsSeeUpdate(snapshot);
  }

  @Test
  void handoverIncludesLazyOutcome() {
    ReadTime snapshot = takeGlobalSnapshot();
    Prepare update = updateParent(WITH_OTHERS, 1, 11);
    partition.send(new PartitionRequest.Resolve(update.id(), prepare(update)));
    assertThat(partition.getUnappliedEntryCount()).isZero();
    runTransfer();
    assertOnlyLaterReadsSeeUpdate(snapshot);
  }

  @Test
  void handoverIncludesRowsOfPreparedTransaction() {
    ReadTime snapshot = takeGlobalSnapshot();
    Prepare update =
        mergePrepares(
            2, index -> index == 0 ? updateParent(ALONE, 1, 11) : insertParent(ALONE, 2, 20));
    long voteTimestamp = prepare(update);
    runTransfer();
    runTransfer();
    partition.call(new PartitionRequest.Resolve(update.id(), voteTimestamp));
    assertOnlyLaterReadsSeeUpdate(snapshot);
    assertThat(readValue(getParentKey(2), snapshot)).isNull();
  }

  @Test
  void handoverIncludesUnappliedEntryRemoval() {
    var child = createRow(TestPartition.CHILDREN, 5, 1);
    commit(insertChild(ALONE, child));
    ReadTime snapshot = takeGlobalSnapshot();
    partition.send(new PartitionRequest.RemoveEntries(List.of(getEntryKey(child))));
    partition.simulation.runUntil(() -> partition.getUnappliedEntryCount() > 0);
    runTransfer();
    assertThat(listEntryKeys(snapshot)).containsExactly(getEntryKey(child));
    assertThat(listEntryKeys(ReadTime.LATEST)).isEmpty();
  }

  @Test
  void unappliedDropMakesItsRelationUnavailable() {
    ReadTime snapshot = takeGlobalSnapshot();
    partition.send(new PartitionRequest.DropRelations(new int[] {TestPartition.PARENTS}));
    partition.simulation.runUntil(() -> partition.getUnappliedEntryCount() > 0);
    runTransfer();
    assertUnavailable(snapshot);
  }

  @Test
  void commitOfIntermediateLeaderInvalidatesHandover() {
    ReadTime snapshot = takeGlobalSnapshot();
    partition.beginTransfer();
    Prepare update = updateParent(ALONE, 1, 11);
    var mutation = new Mutation(update.writes(), List.of());
    partition.propose(
        PartitionFormat.encodeEffects(
            ClusterVersion.createFixed(ClusterVersion.LATEST),
            List.of(new Effect.Commit(update.id(), update.id().timestamp(), mutation))));
    partition.finishTransfer();
    assertUnavailable(snapshot);
  }

  @Test
  void transferWithoutGlobalSnapshotAppendsNoCommand() {
    commit(updateParent(ALONE, 1, 11));
    assertThat(partition.beginTransfer()).isNull();
  }

  @Test
  void repeatedTransfersDoNotExtendRetention() {
    ReadTime snapshot = takeGlobalSnapshot();
    commit(updateParent(ALONE, 1, 11));
    for (int second = 0; second < 4; second++) {
      runTransfer();
      partition.runFor(1);
    }
    assertUnavailable(snapshot);
    assertThat(partition.beginTransfer()).isNull();
  }

  @Test
  void imageBeyondMaxBytesStartsAtNewestOmittedChange() {
    var history = new VersionHistory(new HistoryBudget(1 << 20, 30), 1);
    for (long timestamp = 2; timestamp <= 5; timestamp++) {
      history.recordRowChange(key, new byte[1_000], timestamp, timestamp);
    }
    HistoryImage image = history.createImage(2_500);
    assertThat(image.oldestReadableTimestamp()).isEqualTo(3);
    assertThat(image.beforeImages())
        .extracting(HistoryImage.BeforeImage::commitTimestamp)
        .containsExactly(4L, 5L);
  }

  @Test
  void openBarrierDelaysCommitsOfSuccessor() {
    TransactionId id = partition.createId();
    sendOpenBarrier(id);
    runTransfer();
    Promise<PartitionResponse> vote = partition.send(updateParent(ALONE, 1, 11));
    assertThat(partition.getUnappliedEntryCount()).isZero();
    ReadTime snapshot = closeBarrier(id);
    assertThat(vote.getValue()).isInstanceOf(PartitionResponse.Committed.class);
    assertOnlyLaterReadsSeeUpdate(snapshot);
  }

  @Test
  void successorOpensBarrierThatBeganBeforeTransfer() {
    takeGlobalSnapshot();
    TransactionId id = partition.createId();
    runTransfer();
    sendOpenBarrier(id);
    assertThat(readValue(key, closeBarrier(id))).isEqualTo(10L);
  }

  @Test
  void inheritedBarrierExpiresAndStaysExpired() {
    takeGlobalSnapshot();
    TransactionId id = partition.createId();
    sendOpenBarrier(id);
    runTransfer();
    partition.runFor(1);
    runTransfer();
    assertUnavailable(new ReadTime.CloseBarrier(id, id.timestamp()));
  }

  @Test
  void noBarrierChangesUntilHandoverIsInvalidated() {
    TransactionId id = partition.createId();
    sendOpenBarrier(id);
    partition.beginTransfer();
    partition.finishTransfer();
    Promise<PartitionResponse> response = sendOpenBarrier(partition.createId());
    partition.simulation.runFor(1_000);
    assertThat(response.isDone()).isFalse();
    partition.applyLog();
    assertThat(response.isDone()).isTrue();
    assertThat(readValue(key, closeBarrier(id))).isEqualTo(10L);
  }

  @Test
  void successorServesNothingBeforeItsExchangeWithTheArbiter() {
    ReadTime snapshot = takeGlobalSnapshot();
    Prepare update = updateParent(WITH_OTHERS, 1, 11);
    long voteTimestamp = prepare(update);
    TransactionId id = partition.createId();
    sendOpenBarrier(id, new BarrierArbiter(ABSENT_NODE_ID, 0, 50, 1));
    partition.send(new PartitionRequest.Resolve(update.id(), voteTimestamp));
    partition.beginTransfer();
    partition.finishTransfer();
    Promise<PartitionResponse> read =
        partition.send(new PartitionRequest.GetRows(TAG, ReadTime.LATEST, List.of(key)));
    partition.simulation.runFor(1_000);
    assertThat(read.getValue()).isInstanceOf(PartitionResponse.NotLeader.class);
    partition.applyLog();
    partition.simulation.runFor(1);
    assertUnavailable(new ReadTime.CloseBarrier(id, partition.createId().timestamp()));
    assertOnlyLaterReadsSeeUpdate(snapshot);
  }

  @Test
  void successorOpensBarrierAfterAnotherHasExpired() {
    sendOpenBarrier(partition.createId());
    partition.simulation.runFor(5_000);
    TransactionId id = partition.createId();
    runTransfer();
    sendOpenBarrier(id);
    assertThat(readValue(key, closeBarrier(id))).isEqualTo(10L);
  }

  @Test
  void expiredBarrierDoesNotFailAnOlderOne() {
    TransactionId olderId = partition.createId();
    TransactionId id = partition.createId();
    sendOpenBarrier(id);
    partition.simulation.runFor(200);
    sendOpenBarrier(id);
    sendOpenBarrier(olderId);
    assertThat(readValue(key, closeBarrier(olderId))).isEqualTo(10L);
    assertUnavailable(new ReadTime.CloseBarrier(id, partition.createId().timestamp()));
  }

  @Test
  void commitExpiresBarrierWhoseArbiterDoesNotAnswer() {
    TransactionId id = partition.createId();
    sendOpenBarrier(id, new BarrierArbiter(ABSENT_NODE_ID, 0, 10, 1));
    Promise<PartitionResponse> vote = partition.send(updateParent(ALONE, 1, 11));
    partition.simulation.runFor(50);
    partition.applyLog();
    assertThat(vote.getValue()).isInstanceOf(PartitionResponse.Committed.class);
    assertUnavailable(new ReadTime.CloseBarrier(id, partition.createId().timestamp()));
  }

  @Test
  void commitGetsItsTimestampAfterItsExchangeWithTheArbiter() {
    // The first exchange delays the second by the arbiter's interval.
    var arbiter = new BarrierArbiter(ABSENT_NODE_ID, 0, 10, /* intervalMillis= */ 40);
    sendOpenBarrier(partition.createId(), arbiter);
    commit(updateParent(ALONE, 1, 11));
    sendOpenBarrier(partition.createId(), arbiter);
    Promise<PartitionResponse> vote = partition.send(updateParent(ALONE, 1, 12));
    partition.simulation.runFor(5);
    long exchangeTimestamp = partition.createId().timestamp();
    partition.simulation.runFor(45);
    partition.applyLog();
    assertThat(((PartitionResponse.Committed) vote.getValue()).commitTimestamp())
        .isGreaterThan(exchangeTimestamp);
  }

  @Test
  void barrierExpiresAtACommitOnlyIfItsArbiterHasRestarted() {
    NodeRuntime runtime = partition.host.getContext().runtime();
    int nodeId = runtime.getNetwork().getLocalNodeId();
    long restartTimestamp = runtime.getClock().getRestartTimestamp();
    TransactionId id = partition.createId();
    sendOpenBarrier(id, new BarrierArbiter(nodeId, restartTimestamp, 1_000, 1));
    TransactionId earlierProcessId = partition.createId();
    sendOpenBarrier(earlierProcessId, new BarrierArbiter(nodeId, restartTimestamp - 1, 1_000, 1));
    commit(updateParent(ALONE, 1, 11));
    assertThat(readValue(key, closeBarrier(id))).isEqualTo(11L);
    assertUnavailable(new ReadTime.CloseBarrier(earlierProcessId, id.timestamp()));
  }

  @Test
  void unconfirmedPinIsReleased() {
    long timestamp = takeGlobalSnapshot().timestamp();
    partition.leadershipConfirmed = false;
    assertThat(partition.call(new PartitionRequest.Pin(PIN_ID, timestamp)))
        .isInstanceOf(PartitionResponse.NotLeader.class);
    partition.runFor(1);
    assertThat(partition.host.hasPins()).isFalse();
  }

  private ReadTime.Snapshot takeGlobalSnapshot() {
    TransactionId id = partition.createId();
    sendOpenBarrier(id);
    return closeBarrier(id);
  }

  private Promise<PartitionResponse> sendOpenBarrier(TransactionId id) {
    return sendOpenBarrier(id, null);
  }

  private Promise<PartitionResponse> sendOpenBarrier(
      TransactionId id, @Nullable BarrierArbiter arbiter) {
    var open =
        new ReadTime.OpenBarrier(
            id,
            100,
            /* recordsTombstones= */ false,
            arbiter,
            BarrierScope.GLOBAL,
            /* tables= */ null);
    return partition.send(new PartitionRequest.GetRows(TAG, open, List.of()));
  }

  private ReadTime.Snapshot closeBarrier(TransactionId id) {
    long timestamp = partition.createId().timestamp();
    readValue(key, new ReadTime.CloseBarrier(id, timestamp));
    return new ReadTime.Snapshot(timestamp, ReadTime.Snapshot.NO_UNCERTAINTY);
  }

  private void runTransfer() {
    partition.beginTransfer();
    partition.finishTransfer();
    partition.applyLog();
  }

  private List<byte[]> listEntryKeys(ReadTime time) {
    var scan =
        new PartitionRequest.ScanRows(
            TAG,
            time,
            Keys.createRelationPrefix(1, TestPartition.REVERSE_INDEX),
            Keys.createRelationPrefix(1, TestPartition.REVERSE_INDEX + 1),
            /* descending= */ false,
            /* limit= */ 10,
            /* maxBytes= */ 1 << 10);
    return ((PartitionResponse.Page) partition.call(scan)).keys();
  }

  private void assertOnlyLaterReadsSeeUpdate(ReadTime snapshot) {
    assertThat(readValue(key, snapshot)).isEqualTo(10L);
    assertThat(readValue(key, ReadTime.LATEST)).isEqualTo(11L);
  }

  private void assertUnavailable(ReadTime snapshot) {
    assertThat(partition.call(new PartitionRequest.GetRows(TAG, snapshot, List.of(key))))
        .isInstanceOf(PartitionResponse.SnapshotUnavailable.class);
  }
}
