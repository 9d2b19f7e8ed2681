package io.kindb.kvclient.read;

import io.kindb.catalog.KeyCodec;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Repeats the reads of a {@link ReadSet}. {@code time} has no observed clock, so a partition
 * reports every write of the read keys that the snapshot lacks (I6).
 */
record ReadValidator(ReadSender sender, ReadWindow window, ReadTime.Snapshot time) {
  /** Yields whether the results of all {@code reads} are still the newest. */
  Promise<Boolean> validateReads(List<ReadSet.Read> reads) {
    int roundSize = Parallel.WINDOW * window.getNodeFactor();
    return reads.size() <= roundSize ? validateRound(reads) : validateInRounds(reads, roundSize);
  }

  /** The reads of a round share their calls, which those of a sliding window would not. */
  private Promise<Boolean> validateInRounds(List<ReadSet.Read> reads, int roundSize) {
    int[] endIndex = {0};
    return Promise.repeatUntilPresent(
        () -> {
          int startIndex = endIndex[0];
          endIndex[0] = Math.min(reads.size(), startIndex + roundSize);
          return validateRound(reads.subList(startIndex, endIndex[0]))
              .map(
                  isValid ->
                      isValid && endIndex[0] < reads.size()
                          ? Optional.empty()
                          : Optional.of(isValid));
        });
  }

  private Promise<Boolean> validateRound(List<ReadSet.Read> reads) {
    return Parallel.map(
            reads,
            reads.size(),
            read ->
                switch (read) {
                  case ReadSet.RowRead row -> validateRow(row);
                  case ReadSet.PageRead page -> validatePage(page);
                })
        .map(results -> !results.contains(false));
  }

  /** With {@code maxBytes} 0, an unchanged row yields {@code TooLarge} instead of its value. */
  private Promise<Boolean> validateRow(ReadSet.RowRead read) {
    return sender
        .send(
            read.getPartitionId(),
            new PartitionRequest.GetRows(sender.getTag(), time, List.of(read.key()), 0))
        .map(sender::checkFence)
        .map(
            response ->
                response instanceof PartitionResponse.Rows
                    || response instanceof PartitionResponse.TooLarge);
  }

  private Promise<Boolean> validatePage(ReadSet.PageRead read) {
    if (read.getPartitionId() == KeyCodec.ANY_PARTITION) {
      return new AllPartitionScan(sender, read.range(), time, read.limit())
          .readPage(/* asksLeaders= */ true)
          .map(
              response ->
                  response instanceof PartitionResponse.Page page && coversRead(read, page));
    }
    PartitionRequest.Read<?> request =
        read.range().createRequest(sender.getTag(), time, read.limit(), read.maxBytes());
    return window
        .runRound(read.maxBytes(), () -> sender.send(read.getPartitionId(), request))
        .map(sender::checkFence)
        .map(response -> response instanceof PartitionResponse.Page page && coversRead(read, page));
  }

  /** The end of a page of all partitions depends on the event loops' state, and so may differ. */
  static boolean coversRead(ReadSet.PageRead read, PartitionResponse.Page page) {
    Comparator<byte[]> order = read.range().getScanOrder();
    byte[] lastKey = read.lastKey();
    if (page.hasMore() && (lastKey == null || order.compare(page.keys().getLast(), lastKey) < 0)) {
      return false;
    }
    List<byte[]> entryKeys = read.entryKeys();
    return entryKeys == null
        || Arrays.deepEquals(
            entryKeys.toArray(),
            page.keys().stream()
                .filter(key -> lastKey == null || order.compare(key, lastKey) <= 0)
                .toArray());
  }
}
