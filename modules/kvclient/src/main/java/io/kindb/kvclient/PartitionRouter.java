package io.kindb.kvclient;

import io.kindb.catalog.Keys;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.PartitionResponse.ReadResponse;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Network;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.UnreachableException;
import io.kindb.runtime.WorkClass;
import io.kindb.runtime.WorkPriority;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Delivers requests to partition leaders. A request is repeated, unchanged, until a leader answers
 * it or its deadline passes. One event loop owns each instance.
 */
public final class PartitionRouter implements StatementQueue.LeaderQueues {
  /** The default time for which a request is retried. */
  public static final long REQUEST_TIMEOUT_MILLIS = 10_000;

  /** A sender of more requests at once should use {@link #sendInBackground} if it can wait. */
  public static final int MAX_FOREGROUND_REQUEST_COUNT = 64;

  private static final long BATCH_TIMEOUT_MILLIS = 1_000;
  private static final long LEADER_CHECK_INTERVAL_MILLIS = 100;
  private static final long FAILOVER_MILLIS = 2_000;
  private static final long MIN_QUEUED_MILLIS = 20;
  private static final long SWEEP_INTERVAL_MILLIS = 10;
  private static final int MAX_UNANSWERED_REQUESTS_PER_PARTITION = 1_024;

  private static final long MIN_OVERLOAD_BACKOFF_MILLIS = 25;
  private static final long MAX_OVERLOAD_BACKOFF_MILLIS = 800;

  private final EventLoop loop;
  private final CancellableWaits cancellableWaits;
  private final Network network;
  private final ClusterView cluster;
  private final PriorityDispatcher requestDispatcher;

  /** Paces the frames of batched steps. Its delays exclude the work of the steps. */
  private final PriorityDispatcher batchDispatcher;

  /** Paces the work of the batched steps that this loop has received. */
  private final PriorityDispatcher localDispatcher;

  private final PingLimiter pingLimiter;
  private final SlowRequestLog slowRequestLog = new SlowRequestLog();
  private final NodeClocks nodeClocks;
  private final ReadConfirmer readConfirmer;
  private final LoopScanner loopScanner;
  private final ForwardedRows forwardedRows;
  private final RouteRefresher routeRefresher;
  private final IntConsumer redirectListener = this::refreshRoutes;
  private @Nullable PartitionRoute[] routes = new PartitionRoute[0];

  /** The routes that have had a request since the last sweep, or still have one. */
  private List<PartitionRoute> activeRoutes = new ArrayList<>();

  private final Int2ObjectMap<NodeActivity> activityByNodeId = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<ReadBatcher> batchersByNodeId = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<RequestBatcher> requestBatchersByNodeId =
      new Int2ObjectOpenHashMap<>();
  private boolean sweepScheduled;
  private long requestCount;

  public PartitionRouter(EventLoop loop, NodeRuntime runtime, ClusterView cluster) {
    network = runtime.getNetwork();
    readConfirmer = new ReadConfirmer(loop, runtime, cluster);
    loopScanner = new LoopScanner(loop, runtime, cluster, readConfirmer, this::getBatcher);
    this.loop = loop;
    cancellableWaits = new CancellableWaits(loop);
    this.cluster = cluster;
    requestDispatcher = new PriorityDispatcher(loop, WindowSettings::forClass);
    batchDispatcher = new PriorityDispatcher(loop, _ -> WindowSettings.STEP_BATCHES);
    localDispatcher = new PriorityDispatcher(loop, _ -> WindowSettings.PACED_STEPS);
    nodeClocks = new NodeClocks(loop);
    forwardedRows = new ForwardedRows(loop, runtime, this, readConfirmer);
    routeRefresher = new RouteRefresher(loop, this::getRoute);
    pingLimiter = new PingLimiter(this::getPeerCount);
  }

  /** Returns how many requests have been sent. */
  public long getRequestCount() {
    return requestCount;
  }

  @Override
  public int countQueuedRequests() {
    long maxCallMillis = loop.getMonotonicMillis() - MIN_QUEUED_MILLIS;
    return activeRoutes.stream().mapToInt(route -> route.countQueuedRequests(maxCallMillis)).sum();
  }

  @Override
  public long countLateAnswers() {
    return activityByNodeId.values().stream().mapToLong(activity -> activity.lateAnswerCount).sum();
  }

  /** Sends {@code request} with the default timeout. */
  public <R extends PartitionResponse> Promise<R> send(
      int partitionId, PartitionRequest<R> request) {
    return send(partitionId, request, loop.getMonotonicMillis() + REQUEST_TIMEOUT_MILLIS);
  }

  /**
   * Yields the leader's response, which is never {@code NotLeader}, nor {@code Overloaded} for a
   * read. Fails with {@link UnreachableException} at {@code deadlineMillis}, a value of the loop's
   * monotonic clock.
   */
  public <R extends PartitionResponse> Promise<R> send(
      int partitionId, PartitionRequest<R> request, long deadlineMillis) {
    return sendOnRoute(partitionId, request, deadlineMillis, WorkClass.FOREGROUND);
  }

  /**
   * Sends {@code request} at once, with the default timeout. Unless {@code workClass} is the
   * foreground, the caller is a sender of {@link #submitRequest}, or polls for work that was.
   */
  public <R extends PartitionResponse> Promise<R> send(
      int partitionId, PartitionRequest<R> request, WorkClass workClass) {
    long timeoutMillis = REQUEST_TIMEOUT_MILLIS + request.getExtraWaitMillis();
    return sendOnRoute(partitionId, request, loop.getMonotonicMillis() + timeoutMillis, workClass);
  }

  /**
   * Calls {@code sender}, which sends one background request to the partition, when the {@link
   * BackgroundDispatcher} allows it. Partitions without a leader share a queue, and block no other.
   */
  public void submitRequest(
      int partitionId, WorkPriority priority, Supplier<BackgroundRequest> sender) {
    PartitionRoute route = getRoute(partitionId);
    int nodeId = route.isLeaderMissing() ? Network.NO_NODE : route.getLeaderNodeId();
    requestDispatcher.submitRequest(nodeId, priority, sender);
  }

  /** Returns the presumed leader's node, or {@link Network#NO_NODE} if it has stopped answering. */
  public int findRequestBatchNodeId(int partitionId) {
    PartitionRoute route = getRoute(partitionId);
    int nodeId = route.isLeaderMissing() ? Network.NO_NODE : route.getLeaderNodeId();
    return nodeId == Network.NO_NODE || getActivity(nodeId).silent ? Network.NO_NODE : nodeId;
  }

  /** Returns whether a node has just stopped answering, so that other loops' routes may name it. */
  boolean isFailoverRecent() {
    long startMillis = loop.getMonotonicMillis() - FAILOVER_MILLIS;
    return activityByNodeId.values().stream()
        .anyMatch(activity -> activity.silent && activity.lastResponseMillis > startMillis);
  }

  /** Completes when a leader of the partition has answered a ping, or fails after the timeout. */
  public Promise<?> awaitLeader(int partitionId, WorkClass workClass) {
    return send(partitionId, PartitionRoute.PING, workClass);
  }

  /**
   * Sends {@code request} once, in one call with the other batched requests of this turn to {@code
   * nodeId}. The response arrives with the last of theirs. Yields nothing if no leader responds,
   * whether or not the request has run, and fails if its handler does. The partition sees {@code
   * nodeId} as the source.
   */
  @SuppressWarnings("unchecked")
  public <R extends PartitionResponse> Promise<Optional<R>> sendInBatch(
      int nodeId,
      int partitionId,
      PartitionRequest<R> request,
      WorkClass workClass,
      long timeoutMillis) {
    requestCount++;
    Promise<?> response =
        getRequestBatcher(nodeId)
            .addRequest(
                new PartitionRequest.Envelope(partitionId, request, workClass), timeoutMillis);
    return (Promise<Optional<R>>) response;
  }

  /**
   * As {@link #sendOrRefuse}, for one of many idempotent requests that the caller awaits together.
   * Those of this turn share one call for each node, and one without a response is repeated alone.
   *
   * @param monitorsLeader whether a late call pings the partition, to notice a new leader early
   */
  public <R extends PartitionResponse> Promise<R> sendBatchedOrRefuse(
      int partitionId, PartitionRequest<R> request, boolean monitorsLeader) {
    int nodeId = findRequestBatchNodeId(partitionId);
    if (nodeId == Network.NO_NODE) {
      return sendOrRefuse(partitionId, request);
    }
    Promise<Optional<R>> call =
        sendInBatch(nodeId, partitionId, request, WorkClass.FOREGROUND, BATCH_TIMEOUT_MILLIS);
    Promise<Optional<R>> answer =
        monitorsLeader
            ? awaitLeaderCall(nodeId, partitionId, call, Optional.empty())
            : call.recover(_ -> Promise.of(Optional.empty()));
    return answer.then(
        response -> response.map(Promise::of).orElseGet(() -> sendOrRefuse(partitionId, request)));
  }

  /**
   * Yields the result of {@code call}, which no route repeats, or {@code noAnswer} if it fails or
   * if the partition has meanwhile got another leader than {@code nodeId}.
   */
  <T> Promise<T> awaitLeaderCall(int nodeId, int partitionId, Promise<T> call, T noAnswer) {
    var result = new Promise<T>();
    call.recover(_ -> Promise.of(noAnswer)).onValue(result::complete);
    monitorLeader(nodeId, partitionId, result, noAnswer);
    return result;
  }

  private <T> void monitorLeader(int nodeId, int partitionId, Promise<T> result, T noAnswer) {
    loop.sleep(LEADER_CHECK_INTERVAL_MILLIS)
        .onValue(
            _ -> {
              if (result.isDone()) {
                return;
              }
              if (getLeaderNodeId(partitionId) != nodeId || isLeaderMissing(partitionId)) {
                result.complete(noAnswer);
              } else {
                refreshRoute(partitionId);
                monitorLeader(nodeId, partitionId, result, noAnswer);
              }
            });
  }

  /**
   * Calls {@code sender} when the link's window has capacity. It calls {@link #sendInBatch} for
   * {@code nodeId}, and returns the cost of transferring and decoding its requests, in point reads.
   */
  public void submitBatch(int nodeId, WorkPriority priority, IntSupplier sender) {
    batchDispatcher.submitRequest(
        nodeId,
        priority,
        () -> {
          RequestBatcher batcher = getRequestBatcher(nodeId);
          batcher.sendBatch();
          return new BackgroundRequest(sender.getAsInt(), batcher.sendProbe());
        });
  }

  /** Calls {@code starter}, which starts work in a partition of this loop, within a window. */
  public void submitLocalWork(WorkPriority priority, Supplier<BackgroundRequest> starter) {
    localDispatcher.submitRequest(network.getLocalNodeId(), priority, starter);
  }

  /** Sends {@code request}, whose work is {@code cost} point reads, when its window has room. */
  public <R extends PartitionResponse> Promise<R> sendInBackground(
      int partitionId, PartitionRequest<R> request, WorkClass workClass, int cost) {
    return runInWindow(partitionId, workClass, cost, () -> send(partitionId, request, workClass));
  }

  /** Starts {@code operation}, which sends a request to the partition, when its window has room. */
  public <T> Promise<T> runInWindow(
      int partitionId, WorkClass workClass, int cost, Supplier<Promise<T>> operation) {
    var result = new Promise<T>();
    submitRequest(
        partitionId,
        WorkPriority.createFifo(workClass, loop),
        () -> {
          Promise.start(operation).forwardTo(result);
          return new BackgroundRequest(cost, result);
        });
    return result;
  }

  /** Returns how many nodes this loop has addressed. Traffic to all of them is spread by it. */
  public int getPeerCount() {
    return activityByNodeId.size();
  }

  private <R extends PartitionResponse> Promise<R> sendOnRoute(
      int partitionId, PartitionRequest<R> request, long deadlineMillis, WorkClass workClass) {
    requestCount++;
    return narrowResponse(
        request instanceof PartitionRequest.Read<?>
            ? repeatWhileOverloaded(
                partitionId,
                () -> activateRoute(partitionId).send(request, deadlineMillis, workClass),
                deadlineMillis,
                MIN_OVERLOAD_BACKOFF_MILLIS)
            : activateRoute(partitionId).send(request, deadlineMillis, workClass));
  }

  /**
   * One service carries all requests, so here a response gets the type that its request declares.
   */
  @SuppressWarnings("unchecked")
  private static <R extends PartitionResponse> Promise<R> narrowResponse(
      Promise<PartitionResponse> response) {
    return (Promise<R>) response;
  }

  /** Returns the partition's route, which is swept until it has no requests. */
  private PartitionRoute activateRoute(int partitionId) {
    PartitionRoute route = getRoute(partitionId);
    if (!route.active) {
      route.active = true;
      activeRoutes.add(route);
      scheduleSweep();
    }
    return route;
  }

  /** Calls {@code sender} again after each {@code Overloaded}, with exponential backoff. */
  private Promise<PartitionResponse> repeatWhileOverloaded(
      int partitionId,
      Supplier<Promise<PartitionResponse>> sender,
      long deadlineMillis,
      long backoffMillis) {
    return sender
        .get()
        .then(
            response -> {
              if (!(response instanceof PartitionResponse.Overloaded)) {
                return Promise.of(response);
              }
              if (loop.getMonotonicMillis() + backoffMillis >= deadlineMillis) {
                return Promise.failed(
                    new UnreachableException(
                        "partition %d has too many reads waiting for its disk"
                            .formatted(partitionId)));
              }
              long nextBackoffMillis = Math.min(2 * backoffMillis, MAX_OVERLOAD_BACKOFF_MILLIS);
              return loop.sleep(backoffMillis)
                  .then(
                      _ ->
                          repeatWhileOverloaded(
                              partitionId, sender, deadlineMillis, nextBackoffMillis));
            });
  }

  /** Sends a request that changes no data. An unreachable partition gives SQLSTATE 40001. */
  public <R extends PartitionResponse> Promise<R> sendOrRefuse(
      int partitionId, PartitionRequest<R> request) {
    return send(partitionId, request).recover(failure -> Promise.failed(createRefusal(failure)));
  }

  /** As {@link #sendOrRefuse}. A small read shares a call with the other reads of this turn. */
  public Promise<ReadResponse> sendRead(int partitionId, PartitionRequest.Read<?> request) {
    return sendRead(partitionId, request, /* allowsLease= */ false);
  }

  /** {@code allowsLease} requires that nothing but a query's result depends on the read. */
  public Promise<ReadResponse> sendRead(
      int partitionId, PartitionRequest.Read<?> request, boolean allowsLease) {
    int nodeId = findBatchNodeId(partitionId);
    if (nodeId != Network.NO_NODE && ReadBatcher.acceptsRead(request)) {
      requestCount++;
      return getBatcher(nodeId).addRead(partitionId, request, allowsLease);
    }
    return startLongRead(nodeId, () -> sendOrRefuse(partitionId, request));
  }

  /** Sends the reads of {@code fetch}. A key that gets no answer needs {@link #sendRead}. */
  public void readUnchangedRows(RowFetch fetch) {
    List<byte[]> keys = fetch.keys;
    requestCount++;
    for (int position = 0; position < keys.size(); position++) {
      byte[] key = keys.get(position);
      int nodeId = findBatchNodeId(Keys.getPartitionId(key));
      if (nodeId == Network.NO_NODE) {
        fetch.finishRead();
      } else {
        getBatcher(nodeId).addRowRead(key, fetch, position);
      }
    }
  }

  public ForwardedRows getForwardedRows() {
    return forwardedRows;
  }

  /** Returns whether a read of the partition would be this loop's only one to its node. */
  boolean isLeaderLinkIdle(int partitionId) {
    int nodeId = findBatchNodeId(partitionId);
    return nodeId != Network.NO_NODE && getBatcher(nodeId).isIdle();
  }

  /** Finds the partition's leader in the background, unless an open request does. */
  void refreshRoute(int partitionId) {
    if (getRoute(partitionId).getUnansweredCount() == 0) {
      send(partitionId, PartitionRoute.PING);
    }
  }

  private void refreshRoutes(int nodeId) {
    routeRefresher.refreshRoutes(nodeId, getBatcher(nodeId).getLoopCount());
  }

  public NodeClocks getNodeClocks() {
    return nodeClocks;
  }

  public LoopScanner getLoopScanner() {
    return loopScanner;
  }

  /** Follows {@code wait}, but fails soon after {@code cancellationCheck} begins to throw. */
  public <T> Promise<T> interruptOnCancel(Promise<T> wait, Runnable cancellationCheck) {
    return cancellableWaits.addWait(wait, cancellationCheck);
  }

  /** Converts the failure of a request that changed no data into the client's error. */
  public static SqlException createRefusal(RuntimeException failure) {
    return new SqlException(
        failure instanceof UnreachableException
            ? SqlState.SERIALIZATION_FAILURE
            : SqlState.INTERNAL_ERROR,
        String.valueOf(failure.getMessage()));
  }

  /** Sends {@code request} to one node, and repeats it only after {@code Overloaded}. */
  public <R extends PartitionResponse> Promise<R> sendToNode(
      int nodeId, int partitionId, PartitionRequest<R> request, long timeoutMillis) {
    var envelope = new PartitionRequest.Envelope(partitionId, request);
    return narrowResponse(
        repeatWhileOverloaded(
            partitionId,
            () ->
                loop.getMessenger()
                    .call(PartitionRequest.SERVICE, nodeId, partitionId, envelope, timeoutMillis),
            loop.getMonotonicMillis() + timeoutMillis,
            MIN_OVERLOAD_BACKOFF_MILLIS));
  }

  /**
   * Admission control for a commit. Waits for the participants that are known to have no leader,
   * and fails with {@link RetryException} if one has too many unanswered requests. A commit that
   * waits here holds no locks, and its failure is SQLSTATE 40001 instead of an unknown outcome.
   */
  public Promise<Unit> awaitAdmission(CommitRequest request) {
    var leaderlessIds = new ArrayList<Integer>(0);
    for (CommitRequest.Participant participant : request.getParticipants()) {
      PartitionRoute route = getRoute(participant.partitionId());
      if (route.getUnansweredCount() >= MAX_UNANSWERED_REQUESTS_PER_PARTITION) {
        return Promise.failed(new RetryException(RetryException.Reason.OVERLOADED));
      }
      if (route.isLeaderMissing()) {
        leaderlessIds.add(participant.partitionId());
      }
    }
    return Parallel.forEach(
        leaderlessIds, partitionId -> sendOrRefuse(partitionId, PartitionRoute.PING));
  }

  /** Returns false if the presumed leader, or half of the replicas, have stopped answering. */
  public boolean isLikelyAvailable(int partitionId) {
    int[] nodeIds = cluster.getReplicaNodeIds(partitionId);
    int silentCount = 0;
    for (int nodeId : nodeIds) {
      NodeActivity activity = activityByNodeId.get(nodeId);
      silentCount += activity != null && activity.silent ? 1 : 0;
    }
    return 2 * silentCount < nodeIds.length && findBatchNodeId(partitionId) != Network.NO_NODE;
  }

  /** Returns whether the last request to {@code partitionId} found no leader. */
  public boolean isLeaderMissing(int partitionId) {
    return getRoute(partitionId).isLeaderMissing();
  }

  /** Returns whether {@link #isLeaderMissing} has held for at least {@code durationMillis}. */
  public boolean isLeaderMissingFor(int partitionId, long durationMillis) {
    return getRoute(partitionId).isLeaderMissingFor(durationMillis);
  }

  /** Returns the node that last answered for the partition, or else its preferred leader. */
  public int getLeaderNodeId(int partitionId) {
    return getRoute(partitionId).getLeaderNodeId();
  }

  /** A read of the local node waits a turn, so that the other nodes' reads run at the same time. */
  private <T> Promise<T> startLongRead(int nodeId, Supplier<Promise<T>> read) {
    if (nodeId != network.getLocalNodeId()) {
      return read.get();
    }
    var result = new Promise<T>();
    loop.executeNextIteration(() -> read.get().forwardTo(result));
    return result;
  }

  private PartitionRoute getRoute(int partitionId) {
    if (partitionId >= routes.length) {
      routes = Arrays.copyOf(routes, 2 * partitionId + 1);
    }
    PartitionRoute route = routes[partitionId];
    if (route == null) {
      route =
          new PartitionRoute(
              loop,
              cluster,
              partitionId,
              this::getActivity,
              pingLimiter,
              slowRequestLog,
              redirectListener);
      routes[partitionId] = route;
    }
    return route;
  }

  /**
   * Returns the presumed leader's node, or {@link Network#NO_NODE} if it accepts no batches now.
   */
  public int findBatchNodeId(int partitionId) {
    PartitionRoute route = getRoute(partitionId);
    int nodeId = route.isLeaderMissing() ? Network.NO_NODE : route.getLeaderNodeId();
    return nodeId != Network.NO_NODE && getBatcher(nodeId).isAvailable() ? nodeId : Network.NO_NODE;
  }

  private ReadBatcher getBatcher(int nodeId) {
    ReadBatcher batcher = batchersByNodeId.get(nodeId);
    if (batcher == null) {
      batcher =
          new ReadBatcher(
              loop,
              nodeId,
              getActivity(nodeId),
              nodeClocks,
              readConfirmer,
              item -> sendOrRefuse(item.partitionId(), item.request()));
      batchersByNodeId.put(nodeId, batcher);
    }
    return batcher;
  }

  private RequestBatcher getRequestBatcher(int nodeId) {
    return requestBatchersByNodeId.computeIfAbsent(
        nodeId, _ -> new RequestBatcher(loop, nodeId, getActivity(nodeId), this::getRoute));
  }

  private NodeActivity getActivity(int nodeId) {
    return activityByNodeId.computeIfAbsent(nodeId, _ -> new NodeActivity());
  }

  /** One timer serves all requests, and none runs while the router is idle. */
  private void scheduleSweep() {
    if (!sweepScheduled) {
      sweepScheduled = true;
      loop.schedule(SWEEP_INTERVAL_MILLIS, this::sweepRoutes);
    }
  }

  private void sweepRoutes() {
    sweepScheduled = false;
    List<PartitionRoute> sweptRoutes = activeRoutes;
    activeRoutes = new ArrayList<>();
    long nowMillis = loop.getMonotonicMillis();
    for (PartitionRoute route : sweptRoutes) {
      route.checkProgress(nowMillis);
      route.active = route.getUnansweredCount() > 0;
      if (route.active) {
        activeRoutes.add(route);
        scheduleSweep();
      }
    }
  }
}
