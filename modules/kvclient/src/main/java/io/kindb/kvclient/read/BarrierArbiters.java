package io.kindb.kvclient.read;

import io.kindb.kvclient.Gateway;
import io.kindb.partition.protocol.BarrierArbiter;
import io.kindb.partition.protocol.ClockQuery;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;

/** Selects the arbiter of a global barrier, and takes the snapshot's timestamp from it. */
record BarrierArbiters(Gateway gateway) {
  /** One slow or lost zone of three seldom has all of them. */
  private static final int CANDIDATE_COUNT = 5;

  /** Limits an arbiter's queries to 5,000 a second for each event loop of a node. */
  private static final int NODES_PER_INTERVAL_MILLI = 5;

  /**
   * Yields the first of some other nodes to answer, so that commits wait neither for a slow node
   * nor for a slow gateway. If none answers, it yields this node.
   */
  Promise<BarrierArbiter> selectArbiter(long timeoutMillis) {
    int localNodeId = gateway.network().getLocalNodeId();
    var nodeIds = new ArrayList<>(gateway.cluster().getMemberIds());
    long intervalMillis = Math.max(1, nodeIds.size() / NODES_PER_INTERVAL_MILLI);
    nodeIds.removeIf(id -> id == localNodeId || gateway.network().isNodeAvoided(id));
    Collections.shuffle(nodeIds, gateway.loop().getRandom());
    var query = new ClockQuery(gateway.clock().nextTimestamp());
    var arbiter = new Promise<BarrierArbiter>();
    List<Promise<Boolean>> queries = new ArrayList<>();
    for (int nodeId : nodeIds.subList(0, Math.min(CANDIDATE_COUNT, nodeIds.size()))) {
      queries.add(
          sendQuery(nodeId, query, timeoutMillis)
              .handle(
                  answer -> {
                    arbiter.complete(
                        new BarrierArbiter(
                            nodeId, answer.restartTimestamp(), timeoutMillis, intervalMillis));
                    return Promise.of(true);
                  },
                  _ -> Promise.of(false)));
    }
    long restartTimestamp = gateway.clock().getRestartTimestamp();
    Promise.all(queries)
        .map(_ -> new BarrierArbiter(localNodeId, restartTimestamp, timeoutMillis, intervalMillis))
        .forwardTo(arbiter);
    return arbiter;
  }

  /**
   * Yields a timestamp above every clock that has reached this node or {@code arbiter}. Yields none
   * if that has not answered or has restarted.
   */
  Promise<OptionalLong> fetchTimestamp(BarrierArbiter arbiter) {
    var query = new ClockQuery(gateway.clock().nextTimestamp());
    return sendQuery(arbiter.nodeId(), query, arbiter.timeoutMillis())
        .handle(
            answer ->
                Promise.of(
                    answer.restartTimestamp() == arbiter.restartTimestamp()
                        ? OptionalLong.of(answer.timestamp())
                        : OptionalLong.empty()),
            _ -> Promise.of(OptionalLong.empty()));
  }

  private Promise<ClockQuery.Answer> sendQuery(int nodeId, ClockQuery query, long timeoutMillis) {
    return gateway
        .loop()
        .getMessenger()
        .call(ClockQuery.SERVICE, nodeId, gateway.loop().getIndex(), query, timeoutMillis);
  }
}
