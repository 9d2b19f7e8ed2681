package io.kindb.cascade;

import io.kindb.catalog.Edge;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.kvclient.Gateway;
import io.kindb.partition.leader.cascade.EntryPage;
import io.kindb.partition.leader.cascade.TombstoneHandle;
import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The work of one tombstone: read its child ranges page by page, finish their steps, and wait for
 * the overlaps that those have met. A second task then reads the ranges again, and removes the
 * entries that stayed.
 */
final class TombstoneTask {
  private static final long RETRY_DELAY_MILLIS = 20;

  final TombstoneHandle handle;

  private final Gateway gateway;
  private final CascadeLevel level;
  private final CascadeDriver driver;
  private final ArrayDeque<RangeProgress> unscannedRanges = new ArrayDeque<>(2);
  private final Set<CascadeAddress> overlaps;
  private final boolean removesEntriesOnly;
  private int unfinishedRangeCount;
  private boolean hasRemainingEntries;

  TombstoneTask(Gateway gateway, CascadeLevel level, CascadeDriver driver, TombstoneHandle handle) {
    this.gateway = gateway;
    this.level = level;
    this.driver = driver;
    removesEntriesOnly = handle.areStepsDone();
    this.handle = handle;
    Tombstone tombstone = handle.getTombstone();
    overlaps = new LinkedHashSet<>(tombstone.overlaps());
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

  /** Returns whether nothing is known of the range that {@link #scanPage} reads next. */
  boolean isNextRangeUnread() {
    return unscannedRanges.getFirst().isUnread();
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
    if (range.hasTooManyPages()
        || (range.isLocal() && handle.isAwaitingRepair(range.childRange.prefix()))
        || ((removesEntriesOnly || !range.isLocal()) && handle.isRemovalBacklogged())) {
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
    // After a leader change during a load, the range may belong to a new row with the same key.
    return handle
        .scanEntries(range.getResumeKey(), endKey, limit)
        .map(page -> handle.isActive() ? addPage(range, page) : 0);
  }

  void addOverlaps(List<CascadeAddress> cascades) {
    overlaps.addAll(cascades);
  }

  /** Reports that the steps of {@code range} are done. */
  void finishRange(Tombstone.ChildRange range, boolean hasOverlaps) {
    hasRemainingEntries |= hasOverlaps;
    if (--unfinishedRangeCount > 0) {
      if (!hasOverlaps) {
        handle.finishRange(range);
      }
    } else if (removesEntriesOnly) {
      handle.finishTombstone();
    } else {
      finishSteps();
    }
  }

  /** The client of a delete waits for all its roots, so no root needs to wait for another. */
  private void finishSteps() {
    handle.finishSteps(List.copyOf(overlaps));
    if (handle.isSpilled()) {
      return;
    }
    CascadeAddress ownCascade = handle.getTombstone().getCascade();
    boolean overlapsOwnCascade = overlaps.remove(ownCascade);
    awaitOverlaps(List.copyOf(overlaps))
        .then(
            _ -> {
              if (!overlapsOwnCascade || !handle.isActive()) {
                return Promise.done();
              }
              handle.finishOtherCascades();
              return awaitOverlaps(List.of(ownCascade));
            })
        .onComplete(
            (_, failure) -> {
              if (failure != null) {
                level.guard.handleFailure(failure);
              } else if (handle.isActive()) {
                level.guard.runGuarded(this::finishTombstone);
              }
            });
  }

  private Promise<Unit> awaitOverlaps(List<CascadeAddress> cascades) {
    return handle.awaitWhileActive(driver.awaitOverlaps(cascades));
  }

  private void finishTombstone() {
    if (hasRemainingEntries) {
      handle.finishOtherCascades();
      driver.driveTombstone(handle);
    } else {
      handle.finishTombstone();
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
                tag,
                ReadTime.LATEST,
                startKey,
                endKey,
                false,
                limit,
                0,
                limit * Keys.MAX_SHORT_KEY_LENGTH))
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
                    yield refusal.minimumVersion() > tag.version() ? Promise.of(0) : delayRetry();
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
    if (level.hasMemory()) {
      range.readAhead();
    }
    if (removesEntriesOnly) {
      entries.entryKeys().forEach(entryKey -> page.createEntry(entryKey).finishStep(List.of()));
    } else {
      level.queueSteps(page, entries.entryKeys());
    }
    return entries.entryKeys().size();
  }
}
