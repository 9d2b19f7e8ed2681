package io.kindb.partition.lock;

import io.kindb.partition.protocol.LockRequest;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;

/**
 * One row lock in a {@link RowLockTable}. Legal transitions: WAITING to GRANTED, and either to
 * REMOVED.
 */
public final class RowLockClaim {
  enum Phase {
    WAITING,
    GRANTED,
    REMOVED
  }

  final RowLockHolder holder;
  LockRequest request;

  /** Whether the claim belongs to a committed cascade, which no other request overtakes. */
  final boolean urgent;

  final Promise<Unit> waitEnded = new Promise<>();
  Phase phase = Phase.WAITING;

  /** How many conflicting requests that arrived later were granted first. */
  int overtakenCount;

  RowLockClaim(RowLockHolder holder, LockRequest request, boolean urgent) {
    this.holder = holder;
    this.request = request;
    this.urgent = urgent;
  }

  public LockRequest getRequest() {
    return request;
  }

  public boolean isGranted() {
    return phase == Phase.GRANTED;
  }

  public boolean isWaiting() {
    return phase == Phase.WAITING;
  }

  /** Completes, within a call to the table, when the claim is granted or removed. */
  public Promise<Unit> awaitEndOfWait() {
    return waitEnded;
  }

  boolean isBlockedBy(RowLockClaim other) {
    return other.phase != Phase.REMOVED
        && !holder.equals(other.holder)
        && request.mode().isBlockedBy(other.request.mode());
  }
}
