package io.kindb.replication.raft;

import static io.kindb.replication.raft.ScriptedGroup.INITIAL_DISK;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.replication.raft.RaftMessage.Append;
import io.kindb.replication.raft.RaftMessage.AppendRejected;
import io.kindb.replication.raft.RaftMessage.RecoveryGranted;
import io.kindb.replication.raft.RaftMessage.RecoveryRequest;
import io.kindb.replication.raft.RaftMessage.RecoveryRound;
import io.kindb.replication.raft.ScriptedGroup.Delivery;
import io.kindb.replication.raft.ScriptedGroup.DiskImage;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * For each clause of the restart rule, an execution that loses a committed entry or blocks without
 * it. In each, some holder of every committed entry is never rolled back.
 */
final class RollbackTraceTest {
  private static final int A = 1;
  private static final int B = 2;
  private static final int C = 3;
  private static final int D = 4;

  private final ScriptedGroup group = new ScriptedGroup();

  @BeforeEach
  void electFirstLeader() {
    group.runCampaign(A, B, C);
    group.replicateCommand(A, B, C);
  }

  @Test
  void suspectDoesNotElectALogWithoutItsForgottenEntry() {
    forgetCommittedEntry();
    group.runCampaign(C, B);
    group.assertRecovery(C, B, A);
  }

  @Test
  void suspectIsNotElectedWithoutItsForgottenEntry() {
    forgetCommittedEntry();
    group.runCampaign(B, C);
    group.assertRecovery(B, C, A);
  }

  @Test
  void deposedLeaderCommitsNothingWithASuspect() {
    forgetLaterLeader();
    group.replicateCommand(A, B);
    group.assertRecovery(A, B, C);
  }

  @Test
  void suspectConfirmsNoReadOfADeposedLeader() {
    forgetLaterLeader();
    LeadershipConfirmer confirmer = group.getRaft(A).getLeader().getConfirmer();
    long round = confirmer.requestRound();

    group.replicateCommand(A, B);

    assertThat(confirmer.getConfirmedRound()).isLessThan(round);
    assertThat(group.getRaft(B).getLeaderNodeId()).isEqualTo(A);
    assertThat(group.getRaft(B).getFollowedTerm()).isZero();
  }

  @Test
  void rejoinOfAnEarlierBootEndsNoSuspicion() {
    group.rebootNode(B);
    group.replicateCommand(A, B, C);
    forgetLaterLeader();
    group.replicateCommand(A, B);
    group.assertRecovery(A, B, C);
  }

  @Test
  void suspicionLastsUntilTheLogMatches() {
    forgetCommittedEntry();
    group.rebootNode(A);
    group.lossFilter = delivery -> delivery.message() instanceof AppendRejected;
    group.runCampaign(A, B, C);
    assertThat(group.getRaft(A).getLeader()).isNotNull();

    group.runCampaign(B, C);
    group.assertRecovery(B, C, A);
  }

  @Test
  void recoveryNeedsTheVoteOfAHolderThatHasAlreadyReserved() {
    group.rebootNode(C);
    List<Delivery> grants = delayMessages(RollbackTraceTest::isReservation, C, A, B);
    group.runCampaign(A, B);
    group.replicateCommand(A, B);
    group.rollBackNode(B, INITIAL_DISK);

    group.deliverMessages(grants, B, C);
    group.assertRecovery(C, B, A);
  }

  @Test
  void recoveryNeedsAVoterWhoseRemovalIsUncommitted() {
    group
        .getRaft(A)
        .getLeader()
        .advanceReconfiguration(new MembershipTarget(1, List.of(A, B), List.of(), A));
    forgetLaterLeader();
    group.runCampaign(A, B);
    group.assertRecovery(A, B, C);
  }

  @Test
  void recoveryTermExceedsTheTermsOfForgottenElections() {
    assertForgottenLeaderLoses(C);
  }

  @Test
  void epochStartsOnlyAfterEveryVoterHasReservedIt() {
    group.rebootNode(C);
    delayMessages(
        delivery -> delivery.targetId() == C && !isRequest(delivery, RecoveryRound.POLL), A, B, C);
    assertForgottenLeaderLoses(C);
  }

  @Test
  void reservedEpochSurvivesARestart() {
    group.rebootNode(C);
    delayMessages(
        delivery -> delivery.targetId() == C && Terms.getEpoch(delivery.message().term()) > 0,
        A,
        B,
        C);
    assertThat(Terms.getEpoch(group.getRaft(A).getTerm())).isOne();
    group.rebootNode(C);
    assertForgottenLeaderLoses(C);
  }

  @Test
  void newVoterLearnsTheEpochThatItsLeaderHasReserved() {
    replaceVoterDuringReservation(RollbackTraceTest::isReservation);
    assertThat(Terms.getEpoch(group.getRaft(B).getTerm())).isPositive();
    assertForgottenLeaderLoses(D);
  }

  @Test
  void logWithOutdatedVotersReservesNoEpoch() {
    replaceVoterDuringReservation(
        delivery -> delivery.targetId() == A && isRequest(delivery, RecoveryRound.RESERVE));
    assertForgottenLeaderLoses(D);
  }

  @Test
  void learnerWithTheLongestLogRecoversTheGroup() {
    Leader leader = group.getRaft(A).getLeader();
    leader.advanceReconfiguration(new MembershipTarget(1, List.of(A, B), List.of(), A));
    group.deliverMessages(List.of(), A, B);
    leader.advanceReconfiguration(new MembershipTarget(2, List.of(A, B, C), List.of(), A));
    group.replicateCommand(A, C);
    group.rollBackNode(A, INITIAL_DISK);

    group.assertRecovery(A, B, C);
  }

  @Test
  void recoveryNeedsAThirdVoterThatOnlyTheRolledBackLeaderKnew() {
    Leader leader = group.getRaft(A).getLeader();
    leader.advanceReconfiguration(new MembershipTarget(1, List.of(A, B), List.of(), A));
    group.replicateCommand(A, B);
    var target = new MembershipTarget(2, List.of(A, B, D), List.of(), A);
    leader.advanceReconfiguration(target);
    group.replicateCommand(A, B, D);
    DiskImage disk = group.copyDisk(A);
    leader.advanceReconfiguration(target);
    group.replicateCommand(A, D);
    group.rollBackNode(A, disk);

    group.runCampaign(B, A);

    group.assertRecovery(D, A, B);
  }

  @Test
  void thirdVoterIsAddedWhileAnOldVoterIsSuspect() {
    Leader leader = group.getRaft(A).getLeader();
    leader.advanceReconfiguration(new MembershipTarget(1, List.of(A, B), List.of(), A));
    group.replicateCommand(A, B);
    var target = new MembershipTarget(2, List.of(A, B, D), List.of(), A);
    leader.advanceReconfiguration(target);
    group.replicateCommand(A, B, D);
    leader.advanceReconfiguration(target);
    group.rebootNode(B);

    group.assertRecovery(A, D, B);
  }

  private void forgetCommittedEntry() {
    DiskImage disk = group.copyDisk(B);
    group.replicateCommand(A, B);
    group.rollBackNode(B, disk);
  }

  /** B helps C to replace A and to commit, and then is rolled back. */
  private void forgetLaterLeader() {
    group.runCampaign(C, B);
    group.replicateCommand(C, B);
    group.rollBackNode(B, INITIAL_DISK);
  }

  /** Runs a recovery without ordinary votes, and returns the messages that {@code filter} stops. */
  private List<Delivery> delayMessages(Predicate<Delivery> filter, Integer... nodeIds) {
    group.lossFilter = filter.or(delivery -> delivery.message() instanceof RaftMessage.VoteRequest);
    group.runCampaign(nodeIds);
    group.lossFilter = _ -> false;
    return group.filteredMessages.stream().filter(filter).toList();
  }

  /** D replaces C while the messages of B's recovery that {@code filter} matches are in flight. */
  private void replaceVoterDuringReservation(Predicate<Delivery> filter) {
    group.rebootNode(C);
    List<Delivery> delayedMessages = delayMessages(filter, B, A, C);
    group.startReplica(C, group.copyDisk(C), StoreTrust.PROVEN);
    group.runCampaign(A, C);
    while (!group
        .getRaft(A)
        .getLeader()
        .advanceReconfiguration(new MembershipTarget(1, List.of(A, B, D), List.of(), A))) {
      group.replicateCommand(A, C, D);
    }
    group.interruptLinks(A);
    group.deliverMessages(delayedMessages, A, B);
  }

  /** A and B forget elections of A, the intact node commits, and A's original disk returns. */
  private void assertForgottenLeaderLoses(int intactNodeId) {
    group.lossFilter = delivery -> delivery.message() instanceof Append;
    group.runCampaign(A, B);
    group.runCampaign(A, B);
    assertThat(group.getRaft(A).getLeader()).isNotNull();
    DiskImage original = group.copyDisk(A);
    group.lossFilter = _ -> false;
    group.rollBackNode(A, INITIAL_DISK);
    group.rollBackNode(B, INITIAL_DISK);
    group.runCampaign(intactNodeId, A, B);
    group.replicateCommand(intactNodeId, B);

    group.rollBackNode(A, original);
    group.assertRecovery(A, intactNodeId);
  }

  private static boolean isRequest(Delivery delivery, RecoveryRound round) {
    return delivery.message() instanceof RecoveryRequest request && request.round() == round;
  }

  private static boolean isReservation(Delivery delivery) {
    return delivery.message() instanceof RecoveryGranted grant
        && grant.round() == RecoveryRound.RESERVE;
  }
}
