package io.kindb.runtime.core;

import static io.kindb.runtime.Network.NO_NODE;

import io.kindb.runtime.Relayable;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the relays of one loop's {@link Relayable} calls. See journal/overlay.md.
 *
 * <p>A node has about twelve replication peers in a cluster of any size. While frames are costly, a
 * message to any other node passes through a peer of both, if there is one. All messages then share
 * the frames of few links. Each takes the relay by which it is expected to arrive first.
 */
final class Overlay {
  /** A link of the overlay has a frame every few milliseconds. */
  private static final long MAX_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  private final LoopMessenger messenger;
  private final Int2ObjectOpenHashMap<int[]> candidatesByNodeId = new Int2ObjectOpenHashMap<>();
  private @Nullable PeerGraph graph;

  Overlay(LoopMessenger messenger) {
    this.messenger = messenger;
  }

  /** Returns the relay towards {@code nodeId}, or {@code NO_NODE} if the direct link is better. */
  int selectRelay(int nodeId) {
    long maxRoundTripNanos = messenger.getFramePacer().getRelayBudgetNanos();
    if (maxRoundTripNanos == 0) {
      return NO_NODE;
    }
    long nowNanos = messenger.getLoop().getMonotonicNanos();
    int bestNodeId = NO_NODE;
    long bestDelayNanos = Long.MAX_VALUE;
    for (int relayNodeId : listCandidates(nodeId)) {
      Connection connection = messenger.getConnectionPool().getConnection(relayNodeId);
      if (isActive(connection, nowNanos)
          && connection.getMeter().getBaseRoundTripNanos() <= maxRoundTripNanos) {
        long delayNanos = connection.estimateRoundTripNanos(nowNanos);
        if (delayNanos < bestDelayNanos) {
          bestNodeId = relayNodeId;
          bestDelayNanos = delayNanos;
        }
      }
    }
    return bestNodeId;
  }

  /** Returns whether frames have lately passed to {@code nodeId} and back. */
  boolean isLinkActive(int nodeId) {
    return isActive(
        messenger.getConnectionPool().getConnection(nodeId),
        messenger.getLoop().getMonotonicNanos());
  }

  /** Each further hop is assumed to take as long as a round trip to {@code viaNodeId}. */
  long estimateDelayNanos(int viaNodeId, int destinationNodeId) {
    Connection connection = messenger.getConnectionPool().getConnection(viaNodeId);
    long delayNanos = connection.estimateRoundTripNanos(messenger.getLoop().getMonotonicNanos());
    return messenger.getFramePacer().getRelayBudgetNanos() == 0
            || messenger
                .getContext()
                .getNetwork()
                .getPeerGraph()
                .arePeers(viaNodeId, destinationNodeId)
        ? delayNanos
        : delayNanos + connection.getMeter().getRoundTripNanos();
  }

  private static boolean isActive(Connection connection, long nowNanos) {
    return connection.getMeter().hasEchoSince(nowNanos - MAX_SILENCE_NANOS);
  }

  @SuppressWarnings("ReferenceEquality") // The address book replaces the graph when it changes.
  private int[] listCandidates(int nodeId) {
    NodeContext context = messenger.getContext();
    PeerGraph currentGraph = context.getNetwork().getPeerGraph();
    if (graph != currentGraph) {
      graph = currentGraph;
      candidatesByNodeId.clear();
    }
    int[] candidates = candidatesByNodeId.get(nodeId);
    if (candidates == null) {
      int localNodeId = context.getNetwork().getLocalNodeId();
      candidates =
          currentGraph.arePeers(localNodeId, nodeId) && !context.isPacingForced()
              ? new int[0]
              : currentGraph.listCommonPeers(localNodeId, nodeId);
      candidatesByNodeId.put(nodeId, candidates);
    }
    return candidates;
  }
}
