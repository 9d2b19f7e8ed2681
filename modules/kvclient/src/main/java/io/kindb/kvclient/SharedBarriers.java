package io.kindb.kvclient;

import io.kindb.kvclient.RetryException.Reason;
import io.kindb.partition.protocol.BarrierRequest;
import io.kindb.partition.protocol.BarrierRequest.Answer;
import io.kindb.partition.protocol.BarrierRequest.Result;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.TableScope;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Network;
import io.kindb.runtime.Promise;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Lets the global snapshots of the whole cluster share barriers, which one event loop runs in turn.
 * That is the loop that leads partition 1, but any number of loops may do so at once.
 *
 * <p>Invariant (I6): a request gets the timestamp of a barrier that was opened after it arrived.
 */
public final class SharedBarriers {
  /** Runs one barrier at all partitions, and yields its timestamp. */
  public interface Runner extends Function<BarrierRequest, Promise<Long>> {}

  private static final int COORDINATING_PARTITION_ID = 1;
  private static final long CALL_TIMEOUT_MILLIS = 30_000;
  private static final long NOTICE_TIMEOUT_MILLIS = 1_000;

  /** A loop that awaits the coordinating one sends notices, to learn whether that still answers. */
  private static final long NOTICE_INTERVAL_MILLIS = 250;

  private static final long AVOIDANCE_MILLIS = 3_000;

  /** In a larger cluster, the first barriers of all loops would delay commits for seconds. */
  private static final int MAX_SMALL_NODE_COUNT = 12;

  /** Requests of two nodes within this time are contention. */
  private static final long OVERLAP_MILLIS = 50;

  /** Contention is presumed to last this long. */
  private static final long SHARING_MILLIS = 2_000;

  /** Commits run freely after a barrier for its own duration, once for each such many waiters. */
  private static final int WAITERS_PER_PAUSE_FACTOR = 8;

  private static final int MAX_PAUSE_FACTOR = 6;
  private static final long MAX_PAUSE_MILLIS = 150;

  /** Two of the barrier, and the call to the coordinating loop. */
  private static final int ROUNDS_PER_REQUEST = 3;

  private static final Answer NO_ANSWER = new Answer(Result.FAILED, 0, /* isContended= */ false);

  /** The requests that wait for the same barrier. */
  private static final class Group {
    final Promise<Long> timestamp = new Promise<>();
    int waiterCount;

    /** Has the tables of all of them. */
    BarrierRequest request;

    Group(BarrierRequest request) {
      this.request = request;
    }

    void addRequest(BarrierRequest added) {
      waiterCount++;
      request =
          new BarrierRequest(
              added.tag(),
              added.partitionCount(),
              /* isNotice= */ false,
              TableScope.merge(request.tables(), added.tables()));
    }
  }

  private final EventLoop loop;
  private final PartitionRouter router;
  private final ClusterView cluster;
  private final RoundMonitor roundMonitor;
  private final LinkedHashMap<FenceTag, Group> waitingGroups = new LinkedHashMap<>();
  private boolean busy;

  /** By node id, whether that coordinator answers a notice that is scheduled or has been sent. */
  private final Map<Integer, Promise<Boolean>> livenessChecks = new HashMap<>();

  private long avoidanceEndMillis = Long.MIN_VALUE;
  private long sharingEndMillis = Long.MIN_VALUE;

  // The state of a coordinating loop.
  private int lastSourceNodeId = Network.NO_NODE;
  private long lastRequestMillis = Long.MIN_VALUE;
  private long contentionEndMillis = Long.MIN_VALUE;

  SharedBarriers(
      EventLoop loop, PartitionRouter router, ClusterView cluster, RoundMonitor roundMonitor) {
    this.roundMonitor = roundMonitor;
    this.loop = loop;
    this.router = router;
    this.cluster = cluster;
  }

  /** Starts to answer the requests of other loops. */
  public void serveRequests(Runner runner) {
    loop.getMessenger()
        .serve(BarrierRequest.SERVICE, (nodeId, request) -> handleRequest(nodeId, request, runner));
  }

  private Promise<Answer> handleRequest(int sourceNodeId, BarrierRequest request, Runner runner) {
    long nowMillis = loop.getMonotonicMillis();
    if (sourceNodeId != lastSourceNodeId && nowMillis < lastRequestMillis + OVERLAP_MILLIS) {
      contentionEndMillis = nowMillis + SHARING_MILLIS;
    }
    lastSourceNodeId = sourceNodeId;
    lastRequestMillis = nowMillis;
    boolean isContended = nowMillis < contentionEndMillis;
    if (request.isNotice()) {
      return Promise.of(new Answer(Result.FAILED, 0, isContended));
    }
    return joinNextBarrier(request, runner)
        .map(timestamp -> new Answer(Result.CLOSED, timestamp, isContended))
        .recover(failure -> Promise.of(new Answer(describeFailure(failure), 0, isContended)));
  }

  /**
   * In a small cluster without contention or slow rounds, this loop uses {@code runner} itself,
   * which saves a round trip. It also does if the coordinating loop does not answer.
   */
  public Promise<Long> requestTimestamp(BarrierRequest request, Runner runner) {
    int nodeId = router.getLeaderNodeId(COORDINATING_PARTITION_ID);
    if (nodeId == Network.NO_NODE
        || router.isLeaderMissing(COORDINATING_PARTITION_ID)
        || loop.getMonotonicMillis() < avoidanceEndMillis) {
      return joinNextBarrier(request, runner);
    }
    long startMillis = loop.getMonotonicMillis();
    if (startMillis >= sharingEndMillis
        && !roundMonitor.isSlow()
        && cluster.getMemberIds().size() <= MAX_SMALL_NODE_COUNT) {
      sendNotice(nodeId, request);
      return joinNextBarrier(request, runner);
    }
    var response = new Promise<Answer>();
    callCoordinator(nodeId, request, CALL_TIMEOUT_MILLIS)
        .recover(_ -> Promise.of(NO_ANSWER))
        .forwardTo(response);
    monitorCoordinator(nodeId, request, response);
    return response.then(
        answer ->
            switch (answer.result()) {
              case CLOSED -> {
                long durationMillis = loop.getMonotonicMillis() - startMillis;
                roundMonitor.recordRound(durationMillis / ROUNDS_PER_REQUEST);
                yield Promise.of(answer.timestamp());
              }
              case SENDER_BEHIND -> throw new RetryException(Reason.STALE_CATALOG);
              case PARTITION_BEHIND -> throw new RetryException(Reason.PARTITION_BEHIND);
              case FAILED -> {
                avoidanceEndMillis = loop.getMonotonicMillis() + AVOIDANCE_MILLIS;
                yield joinNextBarrier(request, runner);
              }
            });
  }

  /** Completes {@code response} once {@code nodeId} fails to answer a notice. */
  private void monitorCoordinator(int nodeId, BarrierRequest request, Promise<Answer> response) {
    Promise<Boolean> check = livenessChecks.get(nodeId);
    if (check == null) {
      check =
          loop.sleep(NOTICE_INTERVAL_MILLIS)
              .then(_ -> response.isDone() ? Promise.of(true) : sendNotice(nodeId, request))
              .andFinally(() -> livenessChecks.remove(nodeId));
      livenessChecks.put(nodeId, check);
    }
    check.onValue(
        isAlive -> {
          if (!isAlive) {
            response.complete(NO_ANSWER);
          } else if (!response.isDone()) {
            monitorCoordinator(nodeId, request, response);
          }
        });
  }

  /** Yields whether {@code nodeId} has answered. */
  private Promise<Boolean> sendNotice(int nodeId, BarrierRequest request) {
    var notice =
        new BarrierRequest(request.tag(), request.partitionCount(), /* isNotice= */ true, null);
    return callCoordinator(nodeId, notice, NOTICE_TIMEOUT_MILLIS)
        .handle(_ -> Promise.of(true), _ -> Promise.of(false));
  }

  private Promise<Answer> callCoordinator(int nodeId, BarrierRequest request, long timeoutMillis) {
    return loop.getMessenger()
        .call(BarrierRequest.SERVICE, nodeId, COORDINATING_PARTITION_ID, request, timeoutMillis)
        .map(
            answer -> {
              if (answer.isContended()) {
                sharingEndMillis = loop.getMonotonicMillis() + SHARING_MILLIS;
              }
              return answer;
            });
  }

  private static Result describeFailure(RuntimeException failure) {
    return switch (failure instanceof RetryException retry ? retry.getReason() : null) {
      case STALE_CATALOG -> Result.SENDER_BEHIND;
      case PARTITION_BEHIND -> Result.PARTITION_BEHIND;
      case null, default -> Result.FAILED;
    };
  }

  private Promise<Long> joinNextBarrier(BarrierRequest request, Runner runner) {
    Group group = waitingGroups.computeIfAbsent(request.tag(), _ -> new Group(request));
    group.addRequest(request);
    if (!busy) {
      runNextBarrier(runner);
    }
    return group.timestamp;
  }

  /** The requests that arrive during the wait for a debt still share the barrier. */
  private void runNextBarrier(Runner runner) {
    busy = !waitingGroups.isEmpty();
    if (busy) {
      roundMonitor.awaitRecordedDebt().onValue(_ -> runFirstGroup(runner));
    }
  }

  private void runFirstGroup(Runner runner) {
    Group group = waitingGroups.pollFirstEntry().getValue();
    long startNanos = loop.getMonotonicNanos();
    Promise<Long> timestamp = Promise.start(() -> runner.apply(group.request));
    timestamp.forwardTo(group.timestamp);
    timestamp.onComplete(
        (_, failure) -> {
          if (failure != null && !(failure instanceof RetryException)) {
            failWaitingGroups(failure);
          }
          int factor = Math.min(group.waiterCount / WAITERS_PER_PAUSE_FACTOR, MAX_PAUSE_FACTOR);
          long pauseMillis =
              Math.min(
                  factor * (loop.getMonotonicNanos() - startNanos) / 1_000_000, MAX_PAUSE_MILLIS);
          if (pauseMillis == 0 || failure != null) {
            loop.execute(() -> runNextBarrier(runner));
          } else {
            loop.schedule(pauseMillis, () -> runNextBarrier(runner));
          }
        });
  }

  /** Their barriers would each wait for the same unavailable partition. */
  private void failWaitingGroups(RuntimeException failure) {
    List<Group> groups = List.copyOf(waitingGroups.values());
    waitingGroups.clear();
    groups.forEach(group -> group.timestamp.fail(failure));
  }
}
