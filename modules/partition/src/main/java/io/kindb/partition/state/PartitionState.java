package io.kindb.partition.state;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.Fence;
import io.kindb.partition.protocol.HeldLocks;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Codec;
import io.kindb.runtime.Since;
import io.kindb.runtime.codec.RecordCodec;
import io.kindb.storage.StorageSession;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one partition (I3). Rows, entries and {@link SpillStore spilled
 * tombstones} are in storage. The rest is short-lived, so it is kept in memory and reaches the disk
 * only through the log and checkpoints.
 *
 * <p>Invariant: {@link #apply} never reads storage, so replaying the log over newer storage
 * converges.
 *
 * <p>Invariant: the rows of a live table change only in {@link #applyChange}, at a timestamp.
 */
public final class PartitionState {
  /** The in-memory part, as stored in a checkpoint or sent in a snapshot. */
  record Image(
      Fence fence,
      List<Effect.Prepare> prepared,
      OutcomeTable.Image outcomes,
      List<Tombstone> tombstones,
      List<byte[]> staleEntryKeys,
      @Since(2) List<HeldLocks> handedOverLocks,
      @Since(4) List<SpilledCascade> spilledCascades,
      @Since(4) List<LastExclusiveWrites> exclusiveWrites,
      @Since(5) ChangeLog.@Nullable Image changeLog,
      @Since(5) DeleteLog.@Nullable Image deleteLog,
      @Since(5) List<Effect.MarkChanges> markedTables) {}

  private static final Codec<Image> IMAGE_CODEC = RecordCodec.create(Image.class);
  private static final Image INITIAL_IMAGE =
      new Image(
          Fence.INITIAL,
          List.of(),
          OutcomeTable.Image.EMPTY,
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          null,
          null,
          List.of());
  private static final int MIN_BATCH_WRITE_COUNT = 48;

  private final int partitionId;
  private final StorageSession storage;
  private final ChangeListener changeListener;
  private final Map<TransactionId, Effect.Prepare> preparedById = new LinkedHashMap<>();
  private final Map<byte[], Tombstone> tombstonesByRowKey = KeyMap.createMap();
  private final SpillStore spillStore;
  private final OutcomeTable outcomes;
  private final ChangeLog changeLog;
  private final DeleteLog deleteLog;
  private final Map<Integer, LastExclusiveWrites> exclusiveWritesByBucket = new TreeMap<>();

  private final StaleEntryStore staleEntries;
  private final ChangeMarkers changeMarkers;

  private Fence fence;
  private List<HeldLocks> handedOverLocks;

  /** {@code serializedState} is a value of {@link #serialize}, or null for a new partition. */
  public PartitionState(
      int partitionId,
      StorageSession storage,
      ClusterVersion version,
      StaleEntryStore.Budget staleEntryBudget,
      ChangeListener changeListener,
      byte @Nullable [] serializedState) {
    this.changeListener = changeListener;
    this.partitionId = partitionId;
    this.storage = storage;
    Image image =
        serializedState == null
            ? INITIAL_IMAGE
            : version.decode(IMAGE_CODEC, serializedState, "a checkpoint of a partition");
    fence = image.fence;
    handedOverLocks = image.handedOverLocks;
    image.exclusiveWrites.forEach(this::addExclusiveWrites);
    staleEntries = new StaleEntryStore(partitionId, storage, staleEntryBudget);
    image.staleEntryKeys.forEach(staleEntries::addElement);
    spillStore = new SpillStore(partitionId, storage, image.spilledCascades);
    outcomes = new OutcomeTable(image.outcomes);
    changeLog = new ChangeLog(partitionId, storage, image.changeLog);
    deleteLog = new DeleteLog(partitionId, storage, image.deleteLog);
    changeMarkers = new ChangeMarkers(storage, image.markedTables);
    image.prepared.forEach(prepare -> preparedById.put(prepare.id(), prepare));
    image.tombstones.forEach(this::putTombstone);
  }

  public byte[] serialize(ClusterVersion version) {
    return encodeImage(
        version, staleEntries.getElements(), handedOverLocks, changeLog.createImage());
  }

  /** Omits the row locks and the change log, whose holders a restored cluster does not have. */
  public byte[] serializeForBackup(ClusterVersion version) {
    return encodeImage(version, staleEntries.getElements(), List.of(), null);
  }

  /** Returns bytes that are equal on all replicas. */
  public byte[] serializeForChecksum(int formatVersion) {
    return encodeImage(
        ClusterVersion.createFixed(formatVersion),
        staleEntries.listCanonicalElements(),
        handedOverLocks,
        changeLog.createImage());
  }

  private byte[] encodeImage(
      ClusterVersion version,
      List<byte[]> staleEntryKeys,
      List<HeldLocks> rowLocks,
      ChangeLog.@Nullable Image changeLogImage) {
    return version.encode(
        IMAGE_CODEC,
        new Image(
            fence,
            List.copyOf(getPrepared()),
            outcomes.createImage(),
            List.copyOf(getTombstones()),
            staleEntryKeys,
            rowLocks,
            List.copyOf(spillStore.getCascades()),
            List.copyOf(getLastExclusiveWrites()),
            changeLogImage,
            deleteLog.createImage(),
            changeMarkers.createImage()));
  }

  public ChangeLog getChangeLog() {
    return changeLog;
  }

  public DeleteLog getDeleteLog() {
    return deleteLog;
  }

  /** Returns the timestamp of the oldest vote without an outcome, or {@code Long.MAX_VALUE}. */
  public long getOldestVoteTimestamp() {
    return preparedById.isEmpty()
        ? Long.MAX_VALUE
        : preparedById.values().iterator().next().voteTimestamp();
  }

  /** Must precede the application of the effects of {@code command}. */
  public void logCommand(byte[] command) {
    long timestamp = PartitionFormat.readStamp(command);
    if (timestamp != 0) {
      changeLog.appendEntry(timestamp, Math.min(timestamp, getOldestVoteTimestamp()), command);
    }
  }

  public ChangeMarkers getChangeMarkers() {
    return changeMarkers;
  }

  public Fence getFence() {
    return fence;
  }

  public OutcomeTable getOutcomes() {
    return outcomes;
  }

  public Collection<Effect.Prepare> getPrepared() {
    return preparedById.values();
  }

  public SpillStore getSpillStore() {
    return spillStore;
  }

  /** Returns the tombstones in the heap, which include all roots. */
  public Collection<Tombstone> getTombstones() {
    return tombstonesByRowKey.values();
  }

  public StaleEntryStore getStaleEntries() {
    return staleEntries;
  }

  public Collection<LastExclusiveWrites> getLastExclusiveWrites() {
    return exclusiveWritesByBucket.values();
  }

  public List<HeldLocks> getHandedOverLocks() {
    return handedOverLocks;
  }

  /** May read storage, so it is for keys that have no row. */
  public @Nullable Tombstone findTombstone(byte[] rowKey) {
    Tombstone tombstone = findHeapTombstone(rowKey);
    return tombstone != null ? tombstone : spillStore.findTombstone(rowKey);
  }

  public @Nullable Tombstone findHeapTombstone(byte[] rowKey) {
    return tombstonesByRowKey.isEmpty() ? null : tombstonesByRowKey.get(rowKey);
  }

  public Effect.@Nullable Prepare findPrepared(TransactionId id) {
    return preparedById.get(id);
  }

  public boolean isPrepared(TransactionId id) {
    return preparedById.containsKey(id);
  }

  /** Returns the list that came with the prepare of {@code id}, or none if it is forgotten. */
  public int[] getParticipantIds(TransactionId id) {
    Effect.Prepare prepare = preparedById.get(id);
    if (prepare != null) {
      return prepare.participantIds();
    }
    int index = outcomes.findIndex(id);
    return index < 0 ? OutcomeTable.NO_PARTICIPANTS : outcomes.getParticipantIds(index);
  }

  public void apply(Effect effect) {
    switch (effect) {
      case Effect.Commit commit -> {
        applyChange(commit.timestamp(), commit.id(), commit.mutation(), List.of());
        outcomes.addOutcome(commit.id(), commit.timestamp(), OutcomeTable.NO_PARTICIPANTS);
      }
      case Effect.Prepare prepare -> preparedById.put(prepare.id(), prepare);
      case Effect.Resolve resolve -> applyOutcome(resolve);
      case Effect.Mutate mutate ->
          applyChange(
              mutate.timestamp(), mutate.cascadeId(), mutate.mutation(), mutate.removedRanges());
      case Effect.Cleanup cleanup -> {
        cleanup.tombstoneKeys().forEach(tombstonesByRowKey::remove);
        cleanup.keys().forEach(this::removeKey);
        removeRanges(cleanup.ranges());
      }
      case Effect.ForgetStaleEntries(int count) -> staleEntries.removeFirstElements(count);
      case Effect.MarkChanges mark -> changeMarkers.applyEffect(mark);
      case Effect.AdvanceFence advance -> fence = fence.advanceTo(advance.fence());
      case Effect.ForgetOutcomes forget -> outcomes.forgetOutcomes(forget);
      case Effect.HandOverLocks handover -> handedOverLocks = handover.holders();
      case Effect.SpillTombstones spill -> {
        spill.tombstones().forEach(tombstone -> tombstonesByRowKey.remove(tombstone.rowKey()));
        spillStore.applySpill(spill);
      }
      case Effect.DequeueTombstones dequeue -> spillStore.applyDequeue(dequeue);
      case Effect.ForgetSpilledCascade(TransactionId id) -> spillStore.forgetIfEmpty(id);
      case Effect.AcquireLogHold acquire -> changeLog.acquireHold(acquire);
      case Effect.AdvanceLogHold advance -> changeLog.advanceHold(advance);
      case Effect.ReleaseLogHold(long holderId) -> changeLog.releaseHold(holderId);
      case Effect.MoveDeleteLogStart(long timestamp) -> deleteLog.moveStart(timestamp);
      case Effect.StageDeletePage(DeleteLog.EncodedPage page) -> deleteLog.addPage(page);
      case Effect.ComputeChecksum _, Effect.HandOverHistory _, Effect.Stamp _ -> {}
    }
  }

  private void applyOutcome(Effect.Resolve resolve) {
    Effect.Prepare prepare = preparedById.remove(resolve.id());
    int[] participantIds = OutcomeTable.NO_PARTICIPANTS;
    if (resolve.commitTimestamp() != PartitionRequest.Resolve.ABORT) {
      requireNonNull(prepare, "a transaction commits that is not prepared");
      applyChange(
          resolve.commitTimestamp(), resolve.id(), prepare.content().readMutation(), List.of());
      participantIds = prepare.participantIds();
    }
    outcomes.addOutcome(resolve.id(), resolve.commitTimestamp(), participantIds);
  }

  private void applyChange(
      long timestamp,
      @Nullable TransactionId transactionId,
      Mutation mutation,
      List<Effect.KeySpan> removedRanges) {
    storeWrites(mutation.writes(), timestamp);
    removeRanges(removedRanges);
    for (int index = 0; index < mutation.deletePages().size(); index++) {
      deleteLog.addPage(mutation.deletePages().get(index));
    }
    changeMarkers.markChanges(mutation.writes(), removedRanges);
    changeListener.onChange(timestamp, transactionId, mutation.writes(), removedRanges);
    mutation.tombstones().forEach(this::putTombstone);
    for (Mutation.ExclusiveWrite write : mutation.exclusiveWrites()) {
      addExclusiveWrites(
          new LastExclusiveWrites(
              LastExclusiveWrites.computeBucket(write.key()),
              timestamp,
              write.movesRow() ? timestamp : 0));
    }
  }

  private void addExclusiveWrites(LastExclusiveWrites writes) {
    exclusiveWritesByBucket.merge(writes.bucket(), writes, LastExclusiveWrites::mergeWith);
  }

  private void storeWrites(List<Write> writes, long timestamp) {
    LocalWrites hugeWrites = LocalWrites.findIfHuge(partitionId, writes, timestamp);
    if (hugeWrites != null) {
      applyWrites(writes.subList(0, hugeWrites.startIndex()), timestamp);
      storage.writeInSlices(hugeWrites);
      applyWrites(writes.subList(hugeWrites.endIndex(), writes.size()), timestamp);
    } else if (writes.size() < MIN_BATCH_WRITE_COUNT) {
      applyWrites(writes, timestamp);
    } else {
      storage.writeBatch(partitionId, () -> applyWrites(writes, timestamp));
    }
  }

  private void applyWrites(List<Write> writes, long timestamp) {
    for (Write write : writes) {
      byte[] value = LocalWrites.computeValue(write, timestamp);
      if (value == null) {
        removeKey(write.key());
      } else {
        storage.put(write.key(), value);
      }
    }
  }

  private void removeRanges(List<Effect.KeySpan> ranges) {
    for (int index = 0; index < ranges.size(); index++) {
      storage.deleteRange(ranges.get(index).startKey(), ranges.get(index).endKey());
    }
  }

  private void removeKey(byte[] key) {
    if (Keys.getPartitionId(key) == partitionId) {
      storage.delete(key);
    } else {
      staleEntries.addElement(key);
    }
  }

  private void putTombstone(Tombstone tombstone) {
    tombstonesByRowKey.put(tombstone.rowKey(), tombstone);
  }
}
