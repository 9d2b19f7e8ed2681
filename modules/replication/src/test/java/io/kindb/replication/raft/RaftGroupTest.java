package io.kindb.replication.raft;

import static io.kindb.replication.raft.ScriptedReplica.createCommand;
import static io.kindb.replication.raft.ScriptedReplica.createConfiguration;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.replication.Replica;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Scripted interleavings for the rules that Raft implementations are known to get wrong. */
final class RaftGroupTest {
  @Test
  void replicaWhoseRemovalIsUncommittedDoesNotCountItsOwnVote() {
    var replica = new ScriptedReplica(1, 2, 3, 4);
    replica.receiveEntries(2, 1, 1, createConfiguration(1, 2, 2, 3, 4));
    replica.group.handlePeerDown(2);
    assertThat(replica.campaign(3)).isNull();
    assertThat(replica.campaign(3, 4)).isNotNull();
  }

  @Test
  void fourVotersNeedThreeAcknowledgements() {
    var replica = new ScriptedReplica(1, 2, 3, 4);
    replica.campaign(2, 3);
    replica.acknowledge(2, 2);
    assertThat(replica.log.getCommitIndex()).isEqualTo(1);
    replica.acknowledge(2, 3);
    assertThat(replica.log.getCommitIndex()).isEqualTo(2);
  }

  @Test
  void longUncommittedLogDoesNotStallANewLeader() {
    var replica = new ScriptedReplica(1, 2, 3);
    for (int i = 0; i < 10_000; i++) {
      replica.receiveEntries(2, 1, 1, createCommand(1));
    }
    replica.group.handlePeerDown(2);
    Leader leader = replica.campaign(3);
    replica.acknowledge(10_002, 3);
    assertThat(leader.isServing()).isTrue();
  }

  @Test
  void preCandidateWithTheLongestLogAdoptsAHigherTermAndWins() {
    var voter = new ScriptedReplica(1, 2, 3);
    voter.group.handleMessage(3, new RaftMessage.StaleTerm(9L << Replica.RANDOM_TERM_BITS));
    voter.group.handleMessage(2, new RaftMessage.VoteRequest(1, true, new EntryId(1, 5)));
    RaftMessage refusal = voter.takeMessages(2).getFirst();

    var candidate = new ScriptedReplica(1, 2, 3);
    candidate.group.startAsCandidate();
    candidate.group.handleMessage(2, refusal);
    assertThat(candidate.campaign(2)).isNotNull();
    assertThat(candidate.group.getTerm() >>> Replica.RANDOM_TERM_BITS).isEqualTo(10);
  }

  @Test
  void entryOfAnEarlierTermCommitsOnlyWithOneOfTheCurrentTerm() {
    var replica = new ScriptedReplica(1, 2, 3);
    replica.receiveEntries(2, 1, 1, createCommand(1));
    replica.group.handlePeerDown(2);
    Leader leader = replica.campaign(3);
    replica.acknowledge(2, 2, 3);
    assertThat(replica.log.getCommitIndex()).isEqualTo(1);

    leader.advanceReconfiguration(new MembershipTarget(0, List.of(1, 2), List.of(), 1));
    assertThat(replica.log.hasUncommittedConfiguration()).isFalse();
  }

  @Test
  void leaderSendsBeforeItsOwnSyncAndCountsItselfOnlyAfterIt() {
    var replica = new ScriptedReplica(1, 2, 3);
    Leader leader = replica.campaign(2);
    replica.takeMessages(2);
    long index = leader.propose(new byte[1]);
    leader.flush();
    assertThat(replica.takeMessages(2)).singleElement().isInstanceOf(RaftMessage.Append.class);
    replica.acknowledge(index, 2);
    assertThat(replica.log.getCommitIndex()).isLessThan(index);
    replica.syncDisk();
    assertThat(replica.log.getCommitIndex()).isEqualTo(index);
  }

  @Test
  void votesAndAcknowledgementsWaitForTheDisk() {
    var replica = new ScriptedReplica(1, 2, 3);
    replica.group.handleMessage(2, new RaftMessage.VoteRequest(2, false, new EntryId(1, 1)));
    replica.receiveEntries(2, 2, 1, createCommand(2));
    assertThat(replica.takeMessages(2)).isEmpty();
    replica.syncDisk();
    assertThat(replica.takeMessages(2))
        .containsExactly(
            new RaftMessage.VoteGranted(2, false), new RaftMessage.AppendAccepted(2, 2));
  }

  @Test
  void candidateWinsHoweverLongTheSyncsTake() {
    var replica = new ScriptedReplica(1, 2, 3);
    replica.group.startAsCandidate();
    replica.group.handleMessage(2, new RaftMessage.VoteGranted(1, true));
    replica.takeMessages(2);

    IntStream.range(0, 1_000).forEach(_ -> replica.group.tick());
    assertThat(replica.takeMessages(2)).isEmpty();
    replica.syncDisk();
    IntStream.range(0, 1_000).forEach(_ -> replica.group.tick());
    replica.group.handleMessage(2, new RaftMessage.VoteGranted(2, false));

    assertThat(replica.group.getLeader()).isNotNull();
  }

  @Test
  void voterStartsAndSupportsNoCampaignUntilItsVoteIsSynced() {
    var replica = new ScriptedReplica(1, 2, 3);
    var preVote = new RaftMessage.VoteRequest(2, true, new EntryId(1, 1));
    replica.group.handleMessage(2, new RaftMessage.VoteRequest(2, false, new EntryId(1, 1)));

    IntStream.range(0, 1_000).forEach(_ -> replica.group.tick());
    replica.group.handleMessage(2, preVote);
    replica.syncDisk();
    replica.group.handleMessage(2, preVote);

    assertThat(replica.takeMessages(2))
        .containsExactly(
            new RaftMessage.VoteGranted(2, false), new RaftMessage.VoteGranted(2, true));
  }

  @Test
  void rejectionSkipsAWholeTermOfConflictingEntries() {
    var replica = new ScriptedReplica(1, 2, 3);
    replica.receiveEntries(2, 2, 1, createCommand(2));
    replica.receiveEntries(2, 4, 1, createCommand(4), createCommand(4), createCommand(4));
    replica.group.handleMessage(3, new RaftMessage.Append(5, 5, 3, List.of(), 1, 0, false, 0));
    replica.syncDisk();
    assertThat(replica.takeMessages(3))
        .containsExactly(new RaftMessage.AppendRejected(5, 5, new EntryId(2, 2)));
  }

  @Test
  void truncationRestoresTheEarlierConfiguration() {
    var replica = new ScriptedReplica(1, 2, 3);
    replica.receiveEntries(2, 2, 1, createConfiguration(2, 2, 1, 2));
    replica.group.handleMessage(
        3, new RaftMessage.Append(3, 1, 1, List.of(createCommand(3)), 1, 0, false, 0));
    assertThat(replica.log.getLatestConfiguration().voters()).containsExactly(1, 2, 3);
  }

  @Test
  void delayedRemovalNoticeSparesAReplicaThatWasAddedAgain() {
    var replica = new ScriptedReplica(1, 2, 3);
    replica.receiveEntries(
        2, 2, 1, createConfiguration(2, 2, 2, 3), createConfiguration(2, 3, 1, 2, 3));
    replica.group.handleMessage(3, new RaftMessage.RemovalNotice(2, new EntryId(2, 2)));
    assertThat(replica.group.getRemovalId()).isNull();

    // Entry 3 of term 2 can never commit once an entry 3 of term 3 has.
    replica.group.handleMessage(3, new RaftMessage.RemovalNotice(3, new EntryId(3, 3)));
    assertThat(replica.group.getRemovalId()).isEqualTo(new EntryId(3, 3));
  }

  @Test
  void followerLeavesALeaderWhoseReplicaWasRemoved() {
    var replica = new ScriptedReplica(1, 2, 3);
    replica.receiveEntries(4, 2, 1);
    assertThat(replica.group.needsTick()).isTrue();
    replica.group.handleMessage(2, new RaftMessage.VoteRequest(2, true, new EntryId(1, 1)));
    assertThat(replica.takeMessages(4)).containsExactly(new RaftMessage.LeaderQuery(2));
    replica.group.handleMessage(4, new RaftMessage.ReplicaAbsent(2));
    assertThat(replica.group.getLeaderNodeId()).isZero();
  }

  @Test
  void followerAsksForALostCommitIndexAndThenNeedsNoTicks() {
    var replica = new ScriptedReplica(1, 2, 3);
    replica.receiveEntries(2, 2, 1, createCommand(2));
    for (int i = 0; i < 6; i++) {
      replica.group.tick();
    }
    assertThat(replica.takeMessages(2)).containsExactly(new RaftMessage.LeaderQuery(2));
    replica.receiveEntries(2, 2, 2);
    assertThat(replica.group.needsTick()).isFalse();
  }

  @Test
  void suspectThatAnswersDuringATransferIsNoTargetOfTheNext() {
    var replica = new ScriptedReplica(1, 2, 3);
    Leader leader = replica.campaign(2);
    replica.acknowledge(2, 2, 3);
    assertThat(leader.transferLeadership(2)).isTrue();

    replica.group.handlePeerUp(2);
    while (!leader.isServing()) {
      replica.group.handleMessage(2, new RaftMessage.AppendStored(2, 2, 7, false));
      replica.group.tick();
    }

    assertThat(leader.transferLeadership(2)).isFalse();
  }

  @Test
  void confirmationAsksOnePeerAndIgnoresAnswersToEarlierRounds() {
    var replica = new ScriptedReplica(1, 2, 3);
    Leader leader = replica.campaign(2);
    LeadershipConfirmer confirmer = leader.getConfirmer();
    replica.takeMessages(3);
    long firstRound = confirmer.requestRound();
    leader.flush();
    long secondRound = confirmer.requestRound();
    leader.flush();
    assertThat(replica.takeMessages(3)).isEmpty();

    replica.group.handleMessage(2, new RaftMessage.ConfirmResponse(2, firstRound));
    assertThat(confirmer.getConfirmedRound()).isLessThan(secondRound);
    confirmer.checkOverdue();
    confirmer.checkOverdue();
    assertThat(replica.takeMessages(3))
        .containsExactly(new RaftMessage.ConfirmRequest(2, secondRound));
  }
}
