package io.kindb.kvclient.read;

import static io.kindb.runtime.MemoryReservation.UNRESERVED_BYTES;
import static java.util.Objects.requireNonNull;

import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.KeyBatch;
import io.kindb.kvclient.Parallel;
import io.kindb.kvclient.PartitionRouter;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.RetryException.Reason;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.StoredRow;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Network;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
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
  private static final int CONFIRMATION_CANDIDATE_COUNT = 8;
  private static final long CONFIRMATION_TIMEOUT_MILLIS = 500;

  private final Gateway gateway;
  private final FenceTag tag;
  private final int partitionCount;
  private final @Nullable Snapshot snapshot;
  private final Runnable cancellationCheck;
  private @Nullable List<Integer> scannedPartitionIds;
  private @Nullable ReadWindow window;
  private boolean versionConfirmed;
  private boolean restarted;
  private boolean uncertainScansAllowed;

  /** {@code cancellationCheck} runs before each request, and throws to prevent it. */
  public KeyReader(
      Gateway gateway, Schema schema, @Nullable Snapshot snapshot, Runnable cancellationCheck) {
    this.gateway = gateway;
    this.tag = FenceTag.forTransaction(schema.getVersion());
    this.partitionCount = schema.getPartitionCount();
    this.snapshot = snapshot;
    this.cancellationCheck = cancellationCheck;
  }

  /** Returns whether a partition has accepted the catalog version (I13). */
  public boolean isVersionConfirmed() {
    return versionConfirmed
        || (snapshot != null && snapshot.retainsCatalog() && snapshot.isCertain());
  }

  /** Records that a partition has accepted the catalog version on a request for locks. */
  public void recordConfirmation() {
    versionConfirmed = true;
  }

  /** Throws what the next request would throw if the attempt has been cancelled. */
  public void throwIfCancelled() {
    cancellationCheck.run();
  }

  /** Has one partition, any that is available, confirm the catalog version. */
  public Promise<Unit> confirmVersion() {
    EventLoop loop = gateway.loop();
    long deadlineMillis = loop.getMonotonicMillis() + PartitionRouter.REQUEST_TIMEOUT_MILLIS;
    var request = new PartitionRequest.GetRows(tag, ReadTime.LATEST, List.of());
    return Promise.repeatWhile(
        () ->
            gateway
                .router()
                .send(
                    selectNearPartition(),
                    request,
                    loop.getMonotonicMillis() + CONFIRMATION_TIMEOUT_MILLIS)
                .handle(
                    response -> {
                      checkFence(response);
                      return Promise.of(false);
                    },
                    failure ->
                        loop.getMonotonicMillis() < deadlineMillis
                            ? Promise.of(true)
                            : Promise.failed(PartitionRouter.createRefusal(failure))));
  }

  /** Makes the snapshot certain, so that no read restarts. Restarts the attempt if it has read. */
  public Promise<Unit> requireCertainty() {
    if (snapshot == null || snapshot.isCertain()) {
      return Promise.done();
    }
    Promise<?> pending = snapshot.getPendingTimestamp();
    if (pending != null) {
      return pending.then(_ -> requireCertainty());
    }
    if (restarted || snapshot.hasTimestamp()) {
      return Promise.failed(restart(snapshot::restartWithCertainty));
    }
    // Some partition accepted the catalog version at the highest timestamp, so the version can read
    // it.
    Promise<Unit> observation =
        observePartitions(ReadTime.LATEST)
            .then(
                timestamp ->
                    snapshot.retainsCatalog()
                        ? excludeLaterVersions(timestamp)
                        : Promise.of(timestamp))
            .map(
                timestamp -> {
                  snapshot.becomeCertain(timestamp, partitionCount);
                  return Unit.VALUE;
                });
    snapshot.setPendingTimestamp(observation);
    return observation;
  }

  /**
   * Has every partition confirm the catalog version at {@code time}. Yields the highest timestamp.
   */
  private Promise<Long> observePartitions(ReadTime time) {
    cancellationCheck.run();
    byte[] key = Keys.createRelationPrefix(KeyCodec.ANY_PARTITION, 0);
    var emptyScan = new KeyRange(key, key, false, 0).createScan(tag, time, 1, UNRESERVED_BYTES);
    return gateway
        .router()
        .sendMergedScan(emptyScan, 1, null, partitionCount)
        .then(
            page -> {
              versionConfirmed |= page.isPresent();
              return page.isPresent()
                  ? Promise.of(page.get().timestamp())
                  : observeEachPartition(time);
            });
  }

  private Promise<Long> observeEachPartition(ReadTime time) {
    var request = new PartitionRequest.GetRows(tag, time, List.of());
    return Parallel.map(
            IntStream.rangeClosed(1, partitionCount).boxed().toList(),
            id ->
                send(id, request)
                    .map(response -> ((PartitionResponse.Rows) checkFence(response)).timestamp()))
        .map(Collections::max);
  }

  /**
   * A partition that still accepts this version has accepted no later one, and the request raises
   * its clock. So every write of a later version follows {@code timestamp}, which is the result.
   */
  private Promise<Long> excludeLaterVersions(long timestamp) {
    return observePartitions(new ReadTime.Snapshot(timestamp, ReadTime.Snapshot.CERTAIN))
        .map(_ -> timestamp);
  }

  /** Lets short scans of all partitions save a round, at the risk of a restart. */
  public void setUncertainScansAllowed(boolean allowed) {
    uncertainScansAllowed = allowed;
  }

  /** Returns whether a short scan of many partitions may go ahead without a certain snapshot. */
  boolean beginUncertainScan() {
    if (!uncertainScansAllowed
        || snapshot == null
        || snapshot.isCertain()
        || snapshot.isCertaintyRequired()) {
      return false;
    }
    if (snapshot.isTimestampOpen() && !restarted) {
      snapshot.useLocalClock();
    }
    return true;
  }

  /** Makes the snapshot certain and pins it at once. */
  public Promise<Unit> pinSnapshot() {
    return requireCertainty()
        .then(_ -> requireNonNull(requireNonNull(snapshot).getPin()).acquire());
  }

  /**
   * Reads row keys of any partitions. The result has the order of {@code keys}. Fails with SQLSTATE
   * 54000 or 40001 if the rows do not fit the memory together.
   */
  public Promise<List<StoredRow>> getRows(List<byte[]> keys) {
    return readRows(keys, ReadWindow::readAllRows);
  }

  /** As {@link #getRows}, but yields only the rows of the first keys if they are large. */
  public Promise<List<StoredRow>> getFirstRows(List<byte[]> keys) {
    return readRows(keys, ReadWindow::readFirstRows);
  }

  /** A few keys are tried without a reservation, until a row has proved too large for that. */
  private Promise<List<StoredRow>> readRows(
      List<byte[]> keys, BiFunction<ReadWindow, List<byte[]>, Promise<List<StoredRow>>> largeRead) {
    if (keys.isEmpty()) {
      return Promise.of(List.of());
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

  ReadWindow getWindow() {
    if (window == null) {
      window = new ReadWindow(this, gateway.loop());
    }
    return window;
  }

  /** Reads {@code keys} into {@code rows}, and leaves null where they exceed {@code maxBytes}. */
  Promise<?> fillRows(List<byte[]> keys, @Nullable StoredRow[] rows, int maxBytes) {
    if (snapshot == null || restarted) {
      return fillRowsByPartition(keys, rows, maxBytes);
    }
    if (snapshot.isTimestampOpen() && spansPartitions(keys)) {
      snapshot.useLocalClock();
    }
    if (!snapshot.hasTimestamp()) {
      return fillRowsByPartition(keys, rows, maxBytes);
    }
    cancellationCheck.run();
    return gateway
        .router()
        .readUnchangedRows(tag.version(), snapshot.getTimestamp(), keys, maxBytes / keys.size())
        .then(
            unchangedRows -> {
              System.arraycopy(unchangedRows, 0, rows, 0, rows.length);
              return fillMissingRows(keys, rows, maxBytes);
            });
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
    versionConfirmed |= missingKeys.size() < keys.size();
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
    return read(
            batch.partitionId(),
            alone,
            time -> new PartitionRequest.GetRows(tag, time, batch.keys(), maxBytes))
        .map(response -> storeRows(batch, response, rows));
  }

  /**
   * Reads up to {@code limit} first keys of a range that lies in one partition, and has no
   * projection. The page is small enough to need no reservation.
   */
  public Promise<PartitionResponse.Page> readPage(KeyRange range, int limit) {
    return readPage(range, limit, UNRESERVED_BYTES).map(PartitionResponse.Page.class::cast);
  }

  /** Yields a {@code Page} or, if {@code range} has a projection, possibly {@code TooLarge}. */
  Promise<PartitionResponse> readPage(KeyRange range, int limit, int maxBytes) {
    return read(
        range.getPartitionId(), true, time -> range.createRequest(tag, time, limit, maxBytes));
  }

  /**
   * Reads up to {@code limit} first keys of a range that spans all partitions. With a projection,
   * the page is valid only if it ends the range, and is read only at an uncertain snapshot. Yields
   * nothing if it needs a restart, a long wait or a pin.
   */
  Promise<Optional<PartitionResponse.Page>> readFirstKeys(KeyRange range, int limit) {
    if (scannedPartitionIds != null || snapshot == null || restarted) {
      return Promise.of(Optional.empty());
    }
    if (beginUncertainScan()) {
      return snapshot.hasTimestamp()
          ? sendMergedScan(range, limit, snapshot.getUnobservedReadTime())
          : Promise.of(Optional.empty());
    }
    if (range.projection() != null) {
      return Promise.of(Optional.empty());
    }
    return requireCertainty()
        .then(
            _ ->
                sendMergedScan(
                    range,
                    limit,
                    new ReadTime.Snapshot(snapshot.getTimestamp(), ReadTime.Snapshot.CERTAIN)));
  }

  private Promise<Optional<PartitionResponse.Page>> sendMergedScan(
      KeyRange range, int limit, ReadTime time) {
    cancellationCheck.run();
    int pageSize = MergingCursor.computePageSize(limit, partitionCount);
    return gateway
        .router()
        .sendMergedScan(
            range.createScan(tag, time, pageSize, UNRESERVED_BYTES),
            limit,
            range.projection(),
            partitionCount)
        .map(
            page -> {
              versionConfirmed |= page.isPresent();
              return page;
            });
  }

  /** Makes later scans of all partitions read only {@code partitionIds}. */
  public void restrictScans(List<Integer> partitionIds) {
    scannedPartitionIds = partitionIds;
  }

  List<Integer> listScannedPartitionIds() {
    return scannedPartitionIds != null
        ? scannedPartitionIds
        : IntStream.rangeClosed(1, partitionCount).boxed().toList();
  }

  private Unit storeRows(KeyBatch batch, PartitionResponse answer, @Nullable StoredRow[] rows) {
    if (answer instanceof PartitionResponse.TooLarge(int requiredBytes)) {
      getWindow().recordLargeRow(requiredBytes);
      return Unit.VALUE;
    }
    var response = (PartitionResponse.Rows) answer;
    for (int index = 0; index < response.values().size(); index++) {
      rows[batch.positions().get(index)] = new StoredRow(response.values().get(index), false);
    }
    for (int index : response.tombstoneIndexes()) {
      rows[batch.positions().get(index)] = new StoredRow(null, true);
    }
    return Unit.VALUE;
  }

  /** {@code alone} lets the partition choose the timestamp, since no other request is waiting. */
  private Promise<PartitionResponse> read(
      int partitionId, boolean alone, Function<ReadTime, PartitionRequest.Read> requestFactory) {
    if (snapshot == null) {
      return send(partitionId, requestFactory.apply(ReadTime.LATEST)).map(this::checkFence);
    }
    if (!snapshot.hasTimestamp() && !restarted) {
      Promise<?> pending = snapshot.getPendingTimestamp();
      if (pending != null || snapshot.isCertaintyRequired()) {
        return (pending != null ? pending : requireCertainty())
            .then(_ -> read(partitionId, alone, requestFactory));
      }
      if (alone) {
        var first = readAt(snapshot, partitionId, requestFactory.apply(ReadTime.LATEST));
        snapshot.setPendingTimestamp(first);
        return first;
      }
      snapshot.useLocalClock();
    }
    SnapshotPin pin = snapshot.getPin();
    if (pin != null && pin.getNodeId(partitionId) != Network.NO_NODE && !restarted) {
      return readPinned(pin, partitionId, requestFactory);
    }
    Promise<PartitionResponse> response =
        readAt(snapshot, partitionId, requestFactory.apply(snapshot.getReadTime(partitionId)));
    return pin == null
        ? response
        : response.recover(
            failure -> outliveCatalogVersion(pin, partitionId, requestFactory, failure));
  }

  /** Continues a scan at its pin, so that frequent schema changes cannot restart it for ever. */
  private Promise<PartitionResponse> outliveCatalogVersion(
      SnapshotPin pin,
      int partitionId,
      Function<ReadTime, PartitionRequest.Read> requestFactory,
      RuntimeException failure) {
    if (!isVersionConfirmed()
        || !(failure instanceof RetryException retry)
        || retry.getReason() != Reason.STALE_CATALOG) {
      return Promise.failed(failure);
    }
    return pin.acquire()
        .then(
            _ ->
                pin.getNodeId(partitionId) == Network.NO_NODE || restarted
                    ? Promise.failed(failure)
                    : readPinned(pin, partitionId, requestFactory));
  }

  /** If the pin is lost, the leader may still have the timestamp. */
  private Promise<PartitionResponse> readPinned(
      SnapshotPin pin, int partitionId, Function<ReadTime, PartitionRequest.Read> requestFactory) {
    cancellationCheck.run();
    PartitionRequest request = requestFactory.apply(pin.getReadTime());
    return gateway
        .router()
        .sendToNode(
            pin.getNodeId(partitionId),
            partitionId,
            request,
            PartitionRouter.REQUEST_TIMEOUT_MILLIS)
        .recover(_ -> Promise.of(new PartitionResponse.SnapshotUnavailable()))
        .then(
            response -> {
              if (response instanceof PartitionResponse.SnapshotUnavailable
                  || response instanceof PartitionResponse.NotLeader) {
                pin.recordLoss(partitionId);
                return read(partitionId, false, requestFactory);
              }
              return Promise.of(response);
            });
  }

  private Promise<PartitionResponse> readAt(
      Snapshot target, int partitionId, PartitionRequest.Read request) {
    return send(partitionId, request)
        .map(
            response -> {
              switch (checkFence(response)) {
                case PartitionResponse.Rows rows ->
                    target.recordResponse(partitionId, rows.timestamp(), rows.observedClock());
                case PartitionResponse.Page page ->
                    target.recordResponse(partitionId, page.timestamp(), page.observedClock());
                case PartitionResponse.Uncertain(long restartTimestamp, long observedClock) -> {
                  target.recordResponse(partitionId, restartTimestamp, observedClock);
                  throw restart(() -> target.restartAbove(restartTimestamp));
                }
                case PartitionResponse.SnapshotUnavailable _ ->
                    throw restart(target::restartWithCertainty);
                default -> {}
              }
              return response;
            });
  }

  /** Only the first restart of an attempt changes the snapshot, which the next attempt may use. */
  private RetryException restart(Runnable snapshotChange) {
    if (!restarted) {
      restarted = true;
      snapshotChange.run();
    }
    return new RetryException(Reason.READ_RESTART);
  }

  private Promise<PartitionResponse> send(int partitionId, PartitionRequest.Read request) {
    cancellationCheck.run();
    if (restarted) {
      return Promise.failed(new RetryException(Reason.READ_RESTART));
    }
    return gateway.router().sendRead(partitionId, request);
  }

  private PartitionResponse checkFence(PartitionResponse response) {
    RetryException.throwIfFenced(response);
    versionConfirmed = true;
    return response;
  }

  /** Prefers a partition that this node leads. */
  private int selectNearPartition() {
    int partitionId = 1;
    for (int count = 0; count < CONFIRMATION_CANDIDATE_COUNT; count++) {
      partitionId = 1 + gateway.loop().getRandom().nextInt(partitionCount);
      if (gateway.router().getLeaderNodeId(partitionId) == gateway.network().getLocalNodeId()) {
        break;
      }
    }
    return partitionId;
  }
}
