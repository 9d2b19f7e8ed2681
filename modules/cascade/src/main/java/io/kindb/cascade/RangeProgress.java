package io.kindb.cascade;

import io.kindb.catalog.Edge;
import io.kindb.catalog.Keys;
import io.kindb.partition.leader.cascade.EntryPage;
import io.kindb.partition.leader.cascade.TombstoneHandle;
import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.Step;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The progress through one child range of a tombstone. The entries of finished steps are removed,
 * which is the progress that a new leader inherits: singly, or in a long range as batches behind
 * the finished pages. An entry with an overlap, and its batch, stay until the overlap has finished,
 * so that a new leader, or another parent, meets it again.
 */
final class RangeProgress {
  /** The origin of a step. {@code key} is null in a page that is removed as a range. */
  record Entry(Page page, byte @Nullable [] key) {
    TombstoneHandle getHandle() {
      return page.range.task.handle;
    }

    /** {@code overlaps} is empty if the step's row has no descendants left. */
    void finishStep(List<CascadeAddress> overlaps) {
      if (!overlaps.isEmpty()) {
        page.hasOverlaps = true;
        page.range.task.addOverlaps(overlaps);
      } else if (key != null && getHandle().isActive()) {
        getHandle().removeEntries(List.of(key));
      }
      if (--page.unfinishedCount == 0) {
        page.range.removeFinishedPages();
      }
    }
  }

  /** Consecutive entries, whose steps finish in any order. */
  static final class Page {
    final RangeProgress range;

    /** The share of the level's window that each step takes. */
    final int stepWeight;

    /** Null if the entries are removed singly. */
    private final @Nullable Entry sharedEntry;

    private final byte[] lastKey;
    private final int entryCount;
    private int unfinishedCount;
    private boolean hasOverlaps;

    private Page(RangeProgress range, List<byte[]> entryKeys) {
      this.range = range;
      lastKey = entryKeys.isEmpty() ? range.getResumeKey() : entryKeys.getLast();
      entryCount = entryKeys.size();
      unfinishedCount = entryCount;
      boolean retainsKeys = !range.usesRangeRemoval();
      int keyBytes = 0;
      for (byte[] entryKey : entryKeys) {
        keyBytes += entryKey.length;
      }
      stepWeight =
          (range.createsTombstones ? MAX_STEP_WEIGHT : retainsKeys ? RETAINED_KEY_WEIGHT : 1)
              + Math.max(0, keyBytes / Math.max(1, entryCount) / CascadeLevel.BYTES_PER_WEIGHT - 1);
      sharedEntry = retainsKeys ? null : new Entry(this, null);
    }

    Entry createEntry(byte[] entryKey) {
      return sharedEntry != null ? sharedEntry : new Entry(this, entryKey);
    }
  }

  /** A step that can leave a tombstone on three replicas takes the most memory. */
  static final int MAX_STEP_WEIGHT = 8;

  private static final int RETAINED_KEY_WEIGHT = 2;

  private static final int MIN_READ_AHEAD_COUNT = 2_048;
  private static final int READ_AHEAD_PAGE_SIZE = 4_096;
  private static final int REMOVAL_BATCH_SIZE = 32_768;

  /** Bounds the finished pages behind one whose step is slow. */
  private static final int MAX_PAGE_COUNT = 128;

  final TombstoneTask task;
  final Tombstone.ChildRange childRange;
  final int stepCost;
  final boolean createsTombstones;

  private final boolean local;
  private final ArrayDeque<Page> pages = new ArrayDeque<>(1);
  private @Nullable Promise<EntryPage> nextPage;
  private byte @Nullable [] resumeKey;
  private long scannedCount;
  private boolean scanned;
  private int finishedCount;
  private boolean finishedKeysHaveOverlaps;
  private boolean hasOverlaps;
  private byte[] removalStartKey;

  /** {@code edge} is null if the node lacks the catalog version. */
  RangeProgress(
      TombstoneTask task,
      Tombstone.ChildRange childRange,
      EntryPage firstPage,
      @Nullable Edge edge) {
    this.task = task;
    this.childRange = childRange;
    nextPage = firstPage.entryKeys().isEmpty() ? null : Promise.of(firstPage);
    createsTombstones = edge == null || Step.mayCreateTombstone(edge);
    stepCost = edge == null ? 1 : Step.computeCost(edge);
    removalStartKey = childRange.prefix();
    local =
        Keys.getPartitionId(childRange.prefix())
            == Keys.getPartitionId(task.handle.getTombstone().rowKey());
  }

  boolean isLocal() {
    return local;
  }

  boolean isUnread() {
    return scannedCount == 0;
  }

  boolean hasTooManyPages() {
    return pages.size() >= MAX_PAGE_COUNT;
  }

  byte[] getResumeKey() {
    return resumeKey == null ? childRange.prefix() : resumeKey;
  }

  /** Returns, once, the read of the next page if it has been started. */
  @Nullable Promise<EntryPage> takeNextPage() {
    Promise<EntryPage> page = nextPage;
    nextPage = null;
    return page;
  }

  /** Starts to read a long range's next page on a worker thread, while the loop sends steps. */
  void readAhead() {
    if (local && !scanned && scannedCount >= MIN_READ_AHEAD_COUNT && task.handle.isActive()) {
      nextPage =
          task.handle.scanEntriesInBackground(
              getResumeKey(), Bytes.computePrefixEnd(childRange.prefix()), READ_AHEAD_PAGE_SIZE);
    }
  }

  /** Records the entries that follow the previous page. The caller sends their steps. */
  Page addPage(EntryPage entries) {
    List<byte[]> keys = entries.entryKeys();
    scanned = !entries.hasMore();
    scannedCount += keys.size();
    var page = new Page(this, keys);
    resumeKey = scanned ? null : Bytes.computeSuccessor(page.lastKey);
    pages.add(page);
    if (keys.isEmpty()) {
      removeFinishedPages();
    }
    return page;
  }

  private boolean usesRangeRemoval() {
    return local && scannedCount > task.handle.getThresholds().maxPointRemovalCount();
  }

  private void removeFinishedPages() {
    while (task.handle.isActive() && !pages.isEmpty() && pages.getFirst().unfinishedCount == 0) {
      Page page = pages.remove();
      finishedCount += page.entryCount;
      finishedKeysHaveOverlaps |= page.hasOverlaps;
      hasOverlaps |= page.hasOverlaps;
      boolean finished = scanned && pages.isEmpty();
      if (usesRangeRemoval() && finishedCount >= (finished ? 1 : REMOVAL_BATCH_SIZE)) {
        removeFinishedBatch(Bytes.computeSuccessor(page.lastKey));
      }
      if (finished) {
        task.finishRange(childRange, hasOverlaps);
      }
    }
  }

  private void removeFinishedBatch(byte[] endKey) {
    if (!finishedKeysHaveOverlaps) {
      task.handle.removeEntryRange(removalStartKey, endKey);
    }
    removalStartKey = endKey;
    finishedKeysHaveOverlaps = false;
    finishedCount = 0;
  }
}
