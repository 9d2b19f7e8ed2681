package io.kindb.control.node;

import io.kindb.control.image.Member;
import io.kindb.control.image.Topology;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.function.BooleanSupplier;

/**
 * This node's own decommission. The node drains its clients while it is still a member, because the
 * cluster frees the advisory locks of a removed node. The promises belong to loop 0.
 */
public final class DecommissionProgress {
  /** Bounds the wait for readers, such as a transaction that its client has left open. */
  private static final long PIN_RELEASE_TIMEOUT_MILLIS = 3_600_000;

  private final Promise<Unit> start = new Promise<>();
  private final Promise<Unit> dataHandoff = new Promise<>();
  private BooleanSupplier clientCheck = () -> false;
  private long pinDeadlineMillis = Long.MAX_VALUE;

  /** Completes when the node learns that it is being decommissioned. */
  public Promise<Unit> getStart() {
    return start;
  }

  /** Completes when the node has no replica and no pinned snapshot left. */
  public Promise<Unit> getDataHandoff() {
    return dataHandoff;
  }

  /** The node is not removed while it is live and the thread-safe {@code check} returns true. */
  public void setClientCheck(BooleanSupplier check) {
    clientCheck = check;
  }

  /** Returns whether pinned snapshots have ceased to delay the removal at {@code nowMillis}. */
  boolean hasPinTimeoutExpired(long nowMillis) {
    return nowMillis >= pinDeadlineMillis;
  }

  /** Completes the steps that have been reached, and returns whether the node may be removed. */
  boolean updateProgress(Topology topology, Member self, BooleanSupplier pinCheck, long nowMillis) {
    if (self.state() == Member.State.LEAVING) {
      start.complete(Unit.VALUE);
    }
    boolean isDrained = topology.isDrained(self.nodeId());
    if (isDrained) {
      pinDeadlineMillis = Math.min(pinDeadlineMillis, nowMillis + PIN_RELEASE_TIMEOUT_MILLIS);
    }
    if (!isDrained || pinCheck.getAsBoolean()) {
      return false;
    }
    dataHandoff.complete(Unit.VALUE);
    return !clientCheck.getAsBoolean();
  }
}
