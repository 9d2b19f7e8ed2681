package io.kindb.kvclient.read;

import static io.kindb.runtime.MemoryReservation.UNRESERVED_BYTES;
import static java.util.Objects.requireNonNull;

import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Keys;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.SharedRangeBarriers;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.RangeBarrierRequest;
import io.kindb.partition.protocol.RangeBarrierRequest.Answer;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.StoredRow;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs one barrier on key ranges. docs/internals/snapshots.md has the argument.
 *
 * <ol>
 *   <li>It opens at the requested ranges, and then at the rows of the entries that it finds. The
 *       snapshot's <i>instant</i> follows that.
 *   <li>It reads the clocks of all participants of the undecided commits that write those keys.
 *   <li>It closes with a timestamp above all these clocks, and reads the rows.
 * </ol>
 */
public final class RangeBarrier {
  /** The time for which a slow partition or a dead reader delays the commits of the ranges. */
  private static final long INITIAL_TIMEOUT_MILLIS = 500;

  /** Each doubles the timeout. The last one stays below that of a waiting commit. */
  private static final int MAX_ATTEMPT_COUNT = 4;

  /** Further rows of entries stay outside the barrier. */
  private static final int MAX_ROW_COUNT = 4_096;

  /** Closes a barrier whose timestamp is not used. */
  private static final long NO_TOKEN = 0;

  private final Gateway gateway;
  private final RangeBarrierRequest request;
  private final long timeoutMillis;
  private final ReadSender sender;
  private final TransactionId id;

  /** Has each partition to which an opening has been sent. */
  private final Map<Integer, Promise<Long>> tokensByPartitionId = new TreeMap<>();

  private final Set<Integer> participantIds = new TreeSet<>();
  private final Map<byte[], @Nullable StoredRow> rowsByKey = new TreeMap<>(Bytes.ORDER);
  private final List<PartitionResponse.Page> pages;
  private boolean isExpired;

  private RangeBarrier(Gateway gateway, RangeBarrierRequest request, long timeoutMillis) {
    this.gateway = gateway;
    this.request = request;
    this.timeoutMillis = timeoutMillis;
    sender = new ReadSender(gateway, request.tag(), request.partitionCount(), () -> {});
    id = gateway.committer().createTransactionId();
    pages = Arrays.asList(new PartitionResponse.Page[request.scans().size()]);
  }

  /** The runner yields {@link Answer#FAILED} if the barrier has expired in each of its attempts. */
  public static SharedRangeBarriers.Runner createRunner(Gateway gateway) {
    return (request, instantListener) -> runAttempt(gateway, request, 0, instantListener);
  }

  private static Promise<Answer> runAttempt(
      Gateway gateway, RangeBarrierRequest request, int attemptIndex, Runnable instantListener) {
    var barrier = new RangeBarrier(gateway, request, INITIAL_TIMEOUT_MILLIS << attemptIndex);
    return Promise.start(barrier::open)
        .then(
            _ -> {
              instantListener.run();
              return barrier.close();
            })
        .then(
            answer ->
                answer.timestamp() != 0 || attemptIndex + 1 == MAX_ATTEMPT_COUNT
                    ? Promise.of(answer)
                    : runAttempt(gateway, request, attemptIndex + 1, instantListener));
  }

  /** Completes before the snapshot's instant. */
  private Promise<Unit> open() {
    return abandonOnFailure(
        openRanges(request.rowKeys(), request.scans())
            .then(_ -> openRanges(listRowsOfEntries(), List.of())));
  }

  /** Yields {@link Answer#FAILED} if the barrier has expired in some partition. */
  private Promise<Answer> close() {
    return abandonOnFailure(Promise.start(this::observeParticipantClocks))
        .then(_ -> closeAndRead(gateway.clock().nextTimestamp()));
  }

  private Promise<Unit> openRanges(List<byte[]> rowKeys, List<PartitionRequest.Scan> scans) {
    var requestsByPartitionId = new TreeMap<Integer, PartitionRequest.OpenRanges>();
    Function<byte[], PartitionRequest.OpenRanges> requestFinder =
        key ->
            requestsByPartitionId.computeIfAbsent(
                Keys.getPartitionId(key),
                _ ->
                    new PartitionRequest.OpenRanges(
                        id, timeoutMillis, new ArrayList<>(1), new ArrayList<>(0)));
    for (byte[] key : rowKeys) {
      rowsByKey.put(key, null);
      requestFinder.apply(key).rowKeys().add(key);
    }
    scans.forEach(scan -> requestFinder.apply(scan.startKey()).scans().add(scan));
    var openings = new ArrayList<Promise<Boolean>>();
    requestsByPartitionId.forEach(
        (partitionId, opening) -> {
          Promise<Long> token = sendOpening(partitionId, opening);
          Promise<Long> firstToken = tokensByPartitionId.computeIfAbsent(partitionId, _ -> token);
          // Another leader may have answered the first opening, or that has expired.
          openings.add(token.map(value -> isExpired |= !value.equals(firstToken.getValue())));
        });
    return Promise.all(openings).map(_ -> Unit.VALUE);
  }

  private Promise<Long> sendOpening(int partitionId, PartitionRequest.OpenRanges opening) {
    return gateway
        .router()
        .sendBatchedOrRefuse(partitionId, opening, /* monitorsLeader= */ true)
        .map(
            response ->
                switch (response) {
                  case PartitionResponse.FenceRefusal refusal ->
                      throw RetryException.forRefusal(refusal);
                  case PartitionResponse.RangesOpened opened -> {
                    Arrays.stream(opened.participantIds()).forEach(participantIds::add);
                    for (int index = 0; index < opening.scans().size(); index++) {
                      pages.set(
                          request.scans().indexOf(opening.scans().get(index)),
                          opened.pages().get(index));
                    }
                    yield opened.token();
                  }
                });
  }

  /** The statement may need none of the rows in a partition without a leader. */
  private List<byte[]> listRowsOfEntries() {
    var keys = new ArrayList<byte[]>();
    for (int index = 0; index < pages.size(); index++) {
      if (request.scans().get(index) instanceof PartitionRequest.ScanEntries scan
          && scan.rowTableId() != 0) {
        for (byte[] entryKey : pages.get(index).keys()) {
          byte[] key = Keys.getRowKey(entryKey, scan.rowTableId());
          if (keys.size() < MAX_ROW_COUNT
              && !rowsByKey.containsKey(key)
              && !gateway.router().isLeaderMissing(Keys.getPartitionId(key))) {
            keys.add(key);
          }
        }
      }
    }
    return keys;
  }

  /** Each response raises this node's clock. */
  private Promise<Unit> observeParticipantClocks() {
    if (participantIds.contains(KeyCodec.ANY_PARTITION)) {
      return new BarrierTimestamp(gateway, sender, /* recordsTombstones= */ false).observeClocks();
    }
    var read = new PartitionRequest.GetRows(request.tag(), ReadTime.LATEST, List.of());
    return Parallel.forEach(
        List.copyOf(participantIds),
        partitionId -> sender.send(partitionId, read).map(sender::checkFence));
  }

  private Promise<Answer> closeAndRead(long timestamp) {
    var keysByPartitionId = new TreeMap<Integer, List<byte[]>>();
    tokensByPartitionId.keySet().forEach(key -> keysByPartitionId.put(key, new ArrayList<>(1)));
    for (byte[] key : rowsByKey.keySet()) {
      requireNonNull(keysByPartitionId.get(Keys.getPartitionId(key))).add(key);
    }
    var reads = new ArrayList<Promise<Unit>>();
    keysByPartitionId.forEach(
        (partitionId, keys) -> reads.add(closePartition(partitionId, keys, timestamp)));
    return Promise.all(reads)
        .map(
            _ ->
                isExpired
                    ? Answer.FAILED
                    : new Answer(
                        timestamp,
                        pages,
                        List.copyOf(rowsByKey.keySet()),
                        new ArrayList<>(rowsByKey.values()),
                        /* isContended= */ !participantIds.isEmpty()));
  }

  private Promise<Unit> closePartition(int partitionId, List<byte[]> keys, long timestamp) {
    long token = requireNonNull(tokensByPartitionId.get(partitionId)).getValue();
    int maxBytes = UNRESERVED_BYTES / Math.max(1, rowsByKey.size()) * keys.size();
    var close = new ReadTime.CloseRanges(id, token, timestamp);
    return sender
        .send(partitionId, new PartitionRequest.GetRows(request.tag(), close, keys, maxBytes))
        .map(
            response -> {
              isExpired |= response instanceof PartitionResponse.SnapshotUnavailable;
              if (sender.checkFence(response) instanceof PartitionResponse.Rows rows) {
                List<StoredRow> storedRows = rows.listRows();
                for (int index = 0; index < storedRows.size(); index++) {
                  rowsByKey.put(keys.get(index), storedRows.get(index));
                }
              }
              return Unit.VALUE;
            });
  }

  private Promise<Unit> abandonOnFailure(Promise<Unit> step) {
    return step.recover(
        failure -> {
          var close = new ReadTime.CloseRanges(id, NO_TOKEN, gateway.clock().nextTimestamp());
          var read = new PartitionRequest.GetRows(request.tag(), close, List.of());
          tokensByPartitionId.forEach(
              (partitionId, token) ->
                  token.onValue(_ -> gateway.router().sendRead(partitionId, read)));
          return Promise.failed(failure);
        });
  }
}
