package io.kindb.replication.raft;

import static io.kindb.replication.raft.ScriptedReplica.createCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 1 succeeds node 2, whose reads an echo of node 1 or 3 may have confirmed. */
class TimestampCeilingTest {
  private final ScriptedReplica replica = new ScriptedReplica(1, 2, 3);
  private final List<Runnable> ceilingActions = new ArrayList<>();

  @BeforeEach
  void holdCeilingActions() {
    replica.ceilingHandler = ceilingActions::add;
  }

  @Test
  void firstLeaderServesAtOnce() {
    Leader leader = replica.campaign(3);
    replica.acknowledge(replica.log.getLastIndex(), 3);

    assertThat(leader.isServing()).isTrue();
  }

  @Test
  void successorServesOnlyAboveTheCeiling() {
    replica.receiveEntries(2, 2, 2, createCommand(2));
    replica.group.handlePeerDown(2);
    Leader leader = replica.campaign(3);
    replica.acknowledge(replica.log.getLastIndex(), 2, 3);
    assertThat(leader.isServing()).isFalse();

    ceilingActions.forEach(Runnable::run);
    assertThat(leader.isServing()).isTrue();
  }

  /** The predecessor may have resumed its reads after a timeout. */
  @Test
  void targetOfATransferServesOnceItsPredecessorFollows() {
    Leader leader = winTransfer();
    replica.acknowledge(replica.log.getLastIndex(), 3);
    assertThat(leader.isServing()).isFalse();

    replica.acknowledge(replica.log.getLastIndex(), 2);
    assertThat(leader.isServing()).isTrue();
  }

  @Test
  void restartedPredecessorDoesNotEndTheWait() {
    Leader leader = winTransfer();

    replica.group.handlePeerDown(2);
    replica.group.handlePeerUp(2);
    replica.acknowledge(replica.log.getLastIndex(), 2, 3);

    assertThat(leader.isServing()).isFalse();
  }

  private Leader winTransfer() {
    replica.receiveEntries(2, 2, 2, createCommand(2));
    replica.group.handleMessage(2, new RaftMessage.TimeoutNow(2));
    replica.group.handleMessage(3, new RaftMessage.VoteGranted(replica.group.getTerm(), false));
    replica.syncDisk();
    return replica.group.getLeader();
  }
}
