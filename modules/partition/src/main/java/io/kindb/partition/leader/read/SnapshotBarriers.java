package io.kindb.partition.leader.read;

import io.kindb.partition.leader.Leadership;
import io.kindb.partition.leader.LoopContext;
import io.kindb.partition.protocol.BarrierArbiter;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.TableScope;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.read.RecentSnapshots;
import io.kindb.partition.state.Effect;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.HybridClock;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Orders commits between the two rounds of a snapshot, so that the snapshot is the state at one
 * instant between them, whatever the clocks show (I6).
 *
 * <p>A <i>blocking</i> barrier's instant is the end of its first round. A commit that arrives after
 * that instant waits for the second round, which raises the clock, so it follows the snapshot. A
 * commit that votes after the first round has read the clock is not announced before that instant.
 *
 * <p>A barrier with an {@link BarrierArbiter arbiter} has the instant at which that node's clock
 * gives the timestamp. A commit exchanges clocks with the arbiter before its vote, so it follows
 * the snapshot if it began later. Each log entry waits for another exchange before it is proposed,
 * so the snapshot includes whatever anyone has learned earlier.
 *
 * <p>Each wait is only for the barriers that are open at its start, so overlapping snapshots starve
 * no commit.
 *
 * <p>An event loop has one instance, whose barriers hold for all its leaders. Each leader has
 * another, for those that it has inherited or that a reader has opened in its partition alone.
 *
 * <p>Barriers continue across a leadership transfer. The entries that await an arbiter then are
 * proposed at once, and the successor serves nothing before an exchange of its own. No barrier is
 * opened, closed or timed out until the log has invalidated the handover, because until then
 * another leader may adopt it too.
 */
public final class SnapshotBarriers {
  /** A blocking barrier that is shorter does not count against the {@link BarrierBudget}. */
  private static final long FREE_BARRIER_MILLIS = 10;

  /** A barrier with an arbiter counts from its first longer exchange. A commit needs two. */
  private static final long FREE_EXCHANGE_MILLIS = FREE_BARRIER_MILLIS / 2;

  private static final int MAX_EXPIRED_ID_COUNT = 32;

  /** Longer than the pause between two attempts of a reader. */
  private static final long RECENT_BARRIER_MILLIS = 30_000;

  private static final class Barrier {
    final ReadTime.OpenBarrier request;
    final Promise<Unit> removed = new Promise<>();
    EventLoop.@Nullable Timer timeout;

    /** The time from which the barrier counts against the budget. */
    long delayStartMillis = Long.MAX_VALUE;

    Barrier(ReadTime.OpenBarrier request) {
      this.request = request;
    }

    boolean isBlocking() {
      return request.arbiter() == null;
    }

    boolean overlaps(@Nullable TableScope scope) {
      return TableScope.overlap(request.tables(), scope);
    }
  }

  private final EventLoop loop;
  private final HybridClock clock;
  private final RecentSnapshots snapshots;
  private final ClockExchanger exchanger;
  private final BarrierBudget budget;

  /** Null in the instance of the event loop. */
  private final @Nullable SnapshotBarriers loopBarriers;

  private final BooleanSupplier isActive;
  private final Map<TransactionId, Barrier> barriersById = new LinkedHashMap<>();

  /** The last barriers that have expired. In the watermark they would also fail older ones. */
  private final SequencedSet<TransactionId> expiredIds = new LinkedHashSet<>(0);

  /**
   * At least the id timestamp of each other barrier that has expired, or was lost with its leader.
   */
  private long watermark;

  private long recentEndMillis = Long.MIN_VALUE;
  private Promise<Unit> adoption = Promise.done();

  /** Creates the instance of an event loop. */
  public SnapshotBarriers(LoopContext context) {
    loop = context.loop();
    clock = context.runtime().getClock();
    snapshots = context.historyBudget().getSnapshots();
    exchanger = new ClockExchanger(loop, context.runtime());
    budget = new BarrierBudget();
    loopBarriers = null;
    isActive = () -> true;
  }

  SnapshotBarriers(Leadership leadership, SnapshotBarriers loopBarriers) {
    loop = leadership.context.loop();
    clock = loopBarriers.clock;
    snapshots = loopBarriers.snapshots;
    exchanger = loopBarriers.exchanger;
    budget = loopBarriers.budget;
    this.loopBarriers = loopBarriers;
    isActive = leadership::isActive;
    watermark = leadership.nextTimestamp();
    leadership.setProposalGate(this::awaitArbiters);
  }

  /** Returns the {@linkplain BarrierBudget#getDebtMillis debt}, with that of the open barriers. */
  public long computeDebtMillis() {
    recordDelay(Long.MAX_VALUE);
    return budget.getDebtMillis(loop.getMonotonicMillis());
  }

  /**
   * Returns whether a barrier may be about to open. A successor without this leader's image would
   * refuse it, since it cannot rule out that the barrier has expired.
   */
  public boolean hasRecentBarrier() {
    return !barriersById.isEmpty()
        || loop.getMonotonicMillis() < recentEndMillis
        || (loopBarriers != null && loopBarriers.hasRecentBarrier());
  }

  /** Includes the barriers of the event loop, unless they have expired for this leader. */
  public Effect.Barriers createImage() {
    var requestsById = new LinkedHashMap<TransactionId, ReadTime.OpenBarrier>();
    long imageWatermark =
        expiredIds.stream().mapToLong(TransactionId::timestamp).reduce(watermark, Math::max);
    if (loopBarriers != null) {
      Effect.Barriers loopImage = loopBarriers.createImage();
      imageWatermark = Math.max(imageWatermark, loopImage.watermark());
      loopImage.openBarriers().stream()
          .filter(open -> !mayHaveExpired(open.id()))
          .forEach(open -> requestsById.put(open.id(), open));
    }
    barriersById.forEach((id, barrier) -> requestsById.put(id, barrier.request));
    return new Effect.Barriers(imageWatermark, List.copyOf(requestsById.values()));
  }

  /**
   * Continues the previous leader's barriers. It must precede every request.
   *
   * @param invalidation completes when an effect after the handover has been applied
   */
  void adoptImage(Effect.Barriers image, Promise<?> invalidation) {
    watermark = image.watermark();
    image.openBarriers().forEach(request -> addBarrier(request, /* openTimestamp= */ 0));
    adoption =
        invalidation.map(
            _ -> {
              barriersById.values().forEach(this::startTimeout);
              return Unit.VALUE;
            });
  }

  boolean isAdopted() {
    return adoption.isDone();
  }

  /** Returns what a read at {@code time} must wait for, or null. */
  @Nullable Promise<Unit> findPendingAdoption(ReadTime time) {
    return (time instanceof ReadTime.OpenBarrier || time instanceof ReadTime.CloseBarrier)
            && !adoption.isDone()
        ? adoption
        : null;
  }

  /** A repeated request never opens a barrier that has expired. */
  void openBarrier(ReadTime.OpenBarrier request) {
    TransactionId id = request.id();
    recentEndMillis = loop.getMonotonicMillis() + RECENT_BARRIER_MILLIS;
    if (!mayHaveExpired(id) && !barriersById.containsKey(id)) {
      startTimeout(addBarrier(request, clock.nextTimestamp()));
    }
  }

  /**
   * Raises the clock to the snapshot's timestamp. Returns whether the barrier, which some leader
   * has opened, lasted until its first close.
   */
  boolean closeBarrier(ReadTime.CloseBarrier close) {
    clock.observeTimestamp(close.timestamp());
    snapshots.recordSnapshot(close.timestamp());
    boolean hasLastedInLoop = loopBarriers == null || loopBarriers.closeBarrier(close);
    return removeBarrier(close.id()) || (hasLastedInLoop && !mayHaveExpired(close.id()));
  }

  private boolean mayHaveExpired(TransactionId id) {
    return id.timestamp() <= watermark || expiredIds.contains(id);
  }

  /** Completes when a commit of {@code scope} that arrives now may vote. */
  public Promise<Unit> awaitVotePermission(@Nullable TableScope scope) {
    return awaitBarriers(barrier -> barrier.overlaps(scope));
  }

  /** Completes when the writes that have their timestamps by now may become known. */
  public Promise<Unit> awaitArbiters(Supplier<@Nullable TableScope> scope) {
    return awaitBarriers(barrier -> !barrier.isBlocking() && barrier.overlaps(scope.get()));
  }

  /** Completes when the blocking barriers on {@code scope} that are open now have ended. */
  public Promise<Unit> awaitBlockingBarriers(@Nullable TableScope scope) {
    return awaitBarriers(barrier -> barrier.isBlocking() && barrier.overlaps(scope));
  }

  private Promise<Unit> awaitBarriers(Predicate<Barrier> filter) {
    Promise<Unit> loopWait =
        loopBarriers == null ? Promise.done() : loopBarriers.awaitBarriers(filter);
    if (barriersById.isEmpty()) {
      return loopWait;
    }
    List<Barrier> barriers = barriersById.values().stream().filter(filter).toList();
    return Promise.all(barriers.stream().map(this::awaitBarrier).toList()).then(_ -> loopWait);
  }

  /** Completes when {@code barrier} has ended, or after an exchange with its arbiter. */
  private Promise<Unit> awaitBarrier(Barrier barrier) {
    BarrierArbiter arbiter = barrier.request.arbiter();
    if (arbiter == null) {
      return barrier.removed;
    }
    var passed = new Promise<Unit>();
    long startMillis = loop.getMonotonicMillis();
    Promise.Callback<Unit> removalCallback = (_, _) -> passed.complete(Unit.VALUE);
    barrier.removed.onComplete(removalCallback);
    exchanger
        .exchangeClocks(arbiter)
        .onValue(
            isExchanged -> {
              if (isExchanged) {
                barrier.removed.removeCallback(removalCallback);
                passed.complete(Unit.VALUE);
              } else {
                adoption.onValue(_ -> expireBarrier(barrier));
              }
            });
    return passed.andFinally(
        () -> {
          if (loop.getMonotonicMillis() > startMillis + FREE_EXCHANGE_MILLIS) {
            barrier.delayStartMillis = Math.min(barrier.delayStartMillis, startMillis);
            recordDelay(startMillis);
          }
        });
  }

  private Barrier addBarrier(ReadTime.OpenBarrier request, long openTimestamp) {
    snapshots.recordBarrier(
        () -> isActive.getAsBoolean() && barriersById.containsKey(request.id()), openTimestamp);
    var barrier = new Barrier(request);
    if (barrier.isBlocking()) {
      barrier.delayStartMillis = loop.getMonotonicMillis();
    }
    barriersById.put(request.id(), barrier);
    return barrier;
  }

  private void startTimeout(Barrier barrier) {
    barrier.timeout = loop.schedule(barrier.request.timeoutMillis(), () -> expireBarrier(barrier));
  }

  private void expireBarrier(Barrier barrier) {
    TransactionId id = barrier.request.id();
    if (removeBarrier(id) && expiredIds.add(id) && expiredIds.size() > MAX_EXPIRED_ID_COUNT) {
      watermark = Math.max(watermark, expiredIds.removeFirst().timestamp());
    }
  }

  private boolean removeBarrier(TransactionId id) {
    Barrier barrier = barriersById.get(id);
    if (barrier != null) {
      recordDelay(Long.MAX_VALUE);
      barriersById.remove(id);
      if (barrier.timeout != null) {
        barrier.timeout.cancel();
      }
      // No commit may be evaluated in the middle of a batch of reads.
      loop.execute(() -> barrier.removed.complete(Unit.VALUE));
    }
    return barrier != null;
  }

  /** Counts the time of the open barriers, and that since {@code waitStartMillis}. */
  private void recordDelay(long waitStartMillis) {
    long nowMillis = loop.getMonotonicMillis();
    long startMillis = waitStartMillis;
    for (Barrier barrier : barriersById.values()) {
      if (barrier.delayStartMillis < nowMillis - FREE_BARRIER_MILLIS) {
        startMillis = Math.min(startMillis, barrier.delayStartMillis);
      }
    }
    budget.recordDelay(startMillis, nowMillis);
  }
}
