package io.kindb.replication.model;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** One state of the {@link EchoModel}: a group's replicas, and a gateway with one read. */
final class ModelState {
  static final int NO_NODE = 7;
  static final int NO_CLOCK = 7;

  enum Role {
    IDLE,
    FOLLOWER,
    CANDIDATE,
    LEADER
  }

  enum ReadPhase {
    UNSENT,
    SENT,
    ANSWERED,
    ACCEPTED
  }

  /** A replica, and the gateway's copy of its last echo. Sets of nodes are bit masks. */
  static final class Node implements Cloneable {
    Role role = Role.IDLE;
    int term = 1;

    /** Four bits for each entry, the newest lowest: its term, and its configuration's number. */
    int log = 1 << 2;

    int clock;
    int publishedTerm;
    int bootNumber;
    boolean isSuspect;

    /** The votes of a candidate, or the nodes that have a leader's last entry. */
    int supporters;

    int restartedPeers;
    int predecessor = NO_NODE;
    int ceiling;
    boolean hasCommitted;
    boolean hasPassedEarlierReads;
    boolean isTransferring;

    int echoedTerm;
    int echoedBootNumber;
    int echoedClock;
    boolean isEchoAfterRequest;

    int getLastTerm() {
      return log >> 2 & 3;
    }

    int getConfigurationNumber() {
      return log & 3;
    }

    int getLogLength() {
      return (Integer.SIZE - Integer.numberOfLeadingZeros(log) + 3) / 4;
    }

    void appendEntry(int configurationNumber) {
      log = log << 4 | term << 2 | configurationNumber;
    }

    boolean isServing() {
      return role == Role.LEADER && hasCommitted && hasPassedEarlierReads && !isTransferring;
    }

    void changeRole(Role newRole, int newTerm) {
      role = newRole;
      term = newTerm;
      supporters = 0;
      restartedPeers = 0;
      predecessor = NO_NODE;
      ceiling = 0;
      hasCommitted = false;
      hasPassedEarlierReads = false;
      isTransferring = false;
    }

    @Override
    public Node clone() {
      try {
        return (Node) super.clone();
      } catch (CloneNotSupportedException exception) {
        throw new AssertionError(exception);
      }
    }
  }

  Node[] nodes;
  int maxTerm = 1;

  /** The node that a delayed {@code TimeoutNow} of node 0 in term 1 may still reach. */
  int transferTarget = NO_NODE;

  /** The highest term whose leader has served, and so may have acknowledged a write. */
  int servedTerm = 1;

  /** By term, the clock with which its leader began to serve. */
  int[] startClocks = {NO_CLOCK, 0, NO_CLOCK, NO_CLOCK};

  int gatewayClock;
  ReadPhase phase = ReadPhase.UNSENT;
  int servedTermAtRequest;
  int readTerm;
  int readTimestamp;
  int namedFollowers;
  int namedRestartedPeers;
  int requiredCount;

  ModelState(Node[] nodes) {
    this.nodes = nodes;
  }

  ModelState copy() {
    var copy = new ModelState(Arrays.stream(nodes).map(Node::clone).toArray(Node[]::new));
    copy.maxTerm = maxTerm;
    copy.transferTarget = transferTarget;
    copy.servedTerm = servedTerm;
    copy.startClocks = startClocks.clone();
    copy.gatewayClock = gatewayClock;
    copy.phase = phase;
    copy.servedTermAtRequest = servedTermAtRequest;
    copy.readTerm = readTerm;
    copy.readTimestamp = readTimestamp;
    copy.namedFollowers = namedFollowers;
    copy.namedRestartedPeers = namedRestartedPeers;
    copy.requiredCount = requiredCount;
    return copy;
  }

  /** Returns a value that is equal exactly for equal states. */
  LongArrayList createKey() {
    var key = new LongArrayList(2 * nodes.length + 2);
    key.add(
        pack(maxTerm, transferTarget, servedTerm, startClocks[2], startClocks[3], gatewayClock));
    key.add(
        pack(
            phase.ordinal(),
            servedTermAtRequest,
            readTerm,
            readTimestamp,
            namedFollowers,
            namedRestartedPeers,
            requiredCount));
    for (Node node : nodes) {
      key.add(
          pack(
              node.role.ordinal(),
              node.term,
              node.clock,
              node.publishedTerm,
              node.supporters,
              node.restartedPeers,
              node.predecessor,
              node.ceiling,
              node.echoedTerm,
              node.echoedClock));
      long flags =
          pack(
              node.bootNumber,
              node.echoedBootNumber,
              Boolean.compare(node.isSuspect, false),
              Boolean.compare(node.hasCommitted, false),
              Boolean.compare(node.hasPassedEarlierReads, false),
              Boolean.compare(node.isTransferring, false),
              Boolean.compare(node.isEchoAfterRequest, false));
      key.add(flags << 24 | node.log);
    }
    return key;
  }

  /** Each of {@code values} is below 32. */
  private static long pack(int... values) {
    long packed = 0;
    for (int value : values) {
      packed = packed << 5 | value;
    }
    return packed;
  }
}
