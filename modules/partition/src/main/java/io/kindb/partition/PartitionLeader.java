package io.kindb.partition;

import io.kindb.catalog.Sequence;
import io.kindb.partition.leader.CatalogFence;
import io.kindb.partition.leader.Leadership;
import io.kindb.partition.leader.admission.AdmissionHandler;
import io.kindb.partition.leader.cascade.CascadeContext;
import io.kindb.partition.leader.cascade.CleanupWriter;
import io.kindb.partition.leader.cascade.StaleEntryCollector;
import io.kindb.partition.leader.cascade.StaleEntryQueue;
import io.kindb.partition.leader.cascade.StepHandler;
import io.kindb.partition.leader.cascade.SubtreeRemover;
import io.kindb.partition.leader.cascade.TombstoneTracker;
import io.kindb.partition.leader.commit.Participant;
import io.kindb.partition.leader.lock.RowLockHandler;
import io.kindb.partition.leader.log.ChangeLogHandler;
import io.kindb.partition.leader.log.DeleteLogHandler;
import io.kindb.partition.leader.read.RangeBarrierOpener;
import io.kindb.partition.leader.read.ReadHandler;
import io.kindb.partition.leader.sequence.SequenceAllocator;
import io.kindb.partition.lock.RowLockTable;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.HeldLocks;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.PartitionResponse.Vote;
import io.kindb.partition.protocol.TableScope;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.PartitionFormat;
import io.kindb.partition.state.PartitionState;
import io.kindb.partition.state.StaleEntryStore;
import io.kindb.replication.Replica;
import io.kindb.runtime.HandlerException;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.NonBlockingReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers a partition's requests for one period of leadership. */
final class PartitionLeader {
  /** Limits the committed before-images of a transfer, and also the prepared ones. */
  private static final long MAX_HANDOVER_BYTES = 4 << 20;

  private final Leadership leadership;
  private final CatalogFence fence;
  private final ReadHandler reads;
  private final RowLockHandler rowLocks;
  private final TombstoneTracker tombstones;
  private final AdmissionHandler admission;
  private final Participant participant;
  private final StepHandler steps;
  private final StaleEntryQueue staleEntries;
  private final StaleEntryCollector staleEntryCollector;
  private final SequenceAllocator sequences;
  private final ChangeLogHandler changeLog;
  private final DeleteLogHandler deleteLog;
  private final OperationMeter operations;
  private final Consumer<Effect> effectApplier;

  /** Includes answered ones, until the next tick or until those before them are answered. */
  private final ArrayDeque<Promise<PartitionResponse>> openResponses = new ArrayDeque<>();

  /**
   * {@code state} must include every entry of earlier leaders.
   *
   * @param failureHandler runs after the exception of a handler, and must {@link #close} this
   *     leader
   */
  PartitionLeader(
      PartitionHost host,
      Replica replica,
      PartitionState state,
      Consumer<Effect> stateUpdater,
      Runnable failureHandler) {
    effectApplier = effect -> applyEffect(effect, stateUpdater);
    CascadeContext cascades = host.getCascadeContext();
    leadership = new Leadership(host.getContext(), replica, state, failureHandler);
    fence = new CatalogFence(leadership);
    reads = new ReadHandler(leadership, host.getReadContext(), fence);
    rowLocks = new RowLockHandler(leadership, cascades.lockWaits(), fence);
    var cleanup = new CleanupWriter(leadership, cascades);
    var subtrees = new SubtreeRemover(leadership, cascades, fence, this::awaitEvaluatedAttempts);
    tombstones = new TombstoneTracker(leadership, cascades, cleanup, subtrees);
    admission = new AdmissionHandler(leadership, cascades.executor());
    staleEntries = new StaleEntryQueue(leadership);
    staleEntryCollector = cascades.staleEntryCollector();
    operations = new OperationMeter(leadership.getMonotonicMillis());
    sequences = new SequenceAllocator(leadership);
    changeLog =
        new ChangeLogHandler(
            leadership,
            () ->
                Math.min(
                    cascades.thresholds().memoryLimitBytes(),
                    host.getChangeLogLimiter().computeMaxUntrimmedBytes()),
            this::awaitEvaluatedAttempts);
    deleteLog =
        new DeleteLogHandler(
            leadership,
            host.getRetentionClock(),
            () -> cascades.executor().getUndoRetentionSeconds(leadership.getPartitionId()),
            this::awaitEvaluatedAttempts);
    participant = new Participant(leadership, host.getCommitContext(), cascades, fence, tombstones);
    steps = new StepHandler(leadership, cascades, fence, rowLocks, tombstones, cleanup);
  }

  /**
   * Takes over the unfinished transactions and cascades of earlier leaders.
   *
   * @param handover the last effect that the state has applied, or null
   */
  void start(Effect.@Nullable HandOverHistory handover) {
    leadership.runGuarded(
        () -> {
          if (handover != null) {
            adoptHandover(handover);
          }
          participant.start(handover == null ? List.of() : handover.preparedRows());
          tombstones.start();
        });
  }

  /** Completes when the inherited writes may become known. No request may arrive before. */
  Promise<Unit> awaitInheritedBarriers() {
    return reads.getBarriers().awaitArbiters(() -> null);
  }

  private void adoptHandover(Effect.HandOverHistory handover) {
    leadership.history.adoptImage(handover.history());
    // Any effect invalidates the handover on the other replicas.
    reads.adoptBarriers(
        handover.barriers(), leadership.replicateEffect(Effect.Cleanup.createEmpty()));
  }

  /** The response completes with {@code NotLeader} if leadership ends first. */
  Promise<PartitionResponse> handleRequest(int sourceNodeId, PartitionRequest<?> request) {
    Promise<PartitionResponse> response;
    try {
      response = dispatchRequest(sourceNodeId, request);
    } catch (RuntimeException exception) {
      leadership.handleFailure(exception);
      return Promise.failed(new HandlerException(exception.toString()));
    }
    if (!leadership.isActive()) {
      return Promise.of(leadership.createNotLeader());
    }
    while (!openResponses.isEmpty() && openResponses.getFirst().isDone()) {
      openResponses.remove();
    }
    openResponses.add(response);
    return response;
  }

  /** Applies the effects of this leader's proposal at {@code index}. */
  void applyProposal(long index) {
    leadership.applyProposal(index, effectApplier);
  }

  private void applyEffect(Effect effect, Consumer<Effect> stateUpdater) {
    reads.recordEffect(effect);
    StaleEntryStore store = leadership.state.getStaleEntries();
    long previousBytes = store.getHeapBytes();
    int previousCount = store.getElements().size();
    stateUpdater.accept(effect);
    staleEntryCollector.addBacklogBytes(Math.max(0, store.getHeapBytes() - previousBytes));
    if (store.getElements().size() > previousCount) {
      staleEntries.findOrderedEntries(previousCount, staleEntryCollector::removeUrgently);
    }
  }

  void handleTick() {
    leadership.runGuarded(this::runPeriodicWork);
  }

  private void runPeriodicWork() {
    openResponses.removeIf(Promise::isDone);
    reads.handleTick();
    leadership.movedKeys.removeExpiredKeys(leadership.getMonotonicMillis());
    leadership.exclusiveWrites.removeExpiredKeys(leadership.getMonotonicMillis());
    participant.handleTick();
    operations.handleTick(leadership.getMonotonicMillis());
    tombstones.handleTick();
    admission.handleTick();
    fence.recordIdBoundAfterUpgrade();
    staleEntries.forgetIfDue();
    deleteLog.applyRetention();
    steps.resumePausedTasks();
    leadership.flushProposals();
  }

  StaleEntryQueue getStaleEntries() {
    return staleEntries;
  }

  RowLockTable getRowLocks() {
    return leadership.rowLocks;
  }

  /** Returns false to postpone a transfer of the leadership. */
  boolean admitTransfer() {
    return !reads.retainsRemovedRange() || leadership.transferDelay.recordAttempt();
  }

  /**
   * Returns the log entry that passes the row locks and before-images to the next leader, or null
   * if it needs none.
   */
  byte @Nullable [] createHandoverCommand() {
    List<HeldLocks> holders = rowLocks.listHeldLocks();
    var effects = new ArrayList<Effect>();
    if (!holders.isEmpty()) {
      effects.add(new Effect.HandOverLocks(holders));
    }
    if (leadership.history.coversGlobalSnapshot() || reads.getBarriers().hasRecentBarrier()) {
      // The history includes the lazy and the gated proposals, so they precede it in the log.
      leadership.flushProposals();
      leadership.releaseGatedProposals();
      effects.add(
          new Effect.HandOverHistory(
              leadership.nextTimestamp(),
              leadership.history.createImage(MAX_HANDOVER_BYTES),
              participant.listPreparedRows(MAX_HANDOVER_BYTES),
              reads.getBarriers().createImage()));
    }
    return effects.isEmpty()
        ? null
        : PartitionFormat.encodeEffects(leadership.context.runtime().getClusterVersion(), effects);
  }

  void handleNodeLoss(int nodeId) {
    leadership.runGuarded(() -> participant.handleTimeouts(nodeId));
  }

  void close() {
    leadership.end();
    reads.close();
    tombstones.close();
    participant.close();
    List.copyOf(openResponses).forEach(response -> response.complete(leadership.createNotLeader()));
  }

  ChangeLogHandler getChangeLogHandler() {
    return changeLog;
  }

  OperationMeter getOperations() {
    return operations;
  }

  ReadHandler getReadHandler() {
    return reads;
  }

  private Promise<Unit> awaitEvaluatedAttempts() {
    return participant.awaitEvaluatedAttempts();
  }

  private Promise<PartitionResponse> dispatchRequest(
      int sourceNodeId, PartitionRequest<?> request) {
    return switch (request) {
      // A read changes no state, so its failure does not end the leadership.
      case PartitionRequest.Read<?> read -> Promise.start(() -> reads.read(read));
      case PartitionRequest.Prepare prepare -> prepareBetweenBarriers(sourceNodeId, prepare);
      case PartitionRequest.OpenRanges open ->
          new RangeBarrierOpener(leadership, fence, participant::listUndecidedCommits)
              .openBarrier(open);
      case PartitionRequest.Resolve resolve -> participant.resolve(resolve);
      case PartitionRequest.RecoverVote(TransactionId id) ->
          delayAcknowledgement(participant.recoverVote(id), /* scope= */ null);
      case PartitionRequest.ApplySteps apply -> steps.applySteps(apply);
      case PartitionRequest.AwaitSteps await -> tombstones.awaitSteps(await);
      case PartitionRequest.RemoveEntries remove -> steps.removeEntries(remove.entryKeys());
      case PartitionRequest.AwaitRows await ->
          delayAcknowledgement(tombstones.awaitRows(await), TableScope.forDeletes(await.keys()));
      case PartitionRequest.ListTombstones _ ->
          participant.awaitPreparedDeletes().then(_ -> tombstones.listRunningRoots());
      case PartitionRequest.UpdateCascadePermit update -> admission.updatePermit(update);
      case PartitionRequest.ConfirmPermitRelease(TransactionId age) -> confirmPermitRelease(age);
      case PartitionRequest.CountChildren count -> admission.countChildren(count);
      case PartitionRequest.ListChildEntries list -> admission.listChildEntries(list);
      case PartitionRequest.SampleEntries sample -> admission.sampleEntries(sample);
      case PartitionRequest.AcquireLocks acquire ->
          dispatchAfterLoading(
              storage -> rowLocks.readLockedKeys(storage, acquire),
              () -> rowLocks.acquireLocks(acquire));
      case PartitionRequest.ReleaseLocks release -> rowLocks.releaseLocks(release);
      case PartitionRequest.DescribeLocks(TransactionId owner) -> rowLocks.describeLocks(owner);
      case PartitionRequest.AllocateSequenceValues allocate ->
          dispatchWhenUnlocked(
              allocate.sequence(), allocate, () -> allocateSequenceValues(allocate));
      case PartitionRequest.LockSequence lock ->
          dispatchWhenUnlocked(lock.sequence(), lock, () -> sequences.lockSequence(lock));
      case PartitionRequest.UnlockSequence(int sequenceId, long lockToken) -> {
        sequences.getLocks().releaseLock(sequenceId, lockToken);
        yield Promise.of(PartitionResponse.DONE);
      }
      case PartitionRequest.SetSequenceValue set ->
          dispatchAfterLoading(
              storage -> storage.get(sequences.createKey(set.sequence())),
              () -> sequences.setValue(set));
      case PartitionRequest.AcquireLogHold acquire -> changeLog.acquireHold(acquire);
      case PartitionRequest.AdvanceLogHold advance -> changeLog.advanceHold(advance);
      case PartitionRequest.ReleaseLogHold(long holderId) -> changeLog.releaseHold(holderId);
      case PartitionRequest.ReadLog read -> changeLog.readLog(read);
      case PartitionRequest.ReadChanges read -> changeLog.readChanges(read);
      case PartitionRequest.Pin pin -> reads.pin(pin);
      case PartitionRequest.ListDeletes list -> deleteLog.listDeletes(list);
      case PartitionRequest.ReadDeletePages read -> deleteLog.readPages(read);
      case PartitionRequest.AdvanceFence advance -> {
        // So the first table of a new cluster follows the start of every partition's log.
        deleteLog.applyRetention();
        yield fence.advanceFence(advance);
      }
      case PartitionRequest.MarkChanges mark ->
          new MarkerSwitch(leadership, fence).switchMarkers(mark);
      case PartitionRequest.DropRelations(int[] relationIds) ->
          new RelationDropper(leadership, sequences).dropRelationsWhenWritable(relationIds);
      case PartitionRequest.ComputeChecksum(long checksumId) ->
          leadership.replicateEffect(
              new Effect.ComputeChecksum(
                  checksumId,
                  leadership.context.runtime().getClusterVersion().getActive(),
                  leadership.nextTimestamp()));
      case PartitionRequest.Unpin _, PartitionRequest.GetChecksum _ ->
          throw new AssertionError("request=%s needs no leader".formatted(request));
    };
  }

  /** An inherited vote holds its permit only once its roots are applied. */
  private Promise<PartitionResponse> confirmPermitRelease(TransactionId age) {
    return participant
        .awaitPreparedDeletes()
        .then(
            _ ->
                tombstones.getPermits().holdsPermit(age)
                    ? Promise.of(new PartitionResponse.TimedOut())
                    : leadership.confirmResponse(PartitionResponse.DONE));
  }

  private Promise<PartitionResponse> prepareBetweenBarriers(
      int sourceNodeId, PartitionRequest.Prepare request) {
    Supplier<Promise<Vote>> handler =
        () -> tombstones.awaitCascade(request, participant.prepare(sourceNodeId, request));
    // Messages order a step after its delete, and before the acknowledgement of that delete.
    // But the partial barrier of a 0.5.0 node relies on the delay of each vote that adds an entry.
    if (request.tag().cascadeStep()) {
      return request.writes().stream().anyMatch(Write.PutEntry.class::isInstance)
          ? delayAcknowledgement(handler.get(), request.scope())
          : handler.get().map(vote -> vote);
    }
    Promise<Unit> passed = reads.getBarriers().awaitVotePermission(request.scope());
    return delayAcknowledgement(
        passed.isDone() ? handler.get() : dispatchAfter(passed, handler), request.scope());
  }

  /** Applies to every response after which a gateway may acknowledge a write. */
  private Promise<PartitionResponse> delayAcknowledgement(
      Promise<? extends PartitionResponse> response, @Nullable TableScope scope) {
    return response.then(value -> reads.getBarriers().awaitBlockingBarriers(scope).map(_ -> value));
  }

  private Promise<PartitionResponse> allocateSequenceValues(
      PartitionRequest.AllocateSequenceValues request) {
    PartitionResponse refusal =
        request.fenced()
            ? fence.findRefusal(FenceTag.forTransaction(request.catalogVersion()))
            : null;
    return refusal != null ? Promise.of(refusal) : sequences.allocateValues(request);
  }

  /** Runs {@code handler} once the counter is in memory and no other request has locked it. */
  private Promise<PartitionResponse> dispatchWhenUnlocked(
      Sequence sequence,
      PartitionRequest<?> request,
      Supplier<Promise<PartitionResponse>> handler) {
    return dispatchAfterLoading(
        storage -> storage.get(sequences.createKey(sequence)),
        () -> {
          Promise<Unit> release = sequences.getLocks().findConflict(sequence.id(), request);
          return release == null
              ? handler.get()
              : dispatchAfter(release, () -> dispatchWhenUnlocked(sequence, request, handler));
        });
  }

  /** Runs {@code handler}, which cannot be repeated, once what {@code reads} reads is in memory. */
  private Promise<PartitionResponse> dispatchAfterLoading(
      Consumer<NonBlockingReader> reads, Supplier<Promise<PartitionResponse>> handler) {
    NonBlockingReader storage = leadership.storage.openReader();
    reads.accept(storage);
    return storage.hasMisses() ? dispatchAfter(storage.loadMisses(), handler) : handler.get();
  }

  private <R> Promise<R> dispatchAfter(Promise<Unit> wait, Supplier<Promise<R>> handler) {
    var response = new Promise<R>();
    wait.onValue(
        _ -> {
          if (leadership.isActive()) {
            leadership.runGuarded(() -> handler.get().forwardTo(response));
          }
        });
    return response;
  }
}
