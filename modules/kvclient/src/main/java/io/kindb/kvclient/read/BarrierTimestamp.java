package io.kindb.kvclient.read;

import static io.kindb.runtime.MemoryReservation.UNRESERVED_BYTES;

import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Keys;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.RoundMonitor;
import io.kindb.kvclient.SharedBarriers;
import io.kindb.partition.protocol.MergedScan;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.PartitionResponse.ReadResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.ClusterFeature;
import io.kindb.runtime.HybridClock;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the timestamp of a global snapshot in two rounds to all partitions. The first opens a
 * barrier to commits and reads the clocks. The second raises the clocks to the highest of them, and
 * closes the barrier. While rounds are slow, the reader waits before it opens one, so that readers
 * cannot stall writers. A new catalog version neither ends nor repeats that wait.
 *
 * <p>A partition that accepts the catalog version in the second round has accepted no later one, so
 * every write of a later version follows the timestamp too.
 */
public final class BarrierTimestamp {
  private static final Logger LOGGER = LoggerFactory.getLogger(BarrierTimestamp.class);
  private static final long MIN_LOGGED_DELAY_MILLIS = 250;

  /** The time for which an unreachable node or a crashed reader keeps a barrier open. */
  private static final long INITIAL_TIMEOUT_MILLIS = 100;

  private static final long MAX_TIMEOUT_MILLIS = 3_200;
  private static final int MAX_ATTEMPT_COUNT = 16;

  private static final int MIN_ROUNDS_PER_PERIOD = 6;
  private static final long MAX_PERIOD_MILLIS = 4_096;

  /** A partial barrier delays few partitions, so only a round that shows a fault postpones it. */
  private static final long MAX_FAST_PARTIAL_ROUND_MILLIS = 150;

  /** The result of a round in which a partition reports an expired barrier. */
  private static final long EXPIRED = Long.MAX_VALUE;

  private record PartialRound(List<Integer> slowIds, List<Integer> fastIds, long durationMillis) {
    boolean isSlow() {
      return !slowIds.isEmpty();
    }
  }

  private final Gateway gateway;
  private final ReadSender sender;
  private final boolean recordsTombstones;

  BarrierTimestamp(Gateway gateway, ReadSender sender, boolean recordsTombstones) {
    this.recordsTombstones = recordsTombstones;
    this.gateway = gateway;
    this.sender = sender;
  }

  /** Returns the runner of the barriers that several snapshots share. */
  public static SharedBarriers.Runner createRunner(Gateway gateway) {
    return request -> {
      var sender = new ReadSender(gateway, request.tag(), request.partitionCount(), () -> {});
      return new BarrierTimestamp(gateway, sender, /* recordsTombstones= */ false)
          .chooseTimestamp();
    };
  }

  Promise<Long> chooseTimestamp() {

    long roundMillis = gateway.roundMonitor().takeFencedRoundMillis();
    return roundMillis > RoundMonitor.MAX_FAST_ROUND_MILLIS
        ? runBarrierRounds(0, roundMillis)
        : chooseWithBarrier(0);
  }

  /** As {@link #chooseTimestamp}, for {@code partitionIds} and the rows of {@code entries} only. */
  Promise<Long> choosePartialTimestamp(List<Integer> partitionIds, BarrierEntries entries) {
    return chooseWithPartialBarrier(partitionIds, entries, 0);
  }

  private Promise<Long> chooseWithPartialBarrier(
      List<Integer> partitionIds, BarrierEntries entries, int attemptIndex) {
    if (attemptIndex == MAX_ATTEMPT_COUNT) {
      return Promise.failed(new RetryException(RetryException.Reason.READ_RESTART));
    }
    // One slow round may only have met a pause or a retransmission, so a second one follows.
    return measurePartialRound(partitionIds)
        .then(round -> round.isSlow() ? measurePartialRound(partitionIds) : Promise.of(round))
        .then(
            round ->
                (round.isSlow() ? awaitBarrierPeriod(round.durationMillis) : Promise.done())
                    .then(_ -> runPartialBarrier(round, entries, attemptIndex)))
        .then(
            timestamp ->
                timestamp == EXPIRED
                    ? chooseWithPartialBarrier(partitionIds, entries, attemptIndex + 1)
                    : Promise.of(timestamp));
  }

  /** A round without a barrier finds the slow partitions, and fails if one is unavailable. */
  private Promise<PartialRound> measurePartialRound(List<Integer> partitionIds) {
    long startMillis = gateway.loop().getMonotonicMillis();
    var slowIds = new ArrayList<Integer>();
    var fastIds = new ArrayList<Integer>();
    return Parallel.map(
            partitionIds,
            partitionIds.size(),
            id ->
                sender
                    .send(id, createRequest(ReadTime.LATEST))
                    .map(
                        _ -> {
                          long elapsedMillis = gateway.loop().getMonotonicMillis() - startMillis;
                          (elapsedMillis > MAX_FAST_PARTIAL_ROUND_MILLIS ? slowIds : fastIds)
                              .add(id);
                          return elapsedMillis;
                        }))
        .map(
            durationsMillis ->
                new PartialRound(slowIds, fastIds, Collections.max(durationsMillis)));
  }

  /** Opens the barrier at the slow partitions first, so no commit of the others waits for them. */
  private Promise<Long> runPartialBarrier(
      PartialRound round, BarrierEntries entries, int attemptIndex) {
    TransactionId id = gateway.committer().createTransactionId();
    var open =
        new ReadTime.OpenBarrier(
            id, computeTimeoutMillis(attemptIndex, round.durationMillis), recordsTombstones);
    var partitionIds = new LinkedHashSet<>(round.fastIds);
    partitionIds.addAll(round.slowIds);
    entries.clear();
    return openBarrier(round.slowIds, entries, open, 0)
        .then(clock -> openBarrier(round.fastIds, entries, open, clock))
        .then(
            clock -> {
              var addedIds = new ArrayList<>(entries.getRowPartitionIds());
              addedIds.removeAll(partitionIds);
              partitionIds.addAll(addedIds);
              return askPartitions(addedIds, open).map(addedClock -> Math.max(clock, addedClock));
            })
        .then(
            timestamp ->
                askPartitions(List.copyOf(partitionIds), new ReadTime.CloseBarrier(id, timestamp)))
        .recover(
            failure -> {
              var close =
                  createRequest(new ReadTime.CloseBarrier(id, gateway.clock().nextTimestamp()));
              partitionIds.forEach(partitionId -> gateway.router().sendRead(partitionId, close));
              return Promise.failed(failure);
            });
  }

  /** Yields the highest of {@code earlierClock} and the clocks of {@code partitionIds}. */
  private Promise<Long> openBarrier(
      List<Integer> partitionIds,
      BarrierEntries entries,
      ReadTime.OpenBarrier open,
      long earlierClock) {
    Promise<Long> clock = askPartitions(partitionIds, open);
    return entries
        .scanPartitions(partitionIds, open)
        .then(_ -> clock)
        .map(value -> Math.max(value, earlierClock));
  }

  private static long computeTimeoutMillis(int attemptIndex, long roundMillis) {
    return Math.min((INITIAL_TIMEOUT_MILLIS << attemptIndex) + 3 * roundMillis, MAX_TIMEOUT_MILLIS);
  }

  private Promise<Long> chooseWithBarrier(int attemptIndex) {
    if (attemptIndex == MAX_ATTEMPT_COUNT) {
      return Promise.failed(new RetryException(RetryException.Reason.READ_RESTART));
    }
    if (!gateway.roundMonitor().isSlow()) {
      return runBarrierRounds(attemptIndex, 0);
    }
    return estimateRoundMillis()
        .then(
            roundMillis ->
                awaitBarrierPeriod(roundMillis)
                    .then(_ -> runBarrierRounds(attemptIndex, roundMillis)));
  }

  /** One slow round may only have waited for an election or a pause, so a second one follows. */
  private Promise<Long> estimateRoundMillis() {
    return measureRoundMillis()
        .then(
            firstMillis ->
                firstMillis <= RoundMonitor.MAX_FAST_ROUND_MILLIS
                    ? Promise.of(firstMillis)
                    : measureRoundMillis()
                        .map(secondMillis -> Math.min(firstMillis, secondMillis)));
  }

  /** Runs a round without a barrier. Fails if a partition is unavailable, but ignores its fence. */
  private Promise<Long> measureRoundMillis() {
    long startMillis = gateway.loop().getMonotonicMillis();
    return runRound(ReadTime.LATEST, _ -> 0)
        .map(_ -> gateway.loop().getMonotonicMillis() - startMillis);
  }

  /**
   * Delays a slow barrier until the hybrid clock is a multiple of its period. Periods are powers of
   * two, so the barriers of all gateways coincide, and commits run freely between them.
   */
  private Promise<Unit> awaitBarrierPeriod(long roundMillis) {
    if (roundMillis <= RoundMonitor.MAX_FAST_ROUND_MILLIS) {
      return Promise.done();
    }
    long periodMillis =
        Math.min(2 * Long.highestOneBit(MIN_ROUNDS_PER_PERIOD * roundMillis), MAX_PERIOD_MILLIS);
    long clockMillis =
        TimeUnit.MICROSECONDS.toMillis(gateway.clock().nextTimestamp() >> HybridClock.LOGICAL_BITS);
    return sender.interruptOnCancel(
        gateway.loop().sleep(Math.floorMod(-clockMillis, periodMillis)));
  }

  /** {@code roundMillis} is the expected duration of a round. A barrier lasts for up to two. */
  private Promise<Long> runBarrierRounds(int attemptIndex, long roundMillis) {
    TransactionId id = gateway.committer().createTransactionId();
    long timeoutMillis = computeTimeoutMillis(attemptIndex, roundMillis);
    long startMillis = gateway.loop().getMonotonicMillis();
    return runRound(new ReadTime.OpenBarrier(id, timeoutMillis, recordsTombstones))
        .andFinally(() -> logSlowBarrier(startMillis, timeoutMillis))
        .then(timestamp -> runRound(new ReadTime.CloseBarrier(id, timestamp)))
        .recover(
            failure -> {
              abandonBarrier(id);
              if (failure instanceof RetryException retry
                  && (retry.getReason() == RetryException.Reason.STALE_CATALOG
                      || retry.getReason() == RetryException.Reason.PARTITION_BEHIND)) {
                gateway.roundMonitor().setFencedRoundMillis(roundMillis);
              }
              return Promise.failed(failure);
            })
        .then(
            timestamp ->
                timestamp == EXPIRED ? chooseWithBarrier(attemptIndex + 1) : Promise.of(timestamp));
  }

  private void logSlowBarrier(long startMillis, long timeoutMillis) {
    long delayMillis = Math.min(timeoutMillis, gateway.loop().getMonotonicMillis() - startMillis);
    if (delayMillis >= MIN_LOGGED_DELAY_MILLIS) {
      LOGGER.info("a global snapshot has delayed commits for up to delayMillis={}", delayMillis);
    }
  }

  /** Closes the barrier in the background, also after a cancellation or a restart. */
  private void abandonBarrier(TransactionId id) {
    sendMergedRound(
            listPartitionIds(), new ReadTime.CloseBarrier(id, gateway.clock().nextTimestamp()))
        .reportDefect(gateway.loop(), "closing an abandoned barrier");
  }

  private List<Integer> listPartitionIds() {
    return IntStream.rangeClosed(1, sender.getPartitionCount()).boxed().toList();
  }

  private Promise<List<MergedScan.Answer>> sendMergedRound(
      List<Integer> partitionIds, ReadTime time) {
    byte[] key = Keys.createRelationPrefix(KeyCodec.ANY_PARTITION, 0);
    return gateway
        .router()
        .sendMergedScans(
            new KeyRange(key, key, false, 0).createScan(sender.getTag(), time, 1, UNRESERVED_BYTES),
            1,
            null,
            partitionIds,
            gateway.clusterVersion().isActive(ClusterFeature.PARTIAL_MERGED_SCANS));
  }

  /**
   * Has every partition confirm the catalog version at {@code time}. Yields the highest timestamp.
   */
  private Promise<Long> runRound(ReadTime time) {
    return runRound(time, this::getTimestamp);
  }

  /**
   * {@code timestampReader} gets the response of each partition that is asked by itself. Those that
   * are known to be slow open a barrier first, so that no commit of the others waits for them.
   */
  private Promise<Long> runRound(ReadTime time, ToLongFunction<ReadResponse> timestampReader) {
    sender.throwIfCancelled();
    var slowIds = new ArrayList<Integer>();
    var fastIds = new ArrayList<Integer>();
    for (int id : listPartitionIds()) {
      boolean isSlow =
          !(time instanceof ReadTime.CloseBarrier) && !gateway.router().acceptsMergedScan(id);
      (isSlow ? slowIds : fastIds).add(id);
    }
    Promise<Long> round =
        askEachPartition(slowIds, time, timestampReader, 0)
            .then(timestamp -> askEachLoop(fastIds, time, timestampReader, timestamp));
    return gateway.roundMonitor().monitorRound(round);
  }

  /** As {@link #askEachPartition}, which only the partitions that an answer omits still need. */
  private Promise<Long> askEachLoop(
      List<Integer> partitionIds,
      ReadTime time,
      ToLongFunction<ReadResponse> timestampReader,
      long minTimestamp) {
    return sendMergedRound(partitionIds, time)
        .then(
            answers -> {
              long timestamp = minTimestamp;
              var omittedIds = new ArrayList<Integer>();
              for (MergedScan.Answer answer : answers) {
                omittedIds.addAll(answer.omittedIds());
                if (answer.page() != null) {
                  sender.recordConfirmation();
                  timestamp = Math.max(timestamp, answer.page().timestamp());
                }
              }
              return askEachPartition(omittedIds, time, timestampReader, timestamp);
            });
  }

  /** Yields the highest of {@code minTimestamp} and the timestamps of {@code partitionIds}. */
  private Promise<Long> askEachPartition(
      List<Integer> partitionIds,
      ReadTime time,
      ToLongFunction<ReadResponse> timestampReader,
      long minTimestamp) {
    PartitionRequest.Read<?> request = createRequest(time);
    return Parallel.map(
            partitionIds, id -> sender.send(id, request).map(timestampReader::applyAsLong))
        .map(timestamps -> timestamps.stream().reduce(minTimestamp, Math::max));
  }

  /**
   * Yields the highest timestamp of {@code partitionIds} at {@code time}, or 0 if there are none.
   */
  private Promise<Long> askPartitions(List<Integer> partitionIds, ReadTime time) {
    PartitionRequest.Read<?> request = createRequest(time);
    return Parallel.map(
            partitionIds,
            partitionIds.size(),
            id -> sender.send(id, request).map(this::getTimestamp))
        .map(timestamps -> timestamps.stream().reduce(0L, Math::max));
  }

  private PartitionRequest.Read<?> createRequest(ReadTime time) {
    return new PartitionRequest.GetRows(sender.getTag(), time, List.of());
  }

  private long getTimestamp(ReadResponse response) {
    return !(response instanceof PartitionResponse.SnapshotUnavailable)
            && sender.checkFence(response) instanceof PartitionResponse.Rows rows
        ? rows.timestamp()
        : EXPIRED;
  }
}
