package io.kindb.runtime;

import java.util.List;

/** The environment of one node process. All methods are thread-safe. */
public interface NodeRuntime {
  List<EventLoop> getEventLoops();

  /** Returns the loop that owns {@code shard}, which is a group id or any non-negative number. */
  default EventLoop getEventLoop(int shard) {
    List<EventLoop> loops = getEventLoops();
    return loops.get(shard % loops.size());
  }

  /** Returns microseconds since the Unix epoch. The value may jump in either direction. */
  long getWallClockMicros();

  HybridClock getClock();

  ClusterVersion getClusterVersion();

  Network getNetwork();

  FollowedTerms getFollowedTerms();

  Disk getDisk();

  MemoryBudget getMemoryBudget();

  /** A simulation sets this to test the restart rule on rollbacks that a peer could disprove. */
  default boolean arePeerMarksIgnored() {
    return false;
  }
}
