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
 * call to any other node passes through a peer of both, if there is one. All messages then share
 * the frames of few links.
 */
final class Overlay {
  /**
   * A busy link has a frame every few milliseconds, so a relay that is silent this long has none.
   */
  private static final long MAX_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  /** The relays towards one node. */
  private static final class Candidates {
    int[] nodeIds = {};
    @Nullable PeerGraph graph;

    /** The first usable relay from this index on is taken. It starts at random, to spread load. */
    int firstIndex;

    Candidates(int firstIndex) {
      this.firstIndex = firstIndex;
    }
  }

  private final LoopMessenger messenger;
  private final Int2ObjectOpenHashMap<Candidates> candidatesByNodeId =
      new Int2ObjectOpenHashMap<>();

  Overlay(LoopMessenger messenger) {
    this.messenger = messenger;
  }

  /** Returns the relay towards {@code nodeId}, or {@code NO_NODE} if the direct link is better. */
  int selectRelay(int nodeId) {
    long maxRoundTripNanos = messenger.getFramePacer().getRelayBudgetNanos();
    if (maxRoundTripNanos == 0) {
      return NO_NODE;
    }
    Candidates candidates = getCandidates(nodeId);
    long nowNanos = messenger.getLoop().getMonotonicNanos();
    for (int offset = 0; offset < candidates.nodeIds.length; offset++) {
      int relayNodeId =
          candidates
              .nodeIds[Math.floorMod(candidates.firstIndex + offset, candidates.nodeIds.length)];
      RoundTripMeter meter = messenger.getConnectionPool().getConnection(relayNodeId).getMeter();
      if (meter.hasReceivedSince(nowNanos - MAX_SILENCE_NANOS)
          && meter.getBaseRoundTripNanos() <= maxRoundTripNanos) {
        return relayNodeId;
      }
    }
    return NO_NODE;
  }

  /** Prefers another relay than {@code relayNodeId}, whose link to {@code nodeId} may be down. */
  void avoidRelay(int nodeId, int relayNodeId) {
    Candidates candidates = getCandidates(nodeId);
    for (int index = 0; index < candidates.nodeIds.length; index++) {
      if (candidates.nodeIds[index] == relayNodeId) {
        candidates.firstIndex = index + 1;
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // The address book replaces the graph when it changes.
  private Candidates getCandidates(int nodeId) {
    Candidates candidates = candidatesByNodeId.get(nodeId);
    if (candidates == null) {
      candidates = new Candidates(messenger.getLoop().getRandom().nextInt(Short.MAX_VALUE));
      candidatesByNodeId.put(nodeId, candidates);
    }
    NodeContext context = messenger.getContext();
    PeerGraph graph = context.getNetwork().getPeerGraph();
    if (candidates.graph != graph) {
      int localNodeId = context.getNetwork().getLocalNodeId();
      candidates.graph = graph;
      candidates.nodeIds =
          graph.arePeers(localNodeId, nodeId) && !context.isPacingForced()
              ? new int[0]
              : graph.listCommonPeers(localNodeId, nodeId);
    }
    return candidates;
  }
}
