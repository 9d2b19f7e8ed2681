package io.kindb.replication.host;

import io.kindb.replication.raft.Leader;
import io.kindb.replication.raft.MembershipTarget;
import io.kindb.runtime.Promise;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The promises that wait on one replica's leadership. */
final class LeaderRequests {
  private record Confirmation(long round, Promise<Boolean> promise) {}

  private record Target(MembershipTarget members, Promise<Boolean> promise) {}

  private final ArrayDeque<Confirmation> confirmations = new ArrayDeque<>(2);
  private @Nullable Target target;
  private boolean isTargetReached;
  private boolean hasConfirmations;

  /** Callers that share a round share a promise. */
  Promise<Boolean> addConfirmation(long round) {
    if (confirmations.isEmpty() || confirmations.getLast().round != round) {
      confirmations.add(new Confirmation(round, new Promise<>()));
      hasConfirmations = true;
    }
    return confirmations.getLast().promise;
  }

  boolean hasConfirmations() {
    return hasConfirmations;
  }

  void completeConfirmations(long maxRound, boolean isConfirmed) {
    while (!confirmations.isEmpty() && confirmations.getFirst().round <= maxRound) {
      confirmations.removeFirst().promise.complete(isConfirmed);
    }
    hasConfirmations = !confirmations.isEmpty();
  }

  Promise<Boolean> setTarget(MembershipTarget members) {
    Target previous = target;
    if (previous != null && previous.members.equals(members)) {
      return previous.promise;
    }
    var promise = new Promise<Boolean>();
    target = new Target(members, promise);
    isTargetReached = false;
    if (previous != null) {
      previous.promise.complete(false);
    }
    return promise;
  }

  boolean hasTarget() {
    return target != null;
  }

  /** Lets {@code leader} take a step. No callback runs until {@link #completeTarget}. */
  void advanceTarget(Leader leader) {
    isTargetReached = target != null && leader.advanceReconfiguration(target.members);
  }

  /**
   * Answers the reconfiguration if it is done, or if it cannot go on because leadership is lost.
   */
  void completeTarget(boolean isLeader) {
    Target current = target;
    if (current != null && (isTargetReached || !isLeader)) {
      target = null;
      current.promise.complete(isTargetReached);
    }
  }
}
