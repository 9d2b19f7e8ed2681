package io.kindb.partition.leader;

import io.kindb.catalog.Keys;
import io.kindb.catalog.Sequence;
import io.kindb.partition.lock.LockOwner;
import io.kindb.partition.lock.RowLockTable;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.HeldLocks;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.partition.protocol.StoredRow;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.PartitionFormat;
import io.kindb.partition.state.PartitionState;
import io.kindb.replication.Replica;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.HandlerException;
import io.kindb.runtime.Network;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.NonBlockingReader;
import io.kindb.storage.StorageReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers a partition's requests for one period of leadership. */
public final class PartitionLeader {
  /** A larger relation is dropped as a range, which slows reads for a while. */
  private static final int MAX_POINT_DELETE_COUNT = 200;

  private final Leadership leadership;
  private final CatalogFence fence;
  private final ReadHandler reads;
  private final RowLockHandler rowLocks;
  private final TombstoneTracker tombstones;
  private final CascadePermitTable permitTable;
  private final OutcomeSweeper sweeper;
  private final Participant participant;
  private final StepHandler steps;
  private final StaleEntryQueue staleEntries;
  private final SequenceAllocator sequences;

  /** Includes answered ones, until the next tick or until those before them are answered. */
  private final ArrayDeque<Promise<PartitionResponse>> openResponses = new ArrayDeque<>();

  /**
   * {@code state} must include every entry of earlier leaders.
   *
   * @param failureHandler runs after the exception of a handler, and must {@link #close} this
   *     leader
   */
  public PartitionLeader(
      LoopContext context, Replica replica, PartitionState state, Runnable failureHandler) {
    leadership = new Leadership(context, replica, state, failureHandler);
    fence = new CatalogFence(leadership);
    reads = new ReadHandler(leadership, fence);
    rowLocks = new RowLockHandler(leadership, fence);
    var cleanup = new CleanupWriter(leadership);
    var subtrees = new SubtreeRemover(leadership, fence, cleanup, this::awaitEvaluatedAttempts);
    permitTable =
        leadership.term == Replica.FIRST_ELECTED_TERM
            ? CascadePermitTable.createForFirstLeader(leadership.getMonotonicMillis())
            : new CascadePermitTable(leadership.getMonotonicMillis());
    tombstones = new TombstoneTracker(leadership, cleanup, subtrees);
    staleEntries = new StaleEntryQueue(leadership);
    sequences = new SequenceAllocator(leadership);
    sweeper = new OutcomeSweeper(leadership);
    participant = new Participant(leadership, fence, tombstones, sweeper);
    steps = new StepHandler(leadership, fence, rowLocks, tombstones, cleanup);
  }

  /** Takes over the unfinished transactions and cascades of earlier leaders. */
  public void start() {
    leadership.runGuarded(
        () -> {
          participant.start();
          tombstones.start();
        });
  }

  /** The response completes with {@code NotLeader} if leadership ends first. */
  public Promise<PartitionResponse> handleRequest(int sourceNodeId, PartitionRequest request) {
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

  /** Passes the effects of this leader's proposal at {@code index} to {@code applier}. */
  public void applyProposal(long index, Consumer<Effect> applier) {
    leadership.applyProposal(index, applier);
  }

  public void handleTick() {
    leadership.runGuarded(this::runPeriodicWork);
  }

  private void runPeriodicWork() {
    openResponses.removeIf(Promise::isDone);
    leadership.history.handleTick();
    leadership.movedKeys.removeExpiredKeys(leadership.getMonotonicMillis());
    leadership.exclusiveWrites.removeExpiredKeys(leadership.getMonotonicMillis());
    participant.handleTimeouts(Network.NO_NODE);
    tombstones.handleTick();
    leadership.cascadePermits.handleTick();
    permitTable.pollOverdueHolders(leadership.getMonotonicMillis()).forEach(this::removeIfReleased);
    fence.recordIdBoundAfterUpgrade();
    sweeper.sweepIfDue();
    staleEntries.forgetIfDue();
    steps.resumePausedTasks();
    leadership.flushProposals();
  }

  private void removeIfReleased(CascadePermitTable.OverdueHolder holder) {
    leadership
        .context
        .cascadeExecutor()
        .confirmPermitRelease(holder.age(), holder.partitionId())
        .onValue(
            isReleased -> {
              if (isReleased) {
                permitTable.removeHolder(holder);
              }
            });
  }

  public StaleEntryQueue getStaleEntries() {
    return staleEntries;
  }

  public RowLockTable getRowLocks() {
    return leadership.rowLocks;
  }

  /**
   * Returns the log entry that passes the row locks to the next leader, or null if there are none.
   */
  public byte @Nullable [] createHandoverCommand() {
    List<HeldLocks> holders = rowLocks.listHeldLocks();
    return holders.isEmpty()
        ? null
        : PartitionFormat.encodeEffects(
            leadership.context.runtime().getClusterVersion(),
            List.of(new Effect.HandOverLocks(holders)));
  }

  public void handleNodeLoss(int nodeId) {
    leadership.runGuarded(() -> participant.handleTimeouts(nodeId));
  }

  public void close() {
    leadership.end();
    tombstones.close();
    leadership.context.deleteBudget().releasePartition(leadership.getPartitionId());
    List.copyOf(openResponses).forEach(response -> response.complete(leadership.createNotLeader()));
  }

  Leadership getLeadership() {
    return leadership;
  }

  /** Returns an unconfirmed response, or null if the read has to wait. */
  @Nullable PartitionResponse readWithoutWaiting(
      NonBlockingReader storage, PartitionRequest.Read request) {
    return reads.readWithoutWaiting(storage, request);
  }

  @Nullable StoredRow readUnchangedRow(NonBlockingReader storage, ReadBatch.RowRead read) {
    return reads.readUnchangedRow(storage, read);
  }

  private Promise<Unit> awaitEvaluatedAttempts() {
    return participant.awaitEvaluatedAttempts();
  }

  private Promise<PartitionResponse> dispatchRequest(int sourceNodeId, PartitionRequest request) {
    return switch (request) {
      // A read changes no state, so its failure does not end the leadership.
      case PartitionRequest.Read read -> Promise.start(() -> reads.read(read));
      case PartitionRequest.Prepare prepare -> prepareBetweenBarriers(sourceNodeId, prepare);
      case PartitionRequest.Resolve resolve -> participant.resolve(resolve);
      case PartitionRequest.RecoverVote(TransactionId id) ->
          delayAcknowledgement(participant.recoverVote(id));
      case PartitionRequest.ApplySteps apply -> steps.applySteps(apply);
      case PartitionRequest.AwaitSteps await -> tombstones.awaitSteps(await);
      case PartitionRequest.RemoveEntries remove -> steps.removeEntries(remove.entryKeys());
      case PartitionRequest.AwaitRows await -> delayAcknowledgement(tombstones.awaitRows(await));
      case PartitionRequest.ListTombstones _ ->
          participant.awaitPreparedDeletes().then(_ -> tombstones.listRunningRoots());
      case PartitionRequest.UpdateCascadePermit update -> updatePermit(update);
      case PartitionRequest.ConfirmPermitRelease(TransactionId age) -> confirmPermitRelease(age);
      case PartitionRequest.CountChildren count ->
          ChildCounter.countChildren(leadership, count).map(response -> response);
      case PartitionRequest.SampleEntries sample -> sampleEntries(sample);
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
      case PartitionRequest.Pin pin -> reads.pin(pin);
      case PartitionRequest.AdvanceFence advance -> fence.advanceFence(advance);
      case PartitionRequest.DropRelations(int[] relationIds) ->
          dropRelationsWhenWritable(relationIds);
      case PartitionRequest.ComputeChecksum(long checksumId) ->
          replicate(
              new Effect.ComputeChecksum(
                  checksumId, leadership.context.runtime().getClusterVersion().getActive()));
      case PartitionRequest.Unpin _, PartitionRequest.GetChecksum _ ->
          throw new AssertionError("request=%s needs no leader".formatted(request));
    };
  }

  /** A deposed leader has missed the grants of its successor. */
  private Promise<PartitionResponse> updatePermit(PartitionRequest.UpdateCascadePermit update) {
    if (!permitTable.updatePermit(update, leadership.getMonotonicMillis())) {
      return Promise.of(new PartitionResponse.TimedOut());
    }
    return update.action() == PartitionRequest.UpdateCascadePermit.Action.ACQUIRE
        ? leadership.confirmResponse(PartitionResponse.DONE)
        : Promise.of(PartitionResponse.DONE);
  }

  /** An inherited vote holds its permit only once its roots are applied. */
  private Promise<PartitionResponse> confirmPermitRelease(TransactionId age) {
    return participant
        .awaitPreparedDeletes()
        .then(
            _ ->
                leadership.cascadePermits.holdsPermit(age)
                    ? Promise.of(new PartitionResponse.TimedOut())
                    : leadership.confirmResponse(PartitionResponse.DONE));
  }

  private Promise<PartitionResponse> sampleEntries(PartitionRequest.SampleEntries request) {
    return leadership
        .storage
        .readWithoutBlocking(
            storage -> storage.scanKeys(request.startKey(), request.endKey(), request.limit()))
        .map(keys -> new PartitionResponse.EntrySample(keys.size(), request.selectKeys(keys)));
  }

  private Promise<PartitionResponse> prepareBetweenBarriers(
      int sourceNodeId, PartitionRequest.Prepare request) {
    Supplier<Promise<PartitionResponse>> handler =
        () -> tombstones.awaitCascade(request, participant.prepare(sourceNodeId, request));
    // Messages order a step after its delete, and before the acknowledgement of that delete.
    if (request.tag().cascadeStep()) {
      return handler.get();
    }
    Promise<Unit> passed = leadership.barriers.passBarriers(Unit.VALUE);
    return delayAcknowledgement(passed.isDone() ? handler.get() : dispatchAfter(passed, handler));
  }

  /** Applies to every response after which a gateway may acknowledge a write. */
  private Promise<PartitionResponse> delayAcknowledgement(Promise<PartitionResponse> response) {
    return response.then(leadership.barriers::passBarriers);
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
      Sequence sequence, PartitionRequest request, Supplier<Promise<PartitionResponse>> handler) {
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

  private Promise<PartitionResponse> dispatchAfter(
      Promise<Unit> wait, Supplier<Promise<PartitionResponse>> handler) {
    var response = new Promise<PartitionResponse>();
    wait.onValue(
        _ -> {
          if (leadership.isActive()) {
            leadership.runGuarded(() -> handler.get().forwardTo(response));
          }
        });
    return response;
  }

  /**
   * A cascade step's transaction may still be prepared after its version has drained, and would
   * write after the drop. A few hundred range deletions fill a memtable, so thousands at once would
   * stall the store.
   */
  private Promise<PartitionResponse> dropRelationsWhenWritable(int[] relationIds) {
    var writers = new ArrayList<LockOwner>();
    for (int relationId : relationIds) {
      Effect.KeySpan range = computeRelationRange(relationId);
      leadership.pendingWrites.collectOwners(
          range.startKey(), range.endKey(), Long.MAX_VALUE, writers);
    }
    return Leadership.awaitReleases(writers)
        .then(_ -> leadership.storage.preloadReads(storage -> planDrop(storage, relationIds)))
        .then(_ -> leadership.storage.awaitWriteCapacity())
        .then(
            _ ->
                leadership.isActive()
                    ? dropRelations(relationIds)
                    : Promise.of(leadership.createNotLeader()));
  }

  private Promise<PartitionResponse> dropRelations(int[] relationIds) {
    Arrays.stream(relationIds).forEach(sequences::forgetSequence);
    Effect.Cleanup drop = planDrop(leadership.storage, relationIds);
    if (drop.isEmpty()) {
      return leadership.confirmResponse(PartitionResponse.DONE);
    }
    // The dropped keys have no before-images, and a pin is not fenced.
    return replicate(drop)
        .andFinally(
            () -> {
              for (int relationId : relationIds) {
                leadership.history.recordBulkRemoval(
                    computeRelationRange(relationId), leadership.nextTimestamp());
              }
            });
  }

  private Effect.Cleanup planDrop(StorageReader storage, int[] relationIds) {
    var drop = Effect.Cleanup.createEmpty();
    for (int relationId : relationIds) {
      Effect.KeySpan range = computeRelationRange(relationId);
      EntryPage page =
          EntryPage.read(storage, range.startKey(), range.endKey(), MAX_POINT_DELETE_COUNT);
      if (!page.hasMore()) {
        drop.keys().addAll(page.entryKeys());
      } else {
        drop.ranges().add(range);
      }
    }
    return drop;
  }

  private Effect.KeySpan computeRelationRange(int relationId) {
    byte[] prefix = Keys.createRelationPrefix(leadership.getPartitionId(), relationId);
    return new Effect.KeySpan(prefix, Bytes.computePrefixEnd(prefix));
  }

  private Promise<PartitionResponse> replicate(Effect effect) {
    var response = new Promise<PartitionResponse>();
    leadership.propose(effect, () -> response.complete(PartitionResponse.DONE));
    return response;
  }
}
