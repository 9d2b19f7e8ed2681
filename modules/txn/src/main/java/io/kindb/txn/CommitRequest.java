package io.kindb.txn;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.Write;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The conditions and writes of one transaction, grouped by the partitions of their keys. */
public final class CommitRequest {
  /** The part of a transaction that one partition votes on. */
  record Participant(int partitionId, List<Condition> conditions, List<Write> writes) {}

  private final FenceTag tag;
  private final SortedMap<Integer, Participant> participants = new TreeMap<>();

  public CommitRequest(FenceTag tag) {
    this.tag = tag;
  }

  public void addCondition(Condition condition) {
    getParticipant(condition.key()).conditions().add(condition);
  }

  public void addWrite(Write write) {
    getParticipant(write.key()).writes().add(write);
  }

  /**
   * Removes an entry of the row {@code rowKey} without making its partition a participant. Unless
   * it is one already, the row's partition removes the entry after the commit.
   */
  public void addLateEntryRemoval(byte[] entryKey, byte[] rowKey) {
    Participant participant = participants.get(Keys.getPartitionId(entryKey));
    (participant != null ? participant : getParticipant(rowKey))
        .writes()
        .add(new Write.RemoveEntry(entryKey));
  }

  int getParticipantCount() {
    return participants.size();
  }

  FenceTag getTag() {
    return tag;
  }

  Collection<Participant> getParticipants() {
    return participants.values();
  }

  private Participant getParticipant(byte[] key) {
    return participants.computeIfAbsent(
        Keys.getPartitionId(key),
        partitionId -> new Participant(partitionId, new ArrayList<>(), new ArrayList<>()));
  }
}
