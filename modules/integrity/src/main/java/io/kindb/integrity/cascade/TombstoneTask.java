package io.kindb.integrity.cascade;

import io.kindb.catalog.Keys;
import io.kindb.partition.leader.TombstoneHandle;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.txn.Gateway;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The work of one tombstone: read its child ranges page by page, and finish their steps. Entries
 * are removed in key order, behind the finished pages, which is the progress that a new leader
 * inherits.
 */
final class TombstoneTask {
  /** Consecutive entries of one range. */
  static final class Page {
    private final List<byte[]> entryKeys;
    private final boolean endsRange;
    private int unfinishedCount;

    private Page(List<byte[]> entryKeys, boolean endsRange) {
      this.entryKeys = entryKeys;
      this.endsRange = endsRange;
      unfinishedCount = entryKeys.size();
    }
  }

  private static final int REMOVAL_BATCH_SIZE = 32_768;

  /** Bounds the finished pages behind one whose step is slow. */
  private static final int MAX_PAGE_COUNT = 128;

  private static final long RETRY_DELAY_MILLIS = 20;

  private final Gateway gateway;
  private final TombstoneHandle handle;
  private final Tombstone tombstone;
  private final ArrayDeque<Page> pages = new ArrayDeque<>(2);
  private List<byte[]> finishedEntryKeys = new ArrayList<>(0);
  private int rangeIndex;
  private byte @Nullable [] resumeKey;

  TombstoneTask(Gateway gateway, TombstoneHandle handle) {
    this.gateway = gateway;
    this.handle = handle;
    tombstone = handle.getTombstone();
  }

  boolean isActive() {
    return handle.isActive();
  }

  boolean isScanned() {
    return rangeIndex == tombstone.childRanges().size() || !isActive();
  }

  void addRowCount(long rowCount) {
    handle.addRowCount(rowCount);
  }

  /** Yields the next steps, or none if the page must be read later. Never fails. */
  Promise<List<ChildStep>> scanPage(int limit) {
    if (isScanned()) {
      return Promise.of(List.of());
    }
    if (pages.size() >= MAX_PAGE_COUNT) {
      return delayRetry();
    }
    byte[] prefix = tombstone.childRanges().get(rangeIndex).prefix();
    byte[] startKey = resumeKey == null ? prefix : resumeKey;
    byte[] endKey = Bytes.computePrefixEnd(prefix);
    if (Keys.getPartitionId(prefix) != Keys.getPartitionId(tombstone.rowKey())) {
      return scanRemotePage(startKey, endKey, limit);
    }
    List<byte[]> entryKeys = handle.scanEntries(startKey, endKey, limit);
    return Promise.of(addPage(entryKeys, entryKeys.size() == limit));
  }

  void finishStep(Page page) {
    if (--page.unfinishedCount == 0) {
      removeFinishedPages();
    }
  }

  /**
   * Reads the children of a UNIQUE key, whose entries are in another partition. They belong to this
   * row only while the tombstone exists, which a deposed leader cannot know.
   */
  private Promise<List<ChildStep>> scanRemotePage(byte[] startKey, byte[] endKey, int limit) {
    var tag = new FenceTag(tombstone.catalogVersion(), true);
    return gateway
        .router()
        .send(
            Keys.getPartitionId(startKey),
            new PartitionRequest.ScanEntries(
                tag, ReadTime.LATEST, startKey, endKey, false, limit, 0))
        .handle(
            response ->
                switch (response) {
                  case PartitionResponse.Page page ->
                      handle
                          .confirmLeadership()
                          .map(
                              confirmed ->
                                  confirmed ? addPage(page.keys(), page.hasMore()) : List.of());
                  // The version is retired, so the cascade is complete.
                  case PartitionResponse.SenderBehind _ -> Promise.of(addPage(List.of(), false));
                  default -> delayRetry();
                },
            _ -> delayRetry());
  }

  private Promise<List<ChildStep>> delayRetry() {
    return gateway.loop().sleep(RETRY_DELAY_MILLIS).map(_ -> List.of());
  }

  private List<ChildStep> addPage(List<byte[]> entryKeys, boolean hasMore) {
    int foreignKeyId = tombstone.childRanges().get(rangeIndex).foreignKeyId();
    resumeKey = hasMore ? Bytes.computeSuccessor(entryKeys.getLast()) : null;
    rangeIndex += hasMore ? 0 : 1;
    var page = new Page(entryKeys, !hasMore);
    pages.add(page);
    var steps = new ArrayList<ChildStep>(entryKeys.size());
    entryKeys.forEach(
        entryKey ->
            steps.add(
                new ChildStep(this, page, new PartitionRequest.Step(foreignKeyId, entryKey))));
    removeFinishedPages();
    return steps;
  }

  private void removeFinishedPages() {
    while (isActive() && !pages.isEmpty() && pages.getFirst().unfinishedCount == 0) {
      Page page = pages.remove();
      finishedEntryKeys.addAll(page.entryKeys);
      if (page.endsRange || finishedEntryKeys.size() >= REMOVAL_BATCH_SIZE) {
        handle.removeEntries(finishedEntryKeys);
        finishedEntryKeys = new ArrayList<>(0);
      }
      if (pages.isEmpty() && isScanned()) {
        handle.finishTombstone();
      }
    }
  }
}
