package io.kindb.kvclient.read;

import static io.kindb.runtime.MemoryReservation.UNRESERVED_BYTES;

import io.kindb.catalog.MemoryRefusals;
import io.kindb.kvclient.Gateway;
import io.kindb.partition.protocol.StoredRow;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.MemoryAccount;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryUse;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * Divides the large reads of one {@link KeyReader} into rounds. Every request states how many bytes
 * its response may have, and a round waits until their sum is reserved.
 *
 * <p>Invariant: a round needs no further reservation before it ends, so rounds cannot deadlock.
 */
final class ReadWindow {
  /** The size that a round assumes for a row before it has seen one. */
  static final int INITIAL_ROW_BYTES = 1 << 10;

  /** Rounds shrink as scans fill their share, so that further scans still fit. */
  private static final int ROUNDS_PER_FREE_SHARE = 32;

  private static final int MAX_ROUND_BYTES = 8 << 20;

  /** A statement that reads more rows yields to short ones. */
  private static final int MAX_SHORT_ROW_COUNT = 1_024;

  private static final int YIELDING_ROUND_BYTES = 32 << 10;

  static final int YIELDING_PAGE_SIZE = 512;

  private final KeyReader reader;
  private final Gateway gateway;
  private final EventLoop loop;
  private boolean isYieldingEnabled = true;
  private long readRowCount;
  private int expectedRowBytes = INITIAL_ROW_BYTES;

  ReadWindow(KeyReader reader, Gateway gateway) {
    this.reader = reader;
    this.gateway = gateway;
    loop = gateway.loop();
  }

  void disableYielding() {
    isYieldingEnabled = false;
  }

  /** Returns the size of a round that would be of use for {@code desiredBytes}. */
  int computeRoundBytes(long desiredBytes) {
    int byteCount = desiredBytes <= UNRESERVED_BYTES ? UNRESERVED_BYTES : limitBytes(desiredBytes);
    return mustYield() ? Math.min(byteCount, computeYieldingRoundBytes()) : byteCount;
  }

  /** More nodes share the work of a round, but this loop still decodes all of it. */
  private int computeYieldingRoundBytes() {
    return YIELDING_ROUND_BYTES
        * loop.getScheduler().getLongReads().getRoundScale()
        * getNodeFactor();
  }

  /** Returns the factor for concurrent reads: 1 below twelve nodes, 4 for 48, and at most 8. */
  int getNodeFactor() {
    return Math.clamp((int) Math.sqrt(gateway.cluster().getMemberIds().size() / 3.0), 1, 8);
  }

  private int limitBytes(long desiredBytes) {
    long freeBytes = loop.getMemoryBudget().getFreeBytes(MemoryUse.SCANS);
    return Math.clamp(
        Math.min(desiredBytes, freeBytes / ROUNDS_PER_FREE_SHARE),
        UNRESERVED_BYTES,
        MAX_ROUND_BYTES);
  }

  /** Runs {@code round}, whose responses have at most {@code byteCount}, under a reservation. */
  <T> Promise<T> runRound(long byteCount, Supplier<Promise<T>> round) {
    return runRound(byteCount, byteCount, round);
  }

  private <T> Promise<T> runRound(long byteCount, long expectedBytes, Supplier<Promise<T>> round) {
    return mustYield()
        ? loop.getScheduler()
            .getLongReads()
            .runRound(
                (double) expectedBytes / computeYieldingRoundBytes(),
                () -> runReserved(byteCount, round))
        : runReserved(byteCount, round);
  }

  /** Adds rows that the statement has read, or is about to. */
  void recordRows(int rowCount) {
    readRowCount += rowCount;
  }

  /** Returns how many of {@code desiredCount} keys one page of a partition may have now. */
  int limitPageSize(int desiredCount) {
    return isContended()
        ? Math.min(
            desiredCount, YIELDING_PAGE_SIZE * loop.getScheduler().getLongReads().getRoundScale())
        : desiredCount;
  }

  private boolean mustYield() {
    return readRowCount > MAX_SHORT_ROW_COUNT && isContended();
  }

  private boolean isContended() {
    return isYieldingEnabled && loop.getScheduler().getLongReads().isContended();
  }

  private <T> Promise<T> runReserved(long byteCount, Supplier<Promise<T>> round) {
    if (byteCount <= UNRESERVED_BYTES) {
      return round.get();
    }
    return loop.getMemoryBudget()
        .createReservation(MemoryClass.READS)
        .runWithSize(loop, byteCount, reader::throwIfCancelled, round);
  }

  /** Records that a row has {@code sizeBytes}, and was not sent. */
  void recordLargeRow(int sizeBytes) {
    expectedRowBytes = Math.max(expectedRowBytes, addMargin(sizeBytes));
  }

  /** Yields the rows of all {@code keys}, or fails if they cannot be held together. */
  Promise<List<StoredRow>> readAllRows(List<byte[]> keys) {
    var rows = new ArrayList<StoredRow>(keys.size());
    MemoryAccount memory = loop.createConnectionAccount().openAccount(MemoryUse.SCANS);
    long[] byteCount = {0};
    return Promise.repeatWhile(
            () ->
                readFirstRows(keys.subList(rows.size(), keys.size()))
                    .map(
                        firstRows -> {
                          rows.addAll(firstRows);
                          byteCount[0] +=
                              firstRows.stream().mapToLong(StoredRow::getSizeBytes).sum();
                          if (rows.size() == keys.size()) {
                            return false;
                          }
                          MemoryRefusals.resizeOrRefuse(memory, byteCount[0]);
                          return true;
                        }))
        .andFinally(memory::close)
        .map(_ -> rows);
  }

  /** Yields the rows of as many of the first {@code keys} as one round holds, and at least one. */
  Promise<List<StoredRow>> readFirstRows(List<byte[]> keys) {
    recordRows(keys.size());
    int rowBytes = expectedRowBytes;
    int roundBytes = Math.max(rowBytes, computeRoundBytes((long) rowBytes * keys.size()));
    var rows = new StoredRow[Math.min(keys.size(), roundBytes / rowBytes)];
    return runRound(
            roundBytes,
            (long) rowBytes * rows.length,
            () -> reader.fillRows(keys.subList(0, rows.length), rows, roundBytes))
        .then(
            _ -> {
              int rowCount = 0;
              int largestBytes = 0;
              for (; rowCount < rows.length && rows[rowCount] != null; rowCount++) {
                largestBytes = Math.max(largestBytes, rows[rowCount].getSizeBytes());
              }
              expectedRowBytes =
                  rowCount == rows.length
                      ? Math.max(addMargin(largestBytes), rowBytes / 2)
                      : Math.max(expectedRowBytes, rows.length == 1 ? 0 : 2 * rowBytes);
              return rowCount == 0
                  ? readFirstRows(keys)
                  : Promise.of(Arrays.asList(Arrays.copyOf(rows, rowCount)));
            });
  }

  private static int addMargin(int sizeBytes) {
    return sizeBytes + Math.max(sizeBytes / 8, INITIAL_ROW_BYTES / 4);
  }
}
