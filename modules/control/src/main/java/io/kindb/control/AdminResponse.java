package io.kindb.control;

import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import java.util.List;

/** The answer to an {@link AdminRequest}. */
public sealed interface AdminResponse {
  @Tag(1)
  record Done() implements AdminResponse {}

  /** The request is invalid, and repeating it does not help. */
  @Tag(2)
  record Refused(String message) implements AdminResponse {}

  /** The request cannot be answered yet. */
  @Tag(3)
  record Retry(String message) implements AdminResponse {}

  @Tag(20)
  @Since(7)
  record Excesses(List<String> descriptions) implements AdminResponse {}

  @Tag(4)
  record Initialized(int nodeCount) implements AdminResponse {}

  @Tag(5)
  record AlreadyInitialized() implements AdminResponse {}

  @Tag(6)
  record Decommissioning(int remainingReplicaCount) implements AdminResponse {}

  /**
   * {@code pendingMoveCount} counts the groups that are moving or waiting to move. Only the
   * metadata leader knows it. {@code nodes} has only the storage nodes.
   */
  @Tag(7)
  record Status(
      int partitionCount,
      ClusterSettings settings,
      int pendingMoveCount,
      List<NodeStatus> nodes,
      int clusterVersion,
      @Since(5) List<String> placementWarnings,
      @Since(7) List<NodeStatus> gateways)
      implements AdminResponse {
    public static final int UNKNOWN_MOVE_COUNT = -1;

    /** Returns the nodes that must return, or be named in {@link AdminRequest.Recover}. */
    public List<Integer> listAwaitedNodeIds() {
      return nodes.stream()
          .flatMap(node -> node.awaitedNodeIds().stream())
          .distinct()
          .sorted()
          .toList();
    }

    public boolean hasMetadataLeader() {
      return pendingMoveCount != UNKNOWN_MOVE_COUNT;
    }
  }
}
