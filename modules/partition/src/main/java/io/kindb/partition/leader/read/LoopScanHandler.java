package io.kindb.partition.leader.read;

import io.kindb.catalog.Keys;
import io.kindb.catalog.RowProjection;
import io.kindb.partition.leader.LoopContext;
import io.kindb.partition.protocol.LoopScan;
import io.kindb.partition.protocol.PageMerger;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse.Page;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.runtime.HybridClock;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.NonBlockingReader;
import it.unimi.dsi.fastutil.ints.IntPriorityQueue;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Answers one {@link LoopScan}. It visits only the partitions that can have keys of the result. */
public final class LoopScanHandler {
  private static final int MIN_PAGE_SIZE = 3;
  private static final int MAX_PAGE_SIZE = 1_024;

  /** The sender reserves no memory for an answer. */
  private static final int MAX_READ_BYTES = 256 << 10;

  private final LoopContext context;
  private final ReadContext reads;
  private final LoopScan request;
  private final Roster roster;
  private final Set<Integer> omittedIds = new TreeSet<>();
  private @Nullable NonBlockingReader storage;

  private LoopScanHandler(LoopContext context, ReadContext reads, LoopScan request) {
    this.context = context;
    this.reads = reads;
    this.request = request;
    roster = reads.leaders().getRoster();
  }

  public static Promise<LoopScan.Answer> answerScan(
      LoopContext context, ReadContext reads, LoopScan request) {
    return new LoopScanHandler(context, reads, request).answerAfterLoading(null);
  }

  /** If the scan needs the disk, it is repeated after the load, through the same reader. */
  private Promise<LoopScan.Answer> answerAfterLoading(@Nullable NonBlockingReader earlierStorage) {
    storage = earlierStorage;
    roster.collectRefusingIds(
        request.scan().tag(), context.schemas().getLatestVersion(), omittedIds);
    Page page = readPage();
    NonBlockingReader usedStorage = storage;
    if (usedStorage == null || !usedStorage.hasMisses()) {
      return Promise.of(createAnswer(page));
    }
    Promise<Unit> load =
        reads.readAdmission().tryStartWait(request.scan(), usedStorage::loadMisses);
    return load == null
        ? Promise.of(createAnswer(null))
        : load.then(
            _ -> new LoopScanHandler(context, reads, request).answerAfterLoading(usedStorage));
  }

  private LoopScan.Answer createAnswer(@Nullable Page page) {
    return new LoopScan.Answer(
        context.runtime().getEventLoops().size(),
        roster.id,
        roster.id == request.knownRosterId() ? null : roster.quorums,
        List.copyOf(omittedIds),
        page,
        context.runtime().getClock().nextTimestamp(),
        request.scan().time() instanceof ReadTime.CloseBarrier
            ? reads.barriers().computeDebtMillis()
            : 0);
  }

  private @Nullable Page readPage() {
    HybridClock clock = context.runtime().getClock();
    switch (request.scan().time()) {
      case ReadTime.Snapshot time -> {
        clock.observeTimestamp(time.timestamp());
        return scanPartitions(time.timestamp());
      }
      case ReadTime.OpenBarrier open -> {
        roster.collectLaterLeaderIds(open.id(), omittedIds);
        reads.barriers().openBarrier(open);
        if (open.recordsTombstones()) {
          roster.leaders.forEach(ReadHandler::startRecordingTombstones);
        }
      }
      case ReadTime.CloseBarrier close -> {
        roster.collectLaterLeaderIds(close.id(), omittedIds);
        return reads.barriers().closeBarrier(close) ? createEmptyPage(close.timestamp()) : null;
      }
      default -> {}
    }
    return createEmptyPage(clock.nextTimestamp());
  }

  private static Page createEmptyPage(long timestamp) {
    return new Page(timestamp, 0, List.of(), List.of(), /* hasMore= */ false);
  }

  private @Nullable Page scanPartitions(long timestamp) {
    PartitionRequest.Scan scan = request.scan();
    var merger = new PageMerger(scan.descending(), scan.limit());
    if (roster.leaders.size() == omittedIds.size()) {
      return merger.createPage(timestamp);
    }
    NonBlockingReader reader =
        storage != null ? storage : roster.leaders.getFirst().getLeadership().storage.openReader();
    storage = reader;
    KeyBounds bounds =
        reads.leaders().getBounds(Keys.getRelationId(scan.startKey()), scan.descending());
    bounds.loadBounds(roster.leaders, reader);
    if (reader.hasMisses() || !mergePages(bounds, reader, timestamp, merger)) {
      return null;
    }
    Page page = merger.createPage(timestamp);
    RowProjection projection = request.projection();
    if (projection == null) {
      return page;
    }
    return page.values().contains(null) ? null : page.projectRows(projection);
  }

  /** Returns false if the keys are too many or too large, or {@code reader} has missed. */
  private boolean mergePages(
      KeyBounds bounds, NonBlockingReader reader, long timestamp, PageMerger merger) {
    PartitionRequest.Scan scan = request.scan();
    IntPriorityQueue candidates = bounds.listCandidates(scan, timestamp);
    int pageSize = computePageSize(candidates.size());
    long byteCount = 0;
    for (int visitCount = 0; !candidates.isEmpty(); visitCount++) {
      int index = candidates.dequeueInt();
      byte[] bound = bounds.findBound(index, timestamp);
      // Each partition that is being loaded probably has a key at its bound.
      if ((bound != null && merger.excludesKey(bound))
          || (reader.hasMisses() && visitCount > scan.limit())) {
        break;
      }
      ReadHandler leader = roster.leaders.get(index);
      int partitionId = leader.getLeadership().getPartitionId();
      if (omittedIds.contains(partitionId)
          || !(leader.readWithoutWaiting(reader, scan.withPartition(partitionId, pageSize))
              instanceof Page page)) {
        omittedIds.add(partitionId);
        continue;
      }
      byteCount += page.computeSizeBytes();
      if (byteCount > MAX_READ_BYTES || (scan.limit() == LoopScan.ALL_KEYS && page.hasMore())) {
        return false;
      }
      merger.addPage(page);
      if (!reader.hasMisses()) {
        bounds.recordPage(index, scan, page);
      }
    }
    return !reader.hasMisses();
  }

  /** Returns a size at which the pages of the candidates usually hold the loop's result. */
  private int computePageSize(int candidateCount) {
    int limit = request.scan().limit();
    long keyCount =
        limit == LoopScan.ALL_KEYS
            ? (long) LoopScan.SMALL_RANGE_KEY_COUNT
                * roster.leaders.size()
                / request.partitionCount()
            : 2L * limit;
    return Math.clamp(
        MIN_PAGE_SIZE + keyCount / Math.max(1, candidateCount), 1, Math.min(limit, MAX_PAGE_SIZE));
  }
}
