package io.kindb.kvclient;

import io.kindb.catalog.Schema;
import io.kindb.partition.leader.admission.DescendantCounter;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.HybridClock;
import io.kindb.runtime.Network;
import io.kindb.runtime.NodeRuntime;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * The transaction services of one event loop.
 *
 * @param pinCount the open snapshots that its sessions pinned before the node was drained
 */
public record Gateway(
    EventLoop loop,
    int loopCount,
    HybridClock clock,
    LongSupplier wallClockMicros,
    ClusterVersion clusterVersion,
    Network network,
    ClusterView cluster,
    PartitionRouter router,
    Committer committer,
    DescendantCounter descendantCounter,
    LockRegistry lockRegistry,
    RoundMonitor roundMonitor,
    SharedBarriers sharedBarriers,
    SharedRangeBarriers rangeBarriers,
    ContendedRanges contendedRanges,
    ClosedTimestamps closedTimestamps,
    AtomicInteger pinCount,
    Map<RetryException.Reason, Long> retryCounts) {
  public static Gateway create(EventLoop loop, NodeRuntime runtime, ClusterView cluster) {
    var router = new PartitionRouter(loop, runtime, cluster);
    var roundMonitor = new RoundMonitor(loop, runtime.getClock());
    return new Gateway(
        loop,
        runtime.getEventLoops().size(),
        runtime.getClock(),
        runtime::getWallClockMicros,
        runtime.getClusterVersion(),
        runtime.getNetwork(),
        cluster,
        router,
        new Committer(loop, runtime, router, cluster),
        new DescendantCounter(loop),
        new LockRegistry(loop, router, runtime.getFollowedTerms()),
        roundMonitor,
        new SharedBarriers(loop, router, cluster, roundMonitor),
        new SharedRangeBarriers(loop, router),
        new ContendedRanges(loop),
        new ClosedTimestamps(),
        new AtomicInteger(),
        new EnumMap<>(RetryException.Reason.class));
  }

  /** Returns the node's newest catalog version. A node that has none serves nothing (I12). */
  public Schema getLatestSchema() {
    Schema schema = cluster.getSchemas().findLatestSchema();
    if (schema == null) {
      throw new RetryException(RetryException.Reason.STALE_CATALOG).toSqlException();
    }
    return schema;
  }
}
