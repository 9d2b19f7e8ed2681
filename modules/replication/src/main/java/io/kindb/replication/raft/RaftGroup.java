package io.kindb.replication.raft;

import io.kindb.replication.Configuration;
import io.kindb.replication.GroupStatus;
import io.kindb.replication.raft.RaftMessage.Append;
import io.kindb.replication.raft.RaftMessage.AppendAccepted;
import io.kindb.replication.raft.RaftMessage.AppendDeclined;
import io.kindb.replication.raft.RaftMessage.AppendRejected;
import io.kindb.replication.raft.RaftMessage.AppendStored;
import io.kindb.replication.raft.RaftMessage.CommitNotice;
import io.kindb.replication.raft.RaftMessage.ConfirmRequest;
import io.kindb.replication.raft.RaftMessage.ConfirmResponse;
import io.kindb.replication.raft.RaftMessage.Diverged;
import io.kindb.replication.raft.RaftMessage.LeaderQuery;
import io.kindb.replication.raft.RaftMessage.MembershipQuery;
import io.kindb.replication.raft.RaftMessage.RecoveryGranted;
import io.kindb.replication.raft.RaftMessage.RecoveryRequest;
import io.kindb.replication.raft.RaftMessage.RemovalNotice;
import io.kindb.replication.raft.RaftMessage.ReplicaAbsent;
import io.kindb.replication.raft.RaftMessage.StaleTerm;
import io.kindb.replication.raft.RaftMessage.TimeoutNow;
import io.kindb.replication.raft.RaftMessage.VoteGranted;
import io.kindb.replication.raft.RaftMessage.VoteRequest;
import io.kindb.runtime.Network;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica's Raft protocol: the entry point for events, and the transitions between roles.
 *
 * <p>The replica has a {@link Leader}, or a {@link Follower} of a reachable leader, or neither, in
 * which case its {@link Election} and {@link RecoveryElection} run. It leaves a leader when it sees
 * a higher term, when the leader's node becomes unreachable, or when that node itself asks for a
 * leader or has no replica. A leader steps down when it sees a higher term or cannot reach a
 * majority that is not suspect.
 */
public final class RaftGroup {
  private final RaftState state;
  private final RaftLog log;
  private final DivergenceGuard divergenceGuard;
  private final Election election;
  private final RecoveryElection recovery;
  private @Nullable Leader leader;
  private @Nullable Follower follower;
  private @Nullable EntryId removalId;
  private @Nullable Configuration checkedConfiguration;

  /** The durable state of a replica, and whether that is known to be current. */
  public record InitialState(
      RaftLog log, long term, int votedForNodeId, long reservedEpoch, StoreTrust trust) {}

  public RaftGroup(int groupId, int localNodeId, RaftContext context, InitialState initial) {
    log = initial.log();
    state = new RaftState(groupId, localNodeId, context, initial);
    state.isSuspect = initial.trust() != StoreTrust.PROVEN;
    divergenceGuard = new DivergenceGuard(state);
    election = new Election(state);
    recovery = new RecoveryElection(state, initial.trust() == StoreTrust.RESTORED);
  }

  /** Campaigns at once. */
  public void startAsCandidate() {
    election.startPreVote();
  }

  /** Asks for the leader, and campaigns after an election timeout plus {@code extraTicks}. */
  public void startAsFollower(int extraTicks) {
    election.postpone(extraTicks);
    state.sendToPeers(log.listMembers(), new LeaderQuery(state.getTerm()));
  }

  /** Asks {@code nodeIds} to send a removal notice if this replica is no longer a member. */
  public void queryMembership(Collection<Integer> nodeIds) {
    state.sendToPeers(nodeIds, new MembershipQuery(state.getTerm()));
  }

  public void disableCampaigns() {
    state.isCampaignEnabled = false;
  }

  public long getTerm() {
    return state.getTerm();
  }

  /** Returns the current term if the replica follows its leader and may confirm it, or else 0. */
  public long getFollowedTerm() {
    return follower == null || state.isSuspect ? 0 : state.getTerm();
  }

  public int getVotedForNodeId() {
    return state.getVotedForNodeId();
  }

  /** Returns the leadership of the current term if this replica holds it. */
  public @Nullable Leader getLeader() {
    return leader;
  }

  public int getLeaderNodeId() {
    if (leader != null) {
      return leader.getExpectedLeaderNodeId();
    }
    return follower != null ? follower.getLeaderNodeId() : Network.NO_NODE;
  }

  public GroupStatus.Role getRole() {
    if (leader != null) {
      return GroupStatus.Role.LEADER;
    }
    if (election.isCampaigning()) {
      return GroupStatus.Role.CANDIDATE;
    }
    boolean isVoter = log.getLatestConfiguration().isVoter(state.localNodeId);
    return isVoter ? GroupStatus.Role.FOLLOWER : GroupStatus.Role.LEARNER;
  }

  public boolean isDiverged() {
    return state.isDiverged;
  }

  /** Returns whether the replica had no disk space for the last entries of its leader. */
  public boolean isCatchUpPaused() {
    return follower != null && follower.isCatchUpPaused();
  }

  public boolean isNeededForQuorum() {
    return follower != null ? follower.isNeededForQuorum() : state.isNeededForQuorum();
  }

  /** Returns whether the replica is a suspect voter that waits for no unreachable node. */
  public boolean isRejoining() {
    List<Integer> voters = log.getLatestConfiguration().voters();
    return state.isSuspect
        && voters.contains(state.localNodeId)
        && (follower != null || voters.stream().allMatch(state::isReachable));
  }

  /** Returns the nodes for which a recovery waits, unless {@link #declareLost} names them. */
  public List<Integer> listAwaitedNodeIds() {
    return isLeaderless() && !state.isDiverged ? recovery.listAwaitedNodeIds() : List.of();
  }

  /** Lets the current recovery, if there is one, finish without the stores of {@code nodeIds}. */
  public void declareLost(Collection<Integer> nodeIds) {
    if (isLeaderless()) {
      recovery.declareLost(nodeIds);
    }
  }

  /** Returns whether the log may lack entries that were lost when the store was restored. */
  public boolean isRestoreIncomplete() {
    return state.isSuspect;
  }

  /** Returns a committed entry as of which this replica is proven not to be a member, if any. */
  @SuppressWarnings("ReferenceEquality") // The log replaces a configuration when it changes.
  public @Nullable EntryId getRemovalId() {
    Configuration configuration = log.getCommittedConfiguration();
    if (configuration != checkedConfiguration
        && leader == null
        && !log.hasUncommittedConfiguration()) {
      checkedConfiguration = configuration;
      if (!configuration.isMember(state.localNodeId)) {
        removalId = log.getEntryId(log.getCommitIndex());
      }
    }
    return removalId;
  }

  public boolean needsTick() {
    if (state.isDiverged) {
      return false;
    }
    return leader != null ? leader.needsTick() : follower == null || follower.needsTick();
  }

  public void tick() {
    if (leader != null) {
      leader.tick();
      if (!leader.isServing() || log.hasUncommittedConfiguration()) {
        checkQuorum();
      }
    } else if (follower != null) {
      follower.tick();
    } else {
      election.tick();
      if (!election.isVoteUnsynced()) {
        recovery.tick();
      }
    }
  }

  /** The peer may have restarted and has missed messages, so a leader probes it from scratch. */
  public void handlePeerUp(int nodeId) {
    handleLinkChange(nodeId);
    MemberProgress peer = findPeer(nodeId);
    if (peer != null) {
      peer.forgetLog();
      peer.sendProbe();
    }
    election.repeatPreVote(nodeId);
    recovery.resetBackoff();
  }

  public void handlePeerDown(int nodeId) {
    handleLinkChange(nodeId);
    MemberProgress peer = findPeer(nodeId);
    if (peer != null) {
      peer.resetToProbing();
      checkQuorum();
    } else if (isFollowing(nodeId)) {
      follower = null;
      election.startPreVote();
    }
  }

  public void handleMessage(int sourceNodeId, RaftMessage message) {
    if (!divergenceGuard.admitMessage(sourceNodeId, message, leader != null)) {
      abandonLeader();
      return;
    }
    if (message.term() > state.getTerm()) {
      state.saveVote(message.term(), Network.NO_NODE);
      abandonLeader();
    }
    if (message.term() == state.getTerm()) {
      handleCurrentMessage(sourceNodeId, message);
    } else {
      handleInAnyTerm(sourceNodeId, message);
    }
  }

  /** Compares the committed entries with the history of an offered snapshot. */
  public void checkSnapshotHistory(List<EntryId> termStarts, EntryId compactedId) {
    if (!divergenceGuard.admitSnapshot(termStarts, compactedId)) {
      abandonLeader();
    }
  }

  /** Returns the terms up to {@code index} that an image or a snapshot carries. */
  public List<EntryId> listTermStarts(long index) {
    return log.listTermStarts(index);
  }

  /** Ends the replica's part in the group. No event may follow. */
  public void close() {
    abandonLeader();
  }

  /** The peer's next process may have an old disk, and so an earlier clock. */
  private void handleLinkChange(int nodeId) {
    if (state.getPredecessorNodeId() == nodeId) {
      state.setPredecessorNodeId(Network.NO_NODE);
    }
    if (leader != null) {
      leader.handleLinkChange();
    }
  }

  private void handleCurrentMessage(int source, RaftMessage message) {
    switch (message) {
      case Append append -> followLeader(source).handleAppend(append);
      case AppendAccepted accepted -> {
        if (leader != null) {
          leader.handleAccepted(source, accepted.matchIndex());
        }
      }
      case CommitNotice notice ->
          followLeader(source).advanceCommitIndex(notice.commitIndex(), notice.replicatedIndex());
      case ConfirmRequest _ when state.isSuspect -> {}
      case ConfirmRequest request ->
          state.context.send(source, new ConfirmResponse(request.term(), request.round()));
      case ReplicaAbsent _ when isFollowing(source) -> abandonLeader();
      case ConfirmResponse _, AppendStored _, AppendRejected _, AppendDeclined _, ReplicaAbsent _ ->
          handleResponse(source, message);
      case VoteRequest _ when state.isSuspect -> handleLeaderlessPeer(source);
      case VoteRequest request -> handleVoteRequest(source, request);
      case VoteGranted granted -> {
        if (election.handleGrant(source, granted.isPreVote())) {
          becomeLeader(/* recoveryEntry= */ null);
        }
      }
      case TimeoutNow _ -> {
        if (leader == null && election.startVote()) {
          follower = null;
          state.setPredecessorNodeId(source);
        }
      }
      case LeaderQuery _ -> {
        handleLeaderlessPeer(source);
        election.repeatPreVote(source);
      }
      case MembershipQuery _,
          RemovalNotice _,
          StaleTerm _,
          Diverged _,
          RecoveryRequest _,
          RecoveryGranted _ ->
          handleInAnyTerm(source, message);
    }
  }

  private void handleResponse(int source, RaftMessage response) {
    MemberProgress peer = findPeer(source);
    if (leader == null || peer == null) {
      return;
    }
    if (response instanceof ConfirmResponse confirmation) {
      leader.getConfirmer().handleResponse(peer, confirmation.round());
    } else if (response instanceof AppendStored stored) {
      leader.handleStored(peer, stored);
      checkQuorum();
    } else if (response instanceof AppendRejected rejected) {
      peer.handleRejected(rejected.previousIndex(), rejected.hint());
    } else if (response instanceof AppendDeclined) {
      peer.handleDeclined();
    } else {
      peer.handleAbsent();
    }
  }

  /** Handles what is valid whatever its term, and tells the sender of a stale request so. */
  private void handleInAnyTerm(int source, RaftMessage message) {
    switch (message) {
      case MembershipQuery _ -> informPeer(source);
      case RemovalNotice notice -> handleRemovalNotice(notice.committedId());
      case RecoveryRequest request -> {
        if (confirmNoLeader(source)) {
          recovery.handleRequest(source, request);
        }
      }
      case RecoveryGranted grant when isLeaderless() -> {
        Rejoin firstEntry = recovery.handleGrant(source, grant);
        if (firstEntry != null) {
          becomeLeader(firstEntry);
          state.endSuspicion();
        }
      }
      case Append _, ConfirmRequest _, TimeoutNow _, VoteRequest _, LeaderQuery _ -> {
        if (message.term() < state.getTerm()) {
          state.context.send(source, new StaleTerm(state.getTerm()));
          informPeer(source);
        }
      }
      case AppendAccepted _,
          AppendStored _,
          RecoveryGranted _,
          AppendRejected _,
          AppendDeclined _,
          CommitNotice _,
          ConfirmResponse _,
          VoteGranted _,
          StaleTerm _,
          Diverged _,
          ReplicaAbsent _ -> {}
    }
  }

  private void handleVoteRequest(int source, VoteRequest request) {
    if (!request.isPreVote()) {
      election.handleVoteRequest(source, request.lastEntryId());
    } else if (confirmNoLeader(source)) {
      election.handlePreVoteRequest(source, request.lastEntryId());
    }
  }

  /** Returns whether this replica knows no leader, now that {@code candidateNodeId} knows none. */
  private boolean confirmNoLeader(int candidateNodeId) {
    handleLeaderlessPeer(candidateNodeId);
    if (follower != null) {
      // The leader's replica may have been removed while its node stayed up.
      state.context.send(follower.getLeaderNodeId(), new LeaderQuery(state.getTerm()));
    }
    return isLeaderless();
  }

  private void handleLeaderlessPeer(int nodeId) {
    if (isFollowing(nodeId)) {
      abandonLeader();
    }
    informPeer(nodeId);
  }

  private void informPeer(int nodeId) {
    MemberProgress peer = findPeer(nodeId);
    if (peer != null) {
      peer.sendProbe();
    } else if (!log.listMembers().contains(nodeId)) {
      state.sendRemovalNotice(nodeId);
    }
  }

  /**
   * A notice is void if this log has a configuration that may be committed after it: the replica
   * may have been added again, and its acknowledgements since then may have been counted.
   */
  private void handleRemovalNotice(EntryId committedId) {
    long configurationIndex = log.getLatestConfiguration().index();
    boolean isSuperseded =
        log.hasUncommittedConfiguration()
            ? log.getEntryId(configurationIndex).compareTo(committedId) > 0
            : configurationIndex > committedId.index();
    if (!isSuperseded) {
      removalId = committedId;
    }
  }

  private Follower followLeader(int nodeId) {
    if (follower == null) {
      election.finish();
      recovery.finish();
      follower = new Follower(state, nodeId);
    }
    return follower;
  }

  private void becomeLeader(@Nullable Rejoin recoveryEntry) {
    election.finish();
    recovery.finish();
    leader = new Leader(state, recoveryEntry);
    leader.flush();
  }

  private void checkQuorum() {
    if (leader != null && !leader.hasAvailableQuorum()) {
      abandonLeader();
    }
  }

  private void abandonLeader() {
    if (leader != null) {
      leader.close();
    }
    leader = null;
    follower = null;
    election.postpone(0);
  }

  private boolean isLeaderless() {
    return leader == null && follower == null;
  }

  private boolean isFollowing(int nodeId) {
    return follower != null && follower.getLeaderNodeId() == nodeId;
  }

  private @Nullable MemberProgress findPeer(int nodeId) {
    return leader == null ? null : leader.findPeer(nodeId);
  }
}
