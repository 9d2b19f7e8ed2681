package io.kindb.partition.leader;

import io.kindb.partition.protocol.CascadePriority;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Limits the large cascades that have a root on one event loop, so that the backlog of the cluster
 * stays proportional to its capacity (I11). A further large delete is refused before it commits,
 * and its gateway retries it. A small delete is never refused.
 *
 * <p>A delete is large if its rows have many children. If they have few, which may have children of
 * their own, it is presumed large unless its estimate has read them all, or the last such cascade
 * of its table was small. Even then, a burst of them starts with two, and the others follow when
 * one has turned out small. A running cascade shows its size by the width and depth of the steps
 * that it sends to this loop.
 */
public final class CascadeAdmission {
  /** With two, a single giant cascade blocks no delete. */
  static final int MIN_LIMIT = 2;

  static final int MAX_LIMIT = 16;

  /** Between those bounds, the limit is the number of large cascades that would take this long. */
  static final long TARGET_BACKLOG_MILLIS = 1_000;

  /** A cascade that has not shown a large level after this long is small, or blocked. */
  static final long PRESUMPTION_MILLIS = 2_000;

  /** A table's burst of small deletes ends after this long without two concurrent ones. */
  private static final long BURST_TIMEOUT_MILLIS = 10_000;

  /** A cascade of narrow levels is large once its depth times its width reaches this. */
  private static final long MIN_DEEP_STEP_COUNT = 32_768;

  /** What the deleted rows' own child ranges show of a cascade. */
  enum Size {
    SMALL,
    UNKNOWN,
    LARGE
  }

  /**
   * The roots of a cascade in one partition.
   *
   * @param width the estimated number of roots in all partitions
   */
  record Roots(int tableId, Size size, int width) {}

  /** A cascade that has a yes vote or a root on this loop. */
  private static final class Cascade {
    final Roots roots;
    final long startMillis;

    /** The votes and roots that keep the cascade running. Each tells if its leader is active. */
    final Set<BooleanSupplier> holders = new HashSet<>(2);

    boolean large;

    Cascade(Roots roots, long startMillis) {
      this.roots = roots;
      this.startMillis = startMillis;
      large = roots.size == Size.LARGE;
    }
  }

  /** The concurrent deletes of unknown size in one table. */
  private static final class Burst {
    /** The running cascades that have not shown their size. */
    final Set<Cascade> cascades = new LinkedHashSet<>(2);

    /** Until then, any number of them may run. */
    long endMillis = Long.MIN_VALUE;
  }

  private final LongSupplier monotonicMillis;
  private final Map<Integer, Burst> burstsByTableId = new HashMap<>();
  private final Map<TransactionId, Cascade> cascadesById = new HashMap<>();

  /** The cascades that are large or presumed to be. */
  private final Set<Cascade> countedCascades = new LinkedHashSet<>();

  private final IntSet smallTableIds = new IntOpenHashSet();
  private long lastDurationMillis = TARGET_BACKLOG_MILLIS;

  public CascadeAdmission(LongSupplier monotonicMillis) {
    this.monotonicMillis = monotonicMillis;
  }

  /** Ends presumptions, and forgets the cascades whose roots have a new leader. */
  public void handleTick() {
    for (Cascade cascade : cascadesById.values()) {
      cascade.holders.removeIf(holder -> !holder.getAsBoolean());
    }
    cascadesById.values().removeIf(cascade -> cascade.holders.isEmpty());
    long nowMillis = monotonicMillis.getAsLong();
    for (Burst burst : burstsByTableId.values()) {
      burst.cascades.removeIf(cascade -> cascade.holders.isEmpty());
      for (Cascade cascade : List.copyOf(burst.cascades)) {
        if (nowMillis - cascade.startMillis > PRESUMPTION_MILLIS) {
          extendBurstIfSmall(cascade);
          burst.cascades.remove(cascade);
        }
      }
    }
    burstsByTableId
        .values()
        .removeIf(burst -> burst.cascades.isEmpty() && nowMillis >= burst.endMillis);
    countedCascades.removeIf(
        cascade ->
            cascade.holders.isEmpty()
                || (!cascade.large && nowMillis - cascade.startMillis > PRESUMPTION_MILLIS));
  }

  /** Returns whether the delete {@code id} may commit. If so, it counts until {@code released}. */
  boolean tryAdmit(
      TransactionId id, Roots roots, BooleanSupplier isLeader, Promise<Unit> released) {
    Cascade cascade = cascadesById.get(id);
    boolean counted =
        roots.size == Size.LARGE
            || (roots.size == Size.UNKNOWN && !smallTableIds.contains(roots.tableId));
    if (counted && !countedCascades.contains(cascade) && countedCascades.size() >= computeLimit()) {
      return false;
    }
    Burst burst = roots.size == Size.UNKNOWN ? getBurst(roots.tableId) : null;
    if (burst != null
        && cascade == null
        && burst.cascades.size() >= MIN_LIMIT
        && monotonicMillis.getAsLong() >= burst.endMillis) {
      return false;
    }
    cascade = addHolder(id, roots, isLeader);
    if (burst != null) {
      burst.cascades.add(cascade);
    }
    cascade.large |= roots.size == Size.LARGE;
    if (counted) {
      countedCascades.add(cascade);
    }
    Cascade admitted = cascade;
    released.onValue(_ -> removeHolder(id, admitted, isLeader));
    return true;
  }

  /** Counts a delete that has one of the cluster's permits, and so waits no longer. */
  void admitWithPermit(
      TransactionId id, Roots roots, BooleanSupplier isLeader, Promise<Unit> released) {
    Cascade cascade = addHolder(id, roots, isLeader);
    cascade.large = true;
    countedCascades.add(cascade);
    released.onValue(_ -> removeHolder(id, cascade, isLeader));
  }

  /** Counts a root tombstone until {@code completed}. Returns the width of its cascade's roots. */
  int addRoot(TransactionId id, int tableId, BooleanSupplier isLeader, Promise<Unit> completed) {
    Cascade cascade = addHolder(id, new Roots(tableId, Size.UNKNOWN, 1), isLeader);
    completed.onValue(
        _ -> {
          recordCompletion(cascade);
          removeHolder(id, cascade, isLeader);
        });
    return cascade.roots.width;
  }

  /** Notes a level of the cascade {@code id}, whose roots may be elsewhere. */
  void recordLevel(TransactionId id, int depth, int width) {
    boolean large = CascadePriority.isLarge(width) || (long) depth * width >= MIN_DEEP_STEP_COUNT;
    Cascade cascade = large ? cascadesById.get(id) : null;
    if (cascade != null && !cascade.large) {
      cascade.large = true;
      countedCascades.add(cascade);
      smallTableIds.remove(cascade.roots.tableId);
    }
  }

  private long computeLimit() {
    long durationMillis = Math.max(1, lastDurationMillis);
    for (Cascade cascade : countedCascades) {
      durationMillis = Math.max(durationMillis, monotonicMillis.getAsLong() - cascade.startMillis);
    }
    return Math.clamp(TARGET_BACKLOG_MILLIS / durationMillis, MIN_LIMIT, MAX_LIMIT);
  }

  private Cascade addHolder(TransactionId id, Roots roots, BooleanSupplier isLeader) {
    Cascade cascade =
        cascadesById.computeIfAbsent(id, _ -> new Cascade(roots, monotonicMillis.getAsLong()));
    cascade.holders.add(isLeader);
    return cascade;
  }

  private void removeHolder(TransactionId id, Cascade cascade, BooleanSupplier isLeader) {
    if (cascade.holders.remove(isLeader) && cascade.holders.isEmpty()) {
      cascadesById.remove(id);
      countedCascades.remove(cascade);
      getBurst(cascade.roots.tableId).cascades.remove(cascade);
    }
  }

  private Burst getBurst(int tableId) {
    return burstsByTableId.computeIfAbsent(tableId, _ -> new Burst());
  }

  private void extendBurstIfSmall(Cascade cascade) {
    Burst burst = getBurst(cascade.roots.tableId);
    if (!cascade.large && burst.cascades.contains(cascade) && burst.cascades.size() >= MIN_LIMIT) {
      burst.endMillis = monotonicMillis.getAsLong() + BURST_TIMEOUT_MILLIS;
    }
  }

  private void recordCompletion(Cascade cascade) {
    extendBurstIfSmall(cascade);
    int tableId = cascade.roots.tableId;
    if (cascade.large) {
      lastDurationMillis = monotonicMillis.getAsLong() - cascade.startMillis;
    } else if (cascade.roots.size == Size.UNKNOWN
        && countedCascades.stream().noneMatch(other -> hasHiddenSize(other, tableId))) {
      smallTableIds.add(tableId);
    }
  }

  private static boolean hasHiddenSize(Cascade cascade, int tableId) {
    return cascade.large && cascade.roots.size != Size.LARGE && cascade.roots.tableId == tableId;
  }
}
