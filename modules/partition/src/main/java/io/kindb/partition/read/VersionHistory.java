package io.kindb.partition.read;

import io.kindb.catalog.RowCodec;
import io.kindb.partition.state.Effect.KeySpan;
import io.kindb.partition.state.HistoryImage;
import io.kindb.partition.state.HistoryImage.BeforeImage;
import io.kindb.partition.state.HistoryImage.BulkRemoval;
import io.kindb.runtime.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The recent changes of one partition, as seen by its leader. Together with storage they give the
 * state at every timestamp from {@link #oldestReadableTimestamp} on.
 *
 * <p>Added entries are not recorded. A reader that sees one too early rejects it at its row.
 * Inserted rows have no before-image either, since their version tells a reader to skip them.
 *
 * <p>Invariant: a change is recorded when it is proposed, so {@link #createImage} covers the whole
 * log. Undoing a change that is not applied yet yields the value that storage still holds.
 */
public final class VersionHistory implements ChangeSource {
  /** Is called while the history still has the versions that it may discard before they expire. */
  public interface DiscardListener {
    /**
     * The timestamps below {@code discardedTimestamp} are about to become unreadable. No recorded
     * change is needed from {@code endTimestamp} on, or none is discarded yet.
     */
    void retainVersions(long discardedTimestamp, long endTimestamp);
  }

  static final KeySpan ALL_KEYS = new KeySpan(new byte[0], new byte[] {-1, -1, -1});

  static final byte[] ENTRY_VALUE = {};

  /** Recording more changes would occupy the event loop for too long. */
  private static final int MAX_COMMIT_KEY_COUNT = 131_072;

  private static final int PRESSURE_NOTICE_BYTES = 16 << 10;

  private final HistoryBudget budget;
  private final TreeMap<byte[], Change> newestChanges = new TreeMap<>(Bytes.ORDER);

  /** In the order in which they were recorded. */
  private final ArrayDeque<ChangeGroup> groups = new ArrayDeque<>(2);

  /** The changes that {@link #newestChanges} lacks, in the order in which they were recorded. */
  private final ArrayDeque<ChangeGroup> encodedGroups = new ArrayDeque<>(2);

  private DiscardListener discardListener = (_, _) -> {};
  private final InsertVotes insertVotes = new InsertVotes();

  private final ArrayDeque<BulkRemoval> bulkRemovals = new ArrayDeque<>(0);

  private final long startTimestamp;
  private long oldestReadableTimestamp;
  private long newestTimestamp;
  private long newestBulkRemovalTimestamp;
  private long insertPeriod;

  /** The size of the commits under memory pressure since the listener was last told of it. */
  private long pressureBytes;

  /** {@code startTimestamp} must follow every change that is already in storage. */
  public VersionHistory(HistoryBudget budget, long startTimestamp) {
    this.budget = budget;
    this.startTimestamp = startTimestamp;
    oldestReadableTimestamp = startTimestamp;
    insertPeriod = budget.getPeriod();
  }

  public void setDiscardListener(DiscardListener listener) {
    discardListener = listener;
  }

  long getOldestReadableTimestamp() {
    return oldestReadableTimestamp;
  }

  long getNewestTimestamp() {
    return newestTimestamp;
  }

  long getNewestBulkRemovalTimestamp() {
    return newestBulkRemovalTimestamp;
  }

  /**
   * Returns at least the timestamp of the write that left {@code newestValue}, which is null for an
   * absent row. This node's clock had not passed the result at that write's vote, since the votes
   * of earlier leaders precede {@code startTimestamp}. An index entry has no version, and so no
   * bound.
   */
  public long computeVoteBound(byte @Nullable [] newestValue) {
    if (newestValue != null && newestValue.length == 0) {
      return Long.MAX_VALUE;
    }
    return Math.max(
        startTimestamp,
        newestValue != null
            ? RowCodec.getVersion(newestValue)
            : Math.max(
                Math.max(newestTimestamp, newestBulkRemovalTimestamp), oldestReadableTimestamp));
  }

  /** Continues the history of the previous leader. It must precede every recorded change. */
  public void adoptImage(HistoryImage image) {
    oldestReadableTimestamp = Math.min(startTimestamp, image.oldestReadableTimestamp());
    budget.getSnapshots().recordInheritedSnapshots(image.newestSnapshotTimestamp());
    image.bulkRemovals().forEach(this::addBulkRemoval);
    for (BeforeImage change : image.beforeImages()) {
      addChange(
          change.key(),
          change.value(),
          change.commitTimestamp(),
          change.voteTimestamp(),
          budget.getTick() - change.ageTicks());
    }
  }

  /** Returns the newest unexpired changes whose keys and values fit {@code maxBytes}. */
  public HistoryImage createImage(long maxBytes) {
    var beforeImages = new ArrayList<BeforeImage>();
    long oldestTimestamp = oldestReadableTimestamp;
    long byteCount = 0;
    for (Change change : listChangesNewestFirst()) {
      byteCount += change.key.length + change.previousValue.length;
      if (byteCount > maxBytes || budget.hasExpired(change.tick)) {
        oldestTimestamp = Math.max(oldestTimestamp, change.commitTimestamp);
        break;
      }
      beforeImages.add(
          new BeforeImage(
              change.key,
              change.previousValue,
              change.commitTimestamp,
              change.voteTimestamp,
              budget.getTick() - change.tick));
    }
    return new HistoryImage(
        oldestTimestamp,
        budget.getSnapshots().getNewestTimestamp(),
        beforeImages.reversed(),
        List.copyOf(bulkRemovals));
  }

  private List<Change> listChangesNewestFirst() {
    var changes = new ArrayList<Change>();
    for (Change newest : getChangesAfter(oldestReadableTimestamp).values()) {
      for (Change change = newest; change != null; change = change.older) {
        changes.add(change);
      }
    }
    changes.sort(Comparator.comparingLong((Change change) -> change.commitTimestamp).reversed());
    return changes;
  }

  /** Returns whether a global snapshot is still readable. Any other snapshot can restart. */
  public boolean coversGlobalSnapshot() {
    return budget.getSnapshots().getNewestTimestamp() >= oldestReadableTimestamp;
  }

  /**
   * Must precede the changes of a commit that replaces {@code keyCount} values of {@code
   * valueBytes} in all. Returns false if they are too large to be recorded.
   */
  public boolean admitCommit(long commitTimestamp, int keyCount, long valueBytes) {
    long byteCount = (long) keyCount * HistoryBudget.OVERHEAD_BYTES + valueBytes;
    if (keyCount > MAX_COMMIT_KEY_COUNT || budget.exceedsCommitLimit(byteCount)) {
      markUnreadableBefore(commitTimestamp);
      return false;
    }
    // A state that is retained before the commit needs none of its before-images.
    pressureBytes += budget.isUnderPressure(byteCount) ? byteCount : 0;
    if (pressureBytes >= PRESSURE_NOTICE_BYTES) {
      pressureBytes = 0;
      discardListener.retainVersions(commitTimestamp, commitTimestamp);
    }
    return true;
  }

  /** Records a change at {@code timestamp} whose before-images are not known. */
  public void markUnreadableBefore(long timestamp) {
    discardListener.retainVersions(timestamp, timestamp);
    oldestReadableTimestamp = Math.max(oldestReadableTimestamp, timestamp);
  }

  /** Records that a transaction inserted rows. */
  public void recordInserts(long commitTimestamp, long voteTimestamp) {
    insertVotes.addVote(commitTimestamp, voteTimestamp);
  }

  /** Forgets inserts after one to two retention periods. */
  public void handleTick() {
    if (insertPeriod != budget.getPeriod()) {
      insertPeriod = budget.getPeriod();
      insertVotes.forgetOldVotes();
    }
  }

  /** An insert of an earlier leader has no recorded vote, and may share its commit timestamp. */
  @Override
  public long findInsertVote(long commitTimestamp) {
    return commitTimestamp < startTimestamp
        ? InsertVotes.UNKNOWN
        : insertVotes.findVote(commitTimestamp);
  }

  public void recordRowChange(
      byte[] key, byte[] previousValue, long commitTimestamp, long voteTimestamp) {
    addChange(key, previousValue, commitTimestamp, voteTimestamp, budget.getTick());
  }

  private void addChange(
      byte[] key, byte[] previousValue, long commitTimestamp, long voteTimestamp, long startTick) {
    newestTimestamp = Math.max(newestTimestamp, commitTimestamp);
    int sizeBytes = key.length + previousValue.length;
    ChangeGroup group = encodedGroups.peekLast();
    if (group == null || group != groups.getLast() || group.commitTimestamp != commitTimestamp) {
      group = budget.createGroup(this, commitTimestamp, newestTimestamp, startTick, sizeBytes);
      encodedGroups.add(group);
      groups.add(group);
    }
    group.addChange(key, previousValue, voteTimestamp);
    budget.retain(group, sizeBytes);
  }

  /** {@code timestamp} must follow the change of the row that held the entry. */
  public void recordEntryRemoval(byte[] entryKey, long timestamp) {
    recordRowChange(entryKey, ENTRY_VALUE, timestamp, Change.NEVER_UNCERTAIN);
  }

  /** Records that {@code range} is about to be removed without before-images. */
  public void recordBulkRemoval(KeySpan range, long removalTimestamp) {
    discardListener.retainVersions(removalTimestamp, removalTimestamp);
    addBulkRemoval(new BulkRemoval(range, removalTimestamp));
  }

  private void addBulkRemoval(BulkRemoval added) {
    bulkRemovals.removeIf(removal -> removal.timestamp() <= oldestReadableTimestamp);
    bulkRemovals.add(added);
    newestBulkRemovalTimestamp = Math.max(newestBulkRemovalTimestamp, added.timestamp());
  }

  List<BulkRemoval> listBulkRemovalsAfter(long timestamp) {
    return bulkRemovals.stream().filter(removal -> removal.timestamp() > timestamp).toList();
  }

  static List<KeySpan> listRangesAfter(Collection<BulkRemoval> removals, long timestamp) {
    return removals.stream()
        .filter(removal -> removal.timestamp() > timestamp)
        .map(BulkRemoval::range)
        .toList();
  }

  @Override
  public List<KeySpan> findUnreadableRanges(long timestamp) {
    if (timestamp < oldestReadableTimestamp) {
      return List.of(ALL_KEYS);
    }
    return newestBulkRemovalTimestamp <= timestamp
        ? List.of()
        : listRangesAfter(bulkRemovals, timestamp);
  }

  @Override
  public NavigableMap<byte[], Change> getChangesAfter(long timestamp) {
    while (!encodedGroups.isEmpty() && encodedGroups.getLast().maxTimestamp > timestamp) {
      encodedGroups.removeLast().decodeChanges().forEach(this::indexChange);
    }
    return timestamp >= newestTimestamp ? SnapshotView.NO_CHANGES : newestChanges;
  }

  /** Returns the first change of each key after {@code timestamp}, in a map that never changes. */
  NavigableMap<byte[], Change> copyChangesAfter(long timestamp) {
    var copy = new TreeMap<byte[], Change>(Bytes.ORDER);
    for (Change newest : getChangesAfter(timestamp).values()) {
      if (newest.commitTimestamp > timestamp) {
        Change first = newest.findFirstAfter(timestamp);
        copy.put(first.key, first.getPinnedCopy());
      }
    }
    return copy;
  }

  /** Returns the pinned copy of each change after {@code timestamp}, in the order of recording. */
  List<Change> listChangesAfter(long timestamp) {
    getChangesAfter(timestamp);
    var changes = new ArrayList<Change>();
    for (ChangeGroup group : groups.reversed()) {
      if (group.maxTimestamp <= timestamp) {
        break;
      }
      if (group.commitTimestamp > timestamp) {
        group.getDecodedChanges().reversed().forEach(change -> changes.add(change.getPinnedCopy()));
      }
    }
    return changes.reversed();
  }

  /** Must precede the eviction of a {@code group} that has not expired. */
  void prepareEviction(ChangeGroup group) {
    discardListener.retainVersions(group.commitTimestamp, newestTimestamp);
  }

  /** Forgets {@code group}, which is the oldest one. */
  void evict(ChangeGroup group) {
    oldestReadableTimestamp = Math.max(oldestReadableTimestamp, group.commitTimestamp);
    groups.removeFirst();
    if (!group.isDecoded()) {
      encodedGroups.removeFirst();
    }
    for (Change change : group.getDecodedChanges()) {
      if (change.older != null) {
        change.older.newer = change.newer;
      }
      if (change.newer != null) {
        change.newer.older = change.older;
      } else if (change.older != null) {
        newestChanges.put(change.key, change.older);
      } else {
        newestChanges.remove(change.key);
      }
    }
  }

  /** Groups are decoded newest first, so {@code change} may precede others of its key. */
  private void indexChange(Change change) {
    Change older = newestChanges.get(change.key);
    while (older != null && older.commitTimestamp > change.commitTimestamp) {
      change.newer = older;
      older = older.older;
    }
    change.older = older;
    if (older != null) {
      older.newer = change;
    }
    if (change.newer == null) {
      newestChanges.put(change.key, change);
    } else {
      change.newer.older = change;
    }
  }
}
