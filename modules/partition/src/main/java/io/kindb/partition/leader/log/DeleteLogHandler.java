package io.kindb.partition.leader.log;

import io.kindb.partition.leader.Leadership;
import io.kindb.partition.protocol.DeletePage;
import io.kindb.partition.protocol.DeleteSummary;
import io.kindb.partition.protocol.PageSums;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.DeleteLog;
import io.kindb.partition.state.Effect;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.StorageReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps a partition's {@link DeleteLog} at its retention, and answers the requests for it. */
public final class DeleteLogHandler {
  /** These estimate the heap of a decoded response. */
  private static final int BYTES_PER_SUMMARY = 256;

  private static final int BYTES_PER_ROOT = 40;

  /** Bounds the time for which a filtered list occupies a worker thread. */
  private static final int MAX_FILTERED_PAGE_COUNT = 4_096;

  private final Leadership leadership;
  private final RetentionClock clock;
  private final DeleteLog log;
  private final ClusterVersion version;
  private final int partitionId;
  private final LongSupplier retentionSeconds;
  private final Supplier<Promise<Unit>> transactionBarrier;
  private boolean isMovingStart;

  /**
   * @param retentionSeconds yields -1 while the setting is unknown
   * @param transactionBarrier completes when every transaction that has voted so far has ended
   */
  public DeleteLogHandler(
      Leadership leadership,
      RetentionClock clock,
      LongSupplier retentionSeconds,
      Supplier<Promise<Unit>> transactionBarrier) {
    this.leadership = leadership;
    this.clock = clock;
    this.retentionSeconds = retentionSeconds;
    this.transactionBarrier = transactionBarrier;
    log = leadership.state.getDeleteLog();
    version = leadership.context.runtime().getClusterVersion();
    partitionId = leadership.getPartitionId();
  }

  /**
   * Enables, trims or disables the log. This leader's clock has passed the id of every delete that
   * has changed the partition, so a log that starts now lacks no page of a later one (U1).
   */
  public void applyRetention() {
    long seconds = retentionSeconds.getAsLong();
    if (isMovingStart || seconds < 0) {
      return;
    }
    if (leadership.isDeleteLogEnabled != (seconds > 0)) {
      leadership.isDeleteLogEnabled = seconds > 0;
      moveStart(seconds > 0 ? leadership.nextTimestamp() : DeleteLog.DISABLED);
    } else {
      long start = log.findTrimmedStart(clock.computeExpiryTimestamp(seconds));
      if (start > 0) {
        moveStart(start);
      }
    }
  }

  /** Hides the deletes that have expired since the last trim. */
  public Promise<PartitionResponse> listDeletes(PartitionRequest.ListDeletes request) {
    return awaitCommits()
        .then(
            _ -> {
              long seconds = retentionSeconds.getAsLong();
              long start =
                  Math.max(
                      log.getStartTimestamp(),
                      seconds < 0 ? 0 : clock.computeExpiryTimestamp(seconds));
              return leadership.readSnapshot(storage -> summarizeDeletes(storage, start, request));
            })
        .then(leadership::confirmResponse);
  }

  public Promise<PartitionResponse> readPages(PartitionRequest.ReadDeletePages request) {
    if (request.deleteId().timestamp() < log.getStartTimestamp()) {
      return leadership.confirmResponse(new PartitionResponse.DeletePages(true, List.of(), false));
    }
    return leadership
        .readSnapshot(storage -> selectPages(storage, request))
        .then(leadership::confirmResponse);
  }

  private void moveStart(long timestamp) {
    isMovingStart = true;
    leadership.propose(new Effect.MoveDeleteLogStart(timestamp), () -> isMovingStart = false);
  }

  /** An acknowledged transaction may still be prepared here. */
  private Promise<Unit> awaitCommits() {
    return transactionBarrier.get().then(_ -> leadership.awaitProposals());
  }

  private PartitionResponse summarizeDeletes(
      StorageReader storage, long start, PartitionRequest.ListDeletes request) {
    var summaries = new SummaryCollector(request);
    byte[] startKey = DeleteLog.createStartKey(partitionId, start);
    byte[] endKey = DeleteLog.createKey(partitionId, request.maxId(), Long.MAX_VALUE);
    if (Bytes.ORDER.compare(startKey, endKey) < 0) {
      storage.scan(
          startKey,
          endKey,
          /* descending= */ true,
          (key, value) -> summaries.addPage(DeleteLog.readPage(key, value)));
    }
    summaries.finishDelete();
    return new PartitionResponse.Deletes(
        start, summaries.deletes, summaries.hasMore, summaries.omittedRoots);
  }

  private PartitionResponse selectPages(
      StorageReader storage, PartitionRequest.ReadDeletePages request) {
    TransactionId id = request.deleteId();
    byte[] endKey = DeleteLog.createKey(partitionId, id, Long.MAX_VALUE);
    var pages = new ArrayList<DeletePage>();
    long afterPageId = request.afterPageId();
    int[] byteCount = {0};
    do {
      byteCount[0] = 0;
      storage.scan(
          DeleteLog.createKey(partitionId, id, afterPageId + 1),
          endKey,
          /* descending= */ false,
          (key, value) -> {
            DeletePage page = DeleteLog.readPage(key, value).decodePage(version);
            if (page.hasChangeOf(request.tableIds())) {
              pages.add(page);
              byteCount[0] += value.length;
            }
            return byteCount[0] < request.maxBytes();
          });
      afterPageId = pages.isEmpty() ? afterPageId : pages.getLast().pageId();
      pages.removeIf(
          page ->
              page.commitPageId() != 0
                  && storage.get(DeleteLog.createKey(partitionId, id, page.commitPageId()))
                      == null);
    } while (pages.isEmpty() && byteCount[0] >= request.maxBytes());
    return new PartitionResponse.DeletePages(false, pages, byteCount[0] >= request.maxBytes());
  }

  /** Receives the pages of each delete consecutively. */
  private final class SummaryCollector {
    final List<DeleteSummary> deletes = new ArrayList<>();
    final List<PartitionResponse.OmittedRoots> omittedRoots = new ArrayList<>(0);
    boolean hasMore;

    private final long maxRootBytes;
    private final long minRowCount;
    private @Nullable PageSums sums;
    private int pageCount;
    private long remainingBytes;

    SummaryCollector(PartitionRequest.ListDeletes request) {
      remainingBytes = request.maxBytes();
      minRowCount = request.minRowCount();
      maxRootBytes = request.limitsRoots() ? request.maxBytes() : Long.MAX_VALUE;
    }

    /** Returns false if the response is complete without {@code encoded}. */
    boolean addPage(DeleteLog.EncodedPage encoded) {
      if (sums == null || !sums.getDeleteId().equals(encoded.deleteId())) {
        finishDelete();
        hasMore = remainingBytes <= 0 && !deletes.isEmpty();
        if (hasMore) {
          return false;
        }
        sums = new PageSums(encoded.deleteId());
      }
      sums.addPage(encoded.decodePage(version));
      if (minRowCount == 0) {
        remainingBytes -= BYTES_PER_SUMMARY;
      } else if (++pageCount >= MAX_FILTERED_PAGE_COUNT) {
        remainingBytes = 0;
      }
      return true;
    }

    void finishDelete() {
      if (sums != null) {
        sums.computeSummary()
            .ifPresent(minRowCount == 0 ? this::addSummary : this::addFilteredSummary);
      }
      sums = null;
    }

    /** The last summary tells the reader where to continue. */
    private void addFilteredSummary(DeleteSummary summary) {
      if (summary.rowCount() >= minRowCount || remainingBytes <= 0) {
        remainingBytes -= BYTES_PER_SUMMARY;
        deletes.add(summary.withRoots(summary.roleId(), List.of()));
      }
    }

    private void addSummary(DeleteSummary summary) {
      long rootBytes =
          summary.roots().stream()
              .mapToLong(root -> BYTES_PER_ROOT + root.primaryKeyValues().length)
              .sum();
      if (rootBytes > maxRootBytes) {
        omittedRoots.add(
            new PartitionResponse.OmittedRoots(summary.deleteId(), summary.roots().size()));
        deletes.add(summary.withRoots(summary.roleId(), List.of()));
      } else {
        remainingBytes -= rootBytes;
        deletes.add(summary);
      }
    }
  }
}
