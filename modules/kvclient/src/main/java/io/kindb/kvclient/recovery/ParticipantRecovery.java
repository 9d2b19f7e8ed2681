package io.kindb.kvclient.recovery;

import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.PartitionRouter;
import io.kindb.partition.leader.commit.TransactionResolver;
import io.kindb.partition.protocol.ParticipantLists;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.PartitionResponse.Vote;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.UnreachableException;
import io.kindb.runtime.WorkClass;
import java.util.Arrays;
import java.util.List;

/**
 * Decides a transaction on behalf of a participant that is still prepared (I5). The transaction is
 * committed exactly if all participants voted yes. Asking for a vote makes a participant that has
 * not voted vote no, so concurrent recoveries and the gateway all reach the same outcome.
 */
public final class ParticipantRecovery implements TransactionResolver {
  /** In a large cluster, a primary then gets about 100 queries a second, at any width. */
  private static final long MAX_QUERY_DELAY_MILLIS_PER_PARTICIPANT = 20;

  /** With fewer nodes, more queries share a packet, so the delay is shorter. */
  private static final int PEERS_PER_QUERY_DELAY_MILLI = 4;

  private final Gateway gateway;
  private final PartitionRouter router;

  public ParticipantRecovery(Gateway gateway) {
    this.gateway = gateway;
    router = gateway.router();
  }

  @Override
  public Promise<Unit> recoverTransaction(TransactionId id, int[] participantIds) {
    if (ParticipantLists.isDelegating(participantIds)) {
      return copyOutcomeFromPrimary(id, participantIds);
    }
    var outcome = new Promise<Long>();
    List<Promise<Vote>> votes = sendToAll(participantIds, new PartitionRequest.RecoverVote(id));
    // One answer can settle the outcome while other participants are unreachable.
    for (Promise<Vote> vote : votes) {
      vote.onComplete(
          (response, _) -> {
            if (response instanceof PartitionResponse.Committed committed) {
              outcome.complete(committed.commitTimestamp());
            } else if (response instanceof PartitionResponse.Aborted
                || response instanceof PartitionResponse.OutcomeUnknown) {
              // A commit is forgotten only when no participant is prepared any more.
              outcome.complete(PartitionRequest.Resolve.ABORT);
            }
          });
    }
    Promise.all(votes).map(ParticipantRecovery::computeCommitTimestamp).forwardTo(outcome);
    return outcome.then(timestamp -> deliverOutcome(id, timestamp, participantIds));
  }

  @Override
  public Promise<Unit> deliverOutcome(
      TransactionId id, long commitTimestamp, int[] participantIds) {
    if (ParticipantLists.isDelegating(participantIds)) {
      return delayQuery(ParticipantLists.getParticipantCount(participantIds))
          .then(_ -> confirmPrimaryForgot(id, ParticipantLists.getPrimaryId(participantIds)));
    }
    var request = new PartitionRequest.Resolve(id, commitTimestamp);
    return Promise.all(sendToAll(participantIds, request)).map(_ -> Unit.VALUE);
  }

  private Promise<Unit> delayQuery(int participantCount) {
    long maxDelayMillis =
        participantCount
            * Math.min(
                MAX_QUERY_DELAY_MILLIS_PER_PARTICIPANT,
                router.getPeerCount() / PEERS_PER_QUERY_DELAY_MILLI);
    return gateway.loop().sleep(gateway.loop().getRandom().nextLong(maxDelayMillis + 1));
  }

  /** Does nothing while the primary is prepared, because the primary then recovers by itself. */
  private Promise<Unit> copyOutcomeFromPrimary(TransactionId id, int[] delegatingList) {
    int[] ownId = {ParticipantLists.getOwnId(delegatingList)};
    return router
        .send(ParticipantLists.getPrimaryId(delegatingList), new PartitionRequest.RecoverVote(id))
        .then(
            response ->
                switch (response) {
                  case PartitionResponse.Committed committed ->
                      deliverOutcome(id, committed.commitTimestamp(), ownId);
                  case PartitionResponse.Aborted _, PartitionResponse.OutcomeUnknown _ ->
                      deliverOutcome(id, PartitionRequest.Resolve.ABORT, ownId);
                  default -> Promise.done();
                });
  }

  /** The primary forgets a commit only after every participant has applied it. */
  private Promise<Unit> confirmPrimaryForgot(TransactionId id, int primaryId) {
    return router
        .sendInBackground(primaryId, new PartitionRequest.RecoverVote(id), WorkClass.CLEANUP, 0)
        .then(
            response ->
                response instanceof PartitionResponse.OutcomeUnknown
                    ? Promise.done()
                    : Promise.failed(
                        new UnreachableException("the primary still holds the outcome")));
  }

  private <R extends PartitionResponse> List<Promise<R>> sendToAll(
      int[] partitionIds, PartitionRequest<R> request) {
    boolean wide = partitionIds.length > PartitionRouter.MAX_FOREGROUND_REQUEST_COUNT;
    return Arrays.stream(partitionIds)
        .mapToObj(
            id ->
                wide
                    ? router.sendInBackground(id, request, WorkClass.CLEANUP, 0)
                    : router.send(id, request))
        .toList();
  }

  private static long computeCommitTimestamp(List<Vote> votes) {
    long timestamp = 0;
    for (Vote vote : votes) {
      if (vote instanceof PartitionResponse.Prepared(long voteTimestamp)) {
        timestamp = Math.max(timestamp, voteTimestamp);
      }
    }
    return timestamp;
  }
}
