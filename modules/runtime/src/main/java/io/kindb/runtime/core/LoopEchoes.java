package io.kindb.runtime.core;

import io.kindb.runtime.Echoes;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/** Connects one loop to the node's {@link PeerEchoes}, and to each {@link EchoChannel}. */
final class LoopEchoes implements Echoes {
  /** A link that has been silent for longer may be down, and counts as this slow. */
  private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LoopMessenger messenger;
  private final EnvelopeWriter envelopeWriter;
  private final HandOffQueue handOffQueue;
  private IntConsumer listener = _ -> {};

  LoopEchoes(LoopMessenger messenger, EnvelopeWriter envelopeWriter, HandOffQueue handOffQueue) {
    this.messenger = messenger;
    this.envelopeWriter = envelopeWriter;
    this.handOffQueue = handOffQueue;
  }

  @Override
  public Echo getEcho(int nodeId) {
    return getPeer(nodeId).getEcho();
  }

  @Override
  public boolean isEchoRequested(int nodeId, long timestamp) {
    return getPeer(nodeId).getRequestedTimestamp() > timestamp
        || messenger.getConnection(nodeId).getEchoChannel().isRequestQueued();
  }

  @Override
  public void requestEcho(int nodeId) {
    // A channel sends requests only to a node that has an entry.
    getPeer(nodeId);
    Connection connection = messenger.getConnection(nodeId);
    if (connection.getEchoChannel().queueRequest()) {
      envelopeWriter.requestFrame(connection);
    }
  }

  @Override
  public long estimateCostNanos(int nodeId) {
    Connection connection = messenger.getConnection(nodeId);
    long nowNanos = messenger.getLoop().getMonotonicNanos();
    long roundTripNanos =
        connection.getMeter().hasReceivedSince(nowNanos - MAX_SILENCE_NANOS)
            ? connection.estimateRoundTripNanos(nowNanos)
            : MAX_SILENCE_NANOS;
    return connection.hasQueuedFrame() ? roundTripNanos : 2 * roundTripNanos;
  }

  @Override
  public void reportOverdue(int nodeId) {
    getPeer(nodeId).markOverdue();
  }

  @Override
  public boolean isOverdue(int nodeId) {
    return getPeer(nodeId).isOverdue();
  }

  @Override
  public void watchNode(int nodeId, long timestamp) {
    if (!getPeer(nodeId).tryAddWatcher(this, timestamp)) {
      notifyWatcher(this, nodeId);
    }
  }

  @Override
  public void setListener(IntConsumer newListener) {
    listener = newListener;
  }

  /** Called on the owner of {@code connection}. */
  void handleRequest(Connection connection, EchoChannel.Request request) {
    connection.getEchoChannel().recordRequest(request);
    envelopeWriter.requestFrame(connection);
  }

  void handleResponse(int nodeId, EchoChannel.Response response) {
    getPeer(nodeId).applyResponse(response).forEach(watcher -> notifyWatcher(watcher, nodeId));
  }

  private void notifyWatcher(LoopEchoes watcher, int nodeId) {
    handOffQueue.addTask(watcher.messenger.getLoop(), () -> watcher.listener.accept(nodeId));
  }

  private PeerEchoes.Peer getPeer(int nodeId) {
    return messenger.getContext().getPeerEchoes().getPeer(nodeId);
  }
}
