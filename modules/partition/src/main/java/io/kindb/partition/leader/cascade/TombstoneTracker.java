package io.kindb.partition.leader.cascade;

import io.kindb.partition.leader.CallbackScope;
import io.kindb.partition.leader.Leadership;
import io.kindb.partition.lock.LockOwner;
import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.PartitionResponse.Vote;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.KeyMap;
import io.kindb.partition.state.Mutation;
import io.kindb.partition.state.RowLock;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.WorkClass;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Hands the leader's tombstones to the cascade driver, and answers the requests that wait for them.
 *
 * <p>A step waits only for the steps of the tombstone that it has created. If it finds any other
 * tombstone, that one's cascade is an <i>overlap</i>, which may be the step's own cascade. So is
 * the cascade of a spilled tombstone, for its creator too.
 */
public final class TombstoneTracker {
  private static final PartitionResponse TIMED_OUT = new PartitionResponse.TimedOut();

  private static final long SPILL_POLL_MILLIS = 20;

  private final Leadership leadership;
  private final CascadeContext context;
  private final TombstoneBudget budget;
  private final TombstoneSpiller spiller;
  private final CascadePermits permits;
  private final CleanupWriter cleanup;
  private final SubtreeRemover subtrees;
  private final Map<byte[], ActiveTombstone> tombstonesByRowKey = KeyMap.createMap();

  private final Set<ActiveTombstone> runningRoots = new LinkedHashSet<>();

  /** The admitted tombstones of the batches of steps that are not applied yet, in log order. */
  private final ArrayDeque<List<Tombstone>> proposedBatches = new ArrayDeque<>(0);

  public TombstoneTracker(
      Leadership leadership,
      CascadeContext context,
      CleanupWriter cleanup,
      SubtreeRemover subtrees) {
    this.subtrees = subtrees;
    this.cleanup = cleanup;
    this.leadership = leadership;
    this.context = context;
    budget = context.tombstoneBudget();
    permits =
        new CascadePermits(
            leadership.context.loop(), context.executor(), leadership.getPartitionId());
    spiller = new TombstoneSpiller(leadership, context, cleanup);
  }

  public CascadePermits getPermits() {
    return permits;
  }

  /** Takes over the tombstones of earlier leaders. */
  public void start() {
    spiller.start();
    startTombstones(leadership.state.getTombstones(), /* rootWidth= */ 1);
  }

  public void close() {
    List.copyOf(tombstonesByRowKey.values()).forEach(this::forgetTombstone);
    proposedBatches.forEach(batch -> batch.forEach(this::releaseMemory));
    proposedBatches.clear();
    runningRoots.clear();
    spiller.close();
  }

  /**
   * Replicates the {@code mutation} of a batch of steps. If the budget does not admit its
   * tombstones, the same log entry spills them.
   */
  void proposeSteps(
      TransactionId cascadeId,
      long timestamp,
      Mutation mutation,
      int tombstoneWidth,
      Runnable onApplied) {
    Effect effect = new Effect.Mutate(timestamp, mutation, cascadeId, List.of());
    List<Tombstone> created = List.copyOf(mutation.tombstones());
    if (created.isEmpty()) {
      leadership.propose(effect, onApplied);
    } else if (!created.getFirst().isDetached()
        && budget.admitsDescendant(created.getFirst().cascadeId())) {
      proposedBatches.add(created);
      created.forEach(this::reserveMemory);
      leadership.propose(
          effect,
          () -> {
            proposedBatches.remove().forEach(this::releaseMemory);
            created.forEach(tombstone -> activateTombstone(tombstone, 1));
            onApplied.run();
          });
    } else {
      mutation.tombstones().clear();
      leadership.proposeLazily(effect, () -> {});
      spiller.proposePending(created, tombstoneWidth, onApplied);
      leadership.flushProposals();
    }
  }

  /**
   * Starts the work of tombstones that have been applied.
   *
   * @param rootWidth the estimated number of roots of their cascade in all partitions
   */
  public void startTombstones(Collection<Tombstone> tombstones, int rootWidth) {
    for (Tombstone tombstone : tombstones) {
      if (tombstone.depth() == 0 || budget.admitsDescendant(tombstone.cascadeId())) {
        activateTombstone(tombstone, rootWidth);
      } else {
        spiller.addUnstarted(tombstone);
      }
    }
  }

  private void reserveMemory(Tombstone tombstone) {
    getPool(tombstone).addBytes(tombstone.cascadeId(), TombstoneBudget.estimateBytes(tombstone));
  }

  private void releaseMemory(Tombstone tombstone) {
    getPool(tombstone).addBytes(tombstone.cascadeId(), -TombstoneBudget.estimateBytes(tombstone));
  }

  private TombstoneBudget.Pool getPool(Tombstone tombstone) {
    return tombstone.depth() == 0 ? budget.roots : budget.descendants;
  }

  private void forgetTombstone(ActiveTombstone active) {
    if (tombstonesByRowKey.remove(active.initialTombstone.rowKey(), active)) {
      releaseMemory(active.initialTombstone);
    }
  }

  private void spillIfOverlapped(ActiveTombstone active) {
    if (!active.getOverlaps().isEmpty()
        && !budget.admitsOverlapWait(active.getTombstone().cascadeId())) {
      spiller.addFinished(active);
    }
  }

  private void activateTombstone(Tombstone tombstone, int rootWidth) {
    var active = new ActiveTombstone(leadership, context, cleanup, tombstone);
    tombstonesByRowKey.put(tombstone.rowKey(), active);
    reserveMemory(tombstone);
    active.removed.onValue(_ -> forgetTombstone(active));
    if (tombstone.depth() > 0) {
      active.stepsDone.onValue(_ -> spillIfOverlapped(active));
    } else {
      runningRoots.add(active);
      active.completed.onValue(_ -> runningRoots.remove(active));
      if (tombstone.permitAge() != null) {
        permits.holdPermit(tombstone.permitAge(), active.completed);
      }
      active.width = rootWidth;
    }
    subtrees.removeLargeSubtree(tombstone).onValue(_ -> context.executor().driveTombstone(active));
  }

  /**
   * Returns whether {@code step} has created the tombstone of its row. If so, the step is finished
   * when the tombstone's children are.
   */
  boolean attachCreator(RowStep step) {
    ActiveTombstone active = findTombstone(step.rowKey);
    if (active == null || !step.isCreatorOf(active.getTombstone())) {
      return false;
    }
    active.attachCreator(step);
    return true;
  }

  /** Tells the sender of {@code step} if another tombstone has its row's descendants. */
  void recordOverlap(RowStep step) {
    ActiveTombstone active = findTombstone(step.rowKey);
    if (active != null) {
      if (!active.subtreeGone.isDone() && step.leadsTo(active.getTombstone())) {
        step.addOverlap(active.getTombstone().getCascade());
      }
      return;
    }
    Tombstone tombstone =
        step.deletesRow() && (!step.changedRow || !step.firstPages.isEmpty())
            ? leadership.state.findTombstone(step.rowKey)
            : null;
    if (tombstone == null || !step.leadsTo(tombstone)) {
      return;
    }
    if (leadership.state.findHeapTombstone(step.rowKey) == null) {
      step.addOverlap(tombstone.getCascade().toSpilled());
    } else {
      // It is about to be spilled, and no wait for the cascade would find it before that.
      step.status = PartitionResponse.StepStatus.PENDING;
    }
  }

  /**
   * Delays a commit's response until its cascade is complete, or for a short time. That needs no
   * confirmation of leadership: a replica that has applied the commit has its unfinished roots.
   */
  public Promise<Vote> awaitCascade(PartitionRequest.Prepare request, Promise<Vote> vote) {
    if (!request.awaitsCascade()) {
      return vote;
    }
    return vote.then(
        response -> {
          if (!(response instanceof PartitionResponse.Committed(long timestamp, boolean mayCascade)
              && mayCascade)) {
            return Promise.of(response);
          }
          Promise<Vote> complete =
              awaitRoots(request.id()).map(_ -> new PartitionResponse.Committed(timestamp, false));
          return limitWait(
              _ -> complete, PartitionRequest.Prepare.MAX_CASCADE_WAIT_MILLIS, response);
        });
  }

  /** Completes when the applied roots of {@code cascadeId} in this partition are complete. */
  public Promise<List<Unit>> awaitRoots(TransactionId cascadeId) {
    return Promise.all(listRoots(cascadeId).stream().map(root -> root.completed).toList());
  }

  public Promise<PartitionResponse> awaitSteps(PartitionRequest.AwaitSteps request) {
    TransactionId id = request.cascadeId();
    CascadeExecutor executor = context.executor();
    if (request.atAllPartitions() || request.atAllParticipants()) {
      Promise<List<CascadeAddress>> overlaps =
          request.atAllPartitions()
              ? executor.awaitSpilledSteps(id)
              : executor.awaitRoots(id, leadership.state.getParticipantIds(id));
      return limitWait(
          scope -> scope.awaitResult(overlaps).map(all -> new PartitionResponse.Overlaps(all, 0)),
          request.timeoutMillis(),
          TIMED_OUT);
    }
    if (leadership.state.isPrepared(id)) {
      return Promise.of(TIMED_OUT);
    }
    return limitWait(
        scope -> confirmResponse(awaitLocalSteps(id, scope)), request.timeoutMillis(), TIMED_OUT);
  }

  private Promise<PartitionResponse> awaitLocalSteps(TransactionId id, CallbackScope scope) {
    List<ActiveTombstone> roots = listRoots(id);
    return Promise.all(roots.stream().map(root -> scope.awaitResult(root.stepsDone)).toList())
        .then(_ -> spiller.awaitPendingDrained(id, scope))
        .map(
            spilled -> {
              var overlaps = new LinkedHashSet<>(spilled.overlaps());
              roots.forEach(root -> overlaps.addAll(root.getOverlaps()));
              return new PartitionResponse.Overlaps(
                  List.copyOf(overlaps), spilled.spilledBatchCount());
            });
  }

  public Promise<PartitionResponse> awaitRows(PartitionRequest.AwaitRows request) {
    var releases = new LinkedHashSet<Promise<Unit>>();
    for (byte[] key : request.keys()) {
      for (LockOwner writer : leadership.locks.findConflicts(new RowLock(key, LockMode.UPDATE))) {
        releases.add(writer.requestRelease());
      }
    }
    return limitWait(
        scope ->
            Promise.all(releases.stream().map(scope::awaitResult).toList())
                .then(_ -> awaitTombstones(request, scope)),
        request.timeoutMillis(),
        TIMED_OUT);
  }

  public void handleTick() {
    runningRoots.forEach(ActiveTombstone::removeFinishedRanges);
    spiller.handleTick();
    permits.handleTick();
  }

  /** A client asks all partitions at once, so their passes over the tombstones take turns. */
  public Promise<PartitionResponse> listRunningRoots() {
    return tombstonesByRowKey.isEmpty()
        ? describeRunningRoots()
        : leadership
            .context
            .loop()
            .getScheduler()
            .runOperation(
                WorkClass.FOREGROUND,
                () ->
                    leadership.isActive()
                        ? describeRunningRoots()
                        : Promise.of(leadership.createNotLeader()));
  }

  private Promise<PartitionResponse> describeRunningRoots() {
    var progressByCascadeId = new TreeMap<TransactionId, PartitionResponse.CascadeProgress>();
    Stream<PartitionResponse.CascadeProgress> heapProgress =
        tombstonesByRowKey.values().stream()
            .filter(active -> !active.stepsDone.isDone() || runningRoots.contains(active))
            .map(ActiveTombstone::getProgress);
    Stream.concat(heapProgress, spiller.streamProgress())
        .forEach(
            progress ->
                progressByCascadeId.merge(
                    progress.cascadeId(), progress, PartitionResponse.CascadeProgress::merge));
    return leadership.confirmResponse(
        new PartitionResponse.Tombstones(
            runningRoots.stream().map(ActiveTombstone::getStatus).toList(),
            List.copyOf(progressByCascadeId.values()),
            listCascadeIds()));
  }

  /** Includes the cascades that are complete, but whose tombstones are not removed yet. */
  private List<TransactionId> listCascadeIds() {
    return Stream.concat(
            leadership.state.getTombstones().stream().map(Tombstone::cascadeId),
            leadership.state.getSpillStore().getCascades().stream()
                .map(spilled -> spilled.address().id()))
        .distinct()
        .toList();
  }

  private Promise<PartitionResponse> awaitTombstones(
      PartitionRequest.AwaitRows request, CallbackScope scope) {
    var conditions = new ArrayList<Promise<Unit>>();
    for (byte[] key : request.keys()) {
      ActiveTombstone active = findTombstone(key);
      if (active != null) {
        conditions.add(
            scope.awaitResult(request.childrenOnly() ? active.completed : active.awaitRemoval()));
      }
    }
    Promise<PartitionResponse> done =
        Promise.all(conditions)
            .then(_ -> awaitSpilledRemoval(request.keys(), scope))
            .map(_ -> PartitionResponse.DONE);
    return request.keys().isEmpty() ? done : confirmResponse(done);
  }

  /** Completes when each of {@code rowKeys} has been seen without a tombstone outside the heap. */
  private Promise<Unit> awaitSpilledRemoval(List<byte[]> rowKeys, CallbackScope scope) {
    var remainingKeys = new ArrayDeque<>(rowKeys);
    return Promise.repeatWhile(
        () -> {
          while (leadership.isActive()
              && !remainingKeys.isEmpty()
              && !hasInactiveTombstone(remainingKeys.getFirst())) {
            remainingKeys.remove();
          }
          return remainingKeys.isEmpty()
              ? Promise.of(false)
              : scope
                  .awaitResult(leadership.context.loop().sleep(SPILL_POLL_MILLIS))
                  .map(_ -> true);
        });
  }

  private boolean hasInactiveTombstone(byte[] rowKey) {
    return findTombstone(rowKey) == null && leadership.state.findTombstone(rowKey) != null;
  }

  /**
   * A deposed leader may lack a tombstone, or hold an earlier one of the same key. The confirmation
   * runs during the wait for {@code response}, so it adds no latency.
   */
  private Promise<PartitionResponse> confirmResponse(Promise<PartitionResponse> response) {
    return leadership
        .confirmLeadership()
        .then(confirmed -> confirmed ? response : Promise.of(leadership.createNotLeader()));
  }

  private <R> Promise<R> limitWait(
      Function<CallbackScope, Promise<R>> wait, long timeoutMillis, R timeoutResponse) {
    var response = new Promise<R>();
    var scope = new CallbackScope();
    wait.apply(scope).forwardTo(response);
    EventLoop.Timer timer =
        leadership.context.loop().schedule(timeoutMillis, () -> response.complete(timeoutResponse));
    return response.andFinally(timer::cancel).andFinally(scope::close);
  }

  private @Nullable ActiveTombstone findTombstone(byte[] rowKey) {
    return tombstonesByRowKey.isEmpty() ? null : tombstonesByRowKey.get(rowKey);
  }

  private List<ActiveTombstone> listRoots(TransactionId cascadeId) {
    return runningRoots.stream()
        .filter(active -> active.getTombstone().cascadeId().equals(cascadeId))
        .toList();
  }
}
