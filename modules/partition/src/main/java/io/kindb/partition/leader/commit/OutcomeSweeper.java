package io.kindb.partition.leader.commit;

import io.kindb.partition.leader.Leadership;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.OutcomeTable;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Raises the watermark and forgets the outcomes below it (I5). A multi-partition commit is kept
 * until all participants have applied it: until its gateway says so, or else until this leader has
 * delivered it to them itself.
 */
final class OutcomeSweeper {
  private final Leadership leadership;
  private final CommitContext context;

  /** The outcomes that this leader is delivering (false) or has delivered (true). */
  private final Map<TransactionId, Boolean> deliveriesById = new HashMap<>();

  private long proposedWatermark;
  private Promise<Unit> watermarkApplied = Promise.done();
  private long nextSweepMillis;

  OutcomeSweeper(Leadership leadership, CommitContext context) {
    this.leadership = leadership;
    this.context = context;
    proposedWatermark = leadership.state.getOutcomes().getWatermark();
    // A new leader gives gateways time to repeat their requests; the jitter spreads the partitions.
    nextSweepMillis =
        leadership.getMonotonicMillis()
            + OutcomeHorizon.MIN_RETENTION_MILLIS
            + leadership.context.loop().getRandom().nextLong(OutcomeHorizon.MIN_RETENTION_MILLIS);
  }

  /**
   * If {@code id} is below the watermark, returns a promise that completes once that is replicated.
   */
  @Nullable Promise<Unit> findExpiry(TransactionId id) {
    return id.timestamp() < proposedWatermark ? watermarkApplied : null;
  }

  void sweepIfDue() {
    if (leadership.getMonotonicMillis() < nextSweepMillis || !watermarkApplied.isDone()) {
      return;
    }
    nextSweepMillis = leadership.getMonotonicMillis() + OutcomeHorizon.MIN_RETENTION_MILLIS;
    OutcomeTable outcomes = leadership.state.getOutcomes();
    long watermark = Math.max(proposedWatermark, context.outcomeHorizon().getWatermark());
    var retainedIndexes = new IntArrayList();
    int expiredCount = 0;
    for (int index = 0; index < outcomes.getCount(); index++) {
      if (outcomes.getId(index).timestamp() < watermark) {
        expiredCount++;
        if (!isAppliedEverywhere(outcomes, index)) {
          retainedIndexes.add(index);
        }
      }
    }
    if (expiredCount > retainedIndexes.size()) {
      var applied = new Promise<Unit>();
      proposedWatermark = watermark;
      watermarkApplied = applied;
      leadership.propose(
          new Effect.ForgetOutcomes(watermark, outcomes.getCount(), retainedIndexes.toIntArray()),
          () -> applied.complete(Unit.VALUE));
    }
  }

  private boolean isAppliedEverywhere(OutcomeTable outcomes, int index) {
    int[] participantIds = outcomes.getParticipantIds(index);
    if (participantIds.length == 0) {
      return true;
    }
    TransactionId id = outcomes.getId(index);
    if (deliveriesById.remove(id, true)) {
      return true;
    }
    if (deliveriesById.containsKey(id)) {
      return false;
    }
    if (context.outcomeHorizon().isResolved(id)) {
      return true;
    }
    deliveriesById.put(id, false);
    context
        .resolver()
        .deliverOutcome(id, outcomes.getCommitTimestamp(index), participantIds)
        .reportDefect(leadership.context.loop(), "the delivery of an outcome")
        .onComplete(
            (_, failure) -> deliveriesById.compute(id, (_, _) -> failure == null ? true : null));
    return false;
  }
}
