package io.kindb.replication.raft;

import io.kindb.replication.Configuration;
import io.kindb.runtime.ClusterVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A Raft core on node 1 whose peers are played by a test. Its disk syncs when the test says so. */
final class ScriptedReplica implements RaftContext {
  record Sent(int nodeId, RaftMessage message) {}

  static final int NODE_ID = 1;

  final RaftLog log;
  final RaftGroup group;
  final List<Integer> slowNodeIds = new ArrayList<>();
  boolean areFramesCostly;
  private final List<Sent> sentMessages = new ArrayList<>();
  private final List<Sent> unsyncedMessages = new ArrayList<>();
  private final RandomGenerator random;
  private long walPosition;

  /** Starts in term 1, after the committed entry 1 that names {@code voters}. */
  ScriptedReplica(Integer... voters) {
    this(/* isRestored= */ false, List.of(voters));
  }

  ScriptedReplica(boolean isRestored, List<Integer> voters) {
    this(isRestored, voters, 1, 1);
  }

  ScriptedReplica(boolean isRestored, List<Integer> voters, long term, long seed) {
    random = new SplittableRandom(seed);
    log = new RaftLog(new EntryId(1, 1), new Configuration(1, voters, List.of(), 0));
    group = new RaftGroup(0, NODE_ID, this, new RaftGroup.InitialState(log, term, 0, isRestored));
  }

  static LogEntry createCommand(long term) {
    return new LogEntry(term, LogEntry.Kind.COMMAND, new byte[1]);
  }

  static LogEntry createConfiguration(long term, long index, Integer... voters) {
    var configuration = new Configuration(index, List.of(voters), List.of(), 0);
    return new LogEntry(
        term, LogEntry.Kind.CONFIGURATION, Configuration.CODEC.encode(configuration));
  }

  /** Delivers {@code entries} from a leader whose log extends this one. */
  void receiveEntries(int leaderNodeId, long term, long commitIndex, LogEntry... entries) {
    EntryId last = log.getLastEntryId();
    group.handleMessage(
        leaderNodeId,
        new RaftMessage.Append(
            term, last.index(), last.term(), List.of(entries), commitIndex, 0, false));
  }

  /** Campaigns with the support of {@code nodeIds}. Returns the leadership, or null. */
  Leader campaign(int... nodeIds) {
    group.startAsCandidate();
    for (boolean isPreVote : List.of(true, false)) {
      for (int nodeId : nodeIds) {
        group.handleMessage(nodeId, new RaftMessage.VoteGranted(group.getTerm(), isPreVote));
      }
      syncDisk();
    }
    return group.getLeader();
  }

  void acknowledge(long matchIndex, int... nodeIds) {
    for (int nodeId : nodeIds) {
      group.handleMessage(nodeId, new RaftMessage.AppendAccepted(group.getTerm(), matchIndex));
    }
  }

  void syncDisk() {
    while (!unsyncedMessages.isEmpty()) {
      Sent sent = unsyncedMessages.removeFirst();
      if (sent.nodeId == NODE_ID) {
        group.handleMessage(NODE_ID, sent.message);
      } else {
        sentMessages.add(sent);
      }
    }
  }

  /** Returns the messages to {@code nodeId} since the previous call, and forgets all others. */
  List<RaftMessage> takeMessages(int nodeId) {
    List<RaftMessage> messages =
        sentMessages.stream().filter(sent -> sent.nodeId == nodeId).map(Sent::message).toList();
    sentMessages.clear();
    return messages;
  }

  @Override
  public void send(int nodeId, RaftMessage message) {
    sentMessages.add(new Sent(nodeId, message));
  }

  @Override
  public void sendWhenDurable(int nodeId, RaftMessage message) {
    unsyncedMessages.add(new Sent(nodeId, message));
  }

  @Override
  public long persistEntry(long index, LogEntry entry, long commitIndex) {
    return walPosition++;
  }

  @Override
  public void persistVote(long term, int votedForNodeId) {
    walPosition++;
  }

  @Override
  public void persistDivergence() {}

  @Override
  public boolean wasDivergedAtStart() {
    return false;
  }

  @Override
  public boolean isDiskBacklogged() {
    return false;
  }

  @Override
  public boolean isReachable(int nodeId) {
    return true;
  }

  @Override
  public boolean areFramesCostly() {
    return areFramesCostly;
  }

  @Override
  public long getPeerCost(int nodeId) {
    return nodeId;
  }

  @Override
  public void reportSlowPeer(int nodeId) {
    slowNodeIds.add(nodeId);
  }

  @Override
  public void sendEntries(CatchUp catchUp) {
    throw new AssertionError("unexpected WAL read for nodeId=" + catchUp.getNodeId());
  }

  @Override
  public void sendSnapshot(CatchUp catchUp) {
    throw new AssertionError("unexpected snapshot for nodeId=" + catchUp.getNodeId());
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public byte[] createHandoverCommand() {
    return null;
  }

  @Override
  public int getClusterVersion() {
    return ClusterVersion.LATEST;
  }
}
