package io.kindb.partition.leader.cascade;

import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit.Action;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Renews the permits of one leader's votes and roots at the {@code CascadePermitTable}. A root
 * names its permit in the replicated state, so the next leader continues the renewals.
 */
public final class CascadePermits {
  private static final long RENEWAL_INTERVAL_MILLIS = 500;

  private final EventLoop loop;
  private final CascadeExecutor executor;
  private final int partitionId;
  private final Map<TransactionId, Integer> referenceCountsByAge = new LinkedHashMap<>();
  private long nextRenewalMillis = Long.MIN_VALUE;

  CascadePermits(EventLoop loop, CascadeExecutor executor, int partitionId) {
    this.loop = loop;
    this.executor = executor;
    this.partitionId = partitionId;
  }

  /** Keeps the permit of {@code age} at least until {@code ended}, or the end of the leadership. */
  public void holdPermit(TransactionId age, Promise<Unit> ended) {
    if (referenceCountsByAge.merge(age, 1, Integer::sum) == 1) {
      executor.updatePermit(age, partitionId, Action.RENEW);
    }
    ended.onValue(_ -> removeReference(age));
  }

  /** Returns whether a vote or root of this leader holds the permit of {@code age}. */
  public boolean holdsPermit(TransactionId age) {
    return referenceCountsByAge.containsKey(age);
  }

  void handleTick() {
    long nowMillis = loop.getMonotonicMillis();
    if (nowMillis >= nextRenewalMillis) {
      nextRenewalMillis = nowMillis + RENEWAL_INTERVAL_MILLIS;
      for (TransactionId age : List.copyOf(referenceCountsByAge.keySet())) {
        executor.updatePermit(age, partitionId, Action.RENEW);
      }
    }
  }

  private void removeReference(TransactionId age) {
    if (referenceCountsByAge.merge(age, -1, Integer::sum) == 0) {
      referenceCountsByAge.remove(age);
      executor.updatePermit(age, partitionId, Action.RELEASE);
    }
  }
}
