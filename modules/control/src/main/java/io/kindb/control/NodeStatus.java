package io.kindb.control;

import io.kindb.runtime.Network;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node of the cluster. If it did not answer, its version and counts are 0.
 *
 * @param state {@code live}, {@code decommissioning} or {@code unreachable}
 * @param replicaCount the partition replicas that the node holds now
 * @param metadataVoter whether the node is assigned to the metadata group
 * @param maxClusterVersion the newest cluster version that the node has reported to support
 * @param problems why a live node is degraded, such as {@code slow disk}
 * @param awaitedNodeIds the nodes without whose stores some groups of this node cannot recover
 * @param resources null if the node has not reported them
 */
public record NodeStatus(
    int nodeId,
    NodeAddress address,
    String zone,
    String state,
    long catalogVersion,
    int replicaCount,
    int leaderCount,
    boolean metadataVoter,
    int maxClusterVersion,
    List<String> problems,
    @Since(5) List<Integer> awaitedNodeIds,
    @Since(5) @Nullable Resources resources) {
  public boolean isGateway() {
    return Network.isGatewayId(nodeId);
  }

  /** {@code loopDelayMicros} is the mean wait of a task on the slowest event loop. */
  @Since(5)
  public record Resources(long loopDelayMicros, long dataBytes, long freeBytes) {}
}
