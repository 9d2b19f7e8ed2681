package io.kindb.kvclient.read;

import io.kindb.partition.protocol.PartitionResponse.Page;
import io.kindb.partition.protocol.PartitionResponse.PageResult;
import io.kindb.partition.protocol.StoredRow;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Serves the reads of one attempt that a barrier has covered: from the barrier's own results, or
 * else at its timestamp without uncertainty.
 */
final class CoveredReader {
  /** Yields the rows of the first keys, and at least one. */
  interface RowLookup extends BiFunction<KeyReader, List<byte[]>, Promise<List<StoredRow>>> {}

  private final KeyReader reader;
  private final ReadSender sender;
  private final ReadRecorder recorder;
  private final Snapshot snapshot;
  private final BarrierCoverage coverage;

  CoveredReader(
      KeyReader reader,
      ReadSender sender,
      ReadRecorder recorder,
      Snapshot snapshot,
      BarrierCoverage coverage) {
    this.reader = reader;
    this.sender = sender;
    this.recorder = recorder;
    this.snapshot = snapshot;
    this.coverage = coverage;
  }

  /** Yields what {@code lookup} would. */
  Promise<List<StoredRow>> readRows(List<byte[]> keys, RowLookup lookup) {
    var coveredKeys = new ArrayList<byte[]>(0);
    var otherKeys = new ArrayList<byte[]>(0);
    for (byte[] key : keys) {
      if (coverage.findRow(key) == null) {
        (coverage.coversRow(key) ? coveredKeys : otherKeys).add(key);
      }
    }
    Promise<List<StoredRow>> coveredRows =
        coveredKeys.isEmpty()
            ? Promise.of(List.of())
            : readSettled(settled -> lookup.apply(settled, coveredKeys));
    return Promise.all(List.of(coveredRows, lookup.apply(reader, otherKeys)))
        .map(lists -> mergeRows(keys, lists.getFirst().iterator(), lists.getLast().iterator()));
  }

  private List<StoredRow> mergeRows(
      List<byte[]> keys, Iterator<StoredRow> coveredRows, Iterator<StoredRow> otherRows) {
    var rows = new ArrayList<StoredRow>(keys.size());
    for (byte[] key : keys) {
      StoredRow row = coverage.findRow(key);
      boolean isCovered = row != null || coverage.coversRow(key);
      Iterator<StoredRow> source = isCovered ? coveredRows : otherRows;
      if (row == null && !source.hasNext()) {
        break;
      }
      rows.add(row != null ? row : source.next());
      if (isCovered) {
        recorder.recordCoveredRow(key);
      }
    }
    return rows;
  }

  /** Returns null if the barrier does not cover {@code range}. */
  @Nullable Promise<PageResult> tryReadPage(KeyRange range, int limit, int maxBytes) {
    if (!coverage.coversRange(range)) {
      return null;
    }
    Page entries = coverage.findEntries(range, limit);
    Promise<PageResult> result =
        entries != null
            ? Promise.of(entries)
            : readSettled(settled -> settled.readPage(range, limit, maxBytes));
    return result.map(
        response -> {
          if (!(response instanceof Page page)) {
            return response;
          }
          recorder.recordCoveredPage(range, limit, maxBytes, page);
          // The rows that come with entries may lie outside the barrier.
          return range.rowTableId() == 0 ? page : page.withoutValues();
        });
  }

  /** Such a read restarts only if a partition has lost the timestamp. */
  private <T> Promise<T> readSettled(Function<KeyReader, Promise<T>> read) {
    Snapshot settled = snapshot.createSettledCopy();
    return Promise.start(() -> read.apply(reader.withSnapshot(settled)))
        .recover(
            failure ->
                Promise.failed(
                    !settled.hasTimestamp() && recorder.isRecording()
                        ? sender.restart(snapshot::restartAfterHistoryLoss)
                        : failure));
  }
}
