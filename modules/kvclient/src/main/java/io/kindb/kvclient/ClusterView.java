package io.kindb.kvclient;

import io.kindb.catalog.SchemaRegistry;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import java.util.Collection;
import java.util.Set;

/** What a node knows about placement and the catalog. It may be stale. Thread-safe. */
public interface ClusterView {
  /**
   * Returns the nodes that hold or are about to hold a replica, with the preferred leader first.
   * The array is shared and must not be modified. It is empty if the node has no placement yet.
   */
  int[] getReplicaNodeIds(int partitionId);

  /** Returns the node's catalog versions, which also give the partition count. */
  SchemaRegistry getSchemas();

  /**
   * Fetches the newest placement and catalog in the background, because a response has shown that
   * this node may be behind. It is called often, so concurrent calls must share one fetch.
   */
  void requestRefresh();

  /** Returns the ids of the cluster's storage nodes, in ascending order. */
  default Set<Integer> getMemberIds() {
    return Set.of();
  }

  /** Returns the ids of all nodes that can have sessions: storage nodes and gateways. */
  default Collection<Integer> listSqlNodeIds() {
    return getMemberIds();
  }

  /** Returns the least memory budget that a member has stated, or {@code Long.MAX_VALUE}. */
  default long getMinMemoryBudgetBytes() {
    return Long.MAX_VALUE;
  }

  /**
   * Asks the metadata leader from {@code loop}, so the result is not stale. Fails if no leader
   * answers soon.
   *
   * @param revokesStartToken whether each change that has not started must confirm its session's
   *     advisory locks again
   */
  default Promise<SchemaChangeOwner> fetchSchemaChangeOwner(
      EventLoop loop, boolean revokesStartToken) {
    return Promise.of(SchemaChangeOwner.NONE);
  }

  /** Returns how long a delete can be undone, or -1 if this node does not know that yet. */
  default long getUndoRetentionSeconds() {
    return -1;
  }

  /** Returns whether the operator has turned on {@link ReadLeases}. */
  default boolean hasReadLeases() {
    return false;
  }

  /** Returns the ids of the members whose partitions must accept no new data. */
  default Set<Integer> getFullDiskNodeIds() {
    return Set.of();
  }

  /** Returns whether {@code nodeId} is being decommissioned, and has no replica left. */
  default boolean isNodeDrained(int nodeId) {
    return false;
  }

  /** Returns whether {@code nodeId} has exceeded the dead-node timeout or has left the cluster. */
  default boolean isNodeDeadOrRemoved(int nodeId) {
    return false;
  }
}
