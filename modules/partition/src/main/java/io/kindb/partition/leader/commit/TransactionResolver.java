package io.kindb.partition.leader.commit;

import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;

/** Finishes multi-partition transactions that their gateway has not. It may give up and fail. */
public interface TransactionResolver {
  /** Determines the outcome from the participants' votes and delivers it to all of them. */
  Promise<Unit> recoverTransaction(TransactionId id, int[] participantIds);

  /** Completes when every participant has durably applied the outcome. */
  Promise<Unit> deliverOutcome(TransactionId id, long commitTimestamp, int[] participantIds);
}
