package io.kindb.control;

import io.kindb.runtime.NodeAddress;
import java.util.List;

/**
 * The control-plane settings of one node.
 *
 * @param joinAddresses nodes to ask for admission; may be empty and may include this node
 * @param zone the failure domain, or an empty string
 */
public record ControlOptions(List<NodeAddress> joinAddresses, String zone) {}
