package io.kindb.partition.leader.cascade;

import static java.util.Objects.requireNonNull;

import io.kindb.partition.leader.CallbackScope;
import io.kindb.partition.leader.Leadership;
import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.CascadePriority;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.SpilledCascade;
import io.kindb.runtime.Promise;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Moves a leader's tombstones from the heap to storage, and has a runner for each such cascade. */
final class TombstoneSpiller {
  private static final int MAX_BATCH_SIZE = 256;

  private final Leadership leadership;
  private final CascadeContext context;
  private final CleanupWriter cleanup;
  private final Map<TransactionId, SpillRunner> runnersByCascadeId = new LinkedHashMap<>();

  /** Tombstones of the replicated state that the budget has not admitted. */
  private final ArrayDeque<Tombstone> unstartedTombstones = new ArrayDeque<>(0);

  private List<ActiveTombstone> finishedTombstones = new ArrayList<>(0);
  private boolean spillingUnstarted;

  TombstoneSpiller(Leadership leadership, CascadeContext context, CleanupWriter cleanup) {
    this.leadership = leadership;
    this.context = context;
    this.cleanup = cleanup;
  }

  void start() {
    for (SpilledCascade cascade : leadership.state.getSpillStore().getCascades()) {
      updateRunner(cascade.address().id());
    }
  }

  /** Spills {@code tombstone} as pending, at the next tick. */
  void addUnstarted(Tombstone tombstone) {
    unstartedTombstones.add(tombstone);
  }

  /** Spills {@code active}, whose steps are done, together with others. */
  void addFinished(ActiveTombstone active) {
    active.spilled = true;
    finishedTombstones.add(active);
    if (finishedTombstones.size() >= MAX_BATCH_SIZE) {
      flushFinished();
      leadership.flushProposals();
    }
  }

  /** Adds {@code tombstones}, of one cascade, to its pending queue with the next log entry. */
  void proposePending(List<Tombstone> tombstones, int width, Runnable onApplied) {
    TransactionId cascadeId = tombstones.getFirst().cascadeId();
    leadership.proposeLazily(
        new Effect.SpillTombstones(tombstones, /* stepsDone= */ false, List.of()),
        () -> {
          updateRunner(cascadeId);
          requireNonNull(runnersByCascadeId.get(cascadeId)).width = width;
          onApplied.run();
        });
  }

  /** Adds {@code tombstones} to the finished queues of their cascades with the next log entry. */
  void proposeFinished(List<ActiveTombstone> tombstones) {
    for (List<ActiveTombstone> batch : groupByCascade(tombstones, ActiveTombstone::getTombstone)) {
      List<CascadeAddress> overlaps =
          batch.stream().flatMap(active -> active.getOverlaps().stream()).distinct().toList();
      List<Tombstone> spilled = batch.stream().map(ActiveTombstone::getTombstone).toList();
      leadership.proposeLazily(
          new Effect.SpillTombstones(spilled, /* stepsDone= */ true, overlaps),
          () -> {
            updateRunner(spilled.getFirst().cascadeId());
            batch.forEach(ActiveTombstone::finishSpill);
          });
    }
  }

  /** Yields the state of the cascade at a time when it has no pending tombstone here. */
  Promise<PartitionResponse.Overlaps> awaitPendingDrained(
      TransactionId cascadeId, CallbackScope scope) {
    SpilledCascade cascade = leadership.state.getSpillStore().findCascade(cascadeId);
    if (cascade == null) {
      return Promise.of(new PartitionResponse.Overlaps(List.of(), 0));
    }
    if (cascade.pending().isEmpty()) {
      return Promise.of(
          new PartitionResponse.Overlaps(cascade.overlaps(), cascade.pending().end()));
    }
    return scope
        .awaitResult(requireNonNull(runnersByCascadeId.get(cascadeId)).awaitPendingDrained())
        .then(_ -> awaitPendingDrained(cascadeId, scope));
  }

  Stream<PartitionResponse.CascadeProgress> streamProgress() {
    return runnersByCascadeId.values().stream().map(SpillRunner::getProgress);
  }

  void handleTick() {
    spillUnstarted();
    flushFinished();
    runnersByCascadeId.values().forEach(SpillRunner::scheduleWork);
  }

  void close() {
    runnersByCascadeId.values().forEach(SpillRunner::close);
    unstartedTombstones.clear();
    finishedTombstones.clear();
  }

  /** Must follow each effect that can add or remove the summary of {@code cascadeId}. */
  void updateRunner(TransactionId cascadeId) {
    if (leadership.state.getSpillStore().findCascade(cascadeId) == null) {
      runnersByCascadeId.remove(cascadeId);
      return;
    }
    SpillRunner runner = runnersByCascadeId.get(cascadeId);
    if (runner == null) {
      runner = new SpillRunner(leadership, context, cleanup, this, cascadeId);
      runnersByCascadeId.put(cascadeId, runner);
      runner.start();
    }
    runner.scheduleWork();
  }

  private void flushFinished() {
    if (!finishedTombstones.isEmpty()) {
      proposeFinished(finishedTombstones);
      finishedTombstones = new ArrayList<>(0);
    }
  }

  /** Has one log entry in flight, since a leader can inherit a heap full of tombstones. */
  private void spillUnstarted() {
    if (spillingUnstarted || unstartedTombstones.isEmpty()) {
      return;
    }
    spillingUnstarted = true;
    var tombstones = new ArrayList<Tombstone>();
    while (tombstones.size() < MAX_BATCH_SIZE && !unstartedTombstones.isEmpty()) {
      tombstones.add(unstartedTombstones.remove());
    }
    Collection<List<Tombstone>> batches = groupByCascade(tombstones, Function.identity());
    int[] unappliedCount = {batches.size()};
    Runnable onApplied =
        () -> {
          spillingUnstarted = --unappliedCount[0] > 0;
          leadership.context.loop().execute(this::spillUnstarted);
        };
    batches.forEach(batch -> proposePending(batch, CascadePriority.MIN_LARGE_WIDTH, onApplied));
    leadership.flushProposals();
  }

  private static <T> Collection<List<T>> groupByCascade(
      List<T> items, Function<T, Tombstone> tombstoneGetter) {
    return items.stream()
        .collect(
            Collectors.groupingBy(
                item -> tombstoneGetter.apply(item).cascadeId(), TreeMap::new, Collectors.toList()))
        .values();
  }
}
