package io.kindb.replication.raft;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The effects of one replica. No method calls back into the replica before it returns. */
public interface RaftContext {
  /** Sends at the end of the turn. The message is dropped if the peer is unreachable. */
  void send(int nodeId, RaftMessage message);

  /**
   * Sends once everything persisted so far is durable, unless the peer has restarted by then.
   * {@code nodeId} may be the local node.
   */
  void sendWhenDurable(int nodeId, RaftMessage message);

  /** Persists an entry that replaces those from {@code index} on, and returns its WAL position. */
  long persistEntry(long index, LogEntry entry, long commitIndex);

  void persistVote(long term, int votedForNodeId);

  /** Persists the state that a {@link RecoveryElection} needs after a restart. */
  void persistRecoveryState(long reservedEpoch, boolean isSuspect, long commitIndex);

  /** Returns the id of this process, which no other boot of the store has. */
  long getBootId();

  /** Returns the id of the process of a peer that is reachable. */
  long getPeerBootId(int nodeId);

  /**
   * Raises the clock above the {@linkplain io.kindb.replication.ReadQuorum#CEILING_LEAD timestamp
   * ceilings} of the voters that have just elected this replica. Then runs {@code action}, as an
   * event of the replica.
   */
  void passTimestampCeiling(Runnable action);

  /** Starts to record durably that this replica has detected a divergence. */
  void persistDivergence();

  /** Returns whether {@link #persistDivergence} completed in an earlier run of the node. */
  boolean wasDivergedAtStart();

  /** Returns whether so much is waiting for the disk that the replica must not take on more. */
  boolean isDiskBacklogged();

  /** Returns whether the disk can take {@code byteCount} of entries that are already committed. */
  default boolean tryReserveDiskSpace(long byteCount, boolean isNeededForQuorum) {
    return true;
  }

  boolean isReachable(int nodeId);

  /** Returns whether deferrable messages wait for other frames. */
  boolean areFramesCostly();

  /** Ranks a peer as a member of the majority for an entry or a confirmation. Lower is better. */
  long getPeerCost(int nodeId);

  /** Reports that a peer was slow to respond, which raises its cost. */
  void reportSlowPeer(int nodeId);

  /** Sends the entries that {@code catchUp} needs, which are not cached or are very large. */
  void sendEntries(CatchUp catchUp);

  void sendSnapshot(CatchUp catchUp);

  /** Returns false if a transfer of the leadership must be attempted again later. */
  boolean admitTransfer();

  /** Returns the last command that a leader appends before it transfers leadership, or null. */
  byte @Nullable [] createHandoverCommand();

  /** An earlier result of {@code findReadQuorum} is outdated. */
  default void onReadQuorumChanged() {}

  RandomGenerator getRandom();

  int getClusterVersion();
}
