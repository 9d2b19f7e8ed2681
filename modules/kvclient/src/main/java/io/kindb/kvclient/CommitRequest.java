package io.kindb.kvclient;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.DeleteIntent;
import io.kindb.partition.protocol.DeletePage.Change;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.RowEvent;
import io.kindb.partition.protocol.TableScope;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.Codec;
import io.kindb.runtime.EncodedList;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.WorkClass;
import io.kindb.runtime.codec.RecordCodec;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The conditions and writes of one transaction, grouped by the partitions of their keys. A large
 * request holds them encoded, because it outlives several garbage collections.
 */
public final class CommitRequest {
  /** The part of a transaction that one partition votes on. */
  record Participant(int partitionId, List<Condition> conditions, List<Write> writes) {
    /** Returns whether its leader may take most of a second to vote. */
    boolean isHuge() {
      return conditions.size() + writes.size() >= MIN_HUGE_ITEM_COUNT;
    }
  }

  private static final int MIN_HUGE_ITEM_COUNT = 65_536;

  private static final int MIN_ENCODED_WRITE_COUNT = 512;

  /** A link of 8 Mbit/s, which carries the prepares and the log entries. */
  private static final int SLOW_LINK_BYTES_PER_MILLI = 500;

  /** Bounds the time for which the locks of a silent gateway outlast those of a small commit. */
  private static final int MAX_TRANSFER_MILLIS = 15_000;

  private static final Codec<Condition> CONDITION_CODEC = RecordCodec.create(Condition.class);
  private static final Codec<Write> WRITE_CODEC = RecordCodec.create(Write.class);
  private static final Codec<RowEvent> EVENT_CODEC = RecordCodec.create(RowEvent.class);

  private final FenceTag tag;
  private final WorkClass workClass;
  private final Int2ObjectMap<Participant> participants = new Int2ObjectLinkedOpenHashMap<>(3);
  private final TableScope.Builder scope = new TableScope.Builder();
  private IntSet deletingPartitionIds = IntSets.EMPTY_SET;
  private Int2LongMap lockTokensByPartitionId = Int2LongMaps.EMPTY_MAP;
  private Int2ObjectMap<DeleteIntent> deleteIntentsByPartitionId = Int2ObjectMaps.emptyMap();
  private Int2ObjectMap<List<RowEvent>> eventsByPartitionId = Int2ObjectMaps.emptyMap();
  private int writeCount;
  private long entryBytes;
  private long rowBytes;
  private int sortedCount;
  private boolean addsData;
  private boolean outcomeAwaited;
  private boolean cascadeAwaited;
  private boolean hasCascadePermit;

  public CommitRequest(FenceTag tag) {
    this(tag, WorkClass.FOREGROUND);
  }

  public CommitRequest(FenceTag tag, WorkClass workClass) {
    this.tag = tag;
    this.workClass = workClass;
  }

  public void addCondition(Condition condition) {
    getParticipant(condition.key()).conditions().add(condition);
  }

  public void addWrite(Write write) {
    if (write instanceof Write.PutEntry || write instanceof Write.RemoveEntry) {
      entryBytes += write.key().length;
    } else if (write instanceof Write.PutRow put) {
      rowBytes += put.payload().length;
    } else if (write instanceof Write.DeleteRow(byte[] key)) {
      if (deletingPartitionIds.isEmpty()) {
        deletingPartitionIds = new IntOpenHashSet(1);
      }
      deletingPartitionIds.add(Keys.getPartitionId(key));
    }
    scope.addWrite(write);
    getParticipant(write.key()).writes().add(write);
    if (++writeCount == MIN_ENCODED_WRITE_COUNT) {
      List.copyOf(participants.values()).forEach(this::encodeParticipant);
    }
  }

  /**
   * Returns the intent for the partition of {@code rowKey}, to which the caller can add that key.
   * The other parameters are those of {@link DeleteIntent}, and are the same in all calls.
   */
  public DeleteIntent addDeleteIntent(
      byte[] rowKey, @Nullable TransactionId cascadeId, int roleId) {
    if (deleteIntentsByPartitionId.isEmpty()) {
      deleteIntentsByPartitionId = new Int2ObjectOpenHashMap<>(1);
    }
    return deleteIntentsByPartitionId.computeIfAbsent(
        Keys.getPartitionId(rowKey), _ -> DeleteIntent.createEmpty(cascadeId, roleId, isLarge()));
  }

  @Nullable DeleteIntent findDeleteIntent(int partitionId) {
    return deleteIntentsByPartitionId.get(partitionId);
  }

  /** Gives {@code event} to the partition of {@code rowKey}. Must follow all writes. */
  public void addEvent(byte[] rowKey, RowEvent event) {
    int partitionId = getParticipant(rowKey).partitionId();
    if (eventsByPartitionId.isEmpty()) {
      eventsByPartitionId = new Int2ObjectOpenHashMap<>(2);
    }
    eventsByPartitionId
        .computeIfAbsent(
            partitionId, _ -> isLarge() ? new EncodedList<>(EVENT_CODEC) : new ArrayList<>(2))
        .add(event);
  }

  List<RowEvent> listEvents(int partitionId) {
    return eventsByPartitionId.getOrDefault(partitionId, List.of());
  }

  /** States that the transaction inserts a row, or sets a column to a value other than NULL. */
  public void recordNewData() {
    addsData = true;
  }

  public boolean addsData() {
    return addsData;
  }

  /** Returns the size of the index entries that the transaction adds or removes. */
  public long getEntryBytes() {
    return entryBytes;
  }

  TableScope getScope() {
    return scope.build();
  }

  /** Returns the {@code transferMillis} of the prepares. */
  int estimateTransferMillis() {
    return (int) Math.min((rowBytes + entryBytes) / SLOW_LINK_BYTES_PER_MILLI, MAX_TRANSFER_MILLIS);
  }

  /** Returns at least the size of the rows, keys and events in the largest prepare. */
  public long estimateMaxPrepareBytes() {
    return participants.values().stream().mapToLong(this::estimatePrepareBytes).max().orElse(0);
  }

  /** Returns whether the request has many writes, or {@code byteCount} of rows and entries. */
  boolean mayExceedBytes(long byteCount) {
    return isLarge() || rowBytes + entryBytes >= byteCount;
  }

  long estimatePrepareBytes(Participant participant) {
    DeleteIntent intent = findDeleteIntent(participant.partitionId());
    // The other keys of the intent are among those of the conditions.
    return 2 * sumBytes(participant.conditions(), condition -> condition.key().length)
        + sumBytes(
            participant.writes(),
            write -> write instanceof Write.PutRow put ? put.payload().length : 0)
        + sumBytes(listEvents(participant.partitionId()), RowEvent::computeSizeBytes)
        + (intent == null ? 0 : sumBytes(intent.references(), Change::computeSizeBytes));
  }

  private static <T> long sumBytes(List<T> items, ToLongFunction<T> sizeFunction) {
    return items instanceof EncodedList<T> encoded
        ? encoded.getEncodedBytes()
        : items.stream().mapToLong(sizeFunction).sum();
  }

  public void forEachWrite(Consumer<Write> consumer) {
    participants.values().forEach(participant -> participant.writes().forEach(consumer));
  }

  /**
   * Removes an entry of the row {@code rowKey} without making its partition a participant. Unless
   * it is one already, the row's partition removes the entry after the commit.
   */
  public void addLateEntryRemoval(byte[] entryKey, byte[] rowKey) {
    entryBytes += entryKey.length;
    Participant participant = participants.get(Keys.getPartitionId(entryKey));
    (participant != null ? participant : getParticipant(rowKey))
        .writes()
        .add(new Write.RemoveEntry(entryKey));
  }

  /**
   * Makes the partitions participants, which verify that these row locks are still held (I17).
   *
   * @param excludesWriters whether updates may be queued behind one of the locks
   */
  public void requireLocks(Int2LongMap tokensByPartitionId, boolean excludesWriters) {
    outcomeAwaited = excludesWriters;
    lockTokensByPartitionId = new Int2LongOpenHashMap(tokensByPartitionId);
    for (int partitionId : tokensByPartitionId.keySet()) {
      if (!participants.containsKey(partitionId)) {
        putEmptyParticipant(partitionId);
      }
    }
  }

  /**
   * Sorts the writes of {@code participant}, which every replica then inserts at about half the
   * cost. Only the first call changes them: a leader on another thread may still read an earlier
   * attempt's.
   *
   * @param index the position of {@code participant}; each attempt passes them in order
   */
  void sortWrites(Participant participant, int index) {
    if (index == sortedCount) {
      sortedCount++;
      if (!participant.isHuge()) {
        participant.writes().sort(Write.KEY_ORDER);
      }
    }
  }

  /** Yields the huge participants, whose writes the first call sorts on a worker thread. */
  Promise<List<Participant>> sortHugeParticipants(EventLoop loop) {
    List<Participant> huge = participants.values().stream().filter(Participant::isHuge).toList();
    return huge.isEmpty() || sortedCount > 0
        ? Promise.of(huge)
        : loop.executeBlocking(
            () -> {
              huge.forEach(participant -> participant.writes().sort(Write.KEY_ORDER));
              return huge;
            });
  }

  long getLockToken(int partitionId) {
    return lockTokensByPartitionId.get(partitionId);
  }

  /** Returns whether the next holder of a row lock may need the outcome in any participant. */
  boolean isOutcomeAwaited() {
    return outcomeAwaited;
  }

  /** Lets the outcome of a commit in one partition wait briefly for its cascade. */
  public void setCascadeAwaited(boolean awaited) {
    cascadeAwaited = awaited;
  }

  boolean isCascadeAwaited() {
    return cascadeAwaited;
  }

  /** States that the transaction holds a permit for a large cascade. */
  void addCascadePermit() {
    hasCascadePermit = true;
  }

  boolean hasCascadePermit() {
    return hasCascadePermit;
  }

  /** Returns the {@code deletingPartitionCount} of the prepare for {@code partitionId}. */
  int countDeletingPartitions(int partitionId) {
    return deletingPartitionIds.contains(partitionId) ? deletingPartitionIds.size() : 0;
  }

  int getWriteCount() {
    return writeCount;
  }

  boolean isLarge() {
    return writeCount >= MIN_ENCODED_WRITE_COUNT;
  }

  int getParticipantCount() {
    return participants.size();
  }

  WorkClass getWorkClass() {
    return workClass;
  }

  FenceTag getTag() {
    return tag;
  }

  Collection<Participant> getParticipants() {
    return participants.values();
  }

  private Participant getParticipant(byte[] key) {
    int partitionId = Keys.getPartitionId(key);
    Participant participant = participants.get(partitionId);
    return participant != null ? participant : putEmptyParticipant(partitionId);
  }

  private Participant putEmptyParticipant(int partitionId) {
    Participant participant =
        !isLarge()
            ? new Participant(partitionId, new ArrayList<>(2), new ArrayList<>(2))
            : new Participant(
                partitionId, new EncodedList<>(CONDITION_CODEC), new EncodedList<>(WRITE_CODEC));
    participants.put(partitionId, participant);
    return participant;
  }

  private void encodeParticipant(Participant decoded) {
    Participant encoded = putEmptyParticipant(decoded.partitionId());
    encoded.conditions().addAll(decoded.conditions());
    encoded.writes().addAll(decoded.writes());
  }
}
