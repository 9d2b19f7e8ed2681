package io.kindb.transaction.execution;

import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.kvclient.LockTarget;
import io.kindb.kvclient.lock.TransactionLocks.OnConflict;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.constraint.AttemptLocks;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Locks all ancestors of a statement between two of its attempts, in the order of the first. It
 * retains only their keys, so it serves a statement whose graph is too large to wait.
 */
record AncestorLockWait(TransactionState state, Schema schema, Runnable cancellationCheck) {
  private static final int RESERVED_BYTES_PER_LOCK = 128;

  /** Bounds the rows that the results hold. */
  private static final int CHUNK_SIZE = 512;

  /** Returns null, without an effect, if other statements' waits use the memory. */
  @Nullable Promise<Unit> tryAcquireLocks(List<LockTarget> targets) {
    MemoryReservation reservation =
        state.getGateway().loop().getMemoryBudget().createReservation(MemoryClass.ANCESTOR_WAITS);
    long byteCount =
        targets.stream().mapToLong(target -> RESERVED_BYTES_PER_LOCK + target.key().length).sum();
    if (!reservation.tryResize(Math.min(byteCount, reservation.getLimitBytes()))) {
      reservation.close();
      return null;
    }
    return Promise.start(() -> acquireLocks(targets)).andFinally(reservation::close);
  }

  private Promise<Unit> acquireLocks(List<LockTarget> targets) {
    Set<Integer> relationIds =
        targets.stream()
            .map(target -> Keys.getRelationId(target.key()))
            .collect(Collectors.toSet());
    AttemptLocks locks =
        state.createAttemptLocks(state.createFence(schema, relationIds), cancellationCheck);
    return Parallel.forEach(
            IntStream.iterate(0, index -> index < targets.size(), index -> index + CHUNK_SIZE)
                .boxed()
                .toList(),
            /* windowSize= */ 1,
            index ->
                locks
                    .acquireLocks(
                        targets.subList(index, Math.min(targets.size(), index + CHUNK_SIZE)),
                        OnConflict.WAIT)
                    .map(_ -> Unit.VALUE))
        .map(
            _ -> {
              // The next attempt counts its size before it locks the ancestors, as the first did.
              state.getLocks().setUncountedLockCount(targets.size());
              return Unit.VALUE;
            });
  }
}
