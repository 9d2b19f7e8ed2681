package io.kindb.simulator.runtime;

import io.kindb.runtime.Echoes;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Messenger;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Service;
import io.kindb.runtime.Topic;
import java.util.OptionalInt;
import java.util.function.IntConsumer;

/**
 * Delays the calls that a loop serves, and reports them to the simulation's {@link CallObserver}.
 */
record ObservedMessenger(
    Messenger delegate, Simulation simulation, SimulatedNode node, EventLoop loop)
    implements Messenger {
  @Override
  public <Q, R> void serve(Service<Q, R> service, RequestHandler<Q, R> handler) {
    delegate.serve(
        service,
        (sourceNodeId, request) -> {
          @SuppressWarnings("unchecked") // An override has the response type of its request.
          R override = (R) simulation.findCallOverride(request);
          if (override != null) {
            return Promise.of(override);
          }
          long delayMillis = simulation.drawCallDelayMillis(node, request);
          Promise<R> response =
              delayMillis == 0
                  ? handler.handleRequest(sourceNodeId, request)
                  : loop.sleep(delayMillis).then(_ -> handler.handleRequest(sourceNodeId, request));
          simulation.getCallObserver().observeCall(node, sourceNodeId, request, response);
          return response;
        });
  }

  @Override
  public <M> void subscribe(Topic<M> topic, MessageHandler<M> handler) {
    delegate.subscribe(topic, handler);
  }

  @Override
  public <M> void send(Topic<M> topic, int nodeId, int shard, M message) {
    delegate.send(topic, nodeId, shard, message);
  }

  @Override
  public <Q, R> Promise<R> call(
      Service<Q, R> service, int nodeId, int shard, Q request, long timeoutMillis) {
    long delayMillis = simulation.drawSendDelayMillis(request);
    return delayMillis == 0
        ? delegate.call(service, nodeId, shard, request, timeoutMillis)
        : loop.sleep(delayMillis)
            .then(_ -> delegate.call(service, nodeId, shard, request, timeoutMillis));
  }

  @Override
  public <Q, R> Promise<R> callAddress(
      Service<Q, R> service, NodeAddress address, Q request, long timeoutMillis) {
    return delegate.callAddress(service, address, request, timeoutMillis);
  }

  @Override
  public Echoes getEchoes() {
    return delegate.getEchoes();
  }

  @Override
  public OptionalInt findBaseRoundTripMillis(int nodeId) {
    return delegate.findBaseRoundTripMillis(nodeId);
  }

  @Override
  public long getLinkDelayNanos() {
    return delegate.getLinkDelayNanos();
  }

  @Override
  public long getQueueDelayNanos() {
    return delegate.getQueueDelayNanos();
  }

  @Override
  public void addDisconnectListener(IntConsumer listener) {
    delegate.addDisconnectListener(listener);
  }

  @Override
  public boolean hasDetour(int nodeId) {
    return delegate.hasDetour(nodeId);
  }
}
