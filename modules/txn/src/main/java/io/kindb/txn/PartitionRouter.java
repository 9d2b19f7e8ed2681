package io.kindb.txn;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Network;
import io.kindb.runtime.Promise;
import io.kindb.runtime.UnreachableException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Delivers requests to partition leaders. One event loop owns each instance.
 *
 * <p>A request is repeated, unchanged, until a leader answers it. One that stays unanswered is also
 * sent to the other replicas, while the first call remains open: a paused or isolated leader is
 * replaced as soon as its successor is elected, and a leader that is merely waiting for a lock
 * still delivers its answer.
 */
public final class PartitionRouter {
  /** The default time for which a request is retried. */
  public static final long REQUEST_TIMEOUT_MILLIS = 10_000;

  private static final long SWEEP_INTERVAL_MILLIS = 50;
  private static final long HEDGE_DELAY_MILLIS = 200;
  private static final long MAX_BACKOFF_MILLIS = 50;
  private static final long CALL_TIMEOUT_MILLIS = 3_000;
  private static final int IMMEDIATE_RETRY_COUNT = 2;
  private static final int FAILURES_PER_REFRESH = 4;

  private final EventLoop loop;
  private final ClusterView cluster;
  private final Set<Delivery> deliveries = new LinkedHashSet<>();
  private int[] leaderNodeIds = new int[0];
  private boolean sweepScheduled;

  public PartitionRouter(EventLoop loop, ClusterView cluster) {
    this.loop = loop;
    this.cluster = cluster;
  }

  /** Sends {@code request} with the default timeout. */
  public Promise<PartitionResponse> send(int partitionId, PartitionRequest request) {
    return send(partitionId, request, loop.getMonotonicMillis() + REQUEST_TIMEOUT_MILLIS);
  }

  /**
   * Yields the leader's response, which is never {@code NotLeader}. Fails with {@link
   * UnreachableException} at {@code deadlineMillis}, a value of the loop's monotonic clock.
   */
  public Promise<PartitionResponse> send(
      int partitionId, PartitionRequest request, long deadlineMillis) {
    var delivery =
        new Delivery(new PartitionRequest.Envelope(partitionId, request), deadlineMillis);
    deliveries.add(delivery);
    scheduleSweep();
    delivery.callNode(getLeaderNodeId(partitionId));
    return delivery.result;
  }

  /** Sends a request that changes no data. An unreachable partition gives SQLSTATE 40001. */
  public Promise<PartitionResponse> sendOrRefuse(int partitionId, PartitionRequest request) {
    return send(partitionId, request).recover(failure -> Promise.failed(createRefusal(failure)));
  }

  /** Converts the failure of a request that changed no data into the client's error. */
  public static SqlException createRefusal(RuntimeException failure) {
    return new SqlException(SqlState.SERIALIZATION_FAILURE, String.valueOf(failure.getMessage()));
  }

  /** Sends {@code request} once, to one node. */
  public Promise<PartitionResponse> sendToNode(
      int nodeId, int partitionId, PartitionRequest request, long timeoutMillis) {
    var envelope = new PartitionRequest.Envelope(partitionId, request);
    return loop.getMessenger()
        .call(PartitionRequest.SERVICE, nodeId, partitionId, envelope, timeoutMillis);
  }

  /** Returns the node that last answered for the partition, or else its preferred leader. */
  public int getLeaderNodeId(int partitionId) {
    if (partitionId < leaderNodeIds.length && leaderNodeIds[partitionId] != Network.NO_NODE) {
      return leaderNodeIds[partitionId];
    }
    int[] replicaNodeIds = cluster.getReplicaNodeIds(partitionId);
    return replicaNodeIds.length == 0 ? Network.NO_NODE : replicaNodeIds[0];
  }

  private void recordLeader(int partitionId, int nodeId) {
    if (partitionId >= leaderNodeIds.length) {
      leaderNodeIds = Arrays.copyOf(leaderNodeIds, 2 * partitionId);
    }
    leaderNodeIds[partitionId] = nodeId;
  }

  /** One timer serves all deliveries, and none runs while the router is idle. */
  private void scheduleSweep() {
    if (!sweepScheduled) {
      sweepScheduled = true;
      loop.schedule(SWEEP_INTERVAL_MILLIS, this::sweepDeliveries);
    }
  }

  private void sweepDeliveries() {
    sweepScheduled = false;
    long nowMillis = loop.getMonotonicMillis();
    for (Delivery delivery : new ArrayList<>(deliveries)) {
      delivery.checkProgress(nowMillis);
    }
    if (!deliveries.isEmpty()) {
      scheduleSweep();
    }
  }

  /** One request, with at most one open call per node. */
  private final class Delivery {
    final Promise<PartitionResponse> result = new Promise<>();
    private final PartitionRequest.Envelope envelope;
    private final long deadlineMillis;
    private final List<Integer> calledNodeIds = new ArrayList<>(2);
    private long lastCallMillis;
    private int lastNodeId;
    private int failureCount;

    Delivery(PartitionRequest.Envelope envelope, long deadlineMillis) {
      this.envelope = envelope;
      this.deadlineMillis = deadlineMillis;
    }

    void callNode(int nodeId) {
      lastCallMillis = loop.getMonotonicMillis();
      if (nodeId == Network.NO_NODE) {
        cluster.requestRefresh();
        return;
      }
      lastNodeId = nodeId;
      calledNodeIds.add(nodeId);
      loop.getMessenger()
          .call(
              PartitionRequest.SERVICE,
              nodeId,
              envelope.partitionId(),
              envelope,
              CALL_TIMEOUT_MILLIS)
          .onComplete((response, _) -> handleResponse(nodeId, response));
    }

    void checkProgress(long nowMillis) {
      if (result.isDone()) {
        return;
      }
      if (nowMillis >= deadlineMillis) {
        deliveries.remove(this);
        result.fail(
            new UnreachableException(
                "partition %d has no reachable leader".formatted(envelope.partitionId())));
      } else if (nowMillis - lastCallMillis >= HEDGE_DELAY_MILLIS) {
        callNode(selectNextReplica());
      }
    }

    private void handleResponse(int nodeId, @Nullable PartitionResponse response) {
      calledNodeIds.remove(Integer.valueOf(nodeId));
      if (result.isDone()) {
        return;
      }
      if (response == null) {
        retry(Network.NO_NODE);
      } else if (response instanceof PartitionResponse.NotLeader(int leaderNodeId)) {
        retry(leaderNodeId);
      } else {
        recordLeader(envelope.partitionId(), nodeId);
        deliveries.remove(this);
        result.complete(response);
      }
    }

    private void retry(int suggestedNodeId) {
      if (calledNodeIds.contains(suggestedNodeId)) {
        return;
      }
      failureCount++;
      if (failureCount % FAILURES_PER_REFRESH == 0) {
        cluster.requestRefresh();
      }
      if (failureCount <= IMMEDIATE_RETRY_COUNT) {
        callSuggestedNode(suggestedNodeId);
      } else {
        long delayMillis = Math.min(MAX_BACKOFF_MILLIS, 2L * failureCount);
        loop.schedule(delayMillis, () -> callSuggestedNode(suggestedNodeId));
      }
    }

    /** Every third retry ignores the suggestion, so that stale suggestions cannot form a cycle. */
    private void callSuggestedNode(int nodeId) {
      if (!result.isDone()) {
        boolean usable =
            nodeId != Network.NO_NODE && failureCount % 3 != 0 && !calledNodeIds.contains(nodeId);
        callNode(usable ? nodeId : selectNextReplica());
      }
    }

    /** Returns the replica after the last one called that has no open call, or no node. */
    private int selectNextReplica() {
      int[] nodeIds = cluster.getReplicaNodeIds(envelope.partitionId());
      int start = failureCount;
      for (int index = 0; index < nodeIds.length; index++) {
        if (nodeIds[index] == lastNodeId) {
          start = index + 1;
        }
      }
      for (int offset = 0; offset < nodeIds.length; offset++) {
        int nodeId = nodeIds[(start + offset) % nodeIds.length];
        if (!calledNodeIds.contains(nodeId)) {
          return nodeId;
        }
      }
      return Network.NO_NODE;
    }
  }
}
