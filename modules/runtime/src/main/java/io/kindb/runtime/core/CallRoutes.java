package io.kindb.runtime.core;

import static io.kindb.runtime.Network.NO_NODE;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Service;
import io.kindb.runtime.codec.RecordCodec;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects the nodes that one loop cannot call directly, and finds a relay that reaches them.
 * One-way messages are never relayed, so the failure detector still sees the direct link. See
 * journal/design/gray-failures.md.
 *
 * <p>A route is <i>checked</i> when calls on it stay unanswered, and while it is relayed. A check
 * pings directly, then through the current relay, then through another node, and takes the first of
 * these that answers. A route that answers costs no message.
 */
final class CallRoutes {
  private static final Logger LOGGER = LoggerFactory.getLogger(CallRoutes.class);
  private static final Service<Boolean, Boolean> PING =
      new Service<>(81, RecordCodec.create(Boolean.class), RecordCodec.create(Boolean.class));

  /** A loop starts at most one check in this time, however many peers are silent. */
  private static final long TICK_MILLIS = 50;

  private static final long SILENCE_MILLIS = 400;
  private static final long PING_TIMEOUT_MILLIS = 400;

  /** Bounds the pings to a peer that holds long polls, or is dead. */
  private static final long CHECK_INTERVAL_MILLIS = 1_500;

  private static final class Route {
    final int nodeId;
    int relayNodeId = NO_NODE;
    boolean isQueued;
    boolean awaitsResponse;
    long silentSinceMillis;
    long nextCheckMillis = Long.MIN_VALUE;

    Route(int nodeId) {
      this.nodeId = nodeId;
    }
  }

  private final LoopMessenger messenger;
  private final EventLoop loop;
  private final CallSender sender;
  private final Int2ObjectOpenHashMap<Route> routesByNodeId = new Int2ObjectOpenHashMap<>();
  private final ArrayDeque<Route> watchedRoutes = new ArrayDeque<>();
  private boolean isTickScheduled;

  CallRoutes(LoopMessenger messenger, CallSender sender) {
    this.messenger = messenger;
    this.sender = sender;
    loop = messenger.getLoop();
    messenger.serve(PING, (_, request) -> Promise.of(request));
  }

  /** Returns the relay that all calls to {@code nodeId} must take, or {@code NO_NODE}. */
  int getRelayNodeId(int nodeId) {
    Route route = routesByNodeId.get(nodeId);
    return route == null ? NO_NODE : route.relayNodeId;
  }

  /** Records a request on the direct link. */
  void recordRequest(int nodeId) {
    Route route = routesByNodeId.computeIfAbsent(nodeId, Route::new);
    if (!route.awaitsResponse) {
      route.awaitsResponse = true;
      route.silentSinceMillis = loop.getMonotonicMillis();
      watchRoute(route);
    }
  }

  void recordResponse(int nodeId) {
    Route route = routesByNodeId.get(nodeId);
    if (route != null) {
      route.awaitsResponse = false;
    }
  }

  private void watchRoute(Route route) {
    if (!route.isQueued) {
      route.isQueued = true;
      watchedRoutes.add(route);
      scheduleTick();
    }
  }

  private void scheduleTick() {
    if (!isTickScheduled && !watchedRoutes.isEmpty()) {
      isTickScheduled = true;
      loop.schedule(TICK_MILLIS, this::tick);
    }
  }

  private void tick() {
    isTickScheduled = false;
    long nowMillis = loop.getMonotonicMillis();
    for (int count = watchedRoutes.size(); count > 0; count--) {
      Route route = watchedRoutes.remove();
      boolean isSilent =
          route.awaitsResponse && nowMillis - route.silentSinceMillis >= SILENCE_MILLIS;
      if ((isSilent || route.relayNodeId != NO_NODE) && nowMillis >= route.nextCheckMillis) {
        checkRoute(route);
        break;
      } else if (route.awaitsResponse
          || route.relayNodeId != NO_NODE
          || nowMillis < route.nextCheckMillis) {
        watchedRoutes.add(route);
      } else {
        routesByNodeId.remove(route.nodeId);
      }
    }
    scheduleTick();
  }

  private void checkRoute(Route route) {
    int relayNodeId = route.relayNodeId;
    sendPing(route, NO_NODE)
        .then(
            isDirectUp -> {
              if (isDirectUp) {
                setRelay(route, NO_NODE);
                return Promise.of(true);
              }
              return relayNodeId == NO_NODE ? Promise.of(false) : sendPing(route, relayNodeId);
            })
        .then(isReached -> isReached ? Promise.of(true) : tryAnotherRelay(route))
        .onValue(
            _ -> {
              route.awaitsResponse = false;
              route.nextCheckMillis = loop.getMonotonicMillis() + CHECK_INTERVAL_MILLIS;
              route.isQueued = false;
              watchRoute(route);
            });
  }

  /** A peer that no route reaches is called directly, where a refused connection fails at once. */
  private Promise<Boolean> tryAnotherRelay(Route route) {
    List<Integer> candidates =
        messenger.getContext().getNetwork().listPeerNodeIds().stream()
            .filter(nodeId -> nodeId != route.nodeId)
            .toList();
    if (candidates.isEmpty()) {
      setRelay(route, NO_NODE);
      return Promise.of(false);
    }
    int relayNodeId = candidates.get(loop.getRandom().nextInt(candidates.size()));
    return sendPing(route, relayNodeId)
        .map(
            isReached -> {
              setRelay(route, isReached ? relayNodeId : NO_NODE);
              return isReached;
            });
  }

  private static void setRelay(Route route, int relayNodeId) {
    if (relayNodeId != NO_NODE) {
      LOGGER.info("calls to nodeId={} go through nodeId={}", route.nodeId, relayNodeId);
    } else if (route.relayNodeId != NO_NODE) {
      LOGGER.info("calls to nodeId={} are direct again", route.nodeId);
    }
    route.relayNodeId = relayNodeId;
  }

  private Promise<Boolean> sendPing(Route route, int relayNodeId) {
    int shard = loop.getIndex();
    Promise<Boolean> response =
        relayNodeId == NO_NODE
            ? sender.callDirectly(
                PING, messenger.getConnection(route.nodeId), shard, true, PING_TIMEOUT_MILLIS)
            : sender.callThroughRelay(
                PING, route.nodeId, relayNodeId, shard, true, PING_TIMEOUT_MILLIS);
    return response.recover(_ -> Promise.of(false));
  }
}
