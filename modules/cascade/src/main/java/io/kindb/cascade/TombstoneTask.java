package io.kindb.cascade;

import io.kindb.catalog.Edge;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.kvclient.Gateway;
import io.kindb.partition.leader.EntryPage;
import io.kindb.partition.leader.TombstoneHandle;
import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The work of one tombstone: read its child ranges page by page, finish their steps, and wait for
 * the overlaps that those have met.
 */
final class TombstoneTask {
  private static final long RETRY_DELAY_MILLIS = 20;

  final TombstoneHandle handle;

  private final Gateway gateway;
  private final CascadeLevel level;
  private final CascadeOverlaps overlapWaits;
  private final ArrayDeque<RangeProgress> unscannedRanges = new ArrayDeque<>(2);
  private final Set<CascadeAddress> overlaps;
  private final List<Runnable> deferredRemovals = new ArrayList<>(0);
  private int unfinishedRangeCount;

  TombstoneTask(
      Gateway gateway, CascadeLevel level, CascadeOverlaps overlapWaits, TombstoneHandle handle) {
    this.gateway = gateway;
    this.level = level;
    this.overlapWaits = overlapWaits;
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
    // After a leader change during a load, the range may belong to a new row with the same key.
    return handle
        .scanEntries(range.getResumeKey(), endKey, limit)
        .map(page -> handle.isActive() ? addPage(range, page) : 0);
  }

  void addOverlaps(List<CascadeAddress> cascades) {
    overlaps.addAll(cascades);
  }

  /** Runs {@code removal} when the overlaps have finished. */
  void deferRemoval(Runnable removal) {
    deferredRemovals.add(removal);
  }

  /** Reports that the steps of {@code range} are done. */
  void finishRange(Tombstone.ChildRange range, boolean hasOverlaps) {
    if (--unfinishedRangeCount == 0) {
      finishSteps();
    } else if (!hasOverlaps) {
      handle.finishRange(range);
    }
  }

  /** The client of a delete waits for all its roots, so no root needs to wait for another. */
  private void finishSteps() {
    handle.finishSteps(List.copyOf(overlaps));
    CascadeAddress ownCascade = handle.getTombstone().getCascade();
    boolean overlapsOwnCascade = overlaps.remove(ownCascade);
    overlapWaits
        .awaitOverlaps(List.copyOf(overlaps))
        .then(
            _ -> {
              if (!overlapsOwnCascade || !handle.isActive()) {
                return Promise.done();
              }
              handle.finishOtherCascades();
              return overlapWaits.awaitOverlaps(List.of(ownCascade));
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

  private void finishTombstone() {
    deferredRemovals.forEach(Runnable::run);
    handle.finishTombstone();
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
