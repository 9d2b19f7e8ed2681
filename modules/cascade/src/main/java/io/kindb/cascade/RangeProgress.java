package io.kindb.cascade;

import io.kindb.catalog.Edge;
import io.kindb.catalog.Keys;
import io.kindb.partition.leader.EntryPage;
import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.Step;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The progress through one child range of a tombstone. Entries are removed in key order, behind the
 * finished pages, which is the progress that a new leader inherits. A batch of entries with an
 * overlap stays as long as the tombstone, so that a new leader, or another parent, meets the
 * overlap again.
 */
final class RangeProgress {
  /** Consecutive entries, whose steps finish in any order. */
  static final class Page {
    final RangeProgress range;

    /** The share of the level's window that each step takes. */
    final int stepWeight;

    /** Only the last key is kept of a page that is removed as a range. */
    private final List<byte[]> entryKeys;

    private final int entryCount;
    private int unfinishedCount;
    private boolean hasOverlaps;

    private Page(RangeProgress range, int stepWeight, List<byte[]> entryKeys, int entryCount) {
      this.range = range;
      this.stepWeight = stepWeight;
      this.entryKeys = entryKeys;
      this.entryCount = entryCount;
      unfinishedCount = entryCount;
    }

    void recordOverlaps(List<CascadeAddress> overlaps) {
      hasOverlaps = true;
      range.task.addOverlaps(overlaps);
    }

    void finishStep() {
      if (--unfinishedCount == 0) {
        range.removeFinishedPages();
      }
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
  private List<byte[]> finishedKeys = new ArrayList<>(0);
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
    resumeKey = scanned ? null : Bytes.computeSuccessor(keys.getLast());
    scannedCount += keys.size();
    boolean retainsKeys = keys.isEmpty() || !usesRangeRemoval();
    int weight = createsTombstones ? MAX_STEP_WEIGHT : retainsKeys ? RETAINED_KEY_WEIGHT : 1;
    var page = new Page(this, weight, retainsKeys ? keys : List.of(keys.getLast()), keys.size());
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
      finishedKeys.addAll(page.entryKeys);
      finishedCount += page.entryCount;
      finishedKeysHaveOverlaps |= page.hasOverlaps;
      hasOverlaps |= page.hasOverlaps;
      boolean finished = scanned && pages.isEmpty();
      if (finishedCount >= (finished ? 1 : REMOVAL_BATCH_SIZE)) {
        removeFinishedEntries();
      }
      if (finished) {
        task.finishRange(childRange, hasOverlaps);
      }
    }
  }

  private void removeFinishedEntries() {
    List<byte[]> keys = finishedKeys;
    Runnable removal;
    if (usesRangeRemoval()) {
      byte[] startKey = removalStartKey;
      byte[] endKey = Bytes.computeSuccessor(keys.getLast());
      removal = () -> task.handle.removeEntryRange(startKey, endKey);
      removalStartKey = endKey;
    } else {
      removal = () -> task.handle.removeEntries(keys);
    }
    if (finishedKeysHaveOverlaps) {
      task.deferRemoval(removal);
    } else {
      removal.run();
    }
    finishedKeysHaveOverlaps = false;
    finishedKeys = new ArrayList<>(0);
    finishedCount = 0;
  }
}
