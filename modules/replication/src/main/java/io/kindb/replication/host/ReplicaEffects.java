package io.kindb.replication.host;

import io.kindb.replication.ReadQuorum;
import io.kindb.replication.raft.CatchUp;
import io.kindb.replication.raft.LogEntry;
import io.kindb.replication.raft.RaftContext;
import io.kindb.replication.raft.RaftMessage;
import io.kindb.replication.snapshot.DiskPriority;
import io.kindb.replication.store.GroupJournal;
import io.kindb.runtime.HybridClock;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Carries out the effects of one replica's Raft core. */
final class ReplicaEffects implements RaftContext {
  private final LoopServices services;
  private final GroupReplica replica;
  private final GroupSlot slot;
  private final GroupJournal journal;
  private final int groupId;

  ReplicaEffects(LoopServices services, GroupReplica replica, GroupSlot slot) {
    this.services = services;
    this.replica = replica;
    this.slot = slot;
    journal = slot.journal;
    groupId = slot.groupId;
  }

  @Override
  public void send(int nodeId, RaftMessage message) {
    services.links.send(nodeId, groupId, message);
  }

  @Override
  public void sendWhenDurable(int nodeId, RaftMessage message) {
    long peerBootId = services.links.getPeerBootId(nodeId);
    services.walWriter.runWhenDurable(
        () -> {
          if (nodeId == services.localNodeId && !replica.isClosed()) {
            replica.handleMessage(nodeId, message);
          } else if (peerBootId == services.links.getPeerBootId(nodeId)) {
            send(nodeId, message);
          }
        });
  }

  @Override
  public long persistEntry(long index, LogEntry entry, long commitIndex) {
    return journal.appendEntry(index, entry, commitIndex);
  }

  @Override
  public void persistVote(long term, int votedForNodeId) {
    journal.appendVote(term, votedForNodeId);
  }

  @Override
  public void persistRecoveryState(long reservedEpoch, boolean isSuspect, long commitIndex) {
    slot.saveRecoveryState(reservedEpoch, isSuspect, commitIndex);
  }

  @Override
  public long getBootId() {
    return services.node.identity().getBootId();
  }

  @Override
  public long getPeerBootId(int nodeId) {
    return services.links.getPeerBootId(nodeId);
  }

  @Override
  public void passTimestampCeiling(Runnable action) {
    HybridClock clock = services.node.runtime().getClock();
    long ceiling = clock.nextTimestamp() + ReadQuorum.CEILING_LEAD;
    services.loop.schedule(ReadQuorum.CEILING_LEAD_MILLIS, () -> raiseClock(ceiling, action));
  }

  /** The loop does not wait for the disk, if the clock's durable bound has to rise first. */
  private void raiseClock(long timestamp, Runnable action) {
    if (services.node.runtime().getClock().tryObserveTimestamp(timestamp)) {
      replica.updateRaft(_ -> action.run());
    } else {
      services.loop.schedule(1, () -> raiseClock(timestamp, action));
    }
  }

  @Override
  public void persistDivergence() {
    services
        .loop
        .executeBlocking(() -> services.node.divergenceMarkers().createMarker(groupId))
        .onValue(_ -> {});
  }

  @Override
  public boolean wasDivergedAtStart() {
    return services.node.divergenceMarkers().wasMarkedAtStart(groupId);
  }

  @Override
  public boolean isDiskBacklogged() {
    return services.walWriter.isBacklogged();
  }

  @Override
  public boolean tryReserveDiskSpace(long byteCount, boolean isNeededForQuorum) {
    DiskPriority priority = DiskPriority.select(groupId, /* hasReplica= */ true, isNeededForQuorum);
    return services.node.diskReservations().tryReserveEntries(byteCount, priority);
  }

  @Override
  public boolean isReachable(int nodeId) {
    return services.links.isUp(nodeId);
  }

  @Override
  public boolean areFramesCostly() {
    return services.links.areFramesCostly();
  }

  @Override
  public long getPeerCost(int nodeId) {
    return services.links.getPeerCost(nodeId);
  }

  @Override
  public void reportSlowPeer(int nodeId) {
    services.links.reportSlowPeer(nodeId);
  }

  @Override
  public void sendEntries(CatchUp catchUp) {
    services.entrySender.sendEntries(replica, catchUp);
  }

  @Override
  public void sendSnapshot(CatchUp catchUp) {
    services.snapshotSender.sendSnapshot(replica, catchUp);
  }

  @Override
  public RandomGenerator getRandom() {
    return services.loop.getRandom();
  }

  @Override
  public void onReadQuorumChanged() {
    replica.onReadQuorumChanged();
  }

  @Override
  public boolean admitTransfer() {
    return replica.admitTransfer();
  }

  @Override
  public byte @Nullable [] createHandoverCommand() {
    return replica.createHandoverCommand();
  }

  @Override
  public int getClusterVersion() {
    return services.node.runtime().getClusterVersion().getActive();
  }
}
