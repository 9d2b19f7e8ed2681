package io.kindb.kvclient;

import io.kindb.partition.protocol.LeaderQuery;
import io.kindb.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.function.IntFunction;

/**
 * Asks a node that has redirected a request for the leaders of all its partitions. Leaderships move
 * in bulk, and each outdated route would otherwise cost a request of this loop a redirect. See
 * journal/design/outdated-routes.md.
 */
final class RouteRefresher {
  private static final long MIN_QUERY_INTERVAL_MILLIS = 100;

  /** A later answer may be older than what the routes have learned since. */
  private static final long QUERY_TIMEOUT_MILLIS = 500;

  private final EventLoop loop;
  private final IntFunction<PartitionRoute> routes;
  private final Int2LongOpenHashMap nextQueryMillisByNodeId = new Int2LongOpenHashMap();

  RouteRefresher(EventLoop loop, IntFunction<PartitionRoute> routes) {
    this.loop = loop;
    this.routes = routes;
    nextQueryMillisByNodeId.defaultReturnValue(Long.MIN_VALUE);
  }

  /** Queries the {@code loopCount} event loops of {@code nodeId}. A failure is ignored. */
  void refreshRoutes(int nodeId, int loopCount) {
    long nowMillis = loop.getMonotonicMillis();
    if (nowMillis < nextQueryMillisByNodeId.get(nodeId)) {
      return;
    }
    nextQueryMillisByNodeId.put(nodeId, nowMillis + MIN_QUERY_INTERVAL_MILLIS);
    for (int shard = 0; shard < loopCount; shard++) {
      loop.getMessenger()
          .call(LeaderQuery.SERVICE, nodeId, shard, new LeaderQuery(), QUERY_TIMEOUT_MILLIS)
          .onComplete(
              (answer, _) -> {
                if (answer != null) {
                  applyAnswer(nodeId, answer);
                }
              });
    }
  }

  private void applyAnswer(int nodeId, LeaderQuery.Answer answer) {
    for (int index = 0; index < answer.partitionIds().length; index++) {
      routes
          .apply(answer.partitionIds()[index])
          .applyLeaderHint(nodeId, answer.leaderNodeIds()[index]);
    }
  }
}
