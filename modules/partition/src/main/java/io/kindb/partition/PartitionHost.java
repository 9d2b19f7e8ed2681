package io.kindb.partition;

import io.kindb.catalog.SchemaRegistry;
import io.kindb.partition.leader.ClockHistory;
import io.kindb.partition.leader.LoopContext;
import io.kindb.partition.leader.TransactionShares;
import io.kindb.partition.leader.admission.DescendantCounter;
import io.kindb.partition.leader.cascade.CascadeContext;
import io.kindb.partition.leader.cascade.CascadeExecutor;
import io.kindb.partition.leader.cascade.CascadeThresholds;
import io.kindb.partition.leader.cascade.DeleteBudget;
import io.kindb.partition.leader.cascade.PacedStepBudget;
import io.kindb.partition.leader.cascade.StaleEntryCollector;
import io.kindb.partition.leader.cascade.StaleEntryQueue;
import io.kindb.partition.leader.cascade.TombstoneBudget;
import io.kindb.partition.leader.commit.CommitContext;
import io.kindb.partition.leader.commit.CommitPermitTable;
import io.kindb.partition.leader.commit.OutcomeHorizon;
import io.kindb.partition.leader.commit.PrepareRequestBudget;
import io.kindb.partition.leader.commit.PreparedBudget;
import io.kindb.partition.leader.commit.TransactionResolver;
import io.kindb.partition.leader.lock.CascadeLockWaits;
import io.kindb.partition.leader.lock.HolderMonitor;
import io.kindb.partition.leader.log.PartitionBase;
import io.kindb.partition.leader.log.RetentionClock;
import io.kindb.partition.leader.read.BatchReader;
import io.kindb.partition.leader.read.LoopLeaders;
import io.kindb.partition.leader.read.LoopScanHandler;
import io.kindb.partition.leader.read.ReadContext;
import io.kindb.partition.leader.read.ReadHandler;
import io.kindb.partition.leader.read.SnapshotBarriers;
import io.kindb.partition.lock.RowLockTable;
import io.kindb.partition.protocol.CommitPermitRequest;
import io.kindb.partition.protocol.ForwardedRead;
import io.kindb.partition.protocol.LeaderQuery;
import io.kindb.partition.protocol.LoopScan;
import io.kindb.partition.protocol.MergedScan;
import io.kindb.partition.protocol.OutcomeBatch;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.RequestBatch;
import io.kindb.partition.read.HistoryBudget;
import io.kindb.partition.read.PinRegistry;
import io.kindb.partition.read.ReadAdmission;
import io.kindb.partition.state.ChangeListener;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.PartitionState;
import io.kindb.partition.state.StaleEntryStore;
import io.kindb.replication.Replica;
import io.kindb.replication.StateMachine;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Network;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.WorkClass;
import io.kindb.runtime.WorkPriority;
import io.kindb.runtime.WorkScheduler;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The partition replicas of one event loop. It receives their requests and drives their timeouts.
 */
public final class PartitionHost implements StateMachine.Factory {
  /**
   * The work that partitions hand to the layers above them.
   *
   * @param catalogRefresher asks the node to fetch the given catalog version
   * @param commitShares the memory of large commits, for all event loops of the node
   */
  public record Services(
      LongConsumer catalogRefresher,
      TransactionResolver resolver,
      CascadeExecutor cascadeExecutor,
      DeleteBudget deleteBudget,
      TransactionShares commitShares,
      PrepareRequestBudget requestBudget,
      ChangeLogSizes changeLogSizes) {}

  /**
   * The unfinished work that the replicas hold. All counts return to 0 in an idle cluster.
   *
   * @param tombstoneCount the spilled tombstones of one cascade and replica count as one
   */
  public record Backlog(
      int preparedCount,
      int tombstoneCount,
      int outcomeCount,
      int staleEntryCount,
      long staleEntryHeapBytes) {}

  private static final int MAX_SHORT_SCAN_KEY_COUNT = 1_024;
  private static final long TICK_MILLIS = 100;
  private static final long HISTORY_RETENTION_MILLIS = 3_000;
  private static final int CASCADE_MEMORY_DIVISOR = 8;
  private static final int STALE_ENTRY_MEMORY_DIVISOR = 16;

  private final LoopContext context;
  private final ReadContext reads;
  private final CascadeContext cascades;
  private final CommitContext commits;
  private final HolderMonitor holderMonitor;
  private final RowForwarder rowForwarder;
  private final long startTimestamp;
  private final FollowerBacklog followerBacklog;
  private final ChangeLogLimiter changeLogLimiter;
  private final RetentionClock retentionClock;
  private final StaleEntryStore.Budget staleEntryBudget;
  private final Int2ObjectMap<PartitionReplica> replicasById = new Int2ObjectLinkedOpenHashMap<>();
  private Consumer<Effect> effectListener = _ -> {};
  private ChangeListener changeListener = ChangeListener.NONE;

  /** Must be called on {@code loop}. */
  public PartitionHost(
      NodeRuntime runtime,
      EventLoop loop,
      SchemaRegistry schemas,
      Services services,
      CascadeThresholds thresholds) {
    int loopCount = runtime.getEventLoops().size();
    long historyBytes = runtime.getMemoryBudget().getCacheBytes() / loopCount;
    var readAdmission = new ReadAdmission(runtime.getMemoryBudget());
    CascadeThresholds loopThresholds =
        thresholds.limitMemory(
            runtime.getMemoryBudget().getCapacityBytes() / CASCADE_MEMORY_DIVISOR / loopCount);
    var leaders = new LoopLeaders(loop, this::listReadHandlers);
    context =
        new LoopContext(
            loop,
            runtime,
            schemas,
            services.catalogRefresher,
            new HistoryBudget(historyBytes, HISTORY_RETENTION_MILLIS / TICK_MILLIS),
            new ClockHistory(loop, runtime.getClock()),
            leaders,
            new LongAdder());
    retentionClock = new RetentionClock(runtime, loop);
    reads =
        new ReadContext(
            runtime,
            new PinRegistry(loop, readAdmission),
            readAdmission,
            new SnapshotBarriers(context),
            leaders);
    cascades =
        new CascadeContext(
            services.cascadeExecutor,
            loopThresholds,
            new CascadeLockWaits(loop::getMonotonicMillis),
            services.deleteBudget,
            new TombstoneBudget(loop, loopThresholds),
            new PacedStepBudget(loopThresholds),
            new StaleEntryCollector(loop, services.cascadeExecutor, this::listStaleEntryQueues));
    commits =
        new CommitContext(
            services.resolver,
            new PreparedBudget(runtime.getMemoryBudget(), loopCount),
            services.commitShares,
            services.requestBudget,
            new OutcomeHorizon(runtime.getClock().getRestartTimestamp()),
            new DescendantCounter(loop));
    startTimestamp = runtime.getClock().nextTimestamp();
    followerBacklog = new FollowerBacklog(loop);
    changeLogLimiter = new ChangeLogLimiter(runtime, loop, replicasById, services.changeLogSizes);
    staleEntryBudget =
        new StaleEntryStore.Budget(
            computeStaleEntryLimit(runtime.getMemoryBudget().getCapacityBytes()));
    holderMonitor = new HolderMonitor(loop, this::listRowLockTables);
    rowForwarder = new RowForwarder(loop, runtime, this::handleBatch);
    loop.getMessenger().serve(PartitionRequest.SERVICE, this::handleRequest);
    loop.getMessenger()
        .serve(
            RequestBatch.SERVICE,
            new RequestBatchHandler(loop.getMessenger(), runtime.getNetwork()));
    loop.getMessenger().serve(ReadBatch.SERVICE, this::handleBatch);
    loop.getMessenger().serve(LoopScan.SERVICE, (_, scan) -> handleLoopScan(scan));
    loop.getMessenger()
        .serve(MergedScan.SERVICE, (_, scan) -> Promise.of(scan.createAnswer(loopCount)));
    loop.getMessenger()
        .subscribe(OutcomeBatch.TOPIC, new OutcomeReceiver(loop, runtime.getNetwork()));
    loop.getMessenger().serve(LeaderQuery.SERVICE, (_, _) -> Promise.of(listLeaderNodeIds()));
    var commitPermits = new CommitPermitTable(runtime.getMemoryBudget());
    loop.getMessenger()
        .serve(
            CommitPermitRequest.SERVICE,
            (_, request) ->
                Promise.of(commitPermits.updatePermit(request, loop.getMonotonicMillis())));
    loop.getMessenger()
        .addDisconnectListener(nodeId -> visitLeaders(leader -> leader.handleNodeLoss(nodeId)));
    loop.schedule(TICK_MILLIS, this::handleTick);
  }

  @Override
  public StateMachine createStateMachine(Replica replica, byte @Nullable [] state) {
    var partitionReplica = new PartitionReplica(this, replica, state);
    replicasById.put(replica.getGroupId(), partitionReplica);
    return partitionReplica;
  }

  public void setReplicaSelector(ForwardedRead.ReplicaSelector selector) {
    rowForwarder.setReplicaSelector(selector);
  }

  /** Ends the transactions of a removed gateway now. Large ones would have longer timeouts. */
  public void releaseLocksOf(int gatewayNodeId) {
    holderMonitor.removeHoldersOf(gatewayNodeId);
    visitLeaders(leader -> leader.handleNodeLoss(gatewayNodeId));
  }

  /** Returns whether this loop holds part of a pinned snapshot. Thread-safe. */
  public boolean hasPins() {
    return reads.pins().hasPins();
  }

  /**
   * Yields nothing unless this loop leads the partition, and {@code holderId} holds its change log.
   */
  public Promise<Optional<PartitionBase>> captureBase(int partitionId, long holderId) {
    PartitionLeader leader = findLeader(partitionId);
    return leader == null
        ? Promise.of(Optional.empty())
        : leader.getChangeLogHandler().captureBase(holderId);
  }

  /** Returns null unless this loop has led the partition for a few seconds. */
  public @Nullable Long getOperationsPerSecond(int partitionId) {
    PartitionLeader leader = findLeader(partitionId);
    return leader == null ? null : leader.getOperations().getOperationsPerSecond();
  }

  public Backlog computeBacklog() {
    List<PartitionState> states =
        replicasById.values().stream().map(PartitionReplica::getState).toList();
    return new Backlog(
        states.stream().mapToInt(state -> state.getPrepared().size()).sum(),
        states.stream()
            .mapToInt(
                state -> state.getTombstones().size() + state.getSpillStore().getCascades().size())
            .sum(),
        states.stream().mapToInt(state -> state.getOutcomes().getCount()).sum(),
        states.stream().mapToInt(state -> state.getStaleEntries().getElements().size()).sum(),
        states.stream().mapToLong(state -> state.getStaleEntries().getHeapBytes()).sum());
  }

  public long sumDeleteLogBytes() {
    return replicasById.values().stream()
        .mapToLong(replica -> replica.getState().getDeleteLog().sumRetainedBytes())
        .sum();
  }

  /** Returns the requests that a fence has refused for their catalog version (I13). */
  public long getFenceRefusalCount() {
    return context.fenceRefusalCount().sum();
  }

  /** Lists the age of each deleted row with an unfinished cascade, on followers and leaders. */
  public List<Long> listCascadeAgesMillis() {
    return replicasById.values().stream()
        .flatMap(replica -> replica.getState().getTombstones().stream())
        .filter(tombstone -> tombstone.depth() == 0)
        .map(root -> context.clockHistory().computeAgeMillis(root.cascadeId()))
        .toList();
  }

  /** Reports each effect that a replica applies, also in a replay. The simulator checks them. */
  public void setEffectListener(Consumer<Effect> listener) {
    effectListener = listener;
  }

  /** Must precede the creation of the first replica. */
  public void setChangeListener(ChangeListener listener) {
    changeListener = listener;
  }

  ChangeListener getChangeListener() {
    return changeListener;
  }

  Consumer<Effect> getEffectListener() {
    return effectListener;
  }

  LoopContext getContext() {
    return context;
  }

  ReadContext getReadContext() {
    return reads;
  }

  CascadeContext getCascadeContext() {
    return cascades;
  }

  CommitContext getCommitContext() {
    return commits;
  }

  RetentionClock getRetentionClock() {
    return retentionClock;
  }

  ChangeLogLimiter getChangeLogLimiter() {
    return changeLogLimiter;
  }

  FollowerBacklog getFollowerBacklog() {
    return followerBacklog;
  }

  StaleEntryStore.Budget getStaleEntryBudget() {
    return staleEntryBudget;
  }

  long getStartTimestamp() {
    return startTimestamp;
  }

  void removeReplica(int partitionId, PartitionReplica replica) {
    replicasById.remove(partitionId, replica);
  }

  /** Steps and removals queue their own tasks, which merge requests. */
  private Promise<PartitionResponse> handleRequest(
      int sourceNodeId, PartitionRequest.Envelope envelope) {
    if (envelope.workClass() != WorkClass.BACKFILL && !isLongScan(envelope.request())) {
      Promise<Unit> election = findElectionWait(envelope);
      return election == null
          ? dispatchRequest(sourceNodeId, envelope)
          : election.then(_ -> dispatchRequest(sourceNodeId, envelope));
    }
    var response = new Promise<PartitionResponse>();
    context
        .loop()
        .getScheduler()
        .submitTask(
            WorkPriority.createFifo(WorkClass.BACKFILL, context.loop()),
            () -> {
              dispatchRequest(sourceNodeId, envelope).forwardTo(response);
              return WorkScheduler.MAX_TASK_COST;
            });
    return response;
  }

  private @Nullable Promise<Unit> findElectionWait(PartitionRequest.Envelope envelope) {
    PartitionReplica replica = replicasById.get(envelope.partitionId());
    boolean isPinned =
        envelope.request() instanceof PartitionRequest.Read<?> read
            && read.time() instanceof ReadTime.Pinned;
    return replica == null || isPinned ? null : replica.findElectionWait();
  }

  /** A round of a scan brings many such requests at once, and short statements must pass them. */
  private static boolean isLongScan(PartitionRequest<?> request) {
    return request instanceof PartitionRequest.ProjectRows scan
        && scan.limit() > MAX_SHORT_SCAN_KEY_COUNT;
  }

  private Promise<PartitionResponse> dispatchRequest(
      int sourceNodeId, PartitionRequest.Envelope envelope) {
    int partitionId = envelope.partitionId();
    PartitionRequest<?> request = envelope.request();
    Promise<PartitionResponse> pinnedResponse = answerFromPin(partitionId, request);
    if (pinnedResponse != null) {
      return pinnedResponse;
    }
    PartitionReplica replica = replicasById.get(partitionId);
    if (request instanceof PartitionRequest.GetChecksum(long checksumId)) {
      return replica == null
          ? Promise.of(new PartitionResponse.SnapshotUnavailable())
          : replica.getChecksum(checksumId);
    }
    PartitionLeader leader = replica == null ? null : replica.findLeader();
    if (leader == null) {
      return Promise.of(
          new PartitionResponse.NotLeader(
              replica == null ? Network.NO_NODE : replica.getLeaderNodeId()));
    }
    if (envelope.workClass() == WorkClass.FOREGROUND && isClientWork(request)) {
      context.loop().getScheduler().recordForegroundRequest();
      leader.getOperations().recordOperation();
    }
    Promise<PartitionResponse> response = leader.handleRequest(sourceNodeId, request);
    if (request instanceof PartitionRequest.ScanEntries) {
      response.onValue(page -> rowForwarder.forwardReads(sourceNodeId, request, page));
    }
    return response;
  }

  private LeaderQuery.Answer listLeaderNodeIds() {
    return new LeaderQuery.Answer(
        replicasById.keySet().toIntArray(),
        replicasById.values().stream().mapToInt(PartitionReplica::getLeaderNodeId).toArray());
  }

  /** A client that only waits for a cascade, or lists it, has no latency to protect. */
  private static boolean isClientWork(PartitionRequest<?> request) {
    return request instanceof PartitionRequest.Read<?>
        || request instanceof PartitionRequest.Prepare
        || request instanceof PartitionRequest.AdvanceFence;
  }

  private Promise<ReadBatch.Answers> handleBatch(int sourceNodeId, ReadBatch batch) {
    context.loop().getScheduler().recordForegroundRequest();
    return Promise.start(() -> BatchReader.answerBatch(batch, reads, this::startBatchedRead))
        .map(
            answers -> {
              for (int index = 0; index < batch.items().size(); index++) {
                rowForwarder.forwardReads(
                    sourceNodeId,
                    batch.items().get(index).request(),
                    answers.responses().get(index));
              }
              return answers;
            });
  }

  private Promise<LoopScan.Answer> handleLoopScan(LoopScan request) {
    context.loop().getScheduler().recordForegroundRequest();
    return Promise.start(() -> LoopScanHandler.answerScan(context, reads, request));
  }

  private List<ReadHandler> listReadHandlers() {
    var handlers = new ArrayList<ReadHandler>();
    visitLeaders(leader -> handlers.add(leader.getReadHandler()));
    return handlers;
  }

  private @Nullable ReadHandler startBatchedRead(int partitionId) {
    PartitionLeader leader = findLeader(partitionId);
    if (leader == null) {
      return null;
    }
    leader.getOperations().recordOperation();
    return leader.getReadHandler();
  }

  private @Nullable PartitionLeader findLeader(int partitionId) {
    PartitionReplica replica = replicasById.get(partitionId);
    return replica == null ? null : replica.findLeader();
  }

  /** Returns null unless {@code request} is about a pin, which needs no replica. */
  private @Nullable Promise<PartitionResponse> answerFromPin(
      int partitionId, PartitionRequest<?> request) {
    return switch (request) {
      case PartitionRequest.Read<?> read when read.time() instanceof ReadTime.Pinned(long pinId) ->
          reads.pins().answerRead(pinId, partitionId, read);

      case PartitionRequest.Unpin(long pinId) -> {
        reads.pins().removePin(pinId, partitionId);
        yield Promise.of(PartitionResponse.DONE);
      }
      default -> null;
    };
  }

  private void handleTick() {
    EventLoop loop = context.loop();
    commits
        .outcomeHorizon()
        .sampleClock(loop.getMonotonicMillis(), context.runtime().getClock().nextTimestamp());
    context.historyBudget().advanceTick();
    retentionClock.handleTick();
    reads.pins().removeIdlePins();
    reads.leaders().handleTick();
    context.clockHistory().sampleClock();
    cascades.lockWaits().handleTick();
    cascades.tombstoneBudget().handleTick();
    // The smallest node may be a follower of all partitions that this loop leads.
    long minBudgetBytes =
        Math.min(
            loop.getMemoryBudget().getCapacityBytes(), cascades.executor().getMinBudgetBytes());
    cascades.staleEntryCollector().handleTick(computeStaleEntryLimit(minBudgetBytes));
    replicasById.values().forEach(PartitionReplica::handleTick);
    holderMonitor.handleTick();
    followerBacklog.handleTick();
    changeLogLimiter.handleTick();
    loop.schedule(TICK_MILLIS, this::handleTick);
  }

  private long computeStaleEntryLimit(long budgetBytes) {
    return budgetBytes / STALE_ENTRY_MEMORY_DIVISOR / context.runtime().getEventLoops().size();
  }

  private List<StaleEntryQueue> listStaleEntryQueues() {
    var queues = new ArrayList<StaleEntryQueue>();
    visitLeaders(leader -> queues.add(leader.getStaleEntries()));
    return queues;
  }

  private List<RowLockTable> listRowLockTables() {
    var tables = new ArrayList<RowLockTable>();
    visitLeaders(leader -> tables.add(leader.getRowLocks()));
    return tables;
  }

  private void visitLeaders(Consumer<PartitionLeader> visitor) {
    for (PartitionReplica replica : replicasById.values()) {
      PartitionLeader leader = replica.findLeader();
      if (leader != null) {
        visitor.accept(leader);
      }
    }
  }
}
