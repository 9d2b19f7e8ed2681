package io.kindb.replication;

import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one group on one node. All methods are called on the group's event loop.
 *
 * <p>The state has two parts: the storage keys that start with the group id, and an in-memory part
 * that is saved only by {@link #serializeState}. A checkpoint pairs that value with an applied
 * index. After a crash, storage may be ahead of the checkpoint and the log is replayed from the
 * checkpoint, so the writes of {@link #apply} must not depend on what it reads from storage.
 */
public interface StateMachine {
  /** Creates the state machines of a node. */
  interface Factory {
    /** {@code state} is a value of {@link StateMachine#serializeState}, or null for a new group. */
    StateMachine createStateMachine(Replica replica, byte @Nullable [] state);
  }

  /**
   * Applies a committed command. Indexes increase, but skip Raft's own entries. Its storage writes
   * may be deferred until the next {@link #serializeState}.
   */
  void apply(long index, byte[] command);

  /** Returns the in-memory state as of the last applied command, for a checkpoint or snapshot. */
  byte[] serializeState();

  /** The replica leads and has applied every command of earlier terms. */
  void onLeadershipGained();

  /**
   * Precedes each leadership transfer. Returns false to postpone it, which must end within seconds.
   */
  default boolean admitTransfer() {
    return true;
  }

  /**
   * Returns a command that passes this leader's volatile state to its successor, or null. It is
   * called when a leadership transfer begins, and {@link #onLeadershipLost} follows in the same
   * task.
   */
  default byte @Nullable [] createHandoverCommand() {
    return null;
  }

  /**
   * The replica stopped leading, or began a leadership transfer. Commands that it proposed may
   * still be applied. If it leads again, {@link #onLeadershipGained} follows after they are all
   * decided.
   */
  void onLeadershipLost();

  /** An earlier result of {@link Replica#findReadQuorum} is outdated. It must not be called yet. */
  default void onReadQuorumChanged() {}

  /** The replica now follows the leader of {@code term}, or none if that is 0. */
  default void onFollowedTermChanged(long term) {}

  /** The replica was removed or is being replaced by a snapshot. It does not lead. */
  void close();
}
