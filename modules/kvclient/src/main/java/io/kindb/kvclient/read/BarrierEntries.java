package io.kindb.kvclient.read;

import static io.kindb.runtime.MemoryReservation.UNRESERVED_BYTES;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Repeats a statement's index scans under its open barrier, so that the barrier can include the
 * partitions of the rows that have been added since the last attempt.
 *
 * <p>A scan under a barrier includes the prepared entries. So any other entry of a <i>covered</i>
 * range gets its vote later, and that vote is not announced before the barrier closes. Each further
 * write of that entry's row therefore follows the snapshot, in time and by its timestamp (I6).
 */
final class BarrierEntries {
  private static final int MAX_LIMIT = 4 * KeyCursor.MAX_PAGE_SIZE;

  private final ReadSender sender;
  private final List<ReadSet.PageRead> scans;
  private final int limitFactor;
  private final List<KeyRange> coveredRanges = new ArrayList<>();
  private final SortedSet<Integer> rowPartitionIds = new TreeSet<>();

  /** Each limit is multiplied by {@code limitFactor}, since some entries may be stale. */
  BarrierEntries(ReadSender sender, List<ReadSet.PageRead> scans, int limitFactor) {
    this.sender = sender;
    this.scans = scans;
    this.limitFactor = limitFactor;
  }

  /** Discards the results of an earlier barrier. */
  void clear() {
    coveredRanges.clear();
    rowPartitionIds.clear();
  }

  /** Runs the scans that lie in {@code partitionIds}. */
  Promise<Unit> scanPartitions(List<Integer> partitionIds, ReadTime.OpenBarrier barrier) {
    return Parallel.forEach(
        scans.stream().filter(scan -> partitionIds.contains(scan.getPartitionId())).toList(),
        scan -> scanEntries(scan, barrier));
  }

  List<KeyRange> getCoveredRanges() {
    return coveredRanges;
  }

  SortedSet<Integer> getRowPartitionIds() {
    return rowPartitionIds;
  }

  private Promise<Unit> scanEntries(ReadSet.PageRead scan, ReadTime.OpenBarrier barrier) {
    KeyRange range = scan.range();
    var request =
        new PartitionRequest.ScanEntries(
            sender.getTag(),
            barrier,
            range.startKey(),
            range.endKey(),
            range.descending(),
            Math.min(scan.limit() * limitFactor, MAX_LIMIT),
            /* rowTableId= */ 0,
            UNRESERVED_BYTES / scans.size());
    return sender
        .send(range.getPartitionId(), request)
        .map(
            response -> {
              if (sender.checkFence(response) instanceof PartitionResponse.Page page) {
                coveredRanges.add(range.getScannedPart(page));
                page.keys().forEach(key -> rowPartitionIds.add(Keys.getRowPartitionId(key)));
              }
              return Unit.VALUE;
            });
  }
}
