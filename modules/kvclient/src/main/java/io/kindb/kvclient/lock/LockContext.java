package io.kindb.kvclient.lock;

import io.kindb.kvclient.AttemptFence;

/**
 * How one attempt at a statement acquires locks.
 *
 * @param restartable whether the attempt can be repeated without the client noticing, which makes
 *     it the preferred victim of a deadlock
 * @param stagesSchema whether the transaction has staged schema changes, for which others may wait
 * @param endsSchemaWaits whether it is such a transaction, or a batch of one's column backfill
 * @param cancellationCheck runs before each request, and throws to prevent it
 */
public record LockContext(
    AttemptFence fence,
    LockSettings settings,
    boolean restartable,
    boolean stagesSchema,
    boolean endsSchemaWaits,
    Runnable cancellationCheck) {}
