package io.kindb.partition.read;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.catalog.RowCodec;
import io.kindb.catalog.RowProjection;
import io.kindb.partition.lock.LockOwner;
import io.kindb.partition.lock.PendingWrites;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.Effect.KeySpan;
import io.kindb.runtime.Bytes;
import io.kindb.storage.StorageReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to read a partition at a timestamp, and the only place that decides what such a read
 * sees. While it reads, it notes the pending writers that it should have waited for and the
 * versions that make it uncertain. Its results count only if the {@link Outcome} is valid.
 */
public final class SnapshotView {
  /** What the reads so far have shown. */
  public enum Outcome {
    VALID,
    /** The changes that would have to be undone are no longer known. */
    UNAVAILABLE,
    /** The read must be repeated after the outcomes of {@link #getBlockers}. */
    BLOCKED,
    /** A later commit may precede the read, which must move to {@link #getRestartTimestamp}. */
    UNCERTAIN
  }

  static final NavigableMap<byte[], Change> NO_CHANGES =
      Collections.unmodifiableNavigableMap(new TreeMap<>(Bytes.ORDER));

  private static final int MAX_PAGE_BYTES = 1 << 20;

  /**
   * Keys with their values, in scan order. It ends with the value that reaches {@code maxBytes}. If
   * the first one exceeds that, only the keys are of use, and it ends at {@link #MAX_PAGE_BYTES}.
   */
  private static final class Batch implements StorageReader.Visitor {
    final List<byte[]> keys = new ArrayList<>();
    final List<byte @Nullable []> values = new ArrayList<>();
    final int limit;
    final int maxBytes;
    int sizeBytes;
    boolean hasMore;
    boolean isFirstValueTooLarge;

    Batch(int limit, int maxBytes) {
      this.limit = limit;
      this.maxBytes = maxBytes;
    }

    @Override
    public int getRemainingCount() {
      return limit - keys.size();
    }

    @Override
    public boolean visit(byte[] key, byte[] value) {
      sizeBytes += key.length + value.length;
      isFirstValueTooLarge |= keys.isEmpty() && value.length > maxBytes;
      keys.add(key);
      values.add(value);
      hasMore =
          keys.size() >= limit
              || sizeBytes >= MAX_PAGE_BYTES
              || (sizeBytes >= maxBytes && !isFirstValueTooLarge);
      return !hasMore;
    }
  }

  private final StorageReader storage;
  private final ChangeSource history;
  private final PendingWrites pendingWrites;
  private final long timestamp;
  private final long observedClock;
  private final List<LockOwner> blockers = new ArrayList<>(0);
  private long restartTimestamp;
  private boolean incomplete;

  SnapshotView(
      StorageReader storage,
      ChangeSource history,
      PendingWrites pendingWrites,
      long timestamp,
      long observedClock) {
    this.storage = storage;
    this.history = history;
    this.pendingWrites = pendingWrites;
    this.timestamp = timestamp;
    this.observedClock = observedClock;
  }

  public static SnapshotView createView(
      StorageReader storage,
      VersionHistory history,
      PendingWrites pendingWrites,
      long timestamp,
      long observedClock) {
    return new SnapshotView(storage, history, pendingWrites, timestamp, observedClock);
  }

  public Outcome getOutcome() {
    if (incomplete) {
      return Outcome.UNAVAILABLE;
    }
    if (!blockers.isEmpty()) {
      return Outcome.BLOCKED;
    }
    return restartTimestamp == 0 ? Outcome.VALID : Outcome.UNCERTAIN;
  }

  public List<LockOwner> getBlockers() {
    return blockers;
  }

  /** Returns the newest uncertain version that was met, or 0. */
  public long getRestartTimestamp() {
    return restartTimestamp;
  }

  public PartitionResponse answerRead(
      PartitionRequest.Read<?> request, Predicate<byte[]> hasTombstone) {
    return switch (request) {
      case PartitionRequest.GetRows get -> getRows(get, hasTombstone);
      case PartitionRequest.ScanRows scan ->
          limitPage(scanRows(scan, scan.maxBytes()), scan.maxBytes());
      case PartitionRequest.ProjectRows scan -> projectRows(scan);
      case PartitionRequest.ScanEntries scan -> scanEntries(scan);
      case PartitionRequest.ScanTombstones _ -> new PartitionResponse.SnapshotUnavailable();
    };
  }

  private PartitionResponse getRows(
      PartitionRequest.GetRows request, Predicate<byte[]> hasTombstone) {
    var values = new ArrayList<byte @Nullable []>(request.keys().size());
    var tombstoneIndexes = new IntArrayList();
    long byteCount = 0;
    for (byte[] key : request.keys()) {
      byte[] value = getValue(key);
      byteCount += value == null ? 0 : value.length;
      if (byteCount > request.maxBytes()) {
        if (values.isEmpty()) {
          return new PartitionResponse.TooLarge((int) byteCount);
        }
        break;
      }
      if (value == null && hasTombstone.test(key)) {
        tombstoneIndexes.add(values.size());
      }
      values.add(value);
    }
    return new PartitionResponse.Rows(
        timestamp, observedClock, values, tombstoneIndexes.toIntArray());
  }

  private PartitionResponse.Page scanRows(PartitionRequest.ScanRows request, int maxBytes) {
    Batch batch = scanRange(request, maxBytes);
    return new PartitionResponse.Page(
        timestamp, observedClock, batch.keys, batch.values, batch.hasMore);
  }

  private PartitionResponse projectRows(PartitionRequest.ProjectRows request) {
    PartitionResponse.Page rows = scanRows(request.scan(), MAX_PAGE_BYTES);
    if (rows.keys().isEmpty()) {
      return rows;
    }
    RowProjection.Result result =
        request.projection().encodeFirstRows(rows.values(), request.scan().maxBytes());
    return result.rowCount() == 0
        ? new PartitionResponse.TooLarge(result.requiredBytes())
        : new PartitionResponse.Page(
            timestamp,
            observedClock,
            List.of(rows.keys().get(result.rowCount() - 1)),
            List.of(result.encoded()),
            rows.hasMore() || result.rowCount() < rows.keys().size());
  }

  private PartitionResponse.Page scanEntries(PartitionRequest.ScanEntries request) {
    int maxBytes = request.maxBytes();
    Batch batch = scanRange(request, maxBytes);
    var rows = new ArrayList<byte @Nullable []>();
    var page =
        new PartitionResponse.Page(timestamp, observedClock, batch.keys, rows, batch.hasMore);
    if (request.rowTableId() == 0) {
      return page;
    }
    long byteCount = 0;
    for (byte[] entryKey : batch.keys) {
      boolean isRead =
          byteCount < Math.min(maxBytes, MAX_PAGE_BYTES)
              && Keys.getRowPartitionId(entryKey) == Keys.getPartitionId(entryKey);
      byte[] row = isRead ? getValue(Keys.getRowKey(entryKey, request.rowTableId())) : null;
      byteCount += row == null ? 0 : row.length;
      rows.add(byteCount <= maxBytes ? row : null);
    }
    return page;
  }

  /** Returns the first entries that storage holds, whatever the snapshots and pending writes. */
  public static PartitionResponse.Page scanStoredEntries(
      StorageReader storage, PartitionRequest.ScanEntries scan) {
    var batch = new Batch(scan.limit(), scan.maxBytes());
    storage.scan(scan.startKey(), scan.endKey(), scan.descending(), batch);
    return new PartitionResponse.Page(0, 0, batch.keys, List.of(), batch.hasMore);
  }

  /** Adds {@code addedKeys} to a page of {@code scan}, which then has up to twice its limit. */
  public static PartitionResponse.Page addEntries(
      PartitionResponse.Page page, List<byte[]> addedKeys, PartitionRequest.ScanEntries scan) {
    var stored = new Batch(scan.limit(), scan.maxBytes());
    stored.keys.addAll(page.keys());
    stored.hasMore = page.hasMore();
    Batch merged = addEntries(stored, addedKeys, scan.descending(), 2 * scan.limit());
    return new PartitionResponse.Page(0, 0, merged.keys, List.of(), merged.hasMore);
  }

  /** Returns the first rows of {@code page} that fit or, if none does, all its keys. */
  private static PartitionResponse.Page limitPage(PartitionResponse.Page page, int maxBytes) {
    long byteCount = 0;
    for (int index = 0; index < page.values().size(); index++) {
      byteCount += requireNonNull(page.values().get(index)).length;
      if (byteCount > maxBytes && index > 0) {
        return page.getPrefix(index);
      } else if (byteCount > maxBytes) {
        Collections.fill(page.values(), null);
        break;
      }
    }
    return page;
  }

  /** Notes the pending writers of {@code [startKey, endKey)} that this read depends on. */
  public void collectBlockers(byte[] startKey, byte[] endKey) {
    pendingWrites.collectOwners(startKey, endKey, Math.max(timestamp, observedClock), blockers);
  }

  /**
   * Notes if the state at the timestamp is lost for the whole partition, so it cannot be pinned.
   */
  public void checkRetained() {
    incomplete |= history.findUnreadableRanges(timestamp).contains(VersionHistory.ALL_KEYS);
  }

  private void checkReadable(byte[] startKey, byte[] endKey) {
    for (KeySpan range : history.findUnreadableRanges(timestamp)) {
      incomplete |= range.overlaps(startKey, endKey);
    }
  }

  /** Returns the value of {@code key} at the timestamp. Only a changed key needs the history. */
  public byte @Nullable [] getValue(byte[] key) {
    byte[] value = pendingWrites.hasWrite(key) ? getPendingValue(key) : storage.get(key);
    if (value != null && getVersion(value) <= timestamp) {
      return value;
    }
    checkReadable(key, Bytes.computeSuccessor(key));
    Change newest = history.getChangesAfter(timestamp).get(key);
    if (newest != null && newest.commitTimestamp > timestamp) {
      value = undoChanges(newest);
    }
    return value == null || isInsertedLater(value) ? null : value;
  }

  /**
   * Returns the newest value of a key with a pending write. A commit whose outcome is known is
   * durable and has its before-images in the history, so the read need not wait for its log entry.
   */
  private byte @Nullable [] getPendingValue(byte[] key) {
    int earlierCount = blockers.size();
    collectBlockers(key, Bytes.computeSuccessor(key));
    LockOwner.Commit commit =
        blockers.size() == earlierCount + 1 ? blockers.getLast().findCommit() : null;
    if (commit == null) {
      return storage.get(key);
    }
    blockers.removeLast();
    Write write = requireNonNull(commit.findWrite(key));
    return write instanceof Write.PutEntry
        ? VersionHistory.ENTRY_VALUE
        : commit.createStoredValue(write);
  }

  /** Returns the entries that known commits add to the range, and notes its other writers. */
  private List<byte[]> listCommittedEntries(byte[] startKey, byte[] endKey) {
    int earlierCount = blockers.size();
    collectBlockers(startKey, endKey);
    if (blockers.size() == earlierCount) {
      return List.of();
    }
    var keys = new ArrayList<byte[]>();
    List<LockOwner> writers = blockers.subList(earlierCount, blockers.size());
    for (LockOwner writer : writers) {
      LockOwner.Commit commit = writer.findCommit();
      for (Write write : commit == null ? List.<Write>of() : commit.writes()) {
        if (write instanceof Write.PutEntry(byte[] key)
            && Bytes.ORDER.compare(startKey, key) <= 0
            && Bytes.ORDER.compare(key, endKey) < 0) {
          keys.add(key);
        }
      }
    }
    writers.removeIf(writer -> writer.findCommit() != null);
    return keys;
  }

  /** Returns a batch that is empty only if the whole range is. */
  private Batch scanRange(PartitionRequest.Scan scan, int maxBytes) {
    byte[] start = scan.startKey();
    byte[] end = scan.endKey();
    boolean descending = scan.descending();
    int limit = scan.limit();
    checkReadable(start, end);
    NavigableMap<byte[], Change> changes = history.getChangesAfter(timestamp);
    while (!incomplete && Bytes.ORDER.compare(start, end) < 0) {
      var stored = new Batch(limit, maxBytes);
      storage.scan(start, end, descending, stored);
      byte[] coveredStart = stored.hasMore && descending ? stored.keys.getLast() : start;
      byte[] coveredEnd =
          stored.hasMore && !descending ? Bytes.computeSuccessor(stored.keys.getLast()) : end;

      Batch visible =
          changes.isEmpty()
              ? removeLaterInserts(stored)
              : undoChanges(stored, changes.subMap(coveredStart, coveredEnd).values(), descending);
      if (scan instanceof PartitionRequest.ScanRows) {
        collectBlockers(coveredStart, coveredEnd);
      } else if (scan.time() instanceof ReadTime.OpenBarrier) {
        // A 0.5.0 node scans under its barrier, where a wait could deadlock.

        visible =
            addEntries(
                visible,
                pendingWrites.listKeys(coveredStart, coveredEnd, Long.MAX_VALUE),
                descending,
                Integer.MAX_VALUE);
      } else if (isConfirmedAtTimestamp(scan)) {
        List<byte[]> preparedKeys =
            pendingWrites.listKeys(coveredStart, coveredEnd, Math.max(timestamp, observedClock));
        visible = addEntries(visible, preparedKeys, descending, limit);
      } else {
        visible =
            addEntries(visible, listCommittedEntries(coveredStart, coveredEnd), descending, limit);
      }
      if (!visible.keys.isEmpty() || !stored.hasMore) {
        return visible;
      }
      start = descending ? start : coveredEnd;
      end = descending ? coveredStart : end;
    }
    return new Batch(limit, maxBytes);
  }

  /**
   * Returns whether the reader confirms each entry at its row, at this timestamp. That read decides
   * about a prepared entry, so the scan need not wait for its outcome. A reader of the newest state
   * would take it for a stale one.
   */
  private static boolean isConfirmedAtTimestamp(PartitionRequest.Scan scan) {
    return scan instanceof PartitionRequest.ScanEntries entries
        && entries.rowTableId() != 0
        && (scan.time() instanceof ReadTime.Snapshot || entries.rowRecipient() != null);
  }

  /** Returns the first {@code limit} keys of {@code entries} and {@code addedKeys} together. */
  private static Batch addEntries(
      Batch entries, List<byte[]> addedKeys, boolean descending, int limit) {
    if (addedKeys.isEmpty()) {
      return entries;
    }
    var keys = new TreeSet<byte[]>(descending ? Bytes.ORDER.reversed() : Bytes.ORDER);
    keys.addAll(entries.keys);
    keys.addAll(addedKeys);
    var merged = new Batch(limit, entries.maxBytes);
    // Beyond its last key, a batch that has reached a limit lacks stored entries.
    for (byte[] key :
        entries.hasMore && !entries.keys.isEmpty()
            ? keys.headSet(entries.keys.getLast(), true)
            : keys) {
      if (!merged.visit(key, VersionHistory.ENTRY_VALUE)) {
        break;
      }
    }
    merged.hasMore |= entries.hasMore;
    return merged;
  }

  private Batch undoChanges(Batch stored, Collection<Change> newestChanges, boolean descending) {
    var merged =
        new TreeMap<byte[], byte @Nullable []>(descending ? Bytes.ORDER.reversed() : Bytes.ORDER);
    for (Change newest : newestChanges) {
      if (newest.commitTimestamp > timestamp) {
        merged.put(newest.key, undoChanges(newest));
      }
    }
    if (merged.isEmpty()) {
      return removeLaterInserts(stored);
    }
    for (int index = 0; index < stored.keys.size(); index++) {
      if (!merged.containsKey(stored.keys.get(index))) {
        merged.put(stored.keys.get(index), stored.values.get(index));
      }
    }
    var visible = new Batch(stored.limit, stored.maxBytes);
    for (var entry : merged.entrySet()) {
      byte[] value = entry.getValue();
      if (value != null && !isInsertedLater(value) && !visible.visit(entry.getKey(), value)) {
        break;
      }
    }
    visible.hasMore |= stored.hasMore;
    return visible;
  }

  private Batch removeLaterInserts(Batch batch) {
    int keptCount = 0;
    for (int index = 0; index < batch.keys.size(); index++) {
      byte[] value = requireNonNull(batch.values.get(index));
      if (!isInsertedLater(value)) {
        batch.keys.set(keptCount, batch.keys.get(index));
        batch.values.set(keptCount++, value);
      }
    }
    batch.keys.subList(keptCount, batch.keys.size()).clear();
    batch.values.subList(keptCount, batch.values.size()).clear();
    return batch;
  }

  /**
   * A row whose version follows the timestamp although its changes are undone did not exist yet.
   */
  private boolean isInsertedLater(byte[] value) {
    long version = getVersion(value);
    if (version > timestamp && observedClock != ReadTime.Snapshot.NO_UNCERTAINTY) {
      long voteTimestamp = history.findInsertVote(version);
      if (voteTimestamp == InsertVotes.UNKNOWN) {
        incomplete = true;
      } else if (voteTimestamp <= observedClock) {
        restartTimestamp = Math.max(restartTimestamp, version);
      }
    }
    return version > timestamp;
  }

  /** An index entry has no version, and is visible at every timestamp. */
  private static long getVersion(byte[] value) {
    return value.length == 0 ? 0 : RowCodec.getVersion(value);
  }

  /** Returns the value of a key before all its changes that follow the timestamp. */
  private byte @Nullable [] undoChanges(Change newest) {
    byte[] value = null;
    for (Change change = newest;
        change != null && change.commitTimestamp > timestamp;
        change = change.older) {
      if (change.voteTimestamp <= observedClock) {
        restartTimestamp = Math.max(restartTimestamp, change.commitTimestamp);
      }
      value = change.previousValue;
    }
    return value;
  }
}
