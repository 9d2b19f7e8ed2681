package io.kindb.partition.leader.commit;

import io.kindb.partition.leader.TransactionShares;
import io.kindb.partition.leader.admission.DescendantCounter;

/** What the commits of one event loop's partitions share. */
public record CommitContext(
    TransactionResolver resolver,
    PreparedBudget preparedBudget,
    TransactionShares commitShares,
    PrepareRequestBudget requestBudget,
    OutcomeHorizon outcomeHorizon,
    DescendantCounter descendantCounter) {}
