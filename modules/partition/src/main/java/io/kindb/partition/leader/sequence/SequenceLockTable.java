package io.kindb.partition.leader.sequence;

import static io.kindb.runtime.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One leadership's exclusive locks on sequences.
 *
 * <p>Invariant: while a token is valid, no other request has read or advanced the counter since the
 * token was issued. A token that has ended is never valid again. The clock decides only when an
 * unused lock ends.
 */
public final class SequenceLockTable {
  private record SequenceLock(
      long requestId, long token, EventLoop.Timer timer, Promise<Unit> release) {}

  private final EventLoop loop;
  private final Map<Integer, SequenceLock> locksBySequenceId = new HashMap<>();

  SequenceLockTable(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the release that {@code request} must wait for, or null if there is none. */
  public @Nullable Promise<Unit> findConflict(int sequenceId, PartitionRequest<?> request) {
    SequenceLock lock = locksBySequenceId.get(sequenceId);
    return lock == null
            || (request instanceof PartitionRequest.LockSequence duplicate
                && duplicate.requestId() == lock.requestId)
        ? null
        : lock.release;
  }

  /** Returns the lock's token, which is never 0. {@code request} must have no conflict. */
  long acquireLock(PartitionRequest.LockSequence request) {
    SequenceLock lock =
        locksBySequenceId.computeIfAbsent(request.sequence().id(), _ -> createLock(request));
    checkInvariant(
        lock.requestId == request.requestId(),
        "requestId=%d did not wait for the sequence lock of requestId=%d",
        request.requestId(),
        lock.requestId);
    return lock.token;
  }

  boolean isTokenValid(int sequenceId, long token) {
    SequenceLock lock = locksBySequenceId.get(sequenceId);
    return lock != null && lock.token == token;
  }

  /** Runs the waiting requests in their order. Has no effect unless {@code token} is valid. */
  public void releaseLock(int sequenceId, long token) {
    if (isTokenValid(sequenceId, token)) {
      SequenceLock lock = requireNonNull(locksBySequenceId.remove(sequenceId));
      lock.timer.cancel();
      lock.release.complete(Unit.VALUE);
    }
  }

  private SequenceLock createLock(PartitionRequest.LockSequence request) {
    long token = loop.getRandom().nextLong() | 1;
    EventLoop.Timer timer =
        loop.schedule(request.timeoutMillis(), () -> releaseLock(request.sequence().id(), token));
    return new SequenceLock(request.requestId(), token, timer, new Promise<>());
  }
}
