package io.kindb.cli.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.kindb.server.process.ResourceBudget;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a local cluster remembers between commands.
 *
 * @param nodeCount the nodes created so far, including decommissioned ones and gateways
 * @param budget the resources of each node
 * @param initialized false until the nodes have formed a cluster
 * @param gatewayIndexes the indexes of the nodes that are gateways
 */
public record ClusterDefinition(
    int formatVersion,
    int nodeCount,
    int partitionCount,
    int basePort,
    ResourceBudget budget,
    boolean initialized,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Integer> gatewayIndexes) {
  /** A node's SQL port must stay below the peer port of node 0. */
  public static final int MAX_NODE_COUNT = 1_000;

  static final int FORMAT_VERSION = 1;

  private static final long MAX_DEFAULT_MEMORY_BYTES = 16L << 30;
  private static final int MAX_DEFAULT_LOOP_COUNT = 4;

  /** Shares the processors and half the memory among the nodes, leaving room for more nodes. */
  public static ClusterDefinition create(int nodeCount, int partitionCount, int basePort) {
    long memoryBytes =
        Math.clamp(
            ResourceBudget.getMachineMemoryBytes() / 2 / (nodeCount + 1),
            ResourceBudget.MIN_MEMORY_BYTES,
            MAX_DEFAULT_MEMORY_BYTES);
    int loopCount =
        ResourceBudget.computeDefaultLoopCount(
            Runtime.getRuntime().availableProcessors() / nodeCount);
    var budget = new ResourceBudget(memoryBytes, Math.min(loopCount, MAX_DEFAULT_LOOP_COUNT));
    return new ClusterDefinition(
        FORMAT_VERSION, nodeCount, partitionCount, basePort, budget, false, List.of());
  }

  public ClusterDefinition withBudget(ResourceBudget newBudget) {
    return new ClusterDefinition(
        formatVersion, nodeCount, partitionCount, basePort, newBudget, initialized, gatewayIndexes);
  }

  public int countStorageNodes() {
    return nodeCount - gatewayIndexes.size();
  }

  /** Adds gateways at the next indexes, until there are at least {@code minCount}. */
  public ClusterDefinition withGateways(int minCount) {
    int newNodeCount = nodeCount + Math.max(0, minCount - gatewayIndexes.size());
    return new ClusterDefinition(
        formatVersion,
        newNodeCount,
        partitionCount,
        basePort,
        budget,
        initialized,
        Stream.concat(gatewayIndexes.stream(), IntStream.range(nodeCount, newNodeCount).boxed())
            .toList());
  }

  ClusterDefinition withNodeCount(int newNodeCount) {
    return new ClusterDefinition(
        formatVersion, newNodeCount, partitionCount, basePort, budget, initialized, gatewayIndexes);
  }

  ClusterDefinition markInitialized() {
    return new ClusterDefinition(
        formatVersion, nodeCount, partitionCount, basePort, budget, true, gatewayIndexes);
  }
}
