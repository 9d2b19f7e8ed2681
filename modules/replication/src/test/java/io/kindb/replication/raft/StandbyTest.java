package io.kindb.replication.raft;

import static io.kindb.replication.raft.ScriptedReplica.createCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Which followers get deferrable appends. The lower a node's id, the lower its cost. */
final class StandbyTest {
  private final ScriptedReplica replica = new ScriptedReplica(1, 2, 3);

  @Test
  void everyFollowerIsUrgentWhereFramesAreCheap() {
    Leader leader = startLeader(replica, 2, 3);
    replica.areFramesCostly = false;
    propose(leader);
    assertThat(listDeferrals(replica, 3)).containsExactly(false);
    assertThat(leader.hasDeferredEntries()).isFalse();
  }

  @Test
  void onlyAMajorityIsUrgent() {
    var fiveVoters = new ScriptedReplica(1, 2, 3, 4, 5);
    Leader leader = startLeader(fiveVoters, 2, 3, 4, 5);
    for (int nodeId = 2; nodeId <= 5; nodeId++) {
      propose(leader);
      assertThat(listDeferrals(fiveVoters, nodeId)).containsExactly(nodeId > 3);
    }
  }

  @Test
  void firstEntryOfATermIsUrgent() {
    replica.areFramesCostly = true;
    replica.campaign(2);
    assertThat(listDeferrals(replica, 3)).containsExactly(false);
  }

  @Test
  void standbyReplacesAFollowerThatIsBehind() {
    Leader leader = startLeader(replica, 2, 3);
    replica.group.handlePeerUp(2);
    propose(leader);
    assertThat(listDeferrals(replica, 3)).containsExactly(false);
  }

  @Test
  void overdueEntryIsExpeditedOnce() {
    Leader leader = startLeader(replica, 2, 3);
    propose(leader);
    leader.checkOverdueEntries();
    assertThat(listDeferrals(replica, 3)).containsExactly(true);

    leader.checkOverdueEntries();
    leader.checkOverdueEntries();
    assertThat(listDeferrals(replica, 3)).containsExactly(false);
    assertThat(replica.slowNodeIds).containsOnly(2);
  }

  @Test
  void committedEntryIsNotExpedited() {
    Leader leader = startLeader(replica, 2, 3);
    propose(leader);
    leader.checkOverdueEntries();
    replica.acknowledge(replica.log.getLastIndex(), 2);
    leader.checkOverdueEntries();
    assertThat(listDeferrals(replica, 3)).containsExactly(true);
    assertThat(replica.slowNodeIds).isEmpty();
  }

  @Test
  void transferExpeditesTheEntriesOfItsTarget() {
    Leader leader = startLeader(replica, 2, 3);
    propose(leader);
    assertThat(leader.transferLeadership(3)).isTrue();
    assertThat(listDeferrals(replica, 3)).containsExactly(true, false);
  }

  @Test
  void acknowledgementIsDeferrableIfItsAppendWas() {
    replica.group.handleMessage(
        2, new RaftMessage.Append(1, 1, 1, List.of(createCommand(1)), 1, 0, true, 0));
    replica.receiveEntries(2, 1, 1, createCommand(1));
    replica.syncDisk();
    assertThat(replica.takeMessages(2))
        .extracting(RaftMessage::isDeferrable)
        .containsExactly(true, false);
  }

  private static Leader startLeader(ScriptedReplica candidate, int... followerIds) {
    candidate.areFramesCostly = true;
    Leader leader = candidate.campaign(followerIds);
    candidate.acknowledge(candidate.log.getLastIndex(), followerIds);
    candidate.takeMessages(followerIds[0]);
    return leader;
  }

  private void propose(Leader leader) {
    leader.propose(new byte[1]);
    leader.flush();
    replica.syncDisk();
  }

  private static List<Boolean> listDeferrals(ScriptedReplica sender, int nodeId) {
    return sender.takeMessages(nodeId).stream()
        .filter(RaftMessage.Append.class::isInstance)
        .map(RaftMessage::isDeferrable)
        .toList();
  }
}
