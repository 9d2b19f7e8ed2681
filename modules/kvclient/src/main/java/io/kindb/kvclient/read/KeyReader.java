package io.kindb.kvclient.read;

import static io.kindb.runtime.MemoryReservation.UNRESERVED_BYTES;
import static java.util.Objects.requireNonNull;

import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.kvclient.AttemptFence;
import io.kindb.kvclient.ForwardedRows;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.KeyBatch;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.RowFetch;
import io.kindb.partition.protocol.ForwardedRead;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.PartitionResponse.PageResult;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.StoredRow;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The reads of one attempt. With a {@link Snapshot} they all see one state; without, each sees the
 * newest state of its partition.
 *
 * <p>A read fails with {@link RetryException} if the attempt must be repeated, and with SQLSTATE
 * 40001 if a partition has no reachable leader. After a restart, the reader refuses further reads.
 */
public final class KeyReader {
  private static final int MAX_KEYS_PER_REQUEST = 512;

  private final Gateway gateway;
  private final Schema schema;
  private final AttemptFence fence;
  private final int partitionCount;
  private final @Nullable Snapshot snapshot;
  private final ReadSender sender;
  private final SnapshotReader snapshotReader;
  private final ReadRecorder recorder;
  private @Nullable List<Integer> scannedPartitionIds;
  private @Nullable ReadWindow window;

  /** The rows of the first page of entries, until the next read of rows. */
  private @Nullable RowFetch forwardedFetch;

  private boolean uncertainScansAllowed;

  /** {@code cancellationCheck} runs before each request, and throws to prevent it. */
  public KeyReader(
      Gateway gateway, Schema schema, @Nullable Snapshot snapshot, Runnable cancellationCheck) {
    this(gateway, schema, snapshot, new AttemptFence(gateway, schema), cancellationCheck);
  }

  /** A {@code fence} that can advance requires {@code snapshot} to be null. */
  public KeyReader(
      Gateway gateway,
      Schema schema,
      @Nullable Snapshot snapshot,
      AttemptFence fence,
      Runnable cancellationCheck) {
    this.gateway = gateway;
    this.schema = schema;
    this.fence = fence;
    this.partitionCount = schema.getPartitionCount();
    this.snapshot = snapshot;
    sender = new ReadSender(gateway, fence.getTag(), partitionCount, cancellationCheck);
    snapshotReader = new SnapshotReader(gateway, schema, sender, snapshot);
    recorder = new ReadRecorder(gateway, this, sender, snapshot);
  }

  /** Returns whether a partition has accepted the catalog version (I13). */
  public boolean isVersionConfirmed() {
    return snapshotReader.isVersionConfirmed();
  }

  /** Records that a partition has accepted the catalog version on a request for locks. */
  public void recordConfirmation() {
    sender.recordConfirmation();
  }

  /** Throws what the next request would throw if the attempt has been cancelled. */
  public void throwIfCancelled() {
    sender.throwIfCancelled();
  }

  /** Has one partition, any that is available, confirm the catalog version. */
  public Promise<Unit> confirmVersion() {
    return sender.confirmVersion();
  }

  /** Makes the snapshot certain, so that no read restarts. Restarts the attempt if it has read. */
  public Promise<Unit> requireGlobalTimestamp() {
    if (snapshot != null) {
      SnapshotPin pin = snapshot.getPin();
      if (pin != null && pin.isOverdue()) {
        RetryException restart = restartWithGlobalTimestamp();
        snapshot.requireFullPin();
        return Promise.failed(restart);
      }
      if (uncertainScansAllowed) {
        snapshot.requireFullPin();
      }
      snapshot.setPinLazy(false);
    }
    return snapshotReader.requireGlobalTimestamp();
  }

  /** Discards the snapshot's timestamp, and returns the failure that ends the attempt. */
  public RetryException restartWithGlobalTimestamp() {
    return sender.restart(requireNonNull(snapshot)::restartWithGlobalTimestamp);
  }

  /** Starts to record reads for {@link #validateReads}, in place of an earlier attempt's. */
  public void startRecording() {
    recorder.startRecording();
  }

  /** Ignores the responses that arrive after the attempt has ended. */
  public void stopRecording() {
    recorder.stopRecording();
  }

  /**
   * Completes if the recorded reads hold no write without one that preceded it, and otherwise
   * restarts the attempt. It must precede any effect of their results.
   */
  public Promise<Unit> validateReads() {
    return recorder.validateReads();
  }

  /** Lets short scans of all partitions save a round, and few reads a pin, but risk a restart. */
  public void setUncertainScansAllowed(boolean allowed) {
    uncertainScansAllowed = allowed;
    sender.setLeaseAllowed(allowed);
    if (snapshot != null) {
      snapshot.setPinLazy(allowed);
    }
  }

  /** Returns whether a short scan of many partitions may go ahead without a global snapshot. */
  boolean beginUncertainScan() {
    if (!uncertainScansAllowed
        || snapshot == null
        || snapshot.hasNoUncertaintyInterval()
        || snapshot.isGlobalTimestampRequired()) {
      return false;
    }
    if (snapshot.isTimestampOpen() && !sender.isRestarted()) {
      snapshot.useLocalClock();
    }
    return true;
  }

  /** Takes a global snapshot and pins it at once. */
  public Promise<Unit> pinSnapshot() {
    return requireGlobalTimestamp()
        .then(_ -> requireNonNull(requireNonNull(snapshot).getPin()).acquire());
  }

  /**
   * Reads row keys of any partitions. The result has the order of {@code keys}. Fails with SQLSTATE
   * 54000 or 40001 if the rows do not fit the memory together.
   */
  public Promise<List<StoredRow>> getRows(List<byte[]> keys) {
    recordRequestedRows(keys);
    return lookUpRows(
        keys, (reader, someKeys) -> reader.readRows(someKeys, ReadWindow::readAllRows));
  }

  /** As {@link #getRows}, but yields only the rows of the first keys if they are large. */
  public Promise<List<StoredRow>> getFirstRows(List<byte[]> keys) {
    recordRequestedRows(keys);
    return lookUpRows(keys, KeyReader::readFirstRows);
  }

  /**
   * As {@link #getFirstRows}, for rows that are used only if they confirm the item of a scan at the
   * same index of {@code itemKeys}.
   */
  public Promise<List<StoredRow>> getFirstItemRows(List<byte[]> itemKeys, List<byte[]> keys) {
    RequestedRanges ranges = recorder.findRequestedRanges();
    if (ranges != null && !keys.isEmpty() && !ranges.coversItem(itemKeys.getFirst())) {
      ranges.addRows(keys);
    }
    return lookUpRows(keys, KeyReader::readFirstRows);
  }

  private void recordRequestedRows(List<byte[]> keys) {
    RequestedRanges ranges = recorder.findRequestedRanges();
    if (ranges != null) {
      ranges.addRows(keys);
    }
  }

  private Promise<List<StoredRow>> lookUpRows(List<byte[]> keys, CoveredReader.RowLookup lookup) {
    if (!keys.isEmpty() && needsBarrier()) {
      return snapshotReader.awaitBarrier().then(_ -> lookUpRows(keys, lookup));
    }
    CoveredReader covered = findCoveredReader();
    return covered == null ? lookup.apply(this, keys) : covered.readRows(keys, lookup);
  }

  private boolean needsBarrier() {
    return snapshot != null && snapshot.isBarrierRequired() && !sender.isRestarted();
  }

  private @Nullable CoveredReader findCoveredReader() {
    BarrierCoverage coverage = snapshot == null ? null : snapshot.findCoverage();
    if (coverage == null || sender.isRestarted()) {
      return null;
    }
    sender.throwIfCancelled();
    return new CoveredReader(this, sender, recorder, requireNonNull(snapshot), coverage);
  }

  /** Returns a reader that records nothing. */
  KeyReader withSnapshot(Snapshot otherSnapshot) {
    return new KeyReader(gateway, schema, otherSnapshot, fence, sender::throwIfCancelled);
  }

  private Promise<List<StoredRow>> readFirstRows(List<byte[]> keys) {
    return readRows(keys, ReadWindow::readFirstRows);
  }

  /** A few keys are tried without a reservation, until a row has proved too large for that. */
  private Promise<List<StoredRow>> readRows(
      List<byte[]> keys, BiFunction<ReadWindow, List<byte[]>, Promise<List<StoredRow>>> largeRead) {
    if (keys.isEmpty()) {
      return Promise.of(List.of());
    }
    ReadSet readSet = uncertainScansAllowed ? recorder.findReadSet() : null;
    if (readSet != null && readSet.isTooWide(partitionCount)) {
      return Promise.failed(restartWithGlobalTimestamp());
    }
    if (window != null || keys.size() > UNRESERVED_BYTES / ReadWindow.INITIAL_ROW_BYTES) {
      return largeRead.apply(getWindow(), keys);
    }
    var rows = new StoredRow[keys.size()];
    List<StoredRow> rowList = Arrays.asList(rows);
    return fillRows(keys, rows, UNRESERVED_BYTES)
        .then(
            _ -> rowList.contains(null) ? largeRead.apply(getWindow(), keys) : Promise.of(rowList));
  }

  public EventLoop getLoop() {
    return gateway.loop();
  }

  public AttemptFence getFence() {
    return fence;
  }

  ReadWindow getWindow() {
    if (window == null) {
      window = new ReadWindow(this, gateway);
    }
    return window;
  }

  /** Reads {@code keys} into {@code rows}, and leaves null where they exceed {@code maxBytes}. */
  Promise<?> fillRows(List<byte[]> keys, @Nullable StoredRow[] rows, int maxBytes) {
    countReads(keys.size());
    keys.forEach(key -> recorder.recordRequest(Keys.getPartitionId(key)));
    RowFetch fetch = startFetch(keys, maxBytes);
    if (fetch == null) {
      return fillRowsByPartition(keys, rows, maxBytes)
          .map(_ -> recorder.recordRows(keys, rows, null));
    }
    return fetch
        .awaitRows()
        .then(
            unchangedRows -> {
              System.arraycopy(unchangedRows, 0, rows, 0, rows.length);
              return fillMissingRows(keys, rows, maxBytes);
            })
        .map(_ -> recorder.recordRows(keys, rows, fetch));
  }

  /**
   * Returns null if the snapshot has no timestamp at which to read {@code keys} in the short form.
   */
  private @Nullable RowFetch startFetch(List<byte[]> keys, int maxBytes) {
    if (snapshot == null || sender.isRestarted()) {
      return null;
    }
    if (snapshot.isTimestampOpen() && spansPartitions(keys)) {
      snapshot.useLocalClock();
    }
    if (!snapshot.hasTimestamp()) {
      return null;
    }
    sender.throwIfCancelled();
    RowFetch fetch = forwardedFetch;
    forwardedFetch = null;
    if (fetch == null || !fetch.readsKeys(snapshot.getTimestamp(), keys)) {
      fetch = createFetch(snapshot.getTimestamp(), keys, maxBytes);
      gateway.router().readUnchangedRows(fetch);
    }
    return fetch;
  }

  private RowFetch createFetch(long timestamp, List<byte[]> keys, int maxBytes) {
    ReadSet readSet = recorder.findReadSet();
    return new RowFetch(
        fence.getTag().version(),
        timestamp,
        keys,
        maxBytes / keys.size(),
        readSet == null ? Int2LongMaps.EMPTY_MAP : readSet.getStartClocks(),
        /* allowsLease= */ uncertainScansAllowed);
  }

  private void countReads(int readCount) {
    if (snapshot != null) {
      snapshot.countReads(readCount);
    }
  }

  private static boolean spansPartitions(List<byte[]> keys) {
    for (int index = 1; index < keys.size(); index++) {
      if (Keys.getPartitionId(keys.get(index)) != Keys.getPartitionId(keys.getFirst())) {
        return true;
      }
    }
    return false;
  }

  /** Reads the {@code keys} whose element of {@code rows} is null, in the bytes that remain. */
  private Promise<Unit> fillMissingRows(
      List<byte[]> keys, @Nullable StoredRow[] rows, int maxBytes) {
    var missingKeys = new ArrayList<byte[]>();
    int remainingBytes = maxBytes;
    for (int index = 0; index < rows.length; index++) {
      StoredRow row = rows[index];
      if (row == null) {
        missingKeys.add(keys.get(index));
      } else {
        remainingBytes -= row.getSizeBytes();
      }
    }
    if (missingKeys.size() < keys.size()) {
      sender.recordConfirmation();
    }
    if (missingKeys.isEmpty()) {
      return Promise.done();
    }
    @Nullable StoredRow[] missingRows = new StoredRow[missingKeys.size()];
    return fillRowsByPartition(missingKeys, missingRows, remainingBytes)
        .map(
            _ -> {
              Iterator<@Nullable StoredRow> remaining = Arrays.asList(missingRows).iterator();
              Arrays.asList(rows).replaceAll(row -> row != null ? row : remaining.next());
              return Unit.VALUE;
            });
  }

  private Promise<?> fillRowsByPartition(
      List<byte[]> keys, @Nullable StoredRow[] rows, int maxBytes) {
    List<KeyBatch> batches = KeyBatch.groupByPartition(keys, MAX_KEYS_PER_REQUEST);
    int rowBytes = maxBytes / keys.size();
    return batches.size() == 1
        ? Promise.start(() -> fillBatchRows(batches.getFirst(), true, rowBytes, rows))
        : Parallel.map(batches, batch -> fillBatchRows(batch, false, rowBytes, rows));
  }

  private Promise<Unit> fillBatchRows(
      KeyBatch batch, boolean alone, int rowBytes, @Nullable StoredRow[] rows) {
    int maxBytes = rowBytes * batch.keys().size();
    return sendRead(
            batch.partitionId(),
            alone,
            time -> new PartitionRequest.GetRows(fence.getTag(), time, batch.keys(), maxBytes))
        .map(result -> storeResult(batch, result, rows));
  }

  /**
   * Reads up to {@code limit} first keys of a range that lies in one partition, and has no
   * projection. The page is small enough to need no reservation.
   */
  public Promise<PartitionResponse.Page> readPage(KeyRange range, int limit) {
    return sendScan(
        range,
        limit,
        UNRESERVED_BYTES,
        time -> range.createScan(fence.getTag(), time, limit, UNRESERVED_BYTES));
  }

  /** Yields a {@code Page} or, if {@code range} has a projection, possibly {@code TooLarge}. */
  Promise<PageResult> readPage(KeyRange range, int limit, int maxBytes) {
    recordRequestedScan(range, limit);
    if (needsBarrier()) {
      return snapshotReader.awaitBarrier().then(_ -> lookUpPage(range, limit, maxBytes));
    }
    return lookUpPage(range, limit, maxBytes);
  }

  private void recordRequestedScan(KeyRange range, int limit) {
    RequestedRanges ranges = recorder.findRequestedRanges();
    if (ranges != null) {
      boolean isFirst = ranges.isEmpty();
      ranges.addScan(range, limit);
      if (isFirst && gateway.contendedRanges().containsRange(range.startKey())) {
        requireNonNull(snapshot).expectContention();
      }
    }
  }

  private Promise<PageResult> lookUpPage(KeyRange range, int limit, int maxBytes) {
    CoveredReader covered = findCoveredReader();
    Promise<PageResult> page = covered == null ? null : covered.tryReadPage(range, limit, maxBytes);
    if (page != null) {
      return page;
    }
    ForwardedRows.Scan forwarded =
        range.rowTableId() > 0
                && recorder.findReadSet() != null
                && requireNonNull(snapshot).isTimestampOpen()
            ? gateway
                .router()
                .getForwardedRows()
                .openScan(range.getPartitionId(), /* allowsLease= */ uncertainScansAllowed)
            : null;
    return forwarded != null
        ? readPageWithRows(range, limit, maxBytes, forwarded)
        : sendScan(
            range,
            limit,
            maxBytes,
            time -> range.createRequest(fence.getTag(), time, limit, maxBytes));
  }

  /**
   * Reads the page that chooses the timestamp, and has the reads of its rows forwarded. They follow
   * that page, which is the only contact so far, so they count as requested at its arrival.
   */
  private Promise<PageResult> readPageWithRows(
      KeyRange range, int limit, int maxBytes, ForwardedRows.Scan forwarded) {
    var request =
        ((PartitionRequest.ScanEntries)
                range.createScan(fence.getTag(), ReadTime.LATEST, limit, maxBytes))
            .withRowRecipient(forwarded.getRecipient());
    return Promise.start(
            () -> this.<PartitionResponse.Page>sendScan(range, limit, maxBytes, _ -> request))
        .handle(
            page -> {
              List<byte[]> keys = ForwardedRead.listRowKeys(page, range.rowTableId());
              ReadSet readSet = recorder.findReadSet();
              if (keys.isEmpty() || readSet == null) {
                forwarded.close();
              } else {
                keys.forEach(key -> readSet.recordRequest(Keys.getPartitionId(key)));
                forwardedFetch = createFetch(page.timestamp(), keys, maxBytes);
                forwarded.fillFetch(forwardedFetch);
              }
              return Promise.of(page);
            },
            failure -> {
              forwarded.close();
              return Promise.failed(failure);
            });
  }

  private <T extends PageResult> Promise<T> sendScan(
      KeyRange range,
      int limit,
      int maxBytes,
      Function<ReadTime, PartitionRequest.Read<? extends T>> requestFactory) {
    countReads(1);
    recorder.recordRequest(range.getPartitionId());
    return sendRead(range.getPartitionId(), true, requestFactory)
        .map(
            response -> {
              recorder.recordPage(range, limit, maxBytes, response);
              return response;
            });
  }

  /**
   * Reads up to {@code limit} first keys of a range that spans all partitions, or with {@link
   * LoopScan#ALL_KEYS} all of them. Yields nothing if each partition must be scanned by itself.
   */
  Promise<Optional<PartitionResponse.Page>> readFirstKeys(KeyRange range, int limit) {
    if (scannedPartitionIds != null || snapshot == null || sender.isRestarted()) {
      return Promise.of(Optional.empty());
    }
    recordRequestedScan(range, limit);
    countReads(1);
    Promise<Unit> timestamp = beginUncertainScan() ? Promise.done() : requireGlobalTimestamp();
    return timestamp.then(
        _ -> {
          recorder.recordRequest(KeyCodec.ANY_PARTITION);
          return snapshotReader
              .scanAllPartitions(range, limit)
              .map(
                  result -> {
                    result.ifPresent(
                        page -> recorder.recordPage(range, limit, UNRESERVED_BYTES, page));
                    return result;
                  });
        });
  }

  /** Returns whether the snapshot serves {@link #readTombstones}. */
  public boolean hasPinnedTombstones() {
    SnapshotPin pin = snapshot == null ? null : snapshot.getPin();
    return pin != null && pin.includesTombstones();
  }

  /** Reads a page of a partition's tombstones, as in {@link PartitionRequest.ScanTombstones}. */
  public Promise<PartitionResponse.Page> readTombstones(
      int partitionId, byte[] startKey, int limit) {
    return sendRead(
        partitionId,
        true,
        time -> new PartitionRequest.ScanTombstones(fence.getTag(), time, startKey, limit));
  }

  /** Keeps the rounds of long reads at their full size, for a caller that paces them itself. */
  public void disableYielding() {
    getWindow().disableYielding();
  }

  /** Makes later scans of all partitions read only {@code partitionIds}. */
  public void restrictScans(List<Integer> partitionIds) {
    scannedPartitionIds = partitionIds;
  }

  List<Integer> listScannedPartitionIds() {
    return scannedPartitionIds != null
        ? scannedPartitionIds
        : new AbstractList<>() {
          @Override
          public Integer get(int index) {
            return index + 1;
          }

          @Override
          public int size() {
            return partitionCount;
          }
        };
  }

  private <T extends PartitionResponse.ReadResult> Promise<T> sendRead(
      int partitionId,
      boolean alone,
      Function<ReadTime, PartitionRequest.Read<? extends T>> requestFactory) {
    return snapshot != null
        ? snapshotReader.read(partitionId, alone, requestFactory)
        : fence
            .runRequests(() -> snapshotReader.read(partitionId, alone, requestFactory))
            .map(
                response -> {
                  fence.recordConfirmation();
                  return response;
                });
  }

  private Unit storeResult(
      KeyBatch batch, PartitionResponse.RowsResult result, @Nullable StoredRow[] rows) {
    switch (result) {
      case PartitionResponse.Rows response -> storeRows(batch, response, rows);
      case PartitionResponse.TooLarge(int requiredBytes) ->
          getWindow().recordLargeRow(requiredBytes);
    }
    return Unit.VALUE;
  }

  private static void storeRows(
      KeyBatch batch, PartitionResponse.Rows response, @Nullable StoredRow[] rows) {
    List<StoredRow> storedRows = response.listRows();
    for (int index = 0; index < storedRows.size(); index++) {
      rows[batch.positions().get(index)] = storedRows.get(index);
    }
  }
}
