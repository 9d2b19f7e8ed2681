package io.kindb.replication.host;

import io.kindb.replication.GroupStatus;
import io.kindb.replication.HealthView;
import io.kindb.replication.InvalidStoreException;
import io.kindb.replication.RecoveryStatus;
import io.kindb.replication.ReplicaHost;
import io.kindb.replication.ReplicaProblems;
import io.kindb.replication.peer.PeerMonitor;
import io.kindb.replication.raft.MembershipTarget;
import io.kindb.replication.raft.RaftGroup;
import io.kindb.replication.raft.StoreTrust;
import io.kindb.replication.snapshot.SnapshotReceiver;
import io.kindb.replication.store.CheckpointStore;
import io.kindb.replication.store.RecoveredReplica;
import io.kindb.replication.store.RecoveredStore;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Network;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ReplicaHost} of one event loop. A state machine may call it from any callback, so
 * calls that change a running replica take effect in a later task.
 */
public final class LoopHost implements ReplicaHost {
  private static final long HEALTH_CHECK_INTERVAL_MILLIS = 500;

  /** A busy node repeats its transfers, or takes the next step, this often. */
  private static final long BUSY_HEALTH_CHECK_INTERVAL_MILLIS = 200;

  private static final long HANDOVER_POLL_MILLIS = 10;
  private static final long RESTORE_POLL_MILLIS = 500;
  private static final long MEMBERSHIP_QUERY_INTERVAL_MILLIS = 250;
  private static final int MEMBERSHIP_QUERY_COUNT = 4;

  private final SlotTable slots;
  private final LoopServices services;
  private final EventLoop loop;
  private final LeadershipShedder shedder;

  public LoopHost(NodeServices node, EventLoop loop, PeerMonitor monitor) {
    this.loop = loop;
    slots = new SlotTable(node, loop, monitor);
    services = slots.services;
    shedder = new LeadershipShedder(slots);
    services.links.setDegradationListener(shedder::transferToBetterLeaders);
  }

  /** Starts the replicas that belong to this loop. Blocks while they replay their logs. */
  public void start(RecoveredStore store) {

    try {
      store.replicas().forEach(this::recoverIfLocal);
    } catch (InvalidStoreException exception) {
      services.node.reportFailure(exception);
    }
    services.links.start();
    new SnapshotReceiver(
            loop,
            services.node.runtime().getDisk(),
            services.node.storage(),
            services.node.diskReservations(),
            services.node.options().maxConcurrentSnapshots(),
            slots)
        .start();
    checkHealth();
  }

  /** Closes all replicas for good, because the store is invalid. */
  public void stop() {
    services.isStopped = true;
    slots.listSlots().forEach(GroupSlot::closeReplica);
  }

  /** Returns whether a replica may have counted towards a majority with the store as it is. */
  public boolean hasTrustedSlot() {
    return slots.listSlots().stream().anyMatch(slot -> slot.getTrust() == StoreTrust.PROVEN);
  }

  /** Completes once every replica of a restored store durably has what it may have forgotten. */
  public Promise<Unit> awaitRestoreComplete() {
    var durable = new Promise<Unit>();
    pollWhile(RESTORE_POLL_MILLIS, this::isRestoreIncomplete)
        .onValue(
            _ -> {
              services.fileTrust = StoreTrust.PROVEN;
              services.walWriter.runWhenDurable(() -> durable.complete(Unit.VALUE));
            });
    return durable;
  }

  @Override
  public void bootstrapGroup(int groupId, List<Integer> voters, int preferredLeaderNodeId) {
    checkGroupId(groupId);
    checkVoters(voters, preferredLeaderNodeId);
    if (!services.isStopped && !slots.hasSlot(groupId) && voters.contains(services.localNodeId)) {
      slots.createSlot(groupId, 0).bootstrap(voters, preferredLeaderNodeId);
    }
  }

  @Override
  public Promise<Boolean> reconfigureGroup(
      int groupId,
      long targetVersion,
      List<Integer> voters,
      List<Integer> retainedLearners,
      int preferredLeaderNodeId) {
    checkVoters(voters, preferredLeaderNodeId);
    GroupReplica replica = findReplica(groupId);
    return replica == null
        ? Promise.of(false)
        : replica.reconfigure(
            new MembershipTarget(targetVersion, voters, retainedLearners, preferredLeaderNodeId));
  }

  @Override
  public void transferLeadership(int groupId, int targetNodeId) {
    GroupReplica replica = findReplica(groupId);
    if (replica != null) {
      loop.execute(() -> replica.transferToAny(List.of(targetNodeId)));
    }
  }

  @Override
  public Promise<Unit> handOverLeaderships(long timeoutMillis) {
    services.isDraining = true;
    slots.listReplicas().forEach(replica -> replica.getRaft().disableCampaigns());
    long deadlineMillis = loop.getMonotonicMillis() + timeoutMillis;
    return pollWhile(
        HANDOVER_POLL_MILLIS, () -> startHandovers() && loop.getMonotonicMillis() < deadlineMillis);
  }

  @Override
  public void verifyMembership(int groupId, List<Integer> nodeIds) {
    GroupReplica replica = findReplica(groupId);
    if (replica == null) {
      return;
    }
    List<Integer> peerIds = nodeIds.stream().filter(id -> id != services.localNodeId).toList();
    peerIds.forEach(services.links::retainPeer);
    var queryCount = new AtomicInteger();
    pollWhile(
            MEMBERSHIP_QUERY_INTERVAL_MILLIS,
            () -> {
              replica.updateRaft(raft -> raft.queryMembership(peerIds));
              return !replica.isClosed() && queryCount.incrementAndGet() < MEMBERSHIP_QUERY_COUNT;
            })
        .onValue(_ -> peerIds.forEach(services.links::releasePeer));
  }

  @Override
  public @Nullable GroupStatus getStatus(int groupId) {
    GroupReplica replica = findReplica(groupId);
    return replica == null ? null : replica.getStatus();
  }

  @Override
  public List<GroupStatus> listReplicas() {
    return slots.listReplicas().stream()
        .map(GroupReplica::getStatus)
        .sorted(Comparator.comparingInt(GroupStatus::groupId))
        .toList();
  }

  @Override
  public RecoveryStatus getRecoveryStatus() {
    int rejoiningCount = 0;
    for (GroupSlot slot : slots.listSlots()) {
      rejoiningCount += slot.isInstallingVoter() && slot.getTrust() != StoreTrust.PROVEN ? 1 : 0;
    }
    var awaitedNodeIds = new TreeMap<Integer, List<Integer>>();
    for (GroupReplica replica : slots.listReplicas()) {
      RaftGroup raft = replica.getRaft();
      rejoiningCount += raft.isRejoining() ? 1 : 0;
      List<Integer> nodeIds = raft.listAwaitedNodeIds();
      if (!nodeIds.isEmpty()) {
        awaitedNodeIds.put(replica.getGroupId(), nodeIds);
      }
    }
    return new RecoveryStatus(rejoiningCount, awaitedNodeIds);
  }

  @Override
  public void declareLost(List<Integer> nodeIds) {
    slots.listReplicas().forEach(replica -> replica.getRaft().declareLost(nodeIds));
  }

  @Override
  public HealthView getHealthView() {
    return services.links.getHealthView();
  }

  @Override
  public boolean isPeerAlive(int nodeId) {
    return !services.links.hasFailed(nodeId);
  }

  SlotTable getSlots() {
    return slots;
  }

  private void recoverIfLocal(int groupId, RecoveredReplica recovered) {
    if (isLocal(groupId)) {
      slots.createSlot(groupId, recovered.getSequence()).recover(recovered);
    }
  }

  private boolean isRestoreIncomplete() {
    return services.isStopped
        || services.snapshotLoader.getPendingCount() > 0
        || slots.listReplicas().stream().anyMatch(r -> r.getRaft().isRestoreIncomplete());
  }

  /**
   * Reports the replicas' problems, and passes each leadership to a voter that would serve it
   * better.
   */
  private void checkHealth() {
    HealthView health = getHealthView();
    boolean hasLaggingReplica = slots.listSlots().stream().anyMatch(GroupSlot::isInstallingVoter);
    boolean hasDivergedReplica = false;
    for (GroupReplica replica : slots.listReplicas()) {
      if (replica.getRaft().isDiverged()) {
        hasDivergedReplica = true;
      } else {
        hasLaggingReplica |= replica.checkLag();
      }
    }
    services.links.setReplicaProblems(new ReplicaProblems(hasLaggingReplica, hasDivergedReplica));
    shedder.transferToBetterLeaders();
    shedder.reduceReadLoad();
    loop.schedule(
        health.isLoopBusy(health.local().loopDelayMicros()) || health.areReadsBusy()
            ? BUSY_HEALTH_CHECK_INTERVAL_MILLIS
            : HEALTH_CHECK_INTERVAL_MILLIS,
        this::checkHealth);
  }

  /** Returns whether this loop still leads a group that another voter could take over. */
  private boolean startHandovers() {
    boolean isLeading = false;
    for (GroupReplica replica : slots.listReplicas()) {
      List<Integer> voters = replica.getLog().getLatestConfiguration().voters();
      if (replica.getRaft().getLeader() != null && voters.stream().anyMatch(services.links::isUp)) {
        isLeading = true;
        replica.transferToAny(
            getHealthView().listBestSuccessors(replica.getLog().getLatestConfiguration()));
        // Has no effect if that transfer has started.
        replica.transferToAny(voters);
      }
    }
    return isLeading;
  }

  private Promise<Unit> pollWhile(long intervalMillis, BooleanSupplier step) {
    var finished = new Promise<Unit>();
    loop.execute(() -> poll(intervalMillis, step, finished));
    return finished;
  }

  private void poll(long intervalMillis, BooleanSupplier step, Promise<Unit> finished) {
    if (step.getAsBoolean()) {
      loop.schedule(intervalMillis, () -> poll(intervalMillis, step, finished));
    } else {
      finished.complete(Unit.VALUE);
    }
  }

  private @Nullable GroupReplica findReplica(int groupId) {
    checkGroupId(groupId);
    return slots.findReplica(groupId);
  }

  private boolean isLocal(int groupId) {
    return services.node.runtime().getEventLoop(groupId).getIndex() == loop.getIndex();
  }

  private void checkGroupId(int groupId) {
    if (groupId < 0 || groupId >= CheckpointStore.RESERVED_GROUP_ID || !isLocal(groupId)) {
      throw new IllegalArgumentException(
          "groupId=%d does not belong to loopIndex=%d".formatted(groupId, loop.getIndex()));
    }
  }

  private static void checkVoters(List<Integer> voters, int preferredLeaderNodeId) {
    if (voters.isEmpty()
        || new HashSet<>(voters).size() != voters.size()
        || (preferredLeaderNodeId != Network.NO_NODE && !voters.contains(preferredLeaderNodeId))) {
      throw new IllegalArgumentException(
          "voters=%s must be distinct, not empty, and include preferredLeaderNodeId=%d"
              .formatted(voters, preferredLeaderNodeId));
    }
  }
}
