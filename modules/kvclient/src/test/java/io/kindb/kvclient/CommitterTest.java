package io.kindb.kvclient;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionRequest.Prepare;
import io.kindb.partition.protocol.PartitionRequest.Resolve;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.PartitionResponse.Aborted;
import io.kindb.partition.protocol.PartitionResponse.Prepared;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.HybridClock;
import io.kindb.runtime.Promise;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What the gateway concludes from each combination of votes (I5). */
class CommitterTest {
  private final ScriptedCluster cluster = new ScriptedCluster();
  private boolean acknowledgesResolve = true;
  private @Nullable PartitionResponse recoveredVote;

  @Test
  void commitsAtGreatestVoteAndResolvesEveryParticipant() {
    assertThat(commit(new Prepared(5), new Prepared(9), new Prepared(7)))
        .isEqualTo(new CommitOutcome.Committed(9, true));
    assertThat(listRequests(Resolve.class))
        .extracting(Resolve::commitTimestamp)
        .containsExactly(9L, 9L, 9L);
  }

  @Test
  void wideCommitsTakeTurnsAndNarrowOnesPassThem() {
    Committer committer = cluster.gateway.committer();
    CommitRequest wide = ScriptedCluster.createCommit(IntStream.rangeClosed(1, 600).toArray());
    var firstOutcome = new Promise<CommitOutcome>();
    Promise<CommitOutcome> committed = Promise.of(new CommitOutcome.Committed(5, false));
    TransactionId age = committer.createTransactionId();
    committer.runSerially(wide, age, () -> firstOutcome);
    Promise<CommitOutcome> second = committer.runSerially(wide, age, () -> committed);
    assertThat(
            committer
                .runSerially(ScriptedCluster.createCommit(1, 2), age, () -> committed)
                .isDone())
        .isTrue();
    cluster.simulation.runFor(100);
    assertThat(second.isDone()).isFalse();
    firstOutcome.fail(new RetryException(RetryException.Reason.OVERLOADED));
    assertThat(cluster.simulation.await(second)).isEqualTo(committed.getValue());
  }

  @Test
  void largeCommitsRunOneAtATimeByAgeAfterARefusal() {
    Committer committer = cluster.gateway.committer();
    CommitRequest large = ScriptedCluster.createCommit(1, 2);
    IntStream.range(0, 1_000)
        .forEach(id -> large.addWrite(new Write.PutEntry(Keys.createRelationPrefix(1, id))));
    TransactionId olderAge = committer.createTransactionId();
    TransactionId youngerAge = committer.createTransactionId();
    Promise<CommitOutcome> refused =
        Promise.of(new CommitOutcome.Aborted(AbortReason.OVERLOADED, null));
    Promise<CommitOutcome> committed = Promise.of(new CommitOutcome.Committed(5, false));
    committer.runSerially(large, olderAge, () -> refused);
    committer.runSerially(large, olderAge, () -> refused);

    Promise<CommitOutcome> younger = committer.runSerially(large, youngerAge, () -> committed);
    var olderOutcome = new Promise<CommitOutcome>();
    committer.runSerially(large, olderAge, () -> olderOutcome);
    cluster.simulation.runFor(3_000);
    assertThat(younger.isDone()).isFalse();

    olderOutcome.complete(committed.getValue());
    assertThat(cluster.simulation.await(younger)).isEqualTo(committed.getValue());
  }

  @Test
  void singleParticipantNeedsNoResolve() {
    assertThat(commit(new PartitionResponse.Committed(5, false)))
        .isEqualTo(new CommitOutcome.Committed(5, false));
    assertThat(listRequests(Resolve.class)).isEmpty();
  }

  @Test
  void noVoteAbortsWithoutWaitingForSilentParticipant() {
    var aborted =
        (CommitOutcome.Aborted)
            commit(null, new Aborted(AbortReason.ROW_EXISTS, 0), new Prepared(5));
    assertThat(aborted.reason()).isEqualTo(AbortReason.ROW_EXISTS);
    assertThat(Keys.getPartitionId(aborted.condition().key())).isEqualTo(2);
    assertThat(listRequests(Resolve.class))
        .extracting(Resolve::commitTimestamp)
        .containsExactly(Resolve.ABORT, Resolve.ABORT);
  }

  @Test
  void missingOrForgottenVoteIsNeverAnAbort() {
    assertThat(commit(new Prepared(5), null)).isEqualTo(new CommitOutcome.Unknown());
    assertThat(commit(new Prepared(5), new PartitionResponse.OutcomeUnknown()))
        .isEqualTo(new CommitOutcome.Unknown());
    assertThat(listRequests(Resolve.class)).isEmpty();
  }

  @Test
  void overdueVoteIsRecovered() {
    var refusal = new PartitionResponse.Aborted(AbortReason.ALREADY_ABORTED, -1);
    recoveredVote = refusal;
    assertThat(commit(new Prepared(5), null))
        .isEqualTo(new CommitOutcome.Aborted(AbortReason.ALREADY_ABORTED, null));
    recoveredVote = new Prepared(8);
    assertThat(commit(new Prepared(5), null)).isEqualTo(new CommitOutcome.Committed(8, true));
  }

  @Test
  void resolvedRangeCoversOnlyAcknowledgedTransactions() {
    commit(new Prepared(5), new Prepared(5));
    long acknowledged = listRequests(Prepare.class).getLast().id().timestamp();
    acknowledgesResolve = false;
    commit(new Prepared(6), new Prepared(6));
    long unacknowledged = listRequests(Prepare.class).getLast().id().timestamp();
    assertThat(isReportedResolved(acknowledged)).isTrue();
    assertThat(isReportedResolved(unacknowledged)).isFalse();
    cluster.simulation.runFor(2 * PartitionRouter.REQUEST_TIMEOUT_MILLIS);
    assertThat(isReportedResolved(unacknowledged)).isFalse();
  }

  /** The node has restarted from an old disk, and a peer then reports the cluster's clock. */
  @Test
  void resolvedRangeOmitsTheTransactionsOfAnEarlierProcess() {
    HybridClock clock = cluster.gateway.clock();
    long earlierTimestamp = clock.nextTimestamp() + (1_000_000L << HybridClock.LOGICAL_BITS);
    clock.observeTimestamp(earlierTimestamp);
    assertThat(isReportedResolved(earlierTimestamp)).isFalse();
  }

  private boolean isReportedResolved(long timestamp) {
    commit(new PartitionResponse.Committed(7, false));
    PartitionRequest.ResolvedRange range = listRequests(Prepare.class).getLast().resolved();
    return range.start() <= timestamp && timestamp < range.end();
  }

  /** Partition {@code n} answers with the {@code n}th vote, or stays silent if that is null. */
  private CommitOutcome commit(PartitionResponse... votes) {
    cluster.leaderScript =
        received -> {
          if (received.request() instanceof PartitionRequest.RecoverVote) {
            return recoveredVote == null ? new Promise<>() : Promise.of(recoveredVote);
          }
          PartitionResponse acknowledgement = acknowledgesResolve ? PartitionResponse.DONE : null;
          PartitionResponse response =
              received.request() instanceof Prepare
                  ? votes[received.partitionId() - 1]
                  : acknowledgement;
          return response == null ? new Promise<>() : Promise.of(response);
        };
    Committer committer = cluster.gateway.committer();
    CommitRequest request =
        ScriptedCluster.createCommit(IntStream.rangeClosed(1, votes.length).toArray());
    CommitOutcome outcome =
        cluster.simulation.await(committer.commit(request, committer.createTransactionId()));
    cluster.simulation.runFor(100);
    return outcome;
  }

  private <T> List<T> listRequests(Class<T> type) {
    return cluster.received.stream()
        .map(ScriptedCluster.Received::request)
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }
}
