package io.kindb.control.leader;

import io.kindb.control.image.Topology;
import io.kindb.control.metadata.MetadataLeadership;
import io.kindb.kvclient.Gateway;
import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends {@link Topology#mayHaveVersion1Cascades}, during which no node serves clients. */
final class Version1CascadeMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(Version1CascadeMonitor.class);
  private static final long POLL_MILLIS = 200;

  private final Gateway gateway;
  private final MetadataLeadership leadership;
  private final TopologyManager topologyManager;

  Version1CascadeMonitor(
      Gateway gateway, MetadataLeadership leadership, TopologyManager topologyManager) {
    this.gateway = gateway;
    this.leadership = leadership;
    this.topologyManager = topologyManager;
  }

  void start() {
    if (getTopology().mayHaveVersion1Cascades()) {
      LOGGER.warn(
          "No node accepts SQL until every partition has completed its cascades of release 0.1.0");
      leadership.repeatWhileActive(() -> leadership.sleep(POLL_MILLIS).then(_ -> awaitCascades()));
    }
  }

  private Promise<Unit> awaitCascades() {
    if (!getTopology().mayHaveVersion1Cascades()) {
      return Promise.done();
    }
    return Parallel.forEachPartition(
            getTopology().getPartitionCount(),
            partitionId -> Promise.repeatWhile(() -> pollPartition(partitionId)))
        .then(_ -> topologyManager.clearVersion1Cascades());
  }

  /** Yields whether to ask again. */
  private Promise<Boolean> pollPartition(int partitionId) {
    return gateway
        .router()
        .send(partitionId, new PartitionRequest.ListTombstones())
        .reportDefect(gateway.loop(), "the listing of cascades of format version 1")
        .handle(
            response -> hasNoVersion1Root(response) ? Promise.of(false) : delayRetry(),
            _ -> delayRetry());
  }

  private static boolean hasNoVersion1Root(PartitionResponse response) {
    return response instanceof PartitionResponse.Tombstones tombstones
        && tombstones.roots().stream()
            .noneMatch(root -> root.tombstone().rootPartitionId() == CascadeAddress.ANY_PARTITION);
  }

  private Promise<Boolean> delayRetry() {
    return leadership.sleep(POLL_MILLIS).map(_ -> true);
  }

  private Topology getTopology() {
    return leadership.getState().image().topology();
  }
}
