package io.kindb.partition.leader;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.catalog.Keys;
import io.kindb.partition.lock.LockOwner;
import io.kindb.partition.lock.LockTable;
import io.kindb.partition.lock.PendingWrites;
import io.kindb.partition.lock.RowLockTable;
import io.kindb.partition.protocol.CascadePriority;
import io.kindb.partition.protocol.Fence;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.read.VersionHistory;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.LastExclusiveWrites;
import io.kindb.partition.state.PartitionFormat;
import io.kindb.partition.state.PartitionState;
import io.kindb.replication.Replica;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.WorkPriority;
import io.kindb.runtime.WorkScheduler;
import io.kindb.storage.StorageSession;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One period in which this node leads a partition: its log, and the state that all request handlers
 * share. After it ends, nothing is proposed and no callback runs.
 *
 * <p>A handler changes the replicated state only by proposing effects. So its exception can damage
 * only the state of this period, and {@link #handleFailure ends the period} instead of the node.
 */
final class Leadership {
  /** One log entry, with a callback for each of its effects. */
  private static final class Proposal {
    final List<Effect> effects = new ArrayList<>(2);
    final List<Runnable> callbacks = new ArrayList<>(2);
    long index;
  }

  final LoopContext context;
  final long term;
  final PartitionState state;
  final StorageSession storage;
  final LockTable locks = new LockTable();
  final RowLockTable rowLocks;

  /** The rows with a new primary key or UNIQUE value. */
  final RecentWrites movedKeys;

  /** The rows that were updated under a lock that blocks key-share locks. */
  final RecentWrites exclusiveWrites;

  final PendingWrites pendingWrites = new PendingWrites();
  final VersionHistory history;
  final CascadePermits cascadePermits;
  final SnapshotBarriers barriers;
  final TombstoneHistory tombstoneHistory = new TombstoneHistory(this);

  /** The ranges that {@link SubtreeRemover} is about to delete. Equal arrays are distinct items. */
  final List<byte[]> closedPrefixes = new ArrayList<>(0);

  /** For waits that can outlast this leadership. */
  final CallbackScope callbacks = new CallbackScope();

  /**
   * Includes the changes that are proposed, so that a request is tested in log order. Only {@link
   * CatalogFence} assigns it.
   */
  Fence fence;

  private final Replica replica;
  private final GuardedLoop loop;
  private final Runnable failureHandler;
  private final ArrayDeque<Proposal> proposals = new ArrayDeque<>(2);
  private final Set<MemoryReservation> reservations = new LinkedHashSet<>();
  private boolean active = true;

  /** The effects that wait for the next log entry. */
  private @Nullable Proposal nextProposal;

  Leadership(LoopContext context, Replica replica, PartitionState state, Runnable failureHandler) {
    this.failureHandler = failureHandler;
    loop = new GuardedLoop(context.loop(), this::handleFailure);
    this.context = context.withLoop(loop);
    this.replica = replica;
    this.state = state;
    fence = state.getFence();
    term = replica.getTerm();
    storage = replica.getStorage();
    storage.cacheGroup(getPartitionId());

    movedKeys = new RecentWrites();
    exclusiveWrites = new RecentWrites();
    for (LastExclusiveWrites writes : state.getLastExclusiveWrites()) {
      movedKeys.forgetWrites(writes.bucket(), writes.moveTimestamp());
      exclusiveWrites.forgetWrites(writes.bucket(), writes.timestamp());
    }
    rowLocks = new RowLockTable(() -> context.loop().getRandom().nextLong() | 1);
    cascadePermits = new CascadePermits(loop, context.cascadeExecutor(), getPartitionId());
    history = new VersionHistory(context.historyBudget(), nextTimestamp());
    barriers = new SnapshotBarriers(loop, nextTimestamp());
  }

  int getPartitionId() {
    return replica.getGroupId();
  }

  long nextTimestamp() {
    return context.runtime().getClock().nextTimestamp();
  }

  long getMonotonicMillis() {
    return context.loop().getMonotonicMillis();
  }

  /** Returns the priority of the steps of a cascade's level of {@code width} steps. */
  WorkPriority computePriority(TransactionId cascadeId, int width) {
    return CascadePriority.isLarge(width)
        ? CascadePriority.computeLargePriority(
            width, context.clockHistory().computeStartMillis(cascadeId))
        : WorkPriority.FOREGROUND;
  }

  boolean isActive() {
    return active;
  }

  void end() {
    active = false;
    callbacks.close();
    storage.releaseGroup(getPartitionId());
    List.copyOf(reservations).forEach(this::closeReservation);
  }

  /** Reports the exception of a handler, and ends this leadership unless it has ended. */
  void handleFailure(RuntimeException defect) {
    loop.reportDefect("the leader of partitionId=" + getPartitionId(), defect);
    if (active) {
      failureHandler.run();
    }
  }

  /** Runs {@code task} now, and passes its exception to {@link #handleFailure}. */
  void runGuarded(Runnable task) {
    loop.runGuarded(task);
  }

  /** Schedules bulk work, and passes its exception to {@link #handleFailure}. */
  void submitTask(WorkPriority priority, WorkScheduler.Task task) {
    loop.getScheduler()
        .submitTask(
            priority,
            () -> {
              try {
                return task.run();
              } catch (RuntimeException exception) {
                handleFailure(exception);
                return 0;
              }
            });
  }

  /** Returns an empty reservation, which lasts at most as long as this leadership. */
  MemoryReservation openReservation(MemoryClass memoryClass) {
    MemoryReservation reservation = context.loop().getMemoryBudget().createReservation(memoryClass);
    reservations.add(reservation);
    return reservation;
  }

  void closeReservation(MemoryReservation reservation) {
    reservations.remove(reservation);
    reservation.close();
  }

  /** Replicates {@code effect}, and runs {@code onApplied} right after it changes the state. */
  void propose(Effect effect, Runnable onApplied) {
    proposeLazily(effect, onApplied);
    flushProposals();
  }

  /**
   * Like {@link #propose}, for an effect that no client waits for. It shares the partition's next
   * log entry, and waits at most until the next tick. All effects are applied in the order of the
   * calls.
   */
  void proposeLazily(Effect effect, Runnable onApplied) {
    if (nextProposal == null) {
      nextProposal = new Proposal();
    }
    nextProposal.effects.add(effect);
    nextProposal.callbacks.add(onApplied);
  }

  /** Replicates the effects that {@link #proposeLazily} has kept back. */
  void flushProposals() {
    Proposal proposal = nextProposal;
    nextProposal = null;
    if (active && proposal != null) {
      proposal.index =
          replica.propose(
              PartitionFormat.encodeEffects(
                  context.runtime().getClusterVersion(), proposal.effects));
      proposals.add(proposal);
    }
  }

  /** Applies the oldest proposal, which needs no decoding, with {@code applier}. */
  void applyProposal(long index, Consumer<Effect> applier) {
    Proposal proposal = proposals.remove();
    checkInvariant(
        proposal.index == index,
        "partitionId=%d applies index=%d, but its oldest proposal has index=%d",
        getPartitionId(),
        index,
        proposal.index);
    for (int position = 0; position < proposal.effects.size(); position++) {
      tombstoneHistory.recordEffect(proposal.effects.get(position));
      long staleBytes = state.getStaleEntries().getHeapBytes();
      applier.accept(proposal.effects.get(position));
      long addedBytes = Math.max(0, state.getStaleEntries().getHeapBytes() - staleBytes);
      context.staleEntryCollector().addBacklogBytes(addedBytes);
      if (active) {
        runGuarded(proposal.callbacks.get(position));
      }
    }
  }

  /**
   * Yields a response that was derived from local state, once that state is known to be current.
   */
  Promise<PartitionResponse> confirmResponse(PartitionResponse response) {
    return confirmLeadership().map(confirmed -> confirmed ? response : createNotLeader());
  }

  Promise<Boolean> confirmLeadership() {
    return active ? replica.confirmLeadership() : Promise.of(false);
  }

  boolean formsMajorityWith(int nodeId, long term) {
    return replica.formsMajorityWith(nodeId, term);
  }

  int selectConfirmingFollower(int readerNodeId) {
    return replica.selectConfirmingFollower(readerNodeId);
  }

  PartitionResponse createNotLeader() {
    return new PartitionResponse.NotLeader(replica.getLeaderNodeId());
  }

  boolean isClosed(byte[] key) {
    for (byte[] prefix : closedPrefixes) {
      if (Arrays.equals(key, 0, Math.min(key.length, prefix.length), prefix, 0, prefix.length)) {
        return true;
      }
    }
    return false;
  }

  boolean isAwaitingRepair(byte[] key) {
    return fence.isAwaitingRepair(Keys.getRelationId(key));
  }

  boolean isLocal(byte[] key) {
    return Keys.getPartitionId(key) == getPartitionId();
  }

  /** Keeps a removed entry visible to earlier snapshots, unless it was only queued as stale. */
  void recordEntryRemoval(byte[] entryKey, long timestamp) {
    if (isLocal(entryKey)) {
      history.recordEntryRemoval(entryKey, timestamp);
    }
  }

  static Promise<List<Unit>> awaitReleases(List<LockOwner> owners) {
    return Promise.all(owners.stream().distinct().map(LockOwner::requestRelease).toList());
  }
}
