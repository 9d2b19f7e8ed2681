package io.kindb.txn;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.HybridClock;
import io.kindb.runtime.NodeRuntime;

/** The transaction services of one event loop. */
public record Gateway(
    EventLoop loop,
    HybridClock clock,
    ClusterView cluster,
    PartitionRouter router,
    Committer committer) {
  public static Gateway create(EventLoop loop, NodeRuntime runtime, ClusterView cluster) {
    var router = new PartitionRouter(loop, cluster);
    return new Gateway(
        loop, runtime.getClock(), cluster, router, new Committer(loop, runtime, router));
  }
}
