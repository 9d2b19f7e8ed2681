package io.kindb.runtime.netty;

import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Network;
import io.kindb.runtime.core.Hello;

/**
 * Separates this node from members of earlier releases while its cluster is below {@link
 * ClusterVersion#OLDEST}. They would take its messages as proof that they were removed, and abandon
 * their stores.
 *
 * <p>Such a node names its cluster by a masked id. Earlier releases refuse that, and the node
 * refuses members that do not send it. The mask changes with {@code OLDEST}, since releases from
 * 0.4.0 on accept their own.
 */
record FullStopUpgrade(ClusterVersion version) {
  static final String REFUSAL =
      "an upgrade from a cluster version below %d needs a stop of all nodes; start all of them with the new release"
          .formatted(ClusterVersion.OLDEST);

  boolean appliesTo(Hello hello) {
    return version.getCommitted() < ClusterVersion.OLDEST
        && hello.destinationNodeId() != Network.NO_NODE;
  }

  static Hello maskClusterId(Hello hello) {
    return new Hello(
        hello.clusterId() ^ ClusterVersion.OLDEST,
        hello.sourceNodeId(),
        hello.sourceLoopIndex(),
        hello.sourceAddress(),
        hello.destinationNodeId());
  }
}
