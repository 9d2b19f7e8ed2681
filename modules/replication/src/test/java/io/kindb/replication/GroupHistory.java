package io.kindb.replication;

import static io.kindb.runtime.Invariants.checkInvariant;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.replication.snapshot.GroupRange;
import io.kindb.runtime.Bytes;
import io.kindb.storage.StorageReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The single history that all replicas of one group must follow, with the checks against it. */
final class GroupHistory {
  private record Applied(long index, byte[] command) {}

  private final int groupId;
  private final List<Applied> commands = new ArrayList<>();
  private final Map<Long, Integer> leadersByTerm = new HashMap<>();
  private int acknowledgedCount;

  GroupHistory(int groupId) {
    this.groupId = groupId;
  }

  int getCommandCount() {
    return commands.size();
  }

  /** Returns how many commands a read that starts now must see. */
  int getAcknowledgedCount() {
    return acknowledgedCount;
  }

  void recordAcknowledged(int commandCount) {
    acknowledgedCount = Math.max(acknowledgedCount, commandCount);
  }

  void checkApplied(int ordinal, long index, byte[] command) {
    if (ordinal == commands.size()) {
      commands.add(new Applied(index, command));
    }
    Applied expected = commands.get(ordinal);
    checkInvariant(
        expected.index == index && Arrays.equals(expected.command, command),
        "command %d of groupId=%d differs between replicas: index=%d and index=%d",
        ordinal,
        groupId,
        expected.index,
        index);
  }

  void checkLeader(long term, int nodeId) {
    assertThat(leadersByTerm.put(term, nodeId))
        .as("earlier leader of groupId=%d in term=%d", groupId, term)
        .isIn(null, nodeId);
  }

  /** Checks that {@code storage} holds exactly the result of the first {@code commandCount}. */
  void checkStorage(StorageReader storage, int commandCount) {
    var expected = new TreeMap<String, String>();
    for (Applied applied : commands.subList(0, commandCount)) {
      String key = Bytes.formatHex(TestStateMachine.getKey(groupId, applied.command));
      if (TestStateMachine.isDeletion(applied.command)) {
        expected.remove(key);
      } else {
        expected.put(key, Bytes.formatHex(TestStateMachine.getValue(applied.command)));
      }
    }
    var actual = new TreeMap<String, String>();
    GroupRange range = GroupRange.of(groupId);
    storage.scan(
        range.startKey(),
        range.endKey(),
        false,
        (key, value) -> actual.put(Bytes.formatHex(key), Bytes.formatHex(value)) == null);
    assertThat(actual).as("storage of groupId=%d", groupId).isEqualTo(expected);
  }
}
