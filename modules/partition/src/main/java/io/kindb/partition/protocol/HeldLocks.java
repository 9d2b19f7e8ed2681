package io.kindb.partition.protocol;

import java.util.List;

/** The row locks that one transaction holds in a partition, as a leader hands them over. */
public record HeldLocks(TransactionId owner, long token, List<LockRequest> locks) {}
