package io.kindb.partition.leader;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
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

  /** A transaction that makes no further attempt for this long is presumed cancelled. */
  private static final long IDLE_TIMEOUT_MILLIS = 5_000;

  /** The limit of the timeout for a transaction whose attempts have been further apart. */
  private static final long MAX_IDLE_TIMEOUT_MILLIS = 60_000;

  /** The state of one transaction. */
  static final class Permit {
    boolean granted;

    /** The cascade of the last admitted attempt. */
    private CascadeAdmission.@Nullable Cascade cascade;

    private @Nullable Tombstone tombstone;
    private long lastAttemptMillis;
    private long idleTimeoutMillis = IDLE_TIMEOUT_MILLIS;
    private boolean awaitsRoots;
    private boolean released;

    /** {@code admittedTombstone} is one of the admitted attempt's tombstones. */
    void recordAdmission(CascadeAdmission.Cascade admittedCascade, Tombstone admittedTombstone) {
      cascade = admittedCascade;
      tombstone = admittedTombstone;
    }
  }

  private final EventLoop loop;
  private final CascadeExecutor executor;
  private final Map<TransactionId, Permit> permitsByAge = new HashMap<>();

  public CascadePermits(EventLoop loop, CascadeExecutor executor) {
    this.loop = loop;
    this.executor = executor;
  }

  /**
   * Forgets the permits that are no longer needed. An expired one is kept to time the next attempt.
   */
  public void handleTick() {
    permitsByAge
        .values()
        .removeIf(
            permit ->
                releaseIfUnused(permit)
                    && (permit.awaitsRoots || getIdleMillis(permit) > MAX_IDLE_TIMEOUT_MILLIS));
  }

  /** Records an attempt of the transaction {@code age}. The first one starts the acquisition. */
  Permit requestPermit(TransactionId age, List<Tombstone> tombstones, int partitionCount) {
    Permit permit = permitsByAge.get(age);
    if (permit != null && !permit.released) {
      permit.lastAttemptMillis = loop.getMonotonicMillis();
      return permit;
    }
    var newPermit = new Permit();
    if (permit != null) {
      newPermit.idleTimeoutMillis =
          Math.clamp(2 * getIdleMillis(permit), IDLE_TIMEOUT_MILLIS, MAX_IDLE_TIMEOUT_MILLIS);
    }
    newPermit.lastAttemptMillis = loop.getMonotonicMillis();
    permitsByAge.put(age, newPermit);
    executor
        .acquirePermit(age, tombstones, partitionCount, () -> releaseIfUnused(newPermit))
        .onValue(_ -> newPermit.granted = true);
    return newPermit;
  }

  private long getIdleMillis(Permit permit) {
    return loop.getMonotonicMillis() - permit.lastAttemptMillis;
  }

  /** Returns whether {@code permit} is released. */
  private boolean releaseIfUnused(Permit permit) {
    CascadeAdmission.Cascade cascade = permit.cascade;
    if (permit.awaitsRoots || (cascade != null && !cascade.holders.isEmpty())) {
      return permit.released;
    }
    if (cascade != null && cascade.committed) {
      // The roots have completed, or have a new leader.
      permit.awaitsRoots = true;
      Tombstone tombstone = requireNonNull(permit.tombstone);
      executor
          .awaitRoots(tombstone.cascadeId(), new int[] {Keys.getPartitionId(tombstone.rowKey())})
          .onValue(_ -> permit.released = true);
    } else {
      permit.released |= getIdleMillis(permit) > permit.idleTimeoutMillis;
    }
    return permit.released;
  }
}
