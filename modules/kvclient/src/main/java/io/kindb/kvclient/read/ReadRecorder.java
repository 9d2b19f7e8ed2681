package io.kindb.kvclient.read;

import static java.util.Objects.requireNonNull;

import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.RowFetch;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.PartitionResponse.PageResult;
import io.kindb.partition.protocol.StoredRow;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Records the reads of one {@link KeyReader} in its snapshot's {@link ReadSet}, and validates them.
 */
final class ReadRecorder {
  private final Gateway gateway;
  private final KeyReader reader;
  private final ReadSender sender;
  private final @Nullable Snapshot snapshot;
  private boolean recordsReads;
  private int restartCount;
  private Promise<Unit> validation = Promise.done();

  ReadRecorder(Gateway gateway, KeyReader reader, ReadSender sender, @Nullable Snapshot snapshot) {
    this.gateway = gateway;
    this.reader = reader;
    this.sender = sender;
    this.snapshot = snapshot;
  }

  boolean isRecording() {
    return recordsReads;
  }

  void startRecording() {
    ReadSet readSet = requireNonNull(snapshot).findReadSet();
    recordsReads = true;
    restartCount = snapshot.getRestartCount();
    if (readSet != null) {
      readSet.clearReads();
    }
  }

  void stopRecording() {
    recordsReads = false;
  }

  Promise<Unit> validateReads() {
    if (findReadSet() != null) {
      validation = validation.then(_ -> repeatUnvalidatedReads());
    }
    return validation;
  }

  private Promise<Unit> repeatUnvalidatedReads() {
    ReadSet readSet = findReadSet();
    // A late response to an earlier attempt may have restarted the snapshot.
    if (readSet == null
        || sender.isRestarted()
        || requireNonNull(snapshot).getRestartCount() != restartCount) {
      return Promise.failed(new RetryException(RetryException.Reason.READ_RESTART));
    }
    List<ReadSet.Read> reads = readSet.takeUnvalidatedReads();
    if (reads != null && reads.isEmpty()) {
      return Promise.done();
    }
    Snapshot target = requireNonNull(snapshot);
    // The results are not decoded, so a schema change since the reads need not fail them.
    var tag =
        FenceTag.forTransaction(
            Math.max(reader.getFence().getTag().version(), gateway.getLatestSchema().getVersion()));
    var validator =
        new ReadValidator(
            new ReadSender(gateway, tag, sender.getPartitionCount(), sender::throwIfCancelled),
            new ReadWindow(reader, gateway),
            target.getUnobservedReadTime());
    return (reads == null ? Promise.of(false) : validator.validateReads(reads))
        .then(
            isValid ->
                isValid
                    ? Promise.done()
                    : Promise.failed(
                        sender.restart(recordsReads ? target::restartAfterConflict : () -> {})));
  }

  @Nullable ReadSet findReadSet() {
    return recordsReads ? requireNonNull(snapshot).findReadSet() : null;
  }

  void recordRequest(int partitionId) {
    ReadSet readSet = findReadSet();
    if (readSet != null) {
      readSet.recordRequest(partitionId);
    }
  }

  void recordPage(KeyRange range, int limit, int maxBytes, PageResult response) {
    ReadSet readSet = findReadSet();
    if (readSet != null
        && !sender.isRestarted()
        && response instanceof PartitionResponse.Page page) {
      readSet.recordPage(range, limit, maxBytes, page);
    }
  }

  void recordCoveredRow(byte[] key) {
    ReadSet readSet = findReadSet();
    if (readSet != null && !sender.isRestarted()) {
      readSet.recordCoveredRow(key);
    }
  }

  void recordCoveredPage(KeyRange range, int limit, int maxBytes, PartitionResponse.Page page) {
    ReadSet readSet = findReadSet();
    if (readSet != null && !sender.isRestarted()) {
      readSet.recordCoveredPage(range, limit, maxBytes, page);
    }
  }

  /** Returns null if no barrier can follow this attempt. */
  @Nullable RequestedRanges findRequestedRanges() {
    ReadSet readSet = findReadSet();
    return readSet == null || sender.isRestarted() ? null : readSet.getRequestedRanges();
  }

  Unit recordRows(List<byte[]> keys, @Nullable StoredRow[] rows, @Nullable RowFetch fetch) {
    ReadSet readSet = findReadSet();
    if (readSet != null && !sender.isRestarted()) {
      long timestamp = requireNonNull(snapshot).getTimestamp();
      for (int index = 0; index < rows.length; index++) {
        StoredRow row = rows[index];
        if (fetch != null && fetch.isWrittenEarlier(index)) {
          readSet.recordEarlierRow(keys.get(index));
        } else if (row != null) {
          readSet.recordRow(keys.get(index), row.value(), timestamp);
        }
      }
    }
    return Unit.VALUE;
  }
}
