package io.kindb.runtime.core;

import io.kindb.runtime.Echoes.Echo;
import io.kindb.runtime.FollowedTerms;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The newest {@link Echo} of each node that this one has asked, on any connection. Thread-safe. */
public final class PeerEchoes {
  private final Map<Integer, Peer> peersByNodeId = new ConcurrentHashMap<>();

  @Nullable Peer findPeer(int nodeId) {
    return peersByNodeId.get(nodeId);
  }

  Peer getPeer(int nodeId) {
    Peer peer = findPeer(nodeId);
    return peer != null ? peer : peersByNodeId.computeIfAbsent(nodeId, _ -> new Peer());
  }

  /** A loop has at most one for each peer, with the lowest timestamp that it awaits. */
  private record Watch(LoopEchoes watcher, long timestamp) {}

  static final class Peer {
    private final List<Watch> watches = new ArrayList<>(0);
    private volatile Echo echo = Echo.NONE;
    private volatile long requestedTimestamp;
    private volatile boolean isOverdue;
    private volatile boolean lacksChanges;

    Echo getEcho() {
      return echo;
    }

    /** Returns the highest clock of a frame with a request. */
    long getRequestedTimestamp() {
      return requestedTimestamp;
    }

    boolean isOverdue() {
      return isOverdue;
    }

    void markOverdue() {
      isOverdue = true;
    }

    boolean needsRequest() {
      return isOverdue || lacksChanges;
    }

    /** Returns the request for a frame with the clock {@code timestamp}. */
    synchronized EchoChannel.Request createRequest(long timestamp) {
      requestedTimestamp = Math.max(requestedTimestamp, timestamp);
      return new EchoChannel.Request(echo.bootId(), echo.version());
    }

    /** Returns false, and adds nothing, if the newest echo is above {@code timestamp}. */
    synchronized boolean tryAddWatcher(LoopEchoes watcher, long timestamp) {
      if (echo.timestamp() > timestamp) {
        return false;
      }
      watches.removeIf(watch -> watch.watcher.equals(watcher) && watch.timestamp > timestamp);
      if (watches.stream().noneMatch(watch -> watch.watcher.equals(watcher))) {
        watches.add(new Watch(watcher, timestamp));
      }
      return true;
    }

    /**
     * Returns the watchers to notify, and removes them. Responses arrive in any order. Of two from
     * one process, the terms with the higher version were read last, so they hold for both clocks.
     */
    synchronized List<LoopEchoes> applyResponse(EchoChannel.Response response) {
      boolean isSameBoot = response.bootId() == echo.bootId();
      if (!isSameBoot && response.timestamp() <= echo.timestamp()) {
        return List.of();
      }
      Echo base = isSameBoot ? echo : Echo.NONE;
      lacksChanges = response.baseVersion() > base.version();
      if (lacksChanges) {
        return List.of();
      }
      FollowedTerms.Changes changes = response.changes();
      long timestamp = Math.max(base.timestamp(), response.timestamp());
      echo =
          changes == null || changes.version() <= base.version()
              ? new Echo(response.bootId(), timestamp, base.version(), base.termsByGroupId())
              : new Echo(
                  response.bootId(),
                  timestamp,
                  changes.version(),
                  applyChanges(base.termsByGroupId(), changes));
      isOverdue = false;
      return watches.isEmpty() ? List.of() : removeWatchers(timestamp);
    }

    private List<LoopEchoes> removeWatchers(long echoedTimestamp) {
      var watchers = new ArrayList<LoopEchoes>(watches.size());
      watches.removeIf(watch -> watch.timestamp < echoedTimestamp && watchers.add(watch.watcher));
      return watchers;
    }

    private static Int2LongMap applyChanges(Int2LongMap terms, FollowedTerms.Changes changes) {
      var newTerms = new Int2LongOpenHashMap(terms);
      for (int index = 0; index < changes.groupIds().length; index++) {
        newTerms.put(changes.groupIds()[index], changes.terms()[index]);
      }
      return newTerms;
    }
  }
}
