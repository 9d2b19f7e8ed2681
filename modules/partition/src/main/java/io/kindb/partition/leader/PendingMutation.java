package io.kindb.partition.leader;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.partition.lock.LockOwner;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.RowEvent;
import io.kindb.partition.protocol.RowMove;
import io.kindb.partition.protocol.SetNullWrites;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.DeleteLog;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.KeyMap;
import io.kindb.partition.state.Mutation;
import io.kindb.partition.state.RowLock;
import io.kindb.runtime.Codec;
import io.kindb.runtime.EncodedList;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.codec.RecordCodec;
import io.kindb.storage.NonBlockingReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A mutation on the leader, from its evaluation under locks until it is applied or aborted. */
public final class PendingMutation {
  /** The most that one call reads from storage, apart from its last row. */
  public static final int MAX_READ_BYTES = 1 << 20;

  /** The content of a log entry is held as objects, in a buffer that encodes it, and as bytes. */
  private static final int ENTRY_COPY_COUNT = 3;

  /** The keys of a full batch of rows with a few short entries need no reservation. */
  public static final int UNRESERVED_KEY_BYTES = 48 << 10;

  private static final Codec<Write> WRITE_CODEC = RecordCodec.create(Write.class);
  private static final byte[] NO_PAYLOAD = {};

  /** Whether the mutation may have a share of the {@code DeleteBudget}. */
  public boolean usesDeleteBudget;

  /** The transaction's age, while the mutation may have a share of the {@code CommitMemory}. */
  public @Nullable TransactionId commitShareAge;

  /** Whether the delete log gets the roots and the listed descendants before the mutation. */
  public boolean hasStagedRows;

  /** The child ranges that all its evaluations have read. */
  public int rangeReadCount;

  private final Leadership leadership;
  private final LockOwner owner;
  private final NonBlockingReader reader;
  private final Map<byte[], byte @Nullable []> rowsByKey = KeyMap.createLookupMap();

  private final MemoryClass memoryClass;
  private @Nullable MemoryReservation reservation;

  /** Not replicated, so an inherited transaction has none. */
  private @Nullable Map<byte[], RowMove> movesByKey;

  private @Nullable EntryKeyLoader entryKeyLoader;
  private boolean hasLoadedEntries;
  private long rowBytes;
  private long wastedBytes;
  private long writtenBytes;
  private Mutation mutation;

  /** Whether a written key that {@code rowsByKey} lacks has no row. */
  private boolean hasAllReplacedRows;

  /** The rows of a transaction that is inherited without them may be on the disk only. */
  private boolean lacksBeforeImages;

  private long voteTimestamp;

  public PendingMutation(
      Leadership leadership, LockOwner owner, Mutation mutation, MemoryClass memoryClass) {
    this.memoryClass = memoryClass;
    this.leadership = leadership;
    this.owner = owner;
    reader = leadership.storage.openUrgentReader();
    this.mutation = mutation;
  }

  public Mutation getMutation() {
    return mutation;
  }

  LockOwner getOwner() {
    return owner;
  }

  long getVoteTimestamp() {
    return voteTimestamp;
  }

  /** Returns the reader of the evaluation, which is void if it {@link #hasMisses}. */
  public NonBlockingReader getReader() {
    return reader;
  }

  public boolean hasMisses() {
    return reader.hasMisses() || hasEntryMisses();
  }

  /** Returns whether the evaluation lacks entries that a worker thread must compute. */
  public boolean hasEntryMisses() {
    return entryKeyLoader != null && entryKeyLoader.hasMisses();
  }

  /** Returns whether the evaluation has needed a worker thread for entries, so that it is slow. */
  public boolean hasLoadedEntries() {
    return hasLoadedEntries;
  }

  /**
   * Returns the entries of a stored row. The result is void if the evaluation {@link #hasMisses}.
   */
  public List<byte[]> getEntryKeys(IndexSchema index, Row row) {
    long work = index.estimateKeyWork(row.values());
    return work == 0
        ? index.computeEntryKeys(row)
        : getEntryKeyLoader().getEntryKeys(index, row, work);
  }

  /** Returns the writes of {@code update}, or null if they are a {@linkplain #hasMisses miss}. */
  public @Nullable SetNullWrites findSetNullWrites(SetNullWrites.Update update) {
    long work = update.estimateKeyWork();
    return work == 0 ? update.computeWrites() : getEntryKeyLoader().findSetNullWrites(update, work);
  }

  private EntryKeyLoader getEntryKeyLoader() {
    if (entryKeyLoader == null) {
      entryKeyLoader = new EntryKeyLoader();
    }
    return entryKeyLoader;
  }

  /**
   * Discards the evaluation, and completes when it can be repeated with the data that it missed.
   */
  public Promise<Unit> loadMisses() {
    EntryKeyLoader loader = entryKeyLoader;
    hasLoadedEntries |= hasEntryMisses();
    discardEvaluation();
    if (loader == null) {
      return reader.loadMisses();
    }
    return loader
        .loadMisses(leadership.context.loop())
        .then(
            _ -> {
              entryKeyLoader = loader;
              writtenBytes = loader.getLoadedBytes();
              return reader.hasMisses() && leadership.isActive()
                  ? reader.loadMisses()
                  : Promise.done();
            });
  }

  /** Returns a locked row's stored value, which is kept as its before-image. */
  public byte @Nullable [] readRow(byte[] key) {
    byte[] value = rowsByKey.get(key);
    if (value == null && !rowsByKey.containsKey(key)) {
      value = reader.get(key);
      setBeforeImage(key, value);
    }
    return value;
  }

  /**
   * Records the stored value of a condition's row. Every row that a transaction writes has a
   * condition, so only the rows that exist and may be written are kept.
   */
  public void recordConditionRow(Condition condition, byte @Nullable [] value) {
    hasAllReplacedRows = true;
    if (value != null && condition.mode() != LockMode.KEY_SHARE) {
      setBeforeImage(condition.key(), value);
    }
  }

  public void addMove(byte[] key, RowMove move) {
    if (movesByKey == null) {
      movesByKey = KeyMap.createLookupMap();
    }
    movesByKey.put(key, move);
  }

  /** Tells later locks of the exclusive writes, once the mutation is known to commit. */
  public void recordExclusiveWrites(long commitTimestamp) {
    for (Mutation.ExclusiveWrite write : mutation.exclusiveWrites()) {
      leadership.exclusiveWrites.addKey(
          write.key(), null, commitTimestamp, leadership.getMonotonicMillis());
      if (write.movesRow()) {
        leadership.movedKeys.addKey(
            write.key(),
            movesByKey == null ? null : movesByKey.get(write.key()),
            commitTimestamp,
            leadership.getMonotonicMillis());
      }
    }
  }

  /** Sets the value that the mutation replaces, in place of the one in storage. */
  void setBeforeImage(byte[] key, byte @Nullable [] value) {
    countRow(rowsByKey.put(key, value), -1);
    countRow(value, 1);
  }

  private void countRow(byte @Nullable [] value, int sign) {
    rowBytes += (long) sign * getLength(value);
    wastedBytes += sign * MemoryBudget.estimateWastedBytes(getLength(value));
  }

  /** Forgets a row that the mutation will not change. */
  public void discardRow(byte[] key) {
    countRow(rowsByKey.remove(key), -1);
  }

  /** Returns null if {@code key} has no before-image. */
  public byte @Nullable [] findBeforeImage(byte[] key) {
    return rowsByKey.get(key);
  }

  /** Returns the size of the before-image of {@code key}, or 0 if it has none. */
  public int getRowLength(byte[] key) {
    return getLength(rowsByKey.get(key));
  }

  /** Returns the heap that the before-images take beyond their size. */
  public long getWastedBytes() {
    return wastedBytes;
  }

  /** Returns the size of the before-images. */
  public long getRowBytes() {
    return rowBytes;
  }

  /**
   * Counts what the log entry will contain, so that its memory is reserved before it is built. A
   * negative size takes bytes back.
   */
  public void addWrittenBytes(long byteCount) {
    writtenBytes += byteCount;
  }

  public long getWrittenBytes() {
    return writtenBytes;
  }

  /** Returns the heap of the before-images and of the log entry. */
  public long computeHeapBytes() {
    return rowBytes + ENTRY_COPY_COUNT * writtenBytes;
  }

  public int getRowCount() {
    return rowsByKey.size();
  }

  /**
   * Ends the evaluation: adds what the change log needs, and counts the real size of the log entry.
   * Its memory must be reserved again before it is proposed.
   *
   * @param beforeImages those of all its writes, or null unless the caller has collected them
   */
  public void completeMutation(
      long catalogVersion,
      List<RowEvent> events,
      @Nullable List<Mutation.BeforeImage> beforeImages) {
    if (leadership.state.getChangeLog().needsRows()) {
      mutation =
          mutation.withDetails(
              new Mutation.Details(
                  catalogVersion,
                  beforeImages != null ? beforeImages : listBeforeImages(),
                  events));
    }
    writtenBytes = Math.max(writtenBytes, mutation.estimateEncodedBytes() - UNRESERVED_KEY_BYTES);
  }

  /**
   * Reserves memory for the rows so far, until {@link #release}. Returns false if there is none.
   * The reservation does not shrink, so an evaluation that is repeated after a wait can finish.
   */
  public boolean tryReserveMemory() {
    long byteCount = computeHeapBytes();
    return byteCount <= MemoryReservation.UNRESERVED_BYTES
        || byteCount <= getReservation().getSizeBytes()
        || getReservation().tryResize(byteCount);
  }

  /**
   * Discards the evaluation, and completes when its memory is reserved, so that it can be repeated.
   * It also completes when the mutation is released or the leadership ends.
   */
  public Promise<Unit> awaitMemory() {
    long byteCount = computeHeapBytes();
    discardEvaluation();
    // A waiter that holds nothing cannot be part of a deadlock.
    getReservation().forceResize(0);
    return getReservation().awaitSize(leadership.context.loop(), byteCount, null);
  }

  /** Holds {@code locks}, which have no conflicts, for as long as the mutation's other locks. */
  public void addLocks(List<RowLock> locks) {
    leadership.locks.addClaims(owner, locks);
  }

  public Promise<Unit> awaitRelease() {
    return owner.awaitRelease();
  }

  /**
   * Reads locked rows together, for later calls of {@link #readRow}. Returns how many of the first
   * {@code keys} it has read, which is at least one.
   */
  public int prefetchRows(List<byte[]> keys) {
    List<byte @Nullable []> values = reader.getAll(keys, MAX_READ_BYTES);
    for (int index = 0; index < values.size(); index++) {
      setBeforeImage(keys.get(index), values.get(index));
    }
    return values.size();
  }

  /** Reduces the writes to their encoded kinds and keys, once the effect has its own copy. */
  public void discardPayloads() {
    var writes = new EncodedList<>(WRITE_CODEC, mutation.writes().size());
    for (Write write : mutation.writes()) {
      writes.add(write instanceof Write.PutRow ? new Write.PutRow(write.key(), NO_PAYLOAD) : write);
    }
    mutation =
        new Mutation(
            writes,
            mutation.tombstones(),
            mutation.exclusiveWrites(),
            mutation.details(),
            List.of());
  }

  /** Gives the evaluated mutation the changes that {@code pages} has collected. */
  public void addDeletePages(DeletePageBuilder pages, TransactionId deleteId, int roleId) {
    addDeletePages(pages.encodePages(leadership, deleteId, roleId, /* commitPageId= */ 0));
  }

  public void addDeletePages(List<DeleteLog.EncodedPage> pages) {
    var allPages = new ArrayList<>(mutation.deletePages());
    allPages.addAll(pages);
    mutation = mutation.withDeletePages(allPages);
  }

  /** Returns the before-images of the evaluated mutation, for the change log. */
  private List<Mutation.BeforeImage> listBeforeImages() {
    Set<byte[]> tombstoneKeys = KeyMap.createLookupSet();
    mutation.tombstones().forEach(tombstone -> tombstoneKeys.add(tombstone.rowKey()));
    var beforeImages = new ArrayList<Mutation.BeforeImage>(rowsByKey.size());
    for (Write write : mutation.writes()) {
      byte[] storedValue = rowsByKey.get(write.key());
      if (storedValue != null) {
        beforeImages.add(
            new Mutation.BeforeImage(
                write.key(), storedValue, tombstoneKeys.contains(write.key())));
      }
    }
    return beforeImages;
  }

  /** Makes reads at or after {@code timestamp} wait for this mutation. */
  public void publish(long timestamp) {
    checkInvariant(
        !hasMisses(),
        "a mutation was evaluated with misses, missCount=%d of them on the disk",
        reader.getMissCount());
    entryKeyLoader = null;
    voteTimestamp = timestamp;
    if (!hasAllReplacedRows) {
      for (Write write : mutation.writes()) {
        if (write instanceof Write.PutRow || write instanceof Write.RemoveRow) {
          lacksBeforeImages |= !rowsByKey.containsKey(write.key());
        }
      }
    }
    leadership.pendingWrites.addWrites(mutation, voteTimestamp, owner);
    leadership.rangeBarriers.recordWrites(mutation.writes(), owner);
    leadership
        .context
        .leaderListener()
        .recordWrites(leadership.getPartitionId(), mutation.writes());
  }

  /**
   * Lets reads and the next holder of a row lock have the row before the known outcome is applied.
   */
  public void announceCommit(long commitTimestamp) {
    if (!(mutation.writes() instanceof EncodedList) && mutation.tombstones().isEmpty()) {
      owner.setCommit(new LockOwner.Commit(commitTimestamp, mutation.writes()));
    }
  }

  /**
   * Returns the before-images of the prepared transaction {@code id}, or null if some are unknown.
   */
  public Effect.@Nullable ReplacedRows findReplacedRows(TransactionId id) {
    if (lacksBeforeImages) {
      return null;
    }
    var rows = new Effect.ReplacedRows(id, new ArrayList<>(), new ArrayList<>());
    for (Write write : mutation.writes()) {
      byte[] value = rowsByKey.get(write.key());
      if (value != null) {
        rows.keys().add(write.key());
        rows.values().add(value);
      }
    }
    return rows;
  }

  /**
   * Takes the result of the previous leader's {@link #findReplacedRows}, before {@link #publish}.
   */
  public void adoptReplacedRows(Effect.ReplacedRows rows) {
    hasAllReplacedRows = true;
    for (int index = 0; index < rows.keys().size(); index++) {
      setBeforeImage(rows.keys().get(index), rows.values().get(index));
    }
  }

  /** Records the before-images, in the task that proposes the commit. */
  public void recordCommit(long commitTimestamp) {
    int keyCount = rowsByKey.size();
    long byteCount = rowBytes;
    for (Write write : mutation.writes()) {
      if (write instanceof Write.RemoveEntry(byte[] key)) {
        keyCount++;
        byteCount += key.length;
      }
    }
    if (lacksBeforeImages) {
      leadership.history.markUnreadableBefore(commitTimestamp);
    } else if (leadership.history.admitCommit(commitTimestamp, keyCount, byteCount)) {
      recordBeforeImages(commitTimestamp);
    }
  }

  private void recordBeforeImages(long commitTimestamp) {
    boolean insertsRows = false;
    for (Write write : mutation.writes()) {
      if (write instanceof Write.RemoveEntry) {
        leadership.recordEntryRemoval(write.key(), commitTimestamp);
      } else if (!(write instanceof Write.PutEntry)) {
        byte[] previousValue = rowsByKey.isEmpty() ? null : rowsByKey.get(write.key());
        if (previousValue != null) {
          leadership.history.recordRowChange(
              write.key(), previousValue, commitTimestamp, voteTimestamp);
        } else {
          insertsRows = true;
        }
      }
    }
    if (insertsRows) {
      leadership.history.recordInserts(commitTimestamp, voteTimestamp);
    }
  }

  public void release() {
    leadership.pendingWrites.removeWrites(mutation, voteTimestamp);
    leadership.locks.release(owner);
    if (reservation != null) {
      leadership.closeReservation(reservation);
    }
  }

  /** Drops the rows and the mutation, which must not be published. */
  public void discardEvaluation() {
    mutation = Mutation.createEmpty();
    entryKeyLoader = null;
    rowsByKey.clear();
    rowBytes = 0;
    wastedBytes = 0;
    writtenBytes = 0;
  }

  private MemoryReservation getReservation() {
    if (reservation == null) {
      reservation = leadership.openReservation(memoryClass);
    }
    return reservation;
  }

  private static int getLength(byte @Nullable [] value) {
    return value == null ? 0 : value.length;
  }
}
