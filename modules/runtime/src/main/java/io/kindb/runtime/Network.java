package io.kindb.runtime;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntPredicate;

/**
 * The node's identity and address book. Thread-safe.
 *
 * <p>A node id is a positive number that names one store: a node that loses its disk joins under a
 * new id. A message sent to a node id is delivered only to a process with that id in the same
 * cluster. A node also learns the address of every peer that connects to it.
 */
public interface Network {
  /** The id of a node that has not joined a cluster, and of an unknown node. */
  int NO_NODE = 0;

  /** The ids from this one on belong to gateways: processes that serve SQL and have no store. */
  int FIRST_GATEWAY_ID = 1_000_001;

  static boolean isGatewayId(int nodeId) {
    return nodeId >= FIRST_GATEWAY_ID;
  }

  NodeAddress getLocalAddress();

  /** Returns the id given to {@link #setIdentity}, or {@link #NO_NODE}. */
  int getLocalNodeId();

  /** Enables messages by node id. Called once, after the node has joined a cluster. */
  void setIdentity(long clusterId, int nodeId);

  void setPeerAddress(int nodeId, NodeAddress address);

  /** Forgets the addresses of the peers that {@code isRemoved} accepts. */
  void removePeers(IntPredicate isRemoved);

  /**
   * Sets the peers that are slow at present, and so should get no work that another node can do.
   * The set must not be modified afterwards.
   */
  void setAvoidedNodeIds(IntSet nodeIds);

  boolean isNodeAvoided(int nodeId);

  /**
   * Returns whether bytes of a large frame have arrived from {@code nodeId} since the previous
   * call. Its heartbeats may then be waiting behind such frames.
   */
  boolean pollBulkInput(int nodeId);
}
