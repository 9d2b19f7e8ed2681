package io.kindb.replication;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Puts and deletes keys chosen by a command's first bytes, and checks every callback against the
 * contract of {@link StateMachine} and against the group's history.
 */
final class TestStateMachine implements StateMachine {
  static final int MIN_COMMAND_BYTES = 10;

  private record Proposal(byte[] command, Promise<Boolean> outcome) {}

  private final Replica replica;
  private final GroupHistory history;
  private final Runnable leadershipListener;
  private final SortedMap<Long, Proposal> proposals = new TreeMap<>();
  private int commandCount;
  private long followedTerm;
  private boolean isLeading;
  private boolean isClosed;

  TestStateMachine(Replica replica, byte[] state, GroupHistory history, Runnable onLeadership) {
    this.replica = replica;
    this.history = history;
    this.leadershipListener = onLeadership;
    commandCount = state == null ? 0 : Bytes.getInt(state, 0);
  }

  static byte[] getKey(int groupId, byte[] command) {
    return new byte[] {(byte) (groupId >>> 8), (byte) groupId, 0, 0, 0, 1, command[0]};
  }

  static byte[] getValue(byte[] command) {
    return Arrays.copyOf(command, MIN_COMMAND_BYTES);
  }

  static boolean isDeletion(byte[] command) {
    return command[1] % 4 == 0;
  }

  boolean isLeading() {
    return isLeading;
  }

  /** Returns whether a gateway beside {@code follower}, on {@code nodeId}, confirms this leader. */
  boolean isConfirmedBy(int nodeId, TestStateMachine follower) {
    return replica.formsMajorityWith(nodeId, follower.followedTerm);
  }

  @Override
  public void onFollowedTermChanged(long term) {
    followedTerm = term;
  }

  int getCommandCount() {
    return commandCount;
  }

  /** Yields true when the command is applied, and false if leadership is lost first. */
  Promise<Boolean> write(byte[] command) {
    var outcome = new Promise<Boolean>();
    proposals.put(replica.propose(command), new Proposal(command, outcome));
    return outcome;
  }

  /** Yields whether the read was confirmed, and fails the test if it is confirmed but stale. */
  Promise<Boolean> read() {
    int requiredCount = history.getAcknowledgedCount();
    int visibleCount = commandCount;
    Promise<Boolean> confirmation = replica.confirmLeadership();
    confirmation.onValue(
        isConfirmed ->
            checkInvariant(
                !isConfirmed || visibleCount >= requiredCount,
                "stale read of groupId=%d: commandCount=%d, expected at least %d",
                replica.getGroupId(),
                visibleCount,
                requiredCount));
    return confirmation;
  }

  @Override
  public void apply(long index, byte[] command) {
    checkInvariant(!isClosed, "apply of index=%d after close", index);
    history.checkApplied(commandCount++, index, command);
    byte[] key = getKey(replica.getGroupId(), command);
    if (isDeletion(command)) {
      replica.getStorage().delete(key);
    } else {
      replica.getStorage().put(key, getValue(command));
    }
    Proposal proposal = proposals.remove(index);
    checkInvariant(
        proposal == null ? !isLeading : Arrays.equals(proposal.command, command),
        "a leader applied a command that it did not propose at index=%d",
        index);
    if (proposal != null) {
      history.recordAcknowledged(commandCount);
      proposal.outcome.complete(true);
    }
  }

  @Override
  public byte[] serializeState() {
    return ByteBuffer.allocate(Integer.BYTES).putInt(commandCount).array();
  }

  @Override
  public void onLeadershipGained() {
    checkInvariant(!isLeading && !isClosed, "isLeading=%b, isClosed=%b", isLeading, isClosed);
    isLeading = true;
    history.checkStorage(replica.getStorage(), commandCount);
    leadershipListener.run();
  }

  @Override
  public void onLeadershipLost() {
    checkInvariant(isLeading, "groupId=%d lost a leadership twice", replica.getGroupId());
    isLeading = false;
    List<Proposal> undecided = List.copyOf(proposals.values());
    proposals.clear();
    undecided.forEach(proposal -> proposal.outcome.complete(false));
  }

  @Override
  public void close() {
    checkInvariant(!isLeading && !isClosed, "isLeading=%b, isClosed=%b", isLeading, isClosed);
    isClosed = true;
  }
}
