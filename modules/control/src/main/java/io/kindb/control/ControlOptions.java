package io.kindb.control;

import io.kindb.runtime.NodeAddress;
import java.util.List;
import java.util.stream.Stream;

/**
 * The control-plane settings of one node.
 *
 * @param joinAddresses nodes to ask for admission; may be empty and may include this node
 * @param zone the failure domain, or an empty string
 * @param isGateway whether the node has no store
 */
public record ControlOptions(List<NodeAddress> joinAddresses, String zone, boolean isGateway) {
  /** The settings of a storage node. */
  public ControlOptions(List<NodeAddress> joinAddresses, String zone) {
    this(joinAddresses, zone, /* isGateway= */ false);
  }

  /** Returns these settings with {@code addresses} as further join addresses. */
  public ControlOptions addJoinAddresses(List<NodeAddress> addresses) {
    return new ControlOptions(
        Stream.concat(joinAddresses.stream(), addresses.stream()).distinct().toList(),
        zone,
        isGateway);
  }
}
