package io.kindb.kvclient.read;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Schema;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.RetryException.Reason;
import io.kindb.kvclient.StatementWaits.Phase;
import io.kindb.partition.protocol.BarrierRequest;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.PartitionResponse.ReadResponse;
import io.kindb.partition.protocol.PartitionResponse.ReadResult;
import io.kindb.partition.protocol.RangeBarrierRequest;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.TableScope;
import io.kindb.partition.read.PinRegistry;
import io.kindb.runtime.Network;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the time and the replica of each read of one attempt, so that all reads see its {@link
 * Snapshot}. Without a snapshot, each read sees the newest state of its partition.
 */
final class SnapshotReader {
  /**
   * The time for which a dump waits for the node that holds its pin, and for which that node keeps
   * an unused pin. Other readers restart or fail at once, because they can be repeated.
   */
  private static final long PIN_HOLDER_RETRY_MILLIS = PinRegistry.IDLE_TIMEOUT_MILLIS;

  private final Gateway gateway;
  private final Schema schema;
  private final ReadSender sender;
  private final @Nullable Snapshot snapshot;

  SnapshotReader(Gateway gateway, Schema schema, ReadSender sender, @Nullable Snapshot snapshot) {
    this.schema = schema;
    this.gateway = gateway;
    this.sender = sender;
    this.snapshot = snapshot;
  }

  boolean isVersionConfirmed() {
    return sender.isVersionConfirmed()
        || (snapshot != null && snapshot.retainsCatalog() && snapshot.hasNoUncertaintyInterval());
  }

  Promise<Unit> requireGlobalTimestamp() {
    if (snapshot == null || snapshot.hasNoUncertaintyInterval()) {
      return Promise.done();
    }
    Promise<?> pending = snapshot.getPendingTimestamp();
    if (pending != null) {
      return pending.then(_ -> requireGlobalTimestamp());
    }
    if (sender.isRestarted() || snapshot.hasTimestamp()) {
      return Promise.failed(sender.restart(snapshot::restartWithGlobalTimestamp));
    }
    // Under a validated key, every reference without a parent has a tombstone.
    boolean pinsTombstones = snapshot.retainsCatalog() && schema.mayHaveOrphansOutsideCascades();

    // Some partition accepted the catalog version at the highest timestamp, so the version can read
    // it.
    Promise<Unit> observation =
        snapshot
            .measureWait(
                Phase.GLOBAL_BARRIER,
                chooseGlobalTimestamp(pinsTombstones, snapshot.selectGlobalScope(schema)))
            .then(
                timestamp -> {
                  snapshot.useGlobalTimestamp(
                      timestamp, sender.getPartitionCount(), pinsTombstones);
                  SnapshotPin pin = requireNonNull(snapshot.getPin());
                  // The rows of a dropped table have no versions, so only a pin keeps them.
                  return snapshot.retainsCatalog() ? pin.acquireAll() : Promise.done();
                });
    snapshot.setPendingTimestamp(observation);
    return observation;
  }

  private Promise<Long> chooseGlobalTimestamp(boolean pinsTombstones, @Nullable TableScope tables) {
    if (pinsTombstones) {
      return new BarrierTimestamp(gateway, sender, /* recordsTombstones= */ true)
          .chooseTimestamp(/* readTables= */ null);
    }
    sender.throwIfCancelled();
    var request =
        new BarrierRequest(
            sender.getTag(), sender.getPartitionCount(), /* isNotice= */ false, tables);
    return sender
        .interruptOnCancel(
            gateway
                .sharedBarriers()
                .requestTimestamp(request, BarrierTimestamp.createRunner(gateway)))
        .map(
            timestamp -> {
              sender.recordConfirmation();
              return timestamp;
            });
  }

  /** {@code alone} lets the partition choose the timestamp, since no other request is waiting. */
  <T extends ReadResult> Promise<T> read(
      int partitionId,
      boolean alone,
      Function<ReadTime, PartitionRequest.Read<? extends T>> requestFactory) {
    if (snapshot == null) {
      return readLatest(partitionId, requestFactory.apply(ReadTime.LATEST));
    }
    if (!snapshot.hasTimestamp() && !sender.isRestarted()) {
      Promise<?> pending = snapshot.getPendingTimestamp();
      if (pending != null || snapshot.isGlobalTimestampRequired()) {
        return (pending != null ? pending : requireGlobalTimestamp())
            .then(_ -> read(partitionId, alone, requestFactory));
      }
      if (snapshot.isBarrierRequired()) {
        return awaitBarrier().then(_ -> read(partitionId, alone, requestFactory));
      }
      if (alone) {
        Promise<T> first = readAt(snapshot, partitionId, requestFactory.apply(ReadTime.LATEST));
        snapshot.setPendingTimestamp(first);
        return first;
      }
      snapshot.useLocalClock();
    }
    SnapshotPin pin = snapshot.getPin();
    if (pin != null && pin.getNodeId(partitionId) != Network.NO_NODE && !sender.isRestarted()) {
      return readPinned(pin, partitionId, requestFactory);
    }
    PartitionRequest.Read<? extends T> request =
        requestFactory.apply(snapshot.getReadTime(partitionId));
    return pin == null
        ? readAt(snapshot, partitionId, request)
        : readUnpinned(snapshot, pin, partitionId, request, requestFactory)
            .recover(failure -> outliveCatalogVersion(pin, partitionId, requestFactory, failure));
  }

  /** As {@link KeyReader#readFirstKeys}. */
  Promise<Optional<PartitionResponse.Page>> scanAllPartitions(KeyRange range, int limit) {
    Snapshot target = requireNonNull(snapshot);
    if (sender.isRestarted()) {
      return Promise.failed(new RetryException(Reason.READ_RESTART));
    }
    if (!target.hasTimestamp()) {
      Promise<?> pending = target.getPendingTimestamp();
      return pending == null
          ? Promise.of(Optional.empty())
          : pending.then(_ -> scanAllPartitions(range, limit));
    }
    int restartCount = target.getRestartCount();
    SnapshotPin pin = target.getPin();
    return new AllPartitionScan(sender, range, target.getReadTime(KeyCodec.ANY_PARTITION), limit)
        .readPage(/* asksLeaders= */ pin == null || !pin.isAcquired())
        .map(
            response -> {
              if (target.getRestartCount() != restartCount) {
                throw new RetryException(Reason.READ_RESTART);
              }
              if (response instanceof PartitionResponse.Uncertain) {
                recordResponse(target, KeyCodec.ANY_PARTITION, response);
              }
              return response instanceof PartitionResponse.Page page
                  ? Optional.of(page)
                  : Optional.empty();
            });
  }

  /** A leader that has discarded versions of a global snapshot has retained them for its pin. */
  private <T extends ReadResult> Promise<T> readUnpinned(
      Snapshot target,
      SnapshotPin pin,
      int partitionId,
      PartitionRequest.Read<? extends T> request,
      Function<ReadTime, PartitionRequest.Read<? extends T>> requestFactory) {
    int restartCount = target.getRestartCount();
    return sender
        .send(partitionId, request)
        .then(
            response -> {
              boolean needsPin = response instanceof PartitionResponse.SnapshotUnavailable;
              return (needsPin
                      ? target.measureWait(
                          Phase.PIN, sender.interruptOnCancel(pin.acquirePartition(partitionId)))
                      : Promise.done())
                  .then(
                      _ ->
                          needsPin && pin.getNodeId(partitionId) != Network.NO_NODE
                              ? read(partitionId, false, requestFactory)
                              : Promise.of(
                                  acceptResponse(
                                      target, restartCount, partitionId, request, response)));
            });
  }

  /** Chooses the timestamp under a barrier on the keys that the statement has requested. */
  Promise<Unit> awaitBarrier() {
    Snapshot target = requireNonNull(snapshot);
    Promise<?> pending = target.getPendingTimestamp();
    if (pending != null) {
      return pending.map(_ -> Unit.VALUE);
    }
    sender.throwIfCancelled();
    int restartCount = target.getRestartCount();
    RangeBarrierRequest request =
        target.createBarrierRequest(sender.getTag(), sender.getPartitionCount());
    Promise<Unit> barrier =
        target
            .measureWait(
                Phase.PARTIAL_BARRIER,
                sender.interruptOnCancel(
                    gateway
                        .rangeBarriers()
                        .requestBarrier(request, RangeBarrier.createRunner(gateway))))
            .map(
                answer -> {
                  if (target.getRestartCount() != restartCount
                      || target.hasTimestamp()
                      || target.isGlobalTimestampRequired()) {
                    throw new RetryException(Reason.READ_RESTART);
                  }
                  if (answer.timestamp() == 0) {
                    throw sender.restart(target::restartAfterConflict);
                  }
                  sender.recordConfirmation();
                  target.useBarrierTimestamp(new BarrierCoverage(request, answer));
                  if (!request.scans().isEmpty()) {
                    gateway
                        .contendedRanges()
                        .recordBarrier(
                            request.scans().getFirst().startKey(),
                            answer.timestamp(),
                            answer.isContended());
                  }
                  return Unit.VALUE;
                });
    target.setPendingTimestamp(barrier);
    return barrier;
  }

  /** Continues a scan at its pin, so that frequent schema changes cannot restart it for ever. */
  private <T extends ReadResult> Promise<T> outliveCatalogVersion(
      SnapshotPin pin,
      int partitionId,
      Function<ReadTime, PartitionRequest.Read<? extends T>> requestFactory,
      RuntimeException failure) {
    if (!isVersionConfirmed()
        || !(failure instanceof RetryException retry)
        || retry.getReason() != Reason.STALE_CATALOG) {
      return Promise.failed(failure);
    }
    return requireNonNull(snapshot)
        .measureWait(Phase.PIN, pin.acquirePartition(partitionId))
        .then(
            _ ->
                pin.getNodeId(partitionId) == Network.NO_NODE || sender.isRestarted()
                    ? Promise.failed(failure)
                    : readPinned(pin, partitionId, requestFactory));
  }

  /** If the pin is lost, the leader may still have the timestamp. */
  private <T extends ReadResult> Promise<T> readPinned(
      SnapshotPin pin,
      int partitionId,
      Function<ReadTime, PartitionRequest.Read<? extends T>> requestFactory) {
    long retryMillis = requireNonNull(snapshot).retainsCatalog() ? PIN_HOLDER_RETRY_MILLIS : 0;
    PartitionRequest.Read<? extends T> request = requestFactory.apply(pin.getReadTime());
    return sender
        .sendToNode(pin.getNodeId(partitionId), partitionId, request, retryMillis)
        .recover(
            _ -> {
              sender.throwIfCancelled();
              return Promise.of(new PartitionResponse.SnapshotUnavailable());
            })
        .then(
            response ->
                switch (response) {
                  case ReadResult result -> Promise.of(request.narrowResult(result));
                  case PartitionResponse.FenceRefusal refusal ->
                      throw RetryException.forRefusal(refusal);
                  default -> {
                    pin.recordLoss(partitionId);
                    yield read(partitionId, false, requestFactory);
                  }
                });
  }

  private <T extends ReadResult> Promise<T> readLatest(
      int partitionId, PartitionRequest.Read<? extends T> request) {
    return sender
        .send(partitionId, request)
        .map(response -> requireResult(request, sender.checkFence(response)));
  }

  private <T extends ReadResult> Promise<T> readAt(
      Snapshot target, int partitionId, PartitionRequest.Read<? extends T> request) {
    int restartCount = target.getRestartCount();
    return sender
        .send(partitionId, request)
        .map(response -> acceptResponse(target, restartCount, partitionId, request, response));
  }

  /** {@code restartCount} is that of {@code target} when {@code request} was sent. */
  private <T extends ReadResult> T acceptResponse(
      Snapshot target,
      int restartCount,
      int partitionId,
      PartitionRequest.Read<? extends T> request,
      ReadResponse response) {
    if (target.getRestartCount() != restartCount) {
      throw new RetryException(Reason.READ_RESTART);
    }
    recordResponse(target, partitionId, sender.checkFence(response));
    return requireResult(request, response);
  }

  /** Throws if {@code response} restarts the attempt. */
  private void recordResponse(Snapshot target, int partitionId, ReadResponse response) {
    switch (response) {
      case PartitionResponse.Rows rows ->
          target.recordResponse(partitionId, rows.timestamp(), rows.observedClock());
      case PartitionResponse.Page page ->
          target.recordResponse(partitionId, page.timestamp(), page.observedClock());
      case PartitionResponse.Uncertain uncertain -> {
        gateway.clock().observeTimestamp(uncertain.restartTimestamp());
        throw sender.restart(target::restartAfterConflict);
      }
      case PartitionResponse.SnapshotUnavailable _ ->
          throw sender.restart(target::restartAfterHistoryLoss);
      default -> {}
    }
  }

  private static <T extends ReadResult> T requireResult(
      PartitionRequest.Read<T> request, ReadResponse response) {
    if (response instanceof ReadResult result) {
      return request.narrowResult(result);
    }
    throw new IllegalStateException(
        "a read at time=%s got response=%s".formatted(request.time(), response));
  }
}
