package io.kindb.replication.raft;

import static io.kindb.replication.raft.ScriptedReplica.createCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.replication.raft.RaftMessage.Append;
import io.kindb.replication.raft.RaftMessage.AppendAccepted;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that disagree about a committed entry, as they can after an undetected rollback. */
final class DivergenceTest {
  private final ScriptedReplica replica = new ScriptedReplica(1, 2, 3);

  @ParameterizedTest
  @ValueSource(longs = {1, 4})
  void followerRefusesALeaderThatContradictsACommittedEntry(long compactedIndex) {
    commitEntriesOfTerm2();
    replica.log.compactThrough(compactedIndex);

    replica.group.handleMessage(3, new Append(3, 2, 2, List.of(createCommand(3)), 1, 0, false, 0));
    replica.syncDisk();

    assertThat(replica.takeMessages(3)).containsExactly(new RaftMessage.Diverged(2));
    assertThat(replica.group.getFollowedTerm()).isZero();
    assertThat(replica.campaign(2, 3)).isNull();
    assertThat(replica.log.getLastEntryId()).isEqualTo(new EntryId(2, 4));
  }

  @Test
  void followerDoesNotAcknowledgeCommittedEntriesThatTheLeaderHasNotNamed() {
    commitEntriesOfTerm2();

    replica.group.handleMessage(3, new Append(3, 2, 2, List.of(), 1, 0, false, 0));
    replica.syncDisk();

    assertThat(replica.takeMessages(3)).containsExactly(new AppendAccepted(3, 2));
  }

  @Test
  void leaderStepsDownAtAnAcknowledgementBeyondItsLog() {
    replica.campaign(2);

    replica.acknowledge(26, 3);

    assertThat(replica.group.getLeader()).isNull();
    assertThat(replica.takeMessages(2)).endsWith(new RaftMessage.Diverged(2));
  }

  @Test
  void leaderStepsDownAtAnotherLeaderOfItsTerm() {
    replica.campaign(2);

    replica.receiveEntries(3, 2, 1);

    assertThat(replica.group.getLeader()).isNull();
    assertThat(replica.takeMessages(3)).endsWith(new RaftMessage.Diverged(2));
  }

  @Test
  void notifiedReplicaNeitherLeadsNorVotes() {
    replica.campaign(2);
    replica.group.handleMessage(3, new RaftMessage.Diverged(2));
    replica.takeMessages(2);

    replica.group.handleMessage(2, new RaftMessage.VoteRequest(3, false, new EntryId(2, 9)));
    replica.syncDisk();

    assertThat(replica.takeMessages(2)).containsExactly(new RaftMessage.Diverged(2));
    assertThat(replica.campaign(2)).isNull();
  }

  @Test
  void twoStartsFromOneStoreLeadDifferentTerms() {
    var copy = new ScriptedReplica(List.of(1, 2, 3), 2, 1);
    var original = new ScriptedReplica(List.of(1, 2, 3), 2, 2);

    assertThat(copy.campaign(2)).isNotNull();
    assertThat(original.campaign(3)).isNotNull();

    assertThat(original.log.getLastEntryId()).isNotEqualTo(copy.log.getLastEntryId());
  }

  @Test
  void twoFailoversFromOneTermLeadDifferentTerms() {
    var first = new ScriptedReplica(List.of(1, 2, 3), 2, 1);
    var second = new ScriptedReplica(List.of(1, 2, 3), 2, 2);

    for (ScriptedReplica candidate : List.of(first, second)) {
      candidate.receiveEntries(2, 2, 2, createCommand(2));
      candidate.group.handlePeerDown(2);
      assertThat(candidate.campaign(3)).isNotNull();
    }

    assertThat(first.log.getLastEntryId()).isNotEqualTo(second.log.getLastEntryId());
  }

  @Test
  void followerRefusesAnotherHistoryOfTheSameTerm() {
    commitEntriesOfTerm2();

    var otherEntry = new LogEntry(2, LogEntry.Kind.COMMAND, new byte[] {1});
    replica.group.handleMessage(3, new Append(2, 3, 2, List.of(otherEntry), 4, 0, false, 0));
    replica.syncDisk();

    assertThat(replica.takeMessages(3)).containsExactly(new RaftMessage.Diverged(2));
  }

  private void commitEntriesOfTerm2() {
    replica.receiveEntries(2, 2, 4, createCommand(2), createCommand(2), createCommand(2));
  }
}
