package io.kindb.partition.leader.log;

import io.kindb.partition.leader.Leadership;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.state.ChangeLog;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.LogBlocks;
import io.kindb.runtime.HybridClock;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.StorageReader;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Answers the requests for a partition's {@link ChangeLog}. Worker threads read its entries. */
public final class ChangeLogHandler {
  /** A trim is a range deletion, which slows reads, so a hold advances by this size or interval. */
  private static final long MIN_TRIMMED_BYTES = 4 << 20;

  private static final long MAX_TRIM_INTERVAL =
      TimeUnit.MINUTES.toMicros(5) << HybridClock.LOGICAL_BITS;

  /** Exceeds the entry that advances a hold, so that an idle partition proposes no further one. */
  private static final long MAX_IDLE_BYTES = 64;

  private final Leadership leadership;
  private final ChangeLog log;
  private final int partitionId;
  private final LongSupplier maxUntrimmedBytes;
  private final Supplier<Promise<Unit>> transactionBarrier;

  /**
   * @param maxUntrimmedBytes makes a node with little memory or disk space trim in smaller steps
   * @param transactionBarrier completes when every transaction that has voted so far has ended
   */
  public ChangeLogHandler(
      Leadership leadership,
      LongSupplier maxUntrimmedBytes,
      Supplier<Promise<Unit>> transactionBarrier) {
    this.leadership = leadership;
    this.transactionBarrier = transactionBarrier;
    log = leadership.state.getChangeLog();
    partitionId = leadership.getPartitionId();
    this.maxUntrimmedBytes = maxUntrimmedBytes;
  }

  /** A reader of rows starts after the outcomes of the votes that the log lacks. */
  public Promise<PartitionResponse> acquireHold(PartitionRequest.AcquireLogHold request) {
    leadership.startStamping();
    return leadership
        .replicateEffect(new Effect.AcquireLogHold(request.holderId(), request.needsRows()))
        .then(_ -> request.needsRows() ? transactionBarrier.get() : Promise.done())
        .map(_ -> new PartitionResponse.LogHeld(leadership.nextTimestamp()));
  }

  public Promise<PartitionResponse> releaseHold(long holderId) {
    return leadership.replicateEffect(new Effect.ReleaseLogHold(holderId));
  }

  public Promise<PartitionResponse> advanceHold(PartitionRequest.AdvanceLogHold request) {
    ChangeLog.Hold hold = log.findHold(request.holderId());
    long timestamp = Math.min(request.timestamp(), log.getLastTimestamp());
    long endOffset = log.getEndOffset();
    if (hold == null || timestamp <= hold.timestamp()) {
      return Promise.of(PartitionResponse.DONE);
    }
    boolean isDue = request.timestamp() - hold.timestamp() >= MAX_TRIM_INTERVAL;
    long minTrimmedBytes =
        Math.clamp(maxUntrimmedBytes.getAsLong(), MAX_IDLE_BYTES, MIN_TRIMMED_BYTES);
    long minOffset = hold.offset() + (isDue ? MAX_IDLE_BYTES : minTrimmedBytes);
    if (endOffset < minOffset) {
      return Promise.of(PartitionResponse.DONE);
    }
    return leadership
        .readSnapshot(
            storage -> {
              long start = hold.needsRows() ? findDecodingStart(storage, timestamp - 1) : timestamp;
              LogBlocks.Entry first = LogBlocks.findFirstEntry(storage, partitionId, start);
              return new Effect.AdvanceLogHold(
                  hold.holderId(), start, first == null ? endOffset : first.offset());
            })
        .then(
            advance ->
                advance.offset() < minOffset
                    ? Promise.of(PartitionResponse.DONE)
                    : leadership.replicateEffect(advance));
  }

  /**
   * This node's clock has passed {@code endTimestamp}, and the confirmation passes it to every
   * later leader. So no entry is added up to it once the earlier proposals are applied (L2).
   */
  public Promise<PartitionResponse> readLog(PartitionRequest.ReadLog request) {
    Promise<PartitionResponse> page = leadership.awaitProposals().then(_ -> readPage(request));
    return page.then(leadership::confirmResponse);
  }

  /** Closes the current timestamp, as {@link #readLog} does. */
  public Promise<PartitionResponse> readChanges(PartitionRequest.ReadChanges request) {
    long closedTimestamp = leadership.nextTimestamp();
    return leadership
        .awaitProposals()
        .then(_ -> collectChanges(request, closedTimestamp))
        .then(leadership::confirmResponse);
  }

  /**
   * Yields nothing unless the log keeps the later entries for {@code holderId}. A deposed leader
   * may lack entries that were archived and trimmed, so it yields nothing either.
   */
  public Promise<Optional<PartitionBase>> captureBase(long holderId) {
    if (log.findHold(holderId) == null) {
      return Promise.of(Optional.empty());
    }
    var base =
        new PartitionBase(
            log.getLastTimestamp(),
            leadership.state.serializeForBackup(leadership.context.runtime().getClusterVersion()),
            leadership.storage.createSnapshot(partitionId));
    return leadership
        .confirmLeadership()
        .map(
            confirmed -> {
              if (confirmed) {
                return Optional.of(base);
              }
              base.storage().close();
              return Optional.empty();
            });
  }

  private Promise<PartitionResponse> readPage(PartitionRequest.ReadLog request) {
    ChangeLog.Hold hold = log.findHold(request.holderId());
    if (hold == null || request.afterTimestamp() < hold.timestamp()) {
      return Promise.of(new PartitionResponse.LogUnavailable());
    }
    if (log.getLastTimestamp() <= request.afterTimestamp()) {
      return Promise.of(new PartitionResponse.LogPage(log.getEndOffset(), List.of(), false));
    }
    if (request.maxHeldBytes() > 0 && log.getEndOffset() - hold.offset() > request.maxHeldBytes()) {
      return Promise.of(new PartitionResponse.LogPage(hold.offset(), List.of(), true));
    }
    return leadership.readSnapshot(
        storage -> {
          var collector = new EntryCollector(request.endTimestamp(), request.maxBytes());
          LogBlocks.visitEntries(
              storage, partitionId, request.afterTimestamp(), collector::addEntry);
          return collector.finishPage();
        });
  }

  private Promise<PartitionResponse> collectChanges(
      PartitionRequest.ReadChanges request, long closedTimestamp) {
    ChangeLog.Hold hold = log.findHold(request.holderId());
    long afterTimestamp = request.afterTimestamp();
    if (hold == null || !hold.needsRows() || afterTimestamp < hold.timestamp()) {
      return Promise.of(new PartitionResponse.LogUnavailable());
    }
    var collector =
        new ChangeCollector(
            leadership.context.runtime().getClusterVersion(),
            afterTimestamp,
            Math.min(closedTimestamp, leadership.state.getOldestVoteTimestamp() - 1),
            request.maxBytes(),
            request.maxEntryBytes());
    if (log.getLastTimestamp() <= afterTimestamp) {
      return Promise.of(collector.finishPage());
    }
    return leadership.readSnapshot(
        storage -> {
          long start = findDecodingStart(storage, afterTimestamp);
          if (start < hold.timestamp()) {
            return new PartitionResponse.LogUnavailable();
          }
          LogBlocks.visitEntries(storage, partitionId, start, collector::addEntry);
          return collector.finishPage();
        });
  }

  /** Returns a timestamp before the vote of each outcome that is logged after {@code timestamp}. */
  private long findDecodingStart(StorageReader storage, long timestamp) {
    LogBlocks.Entry first = LogBlocks.findFirstEntry(storage, partitionId, timestamp);
    return first == null ? timestamp : Math.min(timestamp, first.oldestVoteTimestamp() - 1);
  }
}
