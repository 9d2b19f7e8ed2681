package io.kindb.runtime.core;

import static io.kindb.runtime.Network.NO_NODE;

import io.kindb.runtime.Deferrable;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Relayable;
import io.kindb.runtime.Service;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;

/**
 * Sends one loop's calls to other nodes: through the relay of {@link CallRoutes} while the direct
 * link is down, through that of the {@link Overlay} if it has one, and otherwise directly.
 *
 * <p>The failure of an overlay's relay costs a call only time: if the response is late, the request
 * is sent once more, without the overlay.
 */
final class CallSender {
  private static final long MIN_RESEND_DELAY_MILLIS = 100;

  /** The handler of a deferrable request may wait for other work. */
  private static final long MIN_DEFERRABLE_RESEND_DELAY_MILLIS = 1_000;

  private static final int RESEND_DELAY_PER_QUEUE_DELAY = 32;
  private static final long RESEND_CHECK_MILLIS = 25;

  private record OverlayCall(OutgoingEnvelope<?> request, int nodeId, long resendMillis) {}

  private final LoopMessenger messenger;
  private final AbstractEventLoop loop;
  private final PendingCalls pendingCalls;
  private final Overlay overlay;
  private final Relays relays;
  private final CallRoutes routes;
  private final PriorityQueue<OverlayCall> overlayCalls =
      new PriorityQueue<>(Comparator.comparingLong(OverlayCall::resendMillis));

  CallSender(LoopMessenger messenger, PendingCalls pendingCalls) {
    this.messenger = messenger;
    this.pendingCalls = pendingCalls;
    loop = messenger.getLoop();
    overlay = new Overlay(messenger);
    routes = new CallRoutes(messenger, this);
    relays = new Relays(messenger, overlay, routes);
  }

  Overlay getOverlay() {
    return overlay;
  }

  Relays getRelays() {
    return relays;
  }

  void recordDirectResponse(int nodeId) {
    routes.recordResponse(nodeId);
  }

  <Q, R> Promise<R> call(
      Service<Q, R> service, int nodeId, int shard, Q request, long timeoutMillis) {
    int relayNodeId = routes.getRelayNodeId(nodeId);
    if (relayNodeId != NO_NODE) {
      return callThroughRelay(service, nodeId, relayNodeId, shard, request, timeoutMillis);
    }
    // Also a call through the overlay fails as soon as the direct connection closes.
    Connection connection = messenger.getConnection(nodeId);
    var response = new Promise<R>();
    long callId = pendingCalls.addCall(service, response, connection, timeoutMillis);
    OutgoingEnvelope<Q> envelope = createRequest(service, shard, callId, request);
    if (!(Relayable.isRelayable(request) && trySendOnOverlay(envelope, connection))) {
      routes.recordRequest(nodeId);
      sendDirectly(envelope, connection);
    }
    return response;
  }

  <Q, R> Promise<R> callDirectly(
      Service<Q, R> service, Connection connection, int shard, Q request, long timeoutMillis) {
    var response = new Promise<R>();
    long callId = pendingCalls.addCall(service, response, connection, timeoutMillis);
    sendDirectly(createRequest(service, shard, callId, request), connection);
    return response;
  }

  /** Uses the direct link neither for the request nor for the response. */
  <Q, R> Promise<R> callThroughRelay(
      Service<Q, R> service,
      int nodeId,
      int relayNodeId,
      int shard,
      Q request,
      long timeoutMillis) {
    var response = new Promise<R>();
    long callId = pendingCalls.addCall(service, response, null, timeoutMillis);
    relays.sendOnDetour(createRequest(service, shard, callId, request), nodeId, relayNodeId);
    return response;
  }

  private void sendDirectly(OutgoingEnvelope<?> request, Connection connection) {
    if (!messenger.writeEnvelope(connection, request)) {
      loop.executeNextIteration(
          () ->
              pendingCalls.failCall(
                  request.replyTag(), CallFailure.inTransport("the send buffer is full")));
    }
  }

  /** The first call is direct, so that both nodes have a connection whose end they notice. */
  private boolean trySendOnOverlay(OutgoingEnvelope<?> request, Connection connection) {
    int nodeId = connection.getPeerNodeId();
    if (!connection.getMeter().hasReceived() || !relays.trySendOnOverlay(request, nodeId)) {
      return false;
    }
    if (overlayCalls.isEmpty()) {
      loop.schedule(RESEND_CHECK_MILLIS, this::resendLateCalls);
    }
    long delayMillis =
        (request.isDeferrable() ? MIN_DEFERRABLE_RESEND_DELAY_MILLIS : MIN_RESEND_DELAY_MILLIS)
            + TimeUnit.NANOSECONDS.toMillis(
                RESEND_DELAY_PER_QUEUE_DELAY * messenger.getQueueDelayNanos());
    overlayCalls.add(new OverlayCall(request, nodeId, loop.getMonotonicMillis() + delayMillis));
    return true;
  }

  private void resendLateCalls() {
    long nowMillis = loop.getMonotonicMillis();
    while (!overlayCalls.isEmpty() && overlayCalls.element().resendMillis <= nowMillis) {
      OverlayCall call = overlayCalls.remove();
      if (pendingCalls.isPending(call.request.replyTag())) {
        routes.recordRequest(call.nodeId);
        messenger.writeEnvelope(messenger.getConnection(call.nodeId), call.request);
      }
    }
    if (!overlayCalls.isEmpty()) {
      loop.schedule(RESEND_CHECK_MILLIS, this::resendLateCalls);
    }
  }

  private static <Q> OutgoingEnvelope<Q> createRequest(
      Service<Q, ?> service, int shard, long callId, Q request) {
    return new OutgoingEnvelope<>(
        Envelope.Kind.REQUEST,
        service.id(),
        shard,
        callId,
        service.requestCodec(),
        request,
        Deferrable.isDeferrable(request));
  }
}
