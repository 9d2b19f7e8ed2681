package io.kindb.control.leader;

import io.kindb.control.image.Gateways;
import io.kindb.control.image.ImageDelta;
import io.kindb.control.image.NodeDescriptor;
import io.kindb.control.metadata.MetadataCommand;
import io.kindb.control.metadata.MetadataLeadership;
import io.kindb.runtime.ClusterFeature;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Network;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits gateways, and removes those that have stopped or are silent. See
 * docs/internals/control.md#gateways.
 *
 * <p>Silence counts only while this leader runs and has a majority, so an outage of the metadata
 * group removes no gateway.
 */
final class GatewayManager {
  /** Leaves 3 s to commit the removal and to deliver it. */
  private static final long SILENCE_TIMEOUT_MILLIS = 7_000;

  private static final long CHECK_INTERVAL_MILLIS = 250;

  /** A longer interval between two checks was a pause of this node or of its majority. */
  private static final long MAX_COUNTED_INTERVAL_MILLIS = 1_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(GatewayManager.class);

  private final EventLoop loop;
  private final MetadataLeadership leadership;
  private final Map<Integer, Long> silenceMillisById = new HashMap<>();

  GatewayManager(EventLoop loop, MetadataLeadership leadership) {
    this.loop = loop;
    this.leadership = leadership;
  }

  void start() {
    leadership.repeatWhileActive(
        () -> {
          long startMillis = loop.getMonotonicMillis();
          return leadership
              .sleep(CHECK_INTERVAL_MILLIS)
              .then(
                  _ ->
                      getGateways().descriptorsById().isEmpty()
                          ? Promise.done()
                          : checkSilence(startMillis));
        });
  }

  void recordHeartbeat(int nodeId, NodeDescriptor sender) {
    if (getGateways().hasGateway(nodeId, sender)) {
      silenceMillisById.remove(nodeId);
    }
  }

  /** Yields whether {@code applicant} is then a gateway of the cluster. */
  Promise<Boolean> admitGateway(NodeDescriptor applicant) {
    int clusterVersion = leadership.getState().image().topology().getActiveVersion();
    if (!ClusterFeature.GATEWAYS.isActiveIn(clusterVersion)
        || applicant.maxClusterVersion() < clusterVersion) {
      return Promise.of(false);
    }
    return proposeChange(List.of(), applicant)
        .map(
            _ -> {
              int nodeId = getGateways().findId(applicant);
              if (nodeId == Network.NO_NODE) {
                LOGGER.warn(
                    "Cannot admit the gateway at {}: a cluster has at most {}",
                    applicant.address(),
                    Gateways.MAX_COUNT);
              } else {
                LOGGER.info("Gateway {} at {} is admitted", nodeId, applicant.address());
              }
              return nodeId != Network.NO_NODE;
            });
  }

  Promise<Unit> removeStoppedGateway(int nodeId, NodeDescriptor sender) {
    if (!getGateways().hasGateway(nodeId, sender)) {
      return Promise.done();
    }
    LOGGER.info("Removing gateway {}, which has stopped", nodeId);
    return proposeChange(List.of(nodeId), null);
  }

  private Promise<Unit> checkSilence(long startMillis) {
    return leadership
        .confirm()
        .then(
            _ ->
                addSilence(
                    Math.min(
                        loop.getMonotonicMillis() - startMillis, MAX_COUNTED_INTERVAL_MILLIS)));
  }

  private Promise<Unit> addSilence(long elapsedMillis) {
    Set<Integer> nodeIds = getGateways().descriptorsById().keySet();
    silenceMillisById.keySet().retainAll(nodeIds);
    var silentIds = new ArrayList<Integer>();
    for (int nodeId : nodeIds) {
      if (silenceMillisById.merge(nodeId, elapsedMillis, Long::sum) >= SILENCE_TIMEOUT_MILLIS) {
        silentIds.add(nodeId);
      }
    }
    if (silentIds.isEmpty()) {
      return Promise.done();
    }
    LOGGER.info("Removing the silent gateways {}", silentIds);
    return proposeChange(silentIds, null);
  }

  private Promise<Unit> proposeChange(
      List<Integer> removedIds, @Nullable NodeDescriptor applicant) {
    return leadership.propose(
        new MetadataCommand.ChangeGateways(new ImageDelta.GatewayChange(removedIds, applicant)));
  }

  private Gateways getGateways() {
    return leadership.getState().image().topology().getGateways();
  }
}
