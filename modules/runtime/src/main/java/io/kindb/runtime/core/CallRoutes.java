package io.kindb.runtime.core;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.RecordCodec;
import io.kindb.runtime.Service;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the connection for one loop's calls to each peer: the direct one, or one through a relay
 * while only that reaches the peer. One-way messages are never relayed, so the failure detector
 * still sees the direct link. See journal/gray-failures.md.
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

  /** Lets the calls on a relayed connection finish after the route has left it. */
  private static final long SESSION_LINGER_MILLIS = 10_000;

  private static final class Route {
    final int nodeId;
    Relays.@Nullable Session session;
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
  private final ConnectionPool pool;
  private final Relays relays;
  private final Int2ObjectOpenHashMap<Route> routesByNodeId = new Int2ObjectOpenHashMap<>();
  private final ArrayDeque<Route> watchedRoutes = new ArrayDeque<>();
  private boolean isTickScheduled;

  CallRoutes(LoopMessenger messenger, ConnectionPool pool) {
    this.messenger = messenger;
    this.pool = pool;
    loop = messenger.getLoop();
    relays = new Relays(messenger);
    messenger.serve(PING, (_, request) -> Promise.of(request));
  }

  /** Returns the connection on which the caller is about to send a call to {@code nodeId}. */
  Connection selectConnection(int nodeId) {
    Route route = routesByNodeId.computeIfAbsent(nodeId, Route::new);
    if (!route.awaitsResponse) {
      route.awaitsResponse = true;
      route.silentSinceMillis = loop.getMonotonicMillis();
      watchRoute(route);
    }
    Relays.Session session = route.session;
    return session == null ? pool.getConnection(nodeId) : session.connection();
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
      if ((isSilent || route.session != null) && nowMillis >= route.nextCheckMillis) {
        checkRoute(route);
        break;
      } else if (route.awaitsResponse || route.session != null) {
        watchedRoutes.add(route);
      } else {
        route.isQueued = false;
      }
    }
    scheduleTick();
  }

  private void checkRoute(Route route) {
    Relays.Session current = route.session;
    sendPing(pool.getConnection(route.nodeId))
        .then(
            isDirectUp -> {
              if (isDirectUp) {
                replaceSession(route, null);
                return Promise.of(true);
              }
              return current == null ? Promise.of(false) : sendPing(current.connection());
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
      replaceSession(route, null);
      return Promise.of(false);
    }
    Relays.Session session =
        relays.openSession(
            route.nodeId, candidates.get(loop.getRandom().nextInt(candidates.size())));
    return sendPing(session.connection())
        .map(
            isReached -> {
              replaceSession(route, isReached ? session : null);
              if (!isReached) {
                relays.closeSession(session);
              }
              return isReached;
            });
  }

  private void replaceSession(Route route, Relays.@Nullable Session session) {
    Relays.Session previous = route.session;
    route.session = session;
    if (previous != null) {
      loop.schedule(SESSION_LINGER_MILLIS, () -> relays.closeSession(previous));
    }
    if (session != null) {
      LOGGER.info("calls to nodeId={} go through nodeId={}", route.nodeId, session.relayNodeId());
    } else if (previous != null) {
      LOGGER.info("calls to nodeId={} are direct again", route.nodeId);
    }
  }

  private Promise<Boolean> sendPing(Connection connection) {
    return messenger
        .callRemote(PING, connection, loop.getIndex(), true, PING_TIMEOUT_MILLIS)
        .recover(_ -> Promise.of(false));
  }
}
