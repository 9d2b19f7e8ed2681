package io.kindb.kvclient.read;

import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Keys;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.Parallel;
import io.kindb.kvclient.RetryException;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Chooses the timestamp of a certain snapshot in two rounds to all partitions. The first opens a
 * barrier to commits and reads the clocks. The second raises the clocks to the highest of them, and
 * closes the barrier.
 *
 * <p>A partition that accepts the catalog version in the second round has accepted no later one, so
 * every write of a later version follows the timestamp too.
 */
final class CertainTimestamp {
  static final int MIN_BARRIER_CLUSTER_VERSION = 4;

  /** The time for which an unreachable node or a crashed reader keeps a barrier open. */
  private static final long INITIAL_TIMEOUT_MILLIS = 100;

  private static final long MAX_TIMEOUT_MILLIS = 3_200;
  private static final int MAX_ATTEMPT_COUNT = 16;

  /** The result of a round in which a partition reports an expired barrier. */
  private static final long EXPIRED = Long.MAX_VALUE;

  private final Gateway gateway;
  private final ReadSender sender;
  private final boolean recordsTombstones;

  CertainTimestamp(Gateway gateway, ReadSender sender, boolean recordsTombstones) {
    this.recordsTombstones = recordsTombstones;
    this.gateway = gateway;
    this.sender = sender;
  }

  Promise<Long> chooseTimestamp() {
    if (gateway.clusterVersion().getActive() >= MIN_BARRIER_CLUSTER_VERSION) {
      return chooseWithBarrier(0);
    }
    return runRound(ReadTime.LATEST)
        .then(timestamp -> runRound(new ReadTime.Snapshot(timestamp, ReadTime.Snapshot.CERTAIN)));
  }

  private Promise<Long> chooseWithBarrier(int attemptIndex) {
    if (attemptIndex == MAX_ATTEMPT_COUNT) {
      return Promise.failed(new RetryException(RetryException.Reason.READ_RESTART));
    }
    TransactionId id = gateway.committer().createTransactionId();
    long timeoutMillis = Math.min(INITIAL_TIMEOUT_MILLIS << attemptIndex, MAX_TIMEOUT_MILLIS);
    return runRound(new ReadTime.OpenBarrier(id, timeoutMillis, recordsTombstones))
        .then(timestamp -> runRound(new ReadTime.CloseBarrier(id, timestamp)))
        .then(
            timestamp ->
                timestamp == EXPIRED ? chooseWithBarrier(attemptIndex + 1) : Promise.of(timestamp));
  }

  /**
   * Has every partition confirm the catalog version at {@code time}. Yields the highest timestamp.
   */
  private Promise<Long> runRound(ReadTime time) {
    byte[] key = Keys.createRelationPrefix(KeyCodec.ANY_PARTITION, 0);
    return sender
        .sendMergedScan(new KeyRange(key, key, false, 0), time, 1, 1)
        .then(
            page -> page.isPresent() ? Promise.of(page.get().timestamp()) : askEachPartition(time));
  }

  private Promise<Long> askEachPartition(ReadTime time) {
    var request = new PartitionRequest.GetRows(sender.getTag(), time, List.of());
    return Parallel.map(
            IntStream.rangeClosed(1, sender.getPartitionCount()).boxed().toList(),
            id -> sender.send(id, request).map(this::getTimestamp))
        .map(Collections::max);
  }

  private long getTimestamp(PartitionResponse response) {
    return response instanceof PartitionResponse.SnapshotUnavailable
        ? EXPIRED
        : ((PartitionResponse.Rows) sender.checkFence(response)).timestamp();
  }
}
