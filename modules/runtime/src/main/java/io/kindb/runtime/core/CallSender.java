package io.kindb.runtime.core;

import static io.kindb.runtime.Network.NO_NODE;

import io.kindb.runtime.Deferrable;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Service;

/**
 * Sends one loop's calls to other nodes: directly, or through the relay of {@link CallRoutes} while
 * the direct link is down.
 */
final class CallSender {
  private final LoopMessenger messenger;
  private final AbstractEventLoop loop;
  private final PendingCalls pendingCalls;
  private final Relays relays;
  private final CallRoutes routes;

  CallSender(LoopMessenger messenger, PendingCalls pendingCalls) {
    this.messenger = messenger;
    this.pendingCalls = pendingCalls;
    loop = messenger.getLoop();
    routes = new CallRoutes(messenger, this);
    relays = new Relays(messenger);
  }

  Relays getRelays() {
    return relays;
  }

  boolean hasDetour(int nodeId) {
    return routes.getRelayNodeId(nodeId) != NO_NODE;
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
    routes.recordRequest(nodeId);
    return callDirectly(service, messenger.getConnection(nodeId), shard, request, timeoutMillis);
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
