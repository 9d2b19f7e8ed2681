package io.kindb.replication.raft;

import io.kindb.replication.Configuration;
import io.kindb.runtime.ClusterVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A Raft core whose peers are played by a test. Its disk syncs when the test says so. */
final class ScriptedReplica implements RaftContext {
  record Sent(int nodeId, RaftMessage message) {}

  static final int NODE_ID = 1;

  final RaftLog log;
  final RaftGroup group;
  final List<Integer> slowNodeIds = new ArrayList<>();
  boolean areFramesCostly;
  boolean arePeersReachable = true;
  Consumer<Runnable> ceilingHandler = Runnable::run;
  private final List<Sent> sentMessages = new ArrayList<>();
  private final List<Sent> unsyncedMessages = new ArrayList<>();
  private final RandomGenerator random;
  private final int clusterVersion;
  private final int localNodeId;
  private final long bootId;
  private long reservedEpoch;
  private long walPosition;

  /** Starts on node 1 in term 1, after the committed entry 1 that names {@code voters}. */
  ScriptedReplica(Integer... voters) {
    this(List.of(voters), 1, 1);
  }

  ScriptedReplica(List<Integer> voters, long term, long seed) {
    // RestoreGuard acts only before the restart rule is active.
    this(
        NODE_ID,
        seed,
        ClusterVersion.LATEST,
        new RaftGroup.InitialState(createLog(voters), term, 0, 0, StoreTrust.PROVEN));
  }

  ScriptedReplica(int nodeId, long bootId, int clusterVersion, RaftGroup.InitialState initial) {
    this.bootId = bootId;
    this.clusterVersion = clusterVersion;
    localNodeId = nodeId;
    random = new SplittableRandom(bootId);
    log = initial.log();
    reservedEpoch = initial.reservedEpoch();
    group = new RaftGroup(0, nodeId, this, initial);
  }

  static RaftLog createLog(List<Integer> voters) {
    return new RaftLog(new EntryId(1, 1), new Configuration(1, voters, List.of(), 0));
  }

  long getPersistedEpoch() {
    return reservedEpoch;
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
            term, last.index(), last.term(), List.of(entries), commitIndex, 0, false, 0));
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
      if (sent.nodeId == localNodeId) {
        group.handleMessage(localNodeId, sent.message);
      } else {
        sentMessages.add(sent);
      }
    }
  }

  /** Returns the messages to {@code nodeId} since the previous call, and forgets all others. */
  List<RaftMessage> takeMessages(int nodeId) {
    return takeAllMessages().stream()
        .filter(sent -> sent.nodeId == nodeId)
        .map(Sent::message)
        .toList();
  }

  List<Sent> takeAllMessages() {
    List<Sent> messages = List.copyOf(sentMessages);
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
  public void persistRecoveryState(long reservedEpoch, boolean isSuspect, long commitIndex) {
    this.reservedEpoch = reservedEpoch;
  }

  @Override
  public long getBootId() {
    return bootId;
  }

  @Override
  public long getPeerBootId(int nodeId) {
    return nodeId;
  }

  @Override
  public void passTimestampCeiling(Runnable action) {
    ceilingHandler.accept(action);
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
    return arePeersReachable;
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
  public boolean admitTransfer() {
    return true;
  }

  @Override
  public byte[] createHandoverCommand() {
    return null;
  }

  @Override
  public int getClusterVersion() {
    return clusterVersion;
  }
}
