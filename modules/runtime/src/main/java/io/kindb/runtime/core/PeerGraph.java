package io.kindb.runtime.core;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import java.util.List;

/** Which nodes replicate a partition together, and so exchange frames often. Immutable. */
final class PeerGraph {
  private final Int2ObjectOpenHashMap<IntSet> peersByNodeId = new Int2ObjectOpenHashMap<>();

  PeerGraph(List<int[]> replicaSets) {
    for (int[] nodeIds : replicaSets) {
      for (int nodeId : nodeIds) {
        IntSet peers = peersByNodeId.computeIfAbsent(nodeId, _ -> new IntOpenHashSet());
        for (int peerNodeId : nodeIds) {
          if (peerNodeId != nodeId) {
            peers.add(peerNodeId);
          }
        }
      }
    }
  }

  int getNodeCount() {
    return peersByNodeId.size();
  }

  boolean arePeers(int firstNodeId, int secondNodeId) {
    return getPeers(firstNodeId).contains(secondNodeId);
  }

  /** Returns the peers of both nodes, in ascending order. */
  int[] listCommonPeers(int firstNodeId, int secondNodeId) {
    return getPeers(firstNodeId)
        .intStream()
        .filter(getPeers(secondNodeId)::contains)
        .sorted()
        .toArray();
  }

  /** Returns the peers of the first node that share a peer with the second, in ascending order. */
  int[] listPeersWithCommonPeer(int firstNodeId, int secondNodeId) {
    IntSet secondPeers = getPeers(secondNodeId);
    return getPeers(firstNodeId)
        .intStream()
        .filter(nodeId -> getPeers(nodeId).intStream().anyMatch(secondPeers::contains))
        .sorted()
        .toArray();
  }

  private IntSet getPeers(int nodeId) {
    return peersByNodeId.getOrDefault(nodeId, IntSets.EMPTY_SET);
  }
}
