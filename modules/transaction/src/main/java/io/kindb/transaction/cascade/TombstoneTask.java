package io.kindb.transaction.cascade;

import io.kindb.catalog.Edge;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.kvclient.Gateway;
import io.kindb.partition.leader.EntryPage;
import io.kindb.partition.leader.TombstoneHandle;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import java.util.ArrayDeque;
import java.util.List;

/** The work of one tombstone: read its child ranges page by page, and finish their steps. */
final class TombstoneTask {
  private static final long RETRY_DELAY_MILLIS = 20;

  final TombstoneHandle handle;

  private final Gateway gateway;
  private final CascadeLevel level;
  private final ArrayDeque<RangeProgress> unscannedRanges = new ArrayDeque<>(2);
  private int unfinishedRangeCount;

  TombstoneTask(Gateway gateway, CascadeLevel level, TombstoneHandle handle) {
    this.gateway = gateway;
    this.level = level;
    this.handle = handle;
    Tombstone tombstone = handle.getTombstone();
    Schema schema = gateway.cluster().getSchemas().findCascadeSchema(tombstone.catalogVersion());
    List<EntryPage> firstPages = handle.takeFirstPages();
    for (Tombstone.ChildRange range : tombstone.childRanges()) {
      EntryPage firstPage =
          firstPages.isEmpty() ? EntryPage.UNREAD : firstPages.get(unfinishedRangeCount);
      Edge edge = schema == null ? null : schema.findEdge(range.foreignKeyId());
      unscannedRanges.add(new RangeProgress(this, range, firstPage, edge));
      unfinishedRangeCount++;
    }
  }

  boolean isScanned() {
    return unscannedRanges.isEmpty() || !handle.isActive();
  }

  /**
   * Passes the next page to the level, unless it must be read later. Yields the cost of that, in
   * steps. Only a storage error fails it.
   */
  Promise<Integer> scanPage(int limit) {
    if (isScanned()) {
      return Promise.of(0);
    }
    RangeProgress range = unscannedRanges.getFirst();
    if (range.hasTooManyPages()) {
      return delayRetry();
    }
    Promise<EntryPage> nextPage = range.takeNextPage();
    if (nextPage != null) {
      return nextPage.map(page -> addPage(range, page));
    }
    byte[] endKey = Bytes.computePrefixEnd(range.childRange.prefix());
    if (!range.isLocal()) {
      return scanRemotePage(range, endKey, limit);
    }
    return Promise.of(addPage(range, handle.scanEntries(range.getResumeKey(), endKey, limit)));
  }

  void finishRange(Tombstone.ChildRange range) {
    if (--unfinishedRangeCount == 0) {
      level.finishTombstone(handle);
    } else {
      handle.finishRange(range);
    }
  }

  /**
   * Reads the children of a UNIQUE key, whose entries are in another partition. They belong to this
   * row only while the tombstone exists, which a deposed leader cannot know.
   */
  private Promise<Integer> scanRemotePage(RangeProgress range, byte[] endKey, int limit) {
    var tag = new FenceTag(level.getCatalogVersion(), true);
    byte[] startKey = range.getResumeKey();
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
                                  confirmed
                                      ? addPage(range, new EntryPage(page.keys(), page.hasMore()))
                                      : 0);
                  case PartitionResponse.SenderBehind refusal -> {
                    level.advanceCatalogVersion(refusal);
                    yield delayRetry();
                  }
                  default -> delayRetry();
                },
            _ -> delayRetry());
  }

  private Promise<Integer> delayRetry() {
    return gateway.loop().sleep(RETRY_DELAY_MILLIS).map(_ -> 0);
  }

  /** {@code range} is the first unscanned one. */
  private int addPage(RangeProgress range, EntryPage entries) {
    if (!entries.hasMore()) {
      unscannedRanges.remove();
    }
    RangeProgress.Page page = range.addPage(entries);
    range.readAhead();
    level.queueSteps(page, entries.entryKeys());
    return entries.entryKeys().size();
  }
}
