package io.kindb.control;

import io.kindb.runtime.Promise;
import java.util.List;
import java.util.Optional;

/** Reports the state of the cluster. Each instance belongs to one event loop. */
public interface ClusterInspector {
  /** Asks every storage node for its status. The result is ordered by node id. */
  Promise<List<NodeStatus>> listNodes();

  /** As {@link #listNodes}, followed by the gateways. */
  default Promise<List<NodeStatus>> listNodesAndGateways() {
    return listNodes();
  }

  /** Asks every node for the partitions that it leads. The result is ordered by partition id. */
  Promise<List<PartitionStatus>> listPartitions();

  /** Yields nothing while the placement is being planned. Fails without the metadata group. */
  Promise<Optional<Integer>> countPendingMoves();

  /** Yields the recent and running schema changes, oldest first, or fails with SQLSTATE 40001. */
  Promise<List<SchemaChangeStatus>> listSchemaChanges();

  /** Yields the cluster's random key, which is in no backup, or fails with SQLSTATE 40001. */
  Promise<byte[]> fetchEncryptionKey();
}
