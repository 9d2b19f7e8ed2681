package io.kindb.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.ClusterVersion;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The Raft cores of one group, with the initial voters 1, 2 and 3 and the spare node 4. Each step
 * connects some nodes and loses all other messages. After each message, no replica may contradict a
 * committed entry.
 */
final class ScriptedGroup {
  record Delivery(int sourceId, int targetId, RaftMessage message) {}

  record DiskImage(
      long term,
      int votedForNodeId,
      long reservedEpoch,
      long commitIndex,
      List<LogEntry> entries) {}

  static final DiskImage INITIAL_DISK = new DiskImage(1, 0, 0, 1, List.of());

  private static final List<Integer> NODE_IDS = List.of(1, 2, 3, 4);
  private static final long FIRST_INDEX = 2;

  /** Exceeds every election timeout. */
  private static final int STEP_TICK_COUNT = 60;

  /** The messages that are lost although their nodes are connected. */
  Predicate<Delivery> lossFilter = _ -> false;

  /** The messages that {@link #lossFilter} has matched. */
  final List<Delivery> filteredMessages = new ArrayList<>();

  private final SortedMap<Integer, ScriptedReplica> replicas = new TreeMap<>();
  private final SortedMap<Long, LogEntry> committedEntries = new TreeMap<>();
  private long bootCount;

  ScriptedGroup() {
    NODE_IDS.forEach(nodeId -> startReplica(nodeId, INITIAL_DISK, StoreTrust.PROVEN));
  }

  RaftGroup getRaft(int nodeId) {
    return replicas.get(nodeId).group;
  }

  DiskImage copyDisk(int nodeId) {
    ScriptedReplica replica = replicas.get(nodeId);
    return new DiskImage(
        replica.group.getTerm(),
        replica.group.getVotedForNodeId(),
        replica.getPersistedEpoch(),
        replica.log.getCommitIndex(),
        replica.log.getCachedEntries(FIRST_INDEX, Long.MAX_VALUE));
  }

  void rollBackNode(int nodeId, DiskImage disk) {
    startReplica(nodeId, disk, StoreTrust.UNPROVEN);
  }

  void rebootNode(int nodeId) {
    rollBackNode(nodeId, copyDisk(nodeId));
  }

  void startReplica(int nodeId, DiskImage disk, StoreTrust trust) {
    RaftLog log = ScriptedReplica.createLog(List.of(1, 2, 3));
    disk.entries.forEach(entry -> log.putEntry(log.getLastIndex() + 1, entry, 0));
    log.advanceCommitIndex(disk.commitIndex);
    var initial =
        new RaftGroup.InitialState(log, disk.term, disk.votedForNodeId, disk.reservedEpoch, trust);
    replicas.put(nodeId, new ScriptedReplica(nodeId, ++bootCount, ClusterVersion.LATEST, initial));
    replicas.values().forEach(replica -> replica.group.handlePeerUp(nodeId));
  }

  /** Makes {@code nodeIds} leave their leader, and lets the first one campaign until it leads. */
  void runCampaign(Integer... nodeIds) {
    List.of(nodeIds).forEach(this::interruptLinks);
    RaftGroup candidate = getRaft(nodeIds[0]);
    for (int count = 0; count < STEP_TICK_COUNT && candidate.getLeader() == null; count++) {
      candidate.tick();
      deliverMessages(List.of(), nodeIds);
    }
  }

  void interruptLinks(int nodeId) {
    ScriptedReplica replica = replicas.get(nodeId);
    replica.arePeersReachable = false;
    NODE_IDS.forEach(replica.group::handlePeerDown);
    // After its first attempt, a pre-candidate no longer insists on its priority.
    IntStream.range(0, STEP_TICK_COUNT).forEach(_ -> replica.group.tick());
    replica.arePeersReachable = true;
    replica.takeAllMessages();
  }

  /** The first of {@code nodeIds}, a leader, proposes a command and replicates to the others. */
  void replicateCommand(Integer... nodeIds) {
    Leader leader = getRaft(nodeIds[0]).getLeader();
    leader.propose(new byte[1]);
    leader.flush();
    for (int count = 0;
        count < STEP_TICK_COUNT && getRaft(nodeIds[0]).getLeader() != null;
        count++) {
      getRaft(nodeIds[0]).tick();
      deliverMessages(List.of(), nodeIds);
    }
  }

  /** Connects all nodes, lets them campaign in the given order, and expects a new commit. */
  void assertRecovery(Integer... candidateIds) {
    lossFilter = _ -> false;
    int previousCount = committedEntries.size();
    for (int nodeId : candidateIds) {
      runCampaign(nodeId, 1, 2, 3, 4);
      if (getRaft(nodeId).getLeader() != null) {
        replicateCommand(nodeId, 1, 2, 3, 4);
      }
    }
    assertThat(committedEntries).hasSizeGreaterThan(previousCount);
  }

  /** Delivers {@code delayedMessages}, and all further messages between {@code nodeIds}. */
  void deliverMessages(List<Delivery> delayedMessages, Integer... nodeIds) {
    var queue = new ArrayDeque<>(delayedMessages);
    for (queue.addAll(takeMessages(nodeIds));
        !queue.isEmpty();
        queue.addAll(takeMessages(nodeIds))) {
      Delivery delivery = queue.remove();
      assertThat(delivery.message)
          .as("a leader lacks a committed entry")
          .isNotInstanceOf(RaftMessage.Diverged.class);
      getRaft(delivery.targetId).handleMessage(delivery.sourceId, delivery.message);
    }
  }

  private List<Delivery> takeMessages(Integer... nodeIds) {
    var deliveries = new ArrayList<Delivery>();
    replicas.forEach(
        (sourceId, replica) -> {
          replica.syncDisk();
          checkCommittedEntries(sourceId, replica.log);
          for (ScriptedReplica.Sent sent : replica.takeAllMessages()) {
            var delivery = new Delivery(sourceId, sent.nodeId(), sent.message());
            if (List.of(nodeIds).containsAll(List.of(sourceId, sent.nodeId()))) {
              (lossFilter.test(delivery) ? filteredMessages : deliveries).add(delivery);
            }
          }
        });
    return deliveries;
  }

  private void checkCommittedEntries(int nodeId, RaftLog log) {
    for (long index = FIRST_INDEX; index <= log.getCommitIndex(); index++) {
      assertThat(log.getCachedEntry(index))
          .as("committed entry at index=%d on nodeId=%d", index, nodeId)
          .isSameAs(committedEntries.computeIfAbsent(index, log::getCachedEntry));
    }
  }
}
