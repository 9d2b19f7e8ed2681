package io.kindb.partition;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Network;
import io.kindb.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the change logs of a node within their share of the disk, on one event loop, by releasing
 * the oldest holds. So a reader that has stopped never blocks writes. It gets an error instead
 * (L4).
 */
final class ChangeLogLimiter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChangeLogLimiter.class);
  private static final long CHECK_INTERVAL_MILLIS = 2_000;

  /** The logs of a node may use this fraction of its free space. */
  private static final int FREE_SPACE_DIVISOR = 8;

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final Map<Integer, PartitionReplica> replicasById;
  private final ChangeLogSizes sizes;
  private long nextCheckMillis;
  private long limitBytes = Long.MAX_VALUE;

  ChangeLogLimiter(
      NodeRuntime runtime,
      EventLoop loop,
      Map<Integer, PartitionReplica> replicasById,
      ChangeLogSizes sizes) {
    this.sizes = sizes;
    this.runtime = runtime;
    this.loop = loop;
    this.replicasById = replicasById;
  }

  void handleTick() {
    if (loop.getMonotonicMillis() >= nextCheckMillis) {
      nextCheckMillis = loop.getMonotonicMillis() + CHECK_INTERVAL_MILLIS;
      if (sizes.updateSize(loop.getIndex(), sumRetainedBytes()) > 0) {
        loop.executeBlocking(runtime.getDisk()::getFreeBytes).onValue(this::releaseExcess);
      }
    }
  }

  /** Keeps the entries that no reader needs, but that are not trimmed yet, far below the limit. */
  long computeMaxUntrimmedBytes() {
    return limitBytes / 4 / runtime.getEventLoops().size() / Math.max(1, replicasById.size());
  }

  private long sumRetainedBytes() {
    return replicasById.values().stream()
        .mapToLong(replica -> replica.getChangeLog().getRetainedBytes())
        .sum();
  }

  /** Each loop releases its part of the node's excess. */
  private void releaseExcess(long freeBytes) {
    limitBytes = Math.max(0, freeBytes) / FREE_SPACE_DIVISOR;
    long loopBytes = sumRetainedBytes();
    long nodeBytes = sizes.updateSize(loop.getIndex(), loopBytes);
    if (nodeBytes <= limitBytes) {
      return;
    }
    long excessBytes = (long) Math.ceil(loopBytes * (1 - (double) limitBytes / nodeBytes));
    var replicas = new ArrayList<>(replicasById.entrySet());
    replicas.sort(
        Comparator.comparingLong(entry -> -entry.getValue().getChangeLog().getRetainedBytes()));
    for (int index = 0; excessBytes > 0; index++) {
      PartitionReplica replica = replicas.get(index).getValue();
      excessBytes -= replica.getChangeLog().getRetainedBytes();
      releaseOldestHold(replicas.get(index).getKey(), replica);
    }
  }

  /** The next check repeats a request that fails. */
  private void releaseOldestHold(int partitionId, PartitionReplica replica) {
    if (replica.getLeaderNodeId() == Network.NO_NODE) {
      return;
    }
    long holderId = replica.getChangeLog().getOldestHold().holderId();
    LOGGER.warn(
        "the change logs exceed their share of the disk; holderId={} loses that of partitionId={}",
        holderId,
        partitionId);
    var request =
        new PartitionRequest.Envelope(partitionId, new PartitionRequest.ReleaseLogHold(holderId));
    loop.getMessenger()
        .call(
            PartitionRequest.SERVICE,
            replica.getLeaderNodeId(),
            partitionId,
            request,
            CHECK_INTERVAL_MILLIS);
  }
}
