package io.kindb.runtime.core;

import static io.kindb.runtime.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.runtime.Codec;
import io.kindb.runtime.Deferrable;
import io.kindb.runtime.ExpectedFailure;
import io.kindb.runtime.Messenger;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.Promise;
import io.kindb.runtime.RecordCodec;
import io.kindb.runtime.Service;
import io.kindb.runtime.Topic;
import io.kindb.runtime.UnreachableException;
import io.kindb.runtime.core.Envelope.Kind;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends and dispatches the messages of one loop.
 *
 * <p>A message for a shard of another loop is handed to that loop undecoded. A response is handed
 * back, and returns on the connection that carried its request.
 */
public final class LoopMessenger implements Messenger {
  private record Subscription<M>(Topic<M> topic, MessageHandler<M> handler) {}

  private record Server<Q, R>(Service<Q, R> service, RequestHandler<Q, R> handler) {
    /** A handler's exception fails only its request. */
    Promise<R> handleRequest(int sourceNodeId, Q request) {
      try {
        return handler.handleRequest(sourceNodeId, request);
      } catch (RuntimeException exception) {
        return Promise.failed(exception);
      }
    }
  }

  private static final Codec<CallFailure> FAILURE_CODEC = RecordCodec.create(CallFailure.class);
  private static final String NOT_SERVED = "the destination does not serve it";

  private final AbstractEventLoop loop;
  private final NodeContext context;
  private final PendingCalls pendingCalls;
  private final HandOffQueue handOffQueue;
  private final FramePacer framePacer;
  private final CallRoutes callRoutes;
  private final ConnectionPool connectionPool = new ConnectionPool(this);
  private final Int2ObjectOpenHashMap<Subscription<?>> subscriptionsById =
      new Int2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<Server<?, ?>> serversById = new Int2ObjectOpenHashMap<>();
  private final List<IntConsumer> disconnectListeners = new ArrayList<>();

  LoopMessenger(AbstractEventLoop loop, NodeContext context) {
    this.loop = loop;
    this.context = context;
    this.pendingCalls = new PendingCalls(loop);
    this.framePacer = new FramePacer(loop, context);
    this.handOffQueue = new HandOffQueue(loop);
    this.callRoutes = new CallRoutes(this, connectionPool);
  }

  @Override
  public <M> void subscribe(Topic<M> topic, MessageHandler<M> handler) {
    Subscription<?> previous =
        subscriptionsById.put(topic.id(), new Subscription<>(topic, handler));
    checkInvariant(previous == null, "topicId=%d already has a handler", topic.id());
  }

  @Override
  public <Q, R> void serve(Service<Q, R> service, RequestHandler<Q, R> handler) {
    Server<?, ?> previous = serversById.put(service.id(), new Server<>(service, handler));
    checkInvariant(previous == null, "serviceId=%d already has a handler", service.id());
  }

  @Override
  public void addDisconnectListener(IntConsumer listener) {
    disconnectListeners.add(listener);
  }

  @Override
  public <M> void send(Topic<M> topic, int nodeId, int shard, M message) {
    int sourceShard = loop.getIndex();
    if (nodeId != context.getNetwork().getLocalNodeId()) {
      connectionPool
          .getConnection(nodeId)
          .append(
              Kind.MESSAGE,
              topic.id(),
              shard,
              sourceShard,
              topic.codec(),
              message,
              Deferrable.isDeferrable(message));
      return;
    }
    LoopMessenger target = context.getMessenger(shard);
    handOffQueue.addTask(
        target.loop, () -> target.handleLocalMessage(topic, nodeId, sourceShard, message));
  }

  @Override
  public <Q, R> Promise<R> call(
      Service<Q, R> service, int nodeId, int shard, Q request, long timeoutMillis) {
    if (nodeId != context.getNetwork().getLocalNodeId()) {
      return callRemote(
          service, callRoutes.selectConnection(nodeId), shard, request, timeoutMillis);
    }
    var response = new Promise<R>();
    long callId = pendingCalls.addCall(service, response, null, timeoutMillis);
    LoopMessenger target = context.getMessenger(shard);
    Promise.Callback<R> responder =
        (value, failure) -> {
          target.reportDefect(service, failure);
          target.handOffQueue.addTask(
              loop, () -> finishLocalCall(callId, response, value, failure));
        };
    handOffQueue.addTask(
        target.loop,
        () -> target.handleLocalRequest(service, nodeId, request).onComplete(responder));
    return response;
  }

  @Override
  public <Q, R> Promise<R> callAddress(
      Service<Q, R> service, NodeAddress address, Q request, long timeoutMillis) {
    return callRemote(
        service, connectionPool.getAnonymousConnection(address), 0, request, timeoutMillis);
  }

  @Override
  public long getQueueDelayNanos() {
    return framePacer.getQueueDelayNanos();
  }

  /** Takes over an incoming link that {@link AddressBook#admitPeer} has admitted. */
  public Connection acceptLink(Hello hello, Transport.Link link) {
    return connectionPool.acceptLink(hello, link);
  }

  AbstractEventLoop getLoop() {
    return loop;
  }

  FramePacer getFramePacer() {
    return framePacer;
  }

  NodeContext getContext() {
    return context;
  }

  void handleClose(Connection connection) {
    if (connectionPool.removeConnection(connection)) {
      disconnectListeners.forEach(listener -> listener.accept(connection.getPeerNodeId()));
    }
    pendingCalls.failCallsOn(connection);
  }

  void routeEnvelope(Connection connection, Envelope envelope) {
    switch (envelope.kind()) {
      case MESSAGE, REQUEST -> {
        LoopMessenger target = context.getMessenger(envelope.shard());
        if (target.equals(this)) {
          dispatchEnvelope(this, connection, envelope);
        } else {
          handOffQueue.addTask(
              target.loop, () -> target.dispatchEnvelope(this, connection, envelope));
        }
      }
      case RESPONSE, FAILURE -> {
        callRoutes.recordResponse(connection.getPeerNodeId());
        PendingCalls.Call<?> call = pendingCalls.removeCall(envelope.replyTag());
        if (call != null) {
          finishRemoteCall(call, connection, envelope);
        }
      }
    }
  }

  <Q, R> Promise<R> callRemote(
      Service<Q, R> service, Connection connection, int shard, Q request, long timeoutMillis) {
    var response = new Promise<R>();
    long callId = pendingCalls.addCall(service, response, connection, timeoutMillis);
    if (!connection.append(
        Kind.REQUEST,
        service.id(),
        shard,
        callId,
        service.requestCodec(),
        request,
        Deferrable.isDeferrable(request))) {
      loop.executeNextTurn(
          () -> pendingCalls.failCall(callId, CallFailure.inTransport("the send buffer is full")));
    }
    return response;
  }

  private <R> void finishRemoteCall(
      PendingCalls.Call<R> call, Connection connection, Envelope envelope) {
    if (envelope.kind() == Kind.FAILURE) {
      CallFailure failure = decodePayload(FAILURE_CODEC, connection, envelope);
      call.fail(failure != null ? failure : CallFailure.inTransport("the failure is malformed"));
      return;
    }
    R value = decodePayload(call.service().responseCodec(), connection, envelope);
    if (value == null) {
      call.fail("the response is malformed");
    } else {
      call.response().complete(value);
    }
  }

  private <R> void finishLocalCall(
      long callId, Promise<R> response, @Nullable R value, @Nullable RuntimeException failure) {
    if (failure != null) {
      pendingCalls.failCall(callId, CallFailure.fromHandler(failure));
    } else if (pendingCalls.removeCall(callId) != null) {
      response.complete(requireNonNull(value));
    }
  }

  @SuppressWarnings("unchecked")
  private <M> void handleLocalMessage(Topic<M> topic, int nodeId, int sourceShard, M message) {
    var subscription = (Subscription<M>) subscriptionsById.get(topic.id());
    if (subscription != null) {
      subscription.handler().handleMessage(nodeId, sourceShard, message);
    }
  }

  @SuppressWarnings("unchecked")
  private <Q, R> Promise<R> handleLocalRequest(Service<Q, R> service, int nodeId, Q request) {
    var server = (Server<Q, R>) serversById.get(service.id());
    return server == null
        ? Promise.failed(new UnreachableException(NOT_SERVED))
        : server.handleRequest(nodeId, request);
  }

  /**
   * Handles a message or a request that arrived on {@code connection} of the loop {@code origin}.
   */
  private void dispatchEnvelope(LoopMessenger origin, Connection connection, Envelope envelope) {
    if (envelope.kind() == Kind.MESSAGE) {
      Subscription<?> subscription = subscriptionsById.get(envelope.id());
      if (subscription != null) {
        handleRemoteMessage(subscription, connection, envelope);
      }
    } else {
      Server<?, ?> server = serversById.get(envelope.id());
      if (server == null) {
        sendFailure(origin, connection, envelope.replyTag(), CallFailure.inTransport(NOT_SERVED));
      } else {
        handleRemoteRequest(server, origin, connection, envelope);
      }
    }
  }

  private <M> void handleRemoteMessage(
      Subscription<M> subscription, Connection connection, Envelope envelope) {
    M message = decodePayload(subscription.topic().codec(), connection, envelope);
    if (message != null) {
      subscription
          .handler()
          .handleMessage(connection.getPeerNodeId(), (int) envelope.replyTag(), message);
    }
  }

  private <Q, R> void handleRemoteRequest(
      Server<Q, R> server, LoopMessenger origin, Connection connection, Envelope envelope) {
    long callId = envelope.replyTag();
    Q request = decodePayload(server.service().requestCodec(), connection, envelope);
    if (request == null) {
      sendFailure(origin, connection, callId, CallFailure.inTransport("the request is malformed"));
      return;
    }
    boolean isDeferrable = Deferrable.isDeferrable(request);
    Promise<R> response = server.handleRequest(connection.getPeerNodeId(), request);
    response.onComplete(
        (value, failure) -> {
          if (failure != null) {
            reportDefect(server.service(), failure);
            sendFailure(origin, connection, callId, CallFailure.fromHandler(failure));
          } else {
            sendReply(
                origin,
                connection,
                Kind.RESPONSE,
                callId,
                server.service().responseCodec(),
                requireNonNull(value),
                isDeferrable);
          }
        });
  }

  private void reportDefect(Service<?, ?> service, @Nullable RuntimeException failure) {
    if (failure != null && !(failure instanceof ExpectedFailure)) {
      loop.reportDefect("the handler of serviceId=" + service.id(), failure);
    }
  }

  private void sendFailure(
      LoopMessenger origin, Connection connection, long callId, CallFailure failure) {
    sendReply(
        origin,
        connection,
        Kind.FAILURE,
        callId,
        FAILURE_CODEC,
        failure,
        /* isDeferrable= */ false);
  }

  private <T> void sendReply(
      LoopMessenger origin,
      Connection connection,
      Kind kind,
      long callId,
      Codec<T> codec,
      T payload,
      boolean isDeferrable) {
    if (origin.equals(this)) {
      connection.append(kind, 0, 0, callId, codec, payload, isDeferrable);
    } else {
      handOffQueue.addTask(
          origin.loop, () -> connection.append(kind, 0, 0, callId, codec, payload, isDeferrable));
    }
  }

  private <T> @Nullable T decodePayload(Codec<T> codec, Connection connection, Envelope envelope) {
    try {
      return codec.readToEnd(envelope.payload());
    } catch (RuntimeException exception) {
      context.getTransport().reportMalformedMessage(connection.getPeerNodeId(), exception);
      return null;
    }
  }
}
