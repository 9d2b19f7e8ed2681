package io.kindb.kvclient.read;

import static io.kindb.runtime.MemoryReservation.UNRESERVED_BYTES;

import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Keys;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.LoopScanner;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.RoundMonitor;
import io.kindb.kvclient.SharedBarriers;
import io.kindb.partition.protocol.BarrierArbiter;
import io.kindb.partition.protocol.BarrierScope;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.PartitionResponse.ReadResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.TableScope;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Network;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the timestamp of a snapshot in two rounds to its partitions. The first opens a barrier to
 * commits and reads the clocks. The second raises the clocks to the timestamp, which is at least
 * the highest of them, and closes the barrier.
 *
 * <p>Readers cannot stall writers. While rounds are slow, a global barrier has an arbiter, so that
 * commits do not wait for its rounds. And a reader waits before it opens a barrier, if earlier ones
 * have exceeded their share of a partition's time. A new catalog version does not repeat that wait.
 *
 * <p>A partition that accepts the catalog version in the second round has accepted no later one, so
 * every write of a later version follows the timestamp too.
 */
public final class BarrierTimestamp {
  private static final Logger LOGGER = LoggerFactory.getLogger(BarrierTimestamp.class);
  private static final long MIN_LOGGED_DURATION_MILLIS = 500;
  private static final int MAX_LOGGED_ID_COUNT = 8;

  /** The time for which an unreachable node or a crashed reader keeps a blocking barrier open. */
  private static final long INITIAL_TIMEOUT_MILLIS = 100;

  private static final long MAX_TIMEOUT_MILLIS = 3_200;
  private static final int MAX_ATTEMPT_COUNT = 16;

  private static final long INITIAL_ARBITER_TIMEOUT_MILLIS = 800;

  /** A barrier with an arbiter delays commits so little that it can outlast slow rounds. */
  private static final int ARBITER_TIMEOUTS_PER_BARRIER = 6;

  /** Estimates the debt of a slow barrier, if no partition reports one. */
  private static final int DEBT_PER_DURATION = 4;

  private static final long MAX_ESTIMATED_DEBT_MILLIS = 2_000;

  /** The result of a round in which a partition reports an expired barrier. */
  private static final long EXPIRED = Long.MAX_VALUE;

  private final Gateway gateway;
  private final ReadSender sender;
  private final boolean recordsTombstones;

  /** Whether the partitions have reported their debt for the current global barrier. */
  private boolean isDebtReported;

  private @Nullable TableScope tables;

  /** The partitions that have been asked by themselves to open the current barrier. */
  private final Set<Integer> singleIds = new TreeSet<>();

  private final List<Integer> expiredPartitionIds = new ArrayList<>(0);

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
          .chooseTimestamp(request.tables());
    };
  }

  Promise<Long> chooseTimestamp(@Nullable TableScope readTables) {
    tables = readTables;
    return chooseWithBarrier(0);
  }

  /** Raises this node's clock above those of all leaders, and opens no barrier. */
  Promise<Unit> observeClocks() {
    return runRound(ReadTime.LATEST).map(_ -> Unit.VALUE);
  }

  private static long computeTimeoutMillis(int attemptIndex, long roundMillis) {
    return Math.min((INITIAL_TIMEOUT_MILLIS << attemptIndex) + 3 * roundMillis, MAX_TIMEOUT_MILLIS);
  }

  private Promise<Long> chooseWithBarrier(int attemptIndex) {
    if (attemptIndex == MAX_ATTEMPT_COUNT) {
      return Promise.failed(new RetryException(RetryException.Reason.READ_RESTART));
    }
    return sender
        .interruptOnCancel(gateway.roundMonitor().awaitRecordedDebt())
        .then(
            _ -> {
              if (attemptIndex == 0 && !gateway.roundMonitor().isSlow()) {
                long roundMillis = gateway.roundMonitor().getLastRoundMillis();
                return runBarrierRounds(computeTimeoutMillis(attemptIndex, roundMillis), null);
              }
              long timeoutMillis =
                  Math.min(INITIAL_ARBITER_TIMEOUT_MILLIS << attemptIndex, MAX_TIMEOUT_MILLIS);
              return new BarrierArbiters(gateway)
                  .selectArbiter(timeoutMillis)
                  .then(
                      arbiter ->
                          runBarrierRounds(ARBITER_TIMEOUTS_PER_BARRIER * timeoutMillis, arbiter));
            })
        .then(
            timestamp ->
                timestamp == EXPIRED ? chooseWithBarrier(attemptIndex + 1) : Promise.of(timestamp));
  }

  /** Yields the timestamp, or {@link #EXPIRED}. */
  private Promise<Long> runBarrierRounds(long timeoutMillis, @Nullable BarrierArbiter arbiter) {
    TransactionId id = gateway.committer().createTransactionId();
    long startMillis = gateway.loop().getMonotonicMillis();
    isDebtReported = false;
    expiredPartitionIds.clear();
    singleIds.clear();
    return runRound(
            new ReadTime.OpenBarrier(
                id, timeoutMillis, recordsTombstones, arbiter, BarrierScope.GLOBAL, tables))
        .then(
            clock ->
                arbiter == null
                    ? Promise.of(OptionalLong.of(clock))
                    : new BarrierArbiters(gateway).fetchTimestamp(arbiter))
        .then(
            timestamp -> {
              return timestamp.isEmpty()
                  ? Promise.of(EXPIRED)
                  : runRound(new ReadTime.CloseBarrier(id, timestamp.getAsLong()));
            })
        .handle(
            timestamp -> {
              if (timestamp == EXPIRED) {
                abandonBarrier(id);
              }
              recordBarrier(gateway.loop().getMonotonicMillis() - startMillis, arbiter, timestamp);
              return Promise.of(timestamp);
            },
            failure -> {
              abandonBarrier(id);
              return Promise.failed(failure);
            });
  }

  private void recordBarrier(
      long durationMillis, @Nullable BarrierArbiter arbiter, long timestamp) {
    if (!isDebtReported && durationMillis > 2 * RoundMonitor.MAX_FAST_ROUND_MILLIS) {
      long debtMillis = DEBT_PER_DURATION * durationMillis;
      gateway.roundMonitor().recordDebt(Math.min(debtMillis, MAX_ESTIMATED_DEBT_MILLIS));
    }
    if (durationMillis >= MIN_LOGGED_DURATION_MILLIS || (arbiter != null && timestamp == EXPIRED)) {
      LOGGER.info(
          "the barrier of a global snapshot took durationMillis={}: arbiter={}, hasExpired={} expiredPartitionIds={}",
          durationMillis,
          arbiter,
          timestamp == EXPIRED,
          expiredPartitionIds.stream().limit(MAX_LOGGED_ID_COUNT).toList());
    }
  }

  /**
   * Closes the barrier in the background, also after a cancellation or a restart. If many
   * partitions have opened it alone, those wait for its timeout.
   */
  private void abandonBarrier(TransactionId id) {
    var close = new ReadTime.CloseBarrier(id, gateway.clock().nextTimestamp());
    scanLoops(close).reportDefect(gateway.loop(), "closing an abandoned barrier");
    if (singleIds.size() <= Parallel.WINDOW) {
      singleIds.forEach(
          partitionId -> gateway.router().sendRead(partitionId, createRequest(close)));
    }
  }

  private Promise<LoopScanner.Result> scanLoops(ReadTime time) {
    byte[] key = Keys.createRelationPrefix(KeyCodec.ANY_PARTITION, 0);
    PartitionRequest.Scan scan =
        new KeyRange(key, key, false, 0).createScan(sender.getTag(), time, 1, UNRESERVED_BYTES);
    return gateway.router().getLoopScanner().scanLoops(scan, null, sender.getPartitionCount());
  }

  /**
   * Has every partition confirm the catalog version at {@code time}. Yields the highest timestamp.
   * Those that are known to be slow open a barrier first, so that no commit of the others waits for
   * them.
   */
  private Promise<Long> runRound(ReadTime time) {
    sender.throwIfCancelled();
    List<Integer> slowIds =
        time instanceof ReadTime.CloseBarrier
            ? List.of()
            : gateway
                .router()
                .getLoopScanner()
                .getLastOmittedIds()
                .intStream()
                .filter(id -> gateway.router().findRequestBatchNodeId(id) == Network.NO_NODE)
                .boxed()
                .toList();
    singleIds.addAll(slowIds);
    Promise<Long> round =
        askEachPartition(slowIds, time, 0).then(timestamp -> askEachLoop(time, timestamp));
    return gateway.roundMonitor().monitorRound(round);
  }

  /** A loop neither closes a barrier that a partition has opened alone, nor knows of its expiry. */
  private Promise<Long> askEachLoop(ReadTime time, long minTimestamp) {
    return scanLoops(time)
        .then(
            result -> {
              if (result.pages() == null) {
                return Promise.of(EXPIRED);
              }
              long timestamp = minTimestamp;
              for (PartitionResponse.Page page : result.pages()) {
                sender.recordConfirmation();
                isDebtReported |= time instanceof ReadTime.CloseBarrier;
                timestamp = Math.max(timestamp, page.timestamp());
              }
              gateway.roundMonitor().recordDebt(result.barrierDebtMillis());
              // Their fences have probably refused, and a slow partition would say so late.
              if (!result.omittedIds().isEmpty()
                  && gateway.cluster().getSchemas().getLatestVersion()
                      > sender.getTag().version()) {
                throw new RetryException(RetryException.Reason.STALE_CATALOG);
              }
              var omittedIds = new TreeSet<>(result.omittedIds());
              if (time instanceof ReadTime.CloseBarrier) {
                omittedIds.addAll(singleIds);
              } else {
                omittedIds.removeAll(singleIds);
                singleIds.addAll(omittedIds);
              }
              return askEachPartition(List.copyOf(omittedIds), time, timestamp);
            });
  }

  /**
   * Yields the highest of {@code minTimestamp} and the timestamps of {@code partitionIds}. The
   * first {@link #EXPIRED} ends the round.
   */
  private Promise<Long> askEachPartition(
      List<Integer> partitionIds, ReadTime time, long minTimestamp) {
    PartitionRequest.Read<?> request = createRequest(time);
    var result = new Promise<Long>();
    Parallel.map(
            partitionIds,
            id ->
                result.isDone()
                    ? result
                    : sender
                        .send(id, request)
                        .map(
                            response -> {
                              long timestamp = readTimestamp(id, response);
                              if (timestamp == EXPIRED) {
                                result.complete(EXPIRED);
                              }
                              return timestamp;
                            }))
        .map(timestamps -> timestamps.stream().reduce(minTimestamp, Math::max))
        .forwardTo(result);
    return result;
  }

  private PartitionRequest.Read<?> createRequest(ReadTime time) {
    return new PartitionRequest.GetRows(sender.getTag(), time, List.of());
  }

  private long readTimestamp(int partitionId, ReadResponse response) {
    if (!(response instanceof PartitionResponse.SnapshotUnavailable)
        && sender.checkFence(response) instanceof PartitionResponse.Rows rows) {
      return rows.timestamp();
    }
    expiredPartitionIds.add(partitionId);
    return EXPIRED;
  }
}
