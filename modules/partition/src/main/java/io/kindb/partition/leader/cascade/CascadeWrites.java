package io.kindb.partition.leader.cascade;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Edge;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.leader.DeletePageBuilder;
import io.kindb.partition.leader.Leadership;
import io.kindb.partition.leader.PendingMutation;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.protocol.SetNullWrites;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.KeyMap;
import io.kindb.partition.state.RowLock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Collects the writes of the deletes and steps of one mutation, so that a key is written once
 * however many edges lead to it. With local steps it is used, and finished, within one task of the
 * event loop.
 */
public final class CascadeWrites {
  /** A mutation takes no further step once its keys have this size. */
  private static final int MAX_KEY_BYTES = 512 << 10;

  /** Far below the limit of a commit, so that no delete is refused for its descendants. */
  private static final long MAX_LOCAL_STEP_HEAP_BYTES = 8 << 20;

  private final Leadership leadership;
  private final PendingMutation pending;
  private final ChildRangeReader childRanges;
  private final List<Write> writes;
  private final int initialWriteCount;

  /** The rows and the entries of this partition that the mutation removes. Never iterated. */
  private final Set<byte[]> removedKeys = KeyMap.createLookupSet();

  private final Map<byte[], SetNullWrites> setNullWritesByRowKey = KeyMap.createMap();
  private final List<RowLock> addedLocks = new ArrayList<>(0);

  /** Null unless the partition needs the pages of deletes. */
  private final @Nullable DeletePageBuilder deletePages;

  private long derivedBytes;
  private long keyBytes;

  public CascadeWrites(Leadership leadership, PendingMutation pending) {
    this.leadership = leadership;
    this.pending = pending;
    childRanges = new ChildRangeReader(leadership.storage, pending);
    writes = pending.getMutation().writes();
    initialWriteCount = writes.size();
    deletePages = leadership.needsDeletePages() ? new DeletePageBuilder() : null;
  }

  /**
   * Locks the row of a local step. Returns false if the row is already being removed or its range
   * is closed, or if any owner, that of the mutation included, holds or awaits a lock on it.
   */
  boolean tryLockRow(byte[] rowKey) {
    var lock = new RowLock(rowKey, LockMode.EXCLUSIVE);
    return !isRemoved(rowKey)
        && !leadership.isClosed(rowKey)
        && !leadership.rowLocks.isBlocked(rowKey, RowLockMode.DELETE, null)
        && leadership.locks.findConflicts(lock).isEmpty()
        && leadership.pendingWrites.findRangeRemover(rowKey) == null
        && addedLocks.add(lock);
  }

  /** Returns a locked row as it was before the mutation. */
  public byte @Nullable [] readRow(byte[] rowKey) {
    return pending.readRow(rowKey);
  }

  /** See {@link PendingMutation#getEntryKeys}. */
  List<byte[]> getEntryKeys(IndexSchema index, Row row) {
    return pending.getEntryKeys(index, row);
  }

  /** Returns the first entries of a range as they were before the mutation. */
  EntryPage readEntries(byte[] startKey, byte[] endKey, int limit) {
    return EntryPage.read(pending.getReader(), startKey, endKey, limit);
  }

  /** See {@link ChildRangeReader#readFirstEntries}. */
  EntryPage readFirstEntries(byte[] prefix, int limit) {
    return childRanges.readFirstEntries(prefix, limit);
  }

  /**
   * Reserves memory for a local step on the row that has just been read. Otherwise forgets the row
   * and returns false.
   */
  boolean tryReserveRow(byte[] rowKey, int writtenBytes) {
    pending.addWrittenBytes(writtenBytes);
    boolean reserved =
        pending.computeHeapBytes() <= MAX_LOCAL_STEP_HEAP_BYTES && pending.tryReserveMemory();
    if (!reserved) {
      pending.addWrittenBytes(-writtenBytes);
      pending.discardRow(rowKey);
    }
    return reserved;
  }

  boolean isRemoved(byte[] key) {
    return removedKeys.contains(key);
  }

  /** Replaces a SET NULL of the same row. */
  void removeRow(TableSchema table, Row row, boolean isRoot) {
    byte[] rowKey = row.key();
    if (deletePages != null && !(isRoot && pending.hasStagedRows)) {
      deletePages.addDeletedRow(rowKey, requireNonNull(readRow(rowKey)));
      if (isRoot) {
        deletePages.addRoot(table, row);
      }
    }
    setNullWritesByRowKey.remove(rowKey);
    removedKeys.add(rowKey);
    writes.add(new Write.RemoveRow(rowKey));
    keyBytes += rowKey.length;
  }

  void removeEntry(byte[] entryKey) {
    if (!leadership.isLocal(entryKey) || removedKeys.add(entryKey)) {
      writes.add(new Write.RemoveEntry(entryKey));
      keyBytes += entryKey.length;
      derivedBytes += DeleteBudget.estimateBytes(entryKey);
    }
  }

  /** Counts a tombstone that may be added once the local steps of its ancestors are done. */
  void countKeys(Tombstone tombstone) {
    keyBytes += tombstone.computeKeyBytes();
  }

  /** Returns the length of the keys that have been computed for the rows so far. */
  long getKeyBytes() {
    return keyBytes;
  }

  boolean isFull() {
    return keyBytes >= MAX_KEY_BYTES;
  }

  void addTombstone(Tombstone tombstone) {
    pending.getMutation().tombstones().add(tombstone);
    derivedBytes += DeleteBudget.estimateBytes(tombstone);
  }

  /** Returns the estimated heap of the tombstones and entry removals so far. */
  public long getDerivedBytes() {
    return derivedBytes;
  }

  /**
   * Applies SET NULL to a locked row. Returns false, with no change, if the mutation has already
   * cleared another of its references, if its range is closed, or if that adds an entry in another
   * partition.
   */
  boolean tryClearReference(Edge edge, Row row) {
    long stamp = Row.generateStamp(leadership.context.loop().getRandom());
    SetNullWrites setNullWrites =
        pending.findSetNullWrites(
            SetNullWrites.Update.create(
                edge, row, stamp, leadership.context.runtime().getWallClockMicros()));
    if (setNullWrites == null) {
      // The evaluation has a miss, and is repeated.
      return true;
    }
    setNullWrites.writes().forEach(write -> keyBytes += write.key().length);
    for (Write write : setNullWrites.writes()) {
      if (!(write instanceof Write.RemoveEntry) && !leadership.isLocal(write.key())) {
        return false;
      }
    }
    return !leadership.isClosed(row.key())
        && setNullWritesByRowKey.putIfAbsent(row.key(), setNullWrites) == null;
  }

  /** Restores the mutation after a failure, in place of {@link #finishMutation}. */
  public void discardWrites() {
    writes.subList(initialWriteCount, writes.size()).clear();
    pending.getMutation().tombstones().clear();
  }

  /** Completes the mutation and gives it the locks of its local steps, unless it had misses. */
  public void finishMutation(TransactionId deleteId, int roleId) {
    if (pending.hasMisses()) {
      return;
    }
    for (SetNullWrites setNullWrites : setNullWritesByRowKey.values()) {
      writes.addAll(setNullWrites.writes());
      if (deletePages != null) {
        deletePages.addReference(setNullWrites.reference());
      }
    }
    // Storage and the pending writes are both faster with keys in order.
    writes.sort(Write.KEY_ORDER);
    pending.addLocks(addedLocks);
    if (deletePages != null) {
      pending.addDeletePages(deletePages, deleteId, roleId);
    }
  }
}
