package io.kindb.kvclient.read;

import static io.kindb.runtime.MemoryReservation.UNRESERVED_BYTES;

import io.kindb.partition.protocol.LoopScan;
import io.kindb.partition.protocol.PageMerger;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.PartitionResponse.Page;
import io.kindb.partition.protocol.PartitionResponse.ReadResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/**
 * Reads one page of a range that spans all partitions. It asks each event loop, and then the few
 * partitions that those have omitted, such as for a prepared write.
 *
 * @param limit the most keys, or {@link LoopScan#ALL_KEYS} for a page that ends the range
 */
record AllPartitionScan(ReadSender sender, KeyRange range, ReadTime.Snapshot time, int limit) {
  private static final int MAX_OMITTED_COUNT = Parallel.WINDOW;

  /** The page size of an omitted partition, if the whole range is read. */
  private static final int OMITTED_PAGE_SIZE = 64;

  /**
   * Yields a {@code Page} or {@code Uncertain}. Any other response means that the caller must scan
   * each partition by itself.
   *
   * @param asksLeaders false if a pin can replace a leader that is missing
   */
  Promise<ReadResponse> readPage(boolean asksLeaders) {
    return sender
        .scanLoops(
            range.createScan(sender.getTag(), time, limit, UNRESERVED_BYTES), range.projection())
        .then(
            result -> {
              List<Page> pages = result.pages();
              IntList omittedIds = result.omittedIds();
              if (pages == null || omittedIds.size() > (asksLeaders ? MAX_OMITTED_COUNT : 0)) {
                return Promise.of(new PartitionResponse.SnapshotUnavailable());
              }
              return Parallel.map(
                      omittedIds, id -> readPartition(id, UNRESERVED_BYTES / omittedIds.size()))
                  .map(responses -> mergePages(pages, responses));
            });
  }

  private Promise<ReadResponse> readPartition(int partitionId, int maxBytes) {
    int pageSize = Math.min(limit, OMITTED_PAGE_SIZE);
    return sender.send(
        partitionId,
        range.withPartition(partitionId).createRequest(sender.getTag(), time, pageSize, maxBytes));
  }

  private ReadResponse mergePages(List<Page> loopPages, List<ReadResponse> responses) {
    var merger = new PageMerger(range.descending(), limit);
    loopPages.forEach(merger::addPage);
    for (ReadResponse response : responses) {
      if (!(response instanceof Page page)) {
        return response;
      }
      merger.addPage(page);
    }
    if (limit == LoopScan.ALL_KEYS && merger.hasMore()) {
      return new PartitionResponse.SnapshotUnavailable();
    }
    sender.recordConfirmation();
    return merger.createPage(time.timestamp());
  }
}
