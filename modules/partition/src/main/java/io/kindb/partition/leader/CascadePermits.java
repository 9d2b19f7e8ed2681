package io.kindb.partition.leader;

import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The permits of the {@link CascadePermitTable} that the deletes of one event loop hold or await. A
 * permit outlives the refused attempts of its transaction, and ends with the cascade.
 */
public final class CascadePermits {
  static final int MIN_CLUSTER_VERSION = 4;

  /** A transaction that makes no further attempt for this long has been cancelled. */
  private static final long IDLE_TIMEOUT_MILLIS = 5_000;

  /** The state of one transaction. */
  static final class Permit {
    boolean granted;

    /** The cascade of the last admitted attempt. */
    CascadeAdmission.@Nullable Cascade cascade;

    private long lastAttemptMillis;
    private boolean released;
  }

  private final EventLoop loop;
  private final CascadeExecutor executor;
  private final Map<TransactionId, Permit> permitsByAge = new HashMap<>();

  public CascadePermits(EventLoop loop, CascadeExecutor executor) {
    this.loop = loop;
    this.executor = executor;
  }

  /** Forgets the permits that are no longer needed. */
  public void handleTick() {
    permitsByAge.values().removeIf(this::releaseIfUnused);
  }

  /** Records an attempt of the transaction {@code age}. The first one starts the acquisition. */
  Permit requestPermit(TransactionId age, List<Tombstone> tombstones, int partitionCount) {
    Permit permit = permitsByAge.get(age);
    if (permit != null && !permit.released) {
      permit.lastAttemptMillis = loop.getMonotonicMillis();
      return permit;
    }
    var newPermit = new Permit();
    newPermit.lastAttemptMillis = loop.getMonotonicMillis();
    permitsByAge.put(age, newPermit);
    executor
        .acquirePermit(age, tombstones, partitionCount, () -> releaseIfUnused(newPermit))
        .onValue(_ -> newPermit.granted = true);
    return newPermit;
  }

  /** Returns whether {@code permit} is released. */
  private boolean releaseIfUnused(Permit permit) {
    CascadeAdmission.Cascade cascade = permit.cascade;
    if (cascade == null || cascade.holders.isEmpty()) {
      permit.released |=
          (cascade != null && cascade.committed)
              || loop.getMonotonicMillis() - permit.lastAttemptMillis > IDLE_TIMEOUT_MILLIS;
    }
    return permit.released;
  }
}
