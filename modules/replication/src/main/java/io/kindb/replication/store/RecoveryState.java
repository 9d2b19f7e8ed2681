package io.kindb.replication.store;

/**
 * One group's durable state under the restart rule. It outlives the group's replica.
 *
 * @param reservedEpoch the highest epoch that the node has reserved for a recovery election
 * @param clearedBootId the {@linkplain StoreIdentity#getSuspectBootId suspicion of the store} that
 *     has ended for this group. Under any other, the replica is suspect.
 */
public record RecoveryState(long reservedEpoch, long clearedBootId) {}
