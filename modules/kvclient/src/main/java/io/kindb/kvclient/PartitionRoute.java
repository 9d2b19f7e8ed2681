package io.kindb.kvclient;

import static java.util.Objects.requireNonNull;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.HandlerException;
import io.kindb.runtime.Network;
import io.kindb.runtime.Promise;
import io.kindb.runtime.UnreachableException;
import io.kindb.runtime.WorkClass;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The presumed leader of one partition, and the requests that await its answer.
 *
 * <p>A request follows a few redirects by itself. Beyond that the leader is <i>missing</i>:
 * requests are parked while the replicas are pinged, so the cost of a failover does not grow with
 * the number or size of the requests. The other replicas are also pinged while the leader's node
 * answers nothing, not even a ping, with its calls left open. So a paused or isolated leader is
 * replaced as soon as it has a successor, and one that is only slow gets no duplicates.
 *
 * <p>A loop may have <i>background</i> requests open at every node, so the pings for them are
 * spaced in proportion to the number of nodes.
 *
 * <p>A request whose handler fails is not repeated: it fails with {@link HandlerException}.
 */
final class PartitionRoute {
  /** A request that a leader answers at once. */
  static final PartitionRequest.AwaitRows PING =
      new PartitionRequest.AwaitRows(List.of(), false, 0);

  private static final long CALL_TIMEOUT_MILLIS = 3_000;
  private static final long PING_REPEAT_MILLIS = 300;
  private static final long SILENCE_MILLIS = 200;
  private static final long MIN_PING_INTERVAL_MILLIS = 5;
  private static final long MAX_PING_INTERVAL_MILLIS = 50;

  /** A transfer can cause three: to its target, back while the target still follows, and again. */
  private static final int MAX_REDIRECT_COUNT = 3;

  private static final class Delivery extends LinkedSet.Element<Delivery> {
    final Promise<PartitionResponse> result = new Promise<>();
    final PartitionRequest.Envelope envelope;
    final long startMillis;
    final long deadlineMillis;

    /** The node of the latest call, or {@link Network#NO_NODE} while parked. */
    int nodeId;

    long callMillis;
    int callCount;
    int redirectCount;

    Delivery(PartitionRequest.Envelope envelope, long startMillis, long deadlineMillis) {
      this.envelope = envelope;
      this.startMillis = startMillis;
      this.deadlineMillis = deadlineMillis;
    }
  }

  private final EventLoop loop;
  private final ClusterView cluster;
  private final int partitionId;
  private final IntFunction<NodeActivity> activities;
  private final PingLimiter pingLimiter;
  private final SlowRequestLog slowRequestLog;

  /** Receives the id of each node that redirects a request. */
  private final IntConsumer redirectListener;

  private final LinkedSet<Delivery> deliveries = new LinkedSet<>();

  /** When each node was sent the latest ping that it has not answered. */
  private final Map<Integer, Long> pingMillisByNodeId = new HashMap<>();

  private int leaderNodeId;
  private NodeActivity leaderActivity = new NodeActivity();

  /** Whether {@code leaderNodeId} is only a replica that is expected to name the leader. */
  private boolean expectsRedirect;

  private boolean leaderMissing;
  private long searchStartMillis;

  /** No request has an earlier deadline. */
  private long nextDeadlineMillis = Long.MAX_VALUE;

  private long nextPingMillis = Long.MIN_VALUE;
  private long nextBackgroundPingMillis = Long.MIN_VALUE;
  private long pingIntervalMillis = MIN_PING_INTERVAL_MILLIS;

  /** Whether the router sweeps this route. */
  boolean active;

  PartitionRoute(
      EventLoop loop,
      ClusterView cluster,
      int partitionId,
      IntFunction<NodeActivity> activities,
      PingLimiter pingLimiter,
      SlowRequestLog slowRequestLog,
      IntConsumer redirectListener) {
    this.redirectListener = redirectListener;
    this.pingLimiter = pingLimiter;
    this.slowRequestLog = slowRequestLog;
    this.activities = activities;
    this.loop = loop;
    this.cluster = cluster;
    this.partitionId = partitionId;
  }

  /**
   * Ignores that the node has lost another leadership. A request to all partitions would otherwise
   * redirect all routes of that node, before any answer can show that it still leads them.
   */
  int getLastLeaderNodeId() {
    if (leaderNodeId == Network.NO_NODE) {
      int[] replicaNodeIds = cluster.getReplicaNodeIds(partitionId);
      setPresumedLeader(replicaNodeIds.length == 0 ? Network.NO_NODE : replicaNodeIds[0], false);
    }
    return leaderNodeId;
  }

  int getLeaderNodeId() {
    getLastLeaderNodeId();
    if (leaderActivity.mayHaveResigned() && deliveries.isEmpty()) {
      Arrays.stream(cluster.getReplicaNodeIds(partitionId))
          .filter(nodeId -> !activities.apply(nodeId).mayHaveResigned())
          .findFirst()
          .ifPresent(nodeId -> setPresumedLeader(nodeId, true));
    }
    return leaderNodeId;
  }

  private void setPresumedLeader(int nodeId, boolean isRedirectExpected) {
    leaderNodeId = nodeId;
    leaderActivity = activities.apply(nodeId);
    expectsRedirect = isRedirectExpected;
  }

  private void setReportedLeader(int nodeId, boolean isRedirect) {
    if (nodeId != leaderNodeId && !expectsRedirect) {
      leaderActivity.recordLostLeadership(isRedirect);
    }
    setPresumedLeader(nodeId, false);
    leaderActivity.recordLeadership();
  }

  /**
   * Follows the replica on {@code replicaNodeId}, which has named {@code hintedNodeId}, as a
   * redirect would. A route to another working node may be newer than the hint, and open requests
   * find the leader themselves.
   */
  void applyLeaderHint(int replicaNodeId, int hintedNodeId) {
    if (hintedNodeId == replicaNodeId) {
      activities.apply(replicaNodeId).recordLeadership();
    }
    if (hintedNodeId != Network.NO_NODE
        && deliveries.isEmpty()
        && !leaderMissing
        && (getLastLeaderNodeId() == replicaNodeId || leaderActivity.mayHaveResigned())) {
      setPresumedLeader(hintedNodeId, false);
    }
  }

  /** Records that {@code respondingNodeId} has answered a request in a batch to {@code nodeId}. */
  void recordBatchResponse(int nodeId, int respondingNodeId) {
    if (nodeId == leaderNodeId && deliveries.isEmpty()) {
      if (respondingNodeId == nodeId) {
        expectsRedirect = false;
      } else {
        setReportedLeader(respondingNodeId, /* isRedirect= */ true);
      }
    }
  }

  boolean isLeaderMissing() {
    return leaderMissing;
  }

  boolean isLeaderMissingFor(long durationMillis) {
    return leaderMissing && loop.getMonotonicMillis() - searchStartMillis >= durationMillis;
  }

  int getUnansweredCount() {
    return deliveries.getSize();
  }

  /**
   * Counts the clients' reads and commits that a working leader has had since {@code maxMillis}.
   */
  int countQueuedRequests(long maxMillis) {
    if (leaderMissing || leaderActivity.silent) {
      return 0;
    }
    int count = 0;
    for (Delivery delivery = deliveries.findFirst(); delivery != null; delivery = delivery.next) {
      if (delivery.startMillis <= maxMillis && isClientWork(delivery)) {
        count++;
      }
    }
    return count;
  }

  Promise<PartitionResponse> send(
      PartitionRequest<?> request, long deadlineMillis, WorkClass workClass) {
    var delivery =
        new Delivery(
            new PartitionRequest.Envelope(partitionId, request, workClass),
            loop.getMonotonicMillis(),
            deadlineMillis);
    boolean isLeaderUnknown = leaderMissing || getLeaderNodeId() == Network.NO_NODE;
    deliveries.addElement(delivery);
    nextDeadlineMillis = Math.min(nextDeadlineMillis, deadlineMillis);
    if (isLeaderUnknown) {
      searchLeader();
    } else {
      callLeader(delivery);
    }
    return delivery.result;
  }

  /** Fails the requests that are past their deadline, and pings if the others are not answered. */
  void checkProgress(long nowMillis) {
    if (nowMillis >= nextDeadlineMillis) {
      failExpiredRequests(nowMillis);
    }
    if (!deliveries.isEmpty() && (leaderMissing || checkSilence(nowMillis))) {
      pingReplicas();
    }
  }

  /**
   * Returns whether the leader's node is silent. Halfway there it is pinged, once for all its
   * partitions, since it may only be holding long polls.
   */
  private boolean checkSilence(long nowMillis) {
    if (leaderActivity.lastResponseMillis > nowMillis - SILENCE_MILLIS / 2) {
      return leaderActivity.silent;
    }
    Delivery foreground = findOldestForegroundDelivery();
    long silenceMillis =
        Math.max(SILENCE_MILLIS, foreground == null ? 2 * pingLimiter.getSlowIntervalMillis() : 0);
    long waitMillis =
        nowMillis
            - (foreground == null ? requireNonNull(deliveries.findFirst()) : foreground).callMillis;
    NodeActivity activity = leaderActivity;
    if (waitMillis < silenceMillis / 2) {
      return activity.silent;
    }
    if (activity.lastResponseMillis <= nowMillis - silenceMillis / 2
        && nowMillis >= activity.nextPingMillis
        && pingLimiter.tryStartPing(activity, nowMillis)) {
      activity.nextPingMillis = nowMillis + SILENCE_MILLIS / 2;
      call(
          leaderNodeId,
          new PartitionRequest.Envelope(partitionId, PING),
          CALL_TIMEOUT_MILLIS,
          (_, _) -> {});
    }
    activity.silent |=
        waitMillis >= silenceMillis && activity.lastResponseMillis <= nowMillis - silenceMillis;
    return activity.silent;
  }

  private @Nullable Delivery findOldestForegroundDelivery() {
    for (Delivery delivery = deliveries.findFirst(); delivery != null; delivery = delivery.next) {
      if (delivery.envelope.workClass() == WorkClass.FOREGROUND) {
        return delivery;
      }
    }
    return null;
  }

  private void failExpiredRequests(long nowMillis) {
    var expired = new ArrayList<Delivery>(0);
    nextDeadlineMillis = Long.MAX_VALUE;
    for (Delivery delivery = deliveries.findFirst(); delivery != null; delivery = delivery.next) {
      if (nowMillis >= delivery.deadlineMillis) {
        expired.add(delivery);
      } else {
        nextDeadlineMillis = Math.min(nextDeadlineMillis, delivery.deadlineMillis);
      }
    }
    for (Delivery delivery : expired) {
      String problem = leaderMissing ? "has no reachable leader" : "did not answer in time";
      removeDelivery(delivery);
      delivery.result.fail(
          new UnreachableException("partition %d %s".formatted(partitionId, problem)));
    }
  }

  private void removeDelivery(Delivery delivery) {
    deliveries.removeElement(delivery);
    if (!delivery.result.isDone()) {
      slowRequestLog.recordRequest(
          delivery.envelope,
          delivery.nodeId,
          delivery.callCount,
          delivery.startMillis,
          delivery.callMillis,
          loop.getMonotonicMillis());
    }
  }

  private void callLeader(Delivery delivery) {
    int nodeId = leaderNodeId;
    delivery.nodeId = nodeId;
    delivery.callMillis = loop.getMonotonicMillis();
    // A later call waits longer, so that a slow request is not repeated until its deadline.
    long timeoutMillis = delivery.callCount++ == 0 ? CALL_TIMEOUT_MILLIS : 2 * CALL_TIMEOUT_MILLIS;
    call(
        nodeId,
        delivery.envelope,
        timeoutMillis + delivery.envelope.request().getExtraWaitMillis(),
        (response, failure) -> {
          if (failure instanceof HandlerException) {
            deliveries.removeElement(delivery);
            delivery.result.fail(failure);
          } else {
            handleResponse(delivery, nodeId, response);
          }
        });
  }

  private void handleResponse(Delivery delivery, int nodeId, @Nullable PartitionResponse response) {
    if (response != null && !(response instanceof PartitionResponse.NotLeader)) {
      pingIntervalMillis = MIN_PING_INTERVAL_MILLIS;
      expectsRedirect &= nodeId != leaderNodeId;
      activities.apply(nodeId).recordLeadership();
      recordDelay(delivery, activities.apply(nodeId));
      removeDelivery(delivery);
      delivery.result.complete(response);
    } else if (!delivery.result.isDone() && nodeId == delivery.nodeId) {
      delivery.nodeId = Network.NO_NODE;
      retry(delivery, nodeId, getSuggestedLeader(response));
    }
  }

  private void recordDelay(Delivery delivery, NodeActivity activity) {
    long nowMillis = loop.getMonotonicMillis();
    if (nowMillis - delivery.callMillis >= ReadBatcher.MIN_CALL_TIMEOUT_MILLIS
        && isClientWork(delivery)) {
      activity.lateAnswerCount++;
      if (delivery.envelope.request() instanceof PartitionRequest.GetRows) {
        activity.lastLateAnswerMillis = nowMillis;
      }
    }
  }

  /** Waits for a row lock or a cascade use other requests. */
  private static boolean isClientWork(Delivery delivery) {
    PartitionRequest<?> request = delivery.envelope.request();
    return delivery.envelope.workClass() == WorkClass.FOREGROUND
        && (request instanceof PartitionRequest.Read<?>
            || request instanceof PartitionRequest.Prepare);
  }

  private void retry(Delivery delivery, int refusingNodeId, int suggestedNodeId) {
    if (leaderMissing) {
      return;
    }
    if (refusingNodeId != leaderNodeId) {
      callLeader(delivery);
    } else if (suggestedNodeId != Network.NO_NODE
        && delivery.redirectCount++ < MAX_REDIRECT_COUNT) {
      setReportedLeader(suggestedNodeId, /* isRedirect= */ true);
      callLeader(delivery);
      redirectListener.accept(refusingNodeId);
    } else {
      searchLeader();
    }
  }

  private void searchLeader() {
    searchStartMillis = leaderMissing ? searchStartMillis : loop.getMonotonicMillis();
    leaderMissing = true;
    pingReplicas();
  }

  private void pingReplicas() {
    long nowMillis = loop.getMonotonicMillis();
    if (nowMillis < nextPingMillis
        || (nowMillis < nextBackgroundPingMillis && findOldestForegroundDelivery() == null)) {
      return;
    }
    nextPingMillis = nowMillis + pingIntervalMillis;
    nextBackgroundPingMillis = nowMillis + pingLimiter.getSlowIntervalMillis();
    if (leaderMissing && pingIntervalMillis > MIN_PING_INTERVAL_MILLIS) {
      cluster.requestRefresh();
    }
    pingIntervalMillis = Math.min(MAX_PING_INTERVAL_MILLIS, 2 * pingIntervalMillis);
    for (int nodeId : cluster.getReplicaNodeIds(partitionId)) {
      pingNode(nodeId, true);
    }
  }

  /**
   * An unanswered ping is repeated but stays open, since an overloaded leader answers late. A
   * suggestion is followed because the leader may be a node that the placement lacks.
   */
  private void pingNode(int nodeId, boolean followsSuggestion) {
    long nowMillis = loop.getMonotonicMillis();
    Long pingMillis = pingMillisByNodeId.get(nodeId);
    if (nodeId == Network.NO_NODE
        || (nodeId == leaderNodeId && !leaderMissing)
        || (pingMillis != null && nowMillis - pingMillis < PING_REPEAT_MILLIS)
        || !pingLimiter.tryStartPing(activities.apply(nodeId), nowMillis)) {
      return;
    }
    pingMillisByNodeId.put(nodeId, nowMillis);
    call(
        nodeId,
        new PartitionRequest.Envelope(partitionId, PING),
        CALL_TIMEOUT_MILLIS,
        (response, _) -> {
          pingMillisByNodeId.remove(nodeId, nowMillis);
          if (response != null && !(response instanceof PartitionResponse.NotLeader)) {
            adoptLeader(nodeId);
          } else if (followsSuggestion) {
            pingNode(getSuggestedLeader(response), false);
          }
        });
  }

  private void adoptLeader(int nodeId) {
    setReportedLeader(nodeId, /* isRedirect= */ false);
    leaderMissing = false;
    for (Delivery delivery : deliveries.listElements()) {
      if (delivery.nodeId != leaderNodeId && !delivery.result.isDone()) {
        callLeader(delivery);
      }
    }
  }

  private void call(
      int nodeId,
      PartitionRequest.Envelope envelope,
      long timeoutMillis,
      Promise.Callback<PartitionResponse> callback) {
    loop.getMessenger()
        .call(PartitionRequest.SERVICE, nodeId, partitionId, envelope, timeoutMillis)
        .onComplete(
            (response, failure) -> {
              if (!(failure instanceof UnreachableException)) {
                activities.apply(nodeId).recordResponse(loop.getMonotonicMillis());
              }
              callback.accept(response, failure);
            });
  }

  private static int getSuggestedLeader(@Nullable PartitionResponse response) {
    return response instanceof PartitionResponse.NotLeader(int nodeId) ? nodeId : Network.NO_NODE;
  }
}
