package io.kindb.replication.raft;

import io.kindb.replication.ReadQuorum;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a leader's term was current at some moment after a read began (ReadIndex).
 *
 * <p>All reads of one turn share a round. A round first goes only to as many peers as a majority
 * needs, and to the other voters when it is overdue. A response to a round confirms earlier ones
 * too.
 */
public final class LeadershipConfirmer {
  /** An overdue round is repeated once in this many checks. */
  private static final int REPEAT_INTERVAL_CHECKS = 10;

  private final RaftState state;
  private final Members members;
  private long sentRound;
  private long confirmedRound;
  private long checkedRound;
  private int overdueCheckCount;
  private boolean isRoundRequested;

  LeadershipConfirmer(RaftState state, Members members) {
    this.state = state;
    this.members = members;
  }

  /** Returns the number of a round that begins with the next {@link Leader#flush}. */
  public long requestRound() {
    isRoundRequested = true;
    return sentRound + 1;
  }

  /** Returns whether an acknowledgement from {@code nodeId} alone confirms a round. */
  public boolean formsMajorityWith(int nodeId) {
    MemberProgress peer = members.findPeer(nodeId);
    return peer != null && peer.isVoter && members.getRequiredPeerCount() <= 1;
  }

  /** Returns null if the reachable voters are no majority. */
  public @Nullable ReadQuorum findReadQuorum() {
    ReadQuorum quorum = members.getReadQuorum();
    return quorum.nodeIds().length < quorum.requiredCount() ? null : quorum;
  }

  public long getConfirmedRound() {
    return confirmedRound;
  }

  /** Sends to all voters if a round that was sent before the previous check is unconfirmed. */
  public void checkOverdue() {
    if (confirmedRound >= checkedRound) {
      overdueCheckCount = 0;
    } else if (overdueCheckCount++ % REPEAT_INTERVAL_CHECKS == 0) {
      for (MemberProgress peer : members.getPeers()) {
        if (peer.isVoter) {
          repeatRequest(peer);
        }
      }
    }
    checkedRound = sentRound;
  }

  void flush() {
    if (!isRoundRequested) {
      return;
    }
    isRoundRequested = false;
    members.local.confirmedRound = ++sentRound;
    int requiredPeerCount = members.getRequiredPeerCount();
    for (int i = 0; i < requiredPeerCount; i++) {
      MemberProgress peer =
          members.findCheapestPeer(
              member -> member.isVoter && !member.isSuspect() && member.requestedRound < sentRound);
      if (peer != null) {
        sendRequest(peer);
      }
    }
    if (requiredPeerCount == 0) {
      confirmedRound = sentRound;
    }
  }

  void handleResponse(MemberProgress peer, long round) {
    peer.confirmedRound = Math.max(peer.confirmedRound, round);
    confirmedRound =
        Math.max(confirmedRound, members.computeQuorumValue(member -> member.confirmedRound));
  }

  private void repeatRequest(MemberProgress peer) {
    if (peer.requestedRound > confirmedRound && peer.requestedRound > peer.confirmedRound) {
      state.context.reportSlowPeer(peer.nodeId);
    }
    sendRequest(peer);
  }

  private void sendRequest(MemberProgress peer) {
    peer.requestedRound = sentRound;
    state.context.send(peer.nodeId, new RaftMessage.ConfirmRequest(state.getTerm(), sentRound));
  }
}
