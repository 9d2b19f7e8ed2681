package io.kindb.partition;

import io.kindb.partition.leader.commit.PreparedBudget;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.state.ChangeLog;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.PartitionFormat;
import io.kindb.partition.state.PartitionState;
import io.kindb.replication.Replica;
import io.kindb.replication.StateMachine;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One replica of a partition: its state, and its request handlers while it leads. */
final class PartitionReplica implements StateMachine {
  private static final int MAX_DEFERRED_COMMAND_BYTES = 1 << 10;

  /** Limits the cost of a defect that each new leader meets again. */
  private static final long LEADER_RESTART_DELAY_MILLIS = 100;

  /** Covers a transfer that times out, and an election after it. */
  private static final int HANDOVER_RETENTION_TICKS = 50;

  /** Covers a transfer or an election, and stays below a gateway's timeout for silence. */
  private static final long MAX_ELECTION_WAIT_MILLIS = 80;

  private final List<byte[]> deferredCommands = new ArrayList<>(0);
  private final PartitionHost host;
  private final Replica replica;
  private final ClusterVersion clusterVersion;
  private final PartitionState state;
  private final PreparedBudget preparedBudget;
  private @Nullable PartitionLeader leader;
  private Promise<Unit> servingStart = Promise.done();
  private @Nullable ReplicaChecksum checksum;
  private @Nullable Promise<Unit> electionWait;
  private boolean mayHoldLargePrepare;

  /** Invariant: null, or the last effect that this process has applied to {@link #state}. */
  private Effect.@Nullable HandOverHistory handover;

  private int handoverAgeTicks;

  /** The size of the deferred commands that the {@link FollowerBacklog} has counted. */
  private int backlogBytes;

  PartitionReplica(PartitionHost host, Replica replica, byte @Nullable [] serializedState) {
    this.host = host;
    this.replica = replica;
    clusterVersion = host.getContext().runtime().getClusterVersion();
    state =
        new PartitionState(
            replica.getGroupId(),
            replica.getStorage(),
            clusterVersion,
            host.getStaleEntryBudget(),
            host.getChangeListener(),
            serializedState);
    preparedBudget = host.getCommitContext().preparedBudget();
    preparedBudget.resetReplica(state);
  }

  /** Returns null unless this replica leads, and may serve requests. */
  @Nullable PartitionLeader findLeader() {
    return servingStart.isDone() ? leader : null;
  }

  PartitionState getState() {
    applyDeferredCommands();
    return state;
  }

  /** May lack the deferred commands. */
  ChangeLog getChangeLog() {
    return state.getChangeLog();
  }

  int getLeaderNodeId() {
    return replica.getLeaderNodeId();
  }

  /**
   * Returns null if a request can be answered or redirected now. Otherwise the result completes
   * when it can, or after a short timeout, which saves the gateway from polling for the leader.
   */
  @Nullable Promise<Unit> findElectionWait() {
    if (findLeader() != null
        || host.getContext().runtime().getFollowedTerms().getTerm(replica.getGroupId()) != 0) {
      return null;
    }
    if (electionWait == null || electionWait.isDone()) {
      var wait = new Promise<Unit>();
      host.getContext().loop().schedule(MAX_ELECTION_WAIT_MILLIS, () -> wait.complete(Unit.VALUE));
      electionWait = wait;
    }
    return electionWait;
  }

  /** The waiting requests run in a later task, since they may propose. */
  private void endElectionWait() {
    Promise<Unit> wait = electionWait;
    electionWait = null;
    if (wait != null) {
      host.getContext().loop().execute(() -> wait.complete(Unit.VALUE));
    }
  }

  void handleTick() {
    if (handover != null && ++handoverAgeTicks > HANDOVER_RETENTION_TICKS) {
      handover = null;
    }
    if (leader != null) {
      leader.handleTick();
    }
  }

  Promise<PartitionResponse> getChecksum(long checksumId) {
    applyDeferredCommands();
    return checksum != null && checksum.id() == checksumId
        ? checksum.response()
        : Promise.of(new PartitionResponse.SnapshotUnavailable());
  }

  @Override
  public void apply(long index, byte[] command) {
    if (leader != null) {
      state.logCommand(command);
      leader.applyProposal(index);
      return;
    }
    deferredCommands.add(command);
    // The outcome of a large transaction is a small command that takes long to apply.
    mayHoldLargePrepare |= command.length > MAX_DEFERRED_COMMAND_BYTES;
    if (mayHoldLargePrepare || preparedBudget.hasLargeTransaction()) {
      applyDeferredCommands();
      mayHoldLargePrepare =
          mayHoldLargePrepare
              && state.getPrepared().stream()
                  .anyMatch(
                      prepare -> prepare.content().getDataBytes() > MAX_DEFERRED_COMMAND_BYTES);
      return;
    }
    if (deferredCommands.size() == 1) {
      host.getFollowerBacklog().addReplica(this);
    }
    backlogBytes += command.length;
    host.getFollowerBacklog().addCommandBytes(command.length);
  }

  /** Must precede every use of the state or the storage of a follower. */
  void applyDeferredCommands() {
    for (byte[] command : deferredCommands) {
      state.logCommand(command);
      PartitionFormat.decodeEffects(clusterVersion, command, this::applyEffect);
    }
    clearDeferredCommands();
  }

  private void clearDeferredCommands() {
    host.getFollowerBacklog().removeCommandBytes(backlogBytes);
    backlogBytes = 0;
    deferredCommands.clear();
  }

  private void applyEffect(Effect effect) {
    state.apply(effect);
    preparedBudget.recordEffect(state, effect);
    host.getEffectListener().accept(effect);
    handover = findUsableHandover(effect);
    handoverAgeTicks = 0;
    // While the log is replayed after a restart, storage may be ahead of the entry.
    if (effect
            instanceof Effect.ComputeChecksum(long checksumId, int formatVersion, long proposalId)
        && formatVersion >= ClusterVersion.OLDEST
        && checksumId > host.getStartTimestamp()) {
      checksum =
          ReplicaChecksum.start(
              checksumId, proposalId, replica, state.serializeForChecksum(formatVersion));
    }
  }

  /** A replayed handover does not describe storage, which may be ahead of it. */
  private Effect.@Nullable HandOverHistory findUsableHandover(Effect effect) {
    return effect instanceof Effect.HandOverHistory history
            && history.timestamp() > host.getStartTimestamp()
        ? history
        : null;
  }

  @Override
  public byte[] serializeState() {
    return getState().serialize(clusterVersion);
  }

  @Override
  public void onLeadershipGained() {
    leader = new PartitionLeader(host, replica, getState(), this::applyEffect, this::replaceLeader);
    leader.start(handover);
    servingStart = leader == null ? Promise.done() : leader.awaitInheritedBarriers();
    servingStart.onValue(
        _ -> {
          host.getReadContext().leaders().recordRosterChange();
          endElectionWait();
        });
  }

  /** Discards a leader whose handler has failed. The next one starts from the replicated state. */
  private void replaceLeader() {
    onLeadershipLost();
    host.getContext().loop().schedule(LEADER_RESTART_DELAY_MILLIS, replica::restartLeadership);
  }

  @Override
  public boolean admitTransfer() {
    return leader == null || leader.admitTransfer();
  }

  @Override
  public byte @Nullable [] createHandoverCommand() {
    return leader == null ? null : leader.createHandoverCommand();
  }

  @Override
  public void onLeadershipLost() {
    PartitionLeader previous = leader;
    leader = null;
    if (previous != null) {
      host.getReadContext().leaders().recordLeaderLoss();
      previous.close();
      preparedBudget.resetReplica(state);
    }
  }

  @Override
  public void onReadQuorumChanged() {
    host.getReadContext().leaders().recordRosterChange();
  }

  @Override
  public void onFollowedTermChanged(long term) {
    if (term != 0) {
      endElectionWait();
    }
  }

  @Override
  public void close() {
    clearDeferredCommands();
    onLeadershipLost();
    preparedBudget.removeReplica(state);
    state.getStaleEntries().releaseMemory();
    host.removeReplica(replica.getGroupId(), this);
  }
}
