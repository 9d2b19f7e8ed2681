package io.kindb.sql.activity;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Network;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Service;
import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import io.kindb.runtime.codec.RecordCodec;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks every event loop of every node for its activity, and answers for one loop. */
public final class ActivityCollector implements ActivitySource {
  private static final int SAMPLE_NODE_COUNT = 16;
  private static final long COPY_INTERVAL_MILLIS = 5_000;

  /**
   * The queries that all loops together send for one listing, unless each sends only the minimum.
   */
  private static final int MAX_LISTED_QUERY_COUNT = 20_000;

  /** The queries, and the sessions of each kind, that a loop contributes to an overview. */
  private static final int OVERVIEW_LIMIT = 16;

  private static final long MIN_OVERVIEW_AGE_MICROS = 1_000_000;
  private static final Service<Request, Report> SERVICE =
      new Service<>(90, RecordCodec.create(Request.class), RecordCodec.create(Report.class));

  enum Detail {
    @Tag(0)
    NONE,
    /** The history with its errors. */
    @Tag(1)
    HISTORY,
    /** The parts of a {@link ClusterLoad}. */
    @Tag(2)
    OVERVIEW,
    @Tag(3)
    QUERIES,
    @Tag(4)
    QUERY_RESET,
    /** The sessions with their advisory locks. */
    @Tag(5)
    LOCKS,
    @Tag(6)
    INDEX_SCANS
  }

  /** Without a detail, it asks for the sessions, or else for the latency history. */
  record Request(boolean listsSessions, @Since(5) Detail detail) {}

  /** {@code successorIntervals} is a copy of the history of {@code successorNodeId}. */
  record Report(
      int loopCount,
      List<SessionStatus> sessions,
      List<LatencyHistory.Interval> intervals,
      @Since(5) List<QueryTotals> queries,
      @Since(5) int successorNodeId,
      @Since(5) List<LatencyHistory.Interval> successorIntervals,
      @Since(5) SortedMap<Integer, Long> scanCountsByIndexId)
      implements LoopPoll.Answer {}

  /**
   * The sessions by process id, apart from those of {@code unreachableNodeIds}.
   *
   * @param isComplete whether every unreachable node is dead or removed
   */
  public record SessionList(
      List<SessionStatus> sessions, SortedSet<Integer> unreachableNodeIds, boolean isComplete) {}

  /** The queries by descending total time, apart from those of {@code unreachableNodeIds}. */
  public record QueryList(List<QueryTotals> queries, SortedSet<Integer> unreachableNodeIds) {}

  /** {@code isComplete} is false if some node did not report its counts. */
  public record IndexScans(Map<Integer, Long> countsByIndexId, boolean isComplete) {}

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final Supplier<Collection<Integer>> nodeIdLister;
  private final IntPredicate isNodeDeadOrRemoved;
  private final ActivityMonitor monitor;
  private int successorNodeId;
  private LatencyHistory successorHistory = new LatencyHistory();

  /** Registers a handler on {@code loop}. */
  public ActivityCollector(
      NodeRuntime runtime,
      EventLoop loop,
      Supplier<Collection<Integer>> nodeIdLister,
      IntPredicate isNodeDeadOrRemoved,
      ActivityMonitor monitor,
      Function<Boolean, Promise<List<SessionStatus>>> sessionLister) {
    this.runtime = runtime;
    this.loop = loop;
    this.isNodeDeadOrRemoved = isNodeDeadOrRemoved;
    this.nodeIdLister = nodeIdLister;
    this.monitor = monitor;
    loop.getMessenger()
        .serve(
            SERVICE,
            (_, request) ->
                request.listsSessions || request.detail == Detail.OVERVIEW
                    ? sessionLister
                        .apply(request.detail == Detail.LOCKS)
                        .map(sessions -> createReport(request, sessions))
                    : Promise.of(createReport(request, List.of())));
  }

  @Override
  public Promise<SessionList> listSessions() {
    return listSessions(Detail.NONE);
  }

  private Promise<SessionList> listSessions(Detail detail) {
    return collectReports(nodeIdLister.get(), new Request(true, detail))
        .map(
            reports ->
                new SessionList(
                    reports.listSessions(),
                    reports.unreachableNodeIds,
                    reports.unreachableNodeIds.stream().allMatch(isNodeDeadOrRemoved::test)));
  }

  @Override
  public Promise<SessionList> listSessionsWithLocks() {
    return listSessions(Detail.LOCKS);
  }

  @Override
  public Promise<IndexScans> countIndexScans() {
    return collectReports(nodeIdLister.get(), Detail.INDEX_SCANS)
        .map(
            reports ->
                new IndexScans(reports.scanCountsByIndexId, reports.unreachableNodeIds.isEmpty()));
  }

  @Override
  public Promise<QueryList> listQueries(boolean resets) {
    return collectReports(nodeIdLister.get(), resets ? Detail.QUERY_RESET : Detail.QUERIES)
        .map(reports -> new QueryList(reports.listQueries(), reports.unreachableNodeIds));
  }

  public Promise<ClusterLoad> collectLoad() {
    return collectReports(nodeIdLister.get(), Detail.OVERVIEW)
        .map(reports -> reports.createLoad(runtime.getWallClockMicros()));
  }

  /** Yields the sum over the first 16 of {@link #listSuccessorIds}, and as many gateways. */
  public Promise<LatencyHistory> collectSampleHistory() {
    Stream<Integer> gatewayIds =
        nodeIdLister.get().stream().filter(Network::isGatewayId).limit(SAMPLE_NODE_COUNT);
    return collectReports(
            Stream.concat(listSuccessorIds(SAMPLE_NODE_COUNT).stream(), gatewayIds)
                .distinct()
                .toList(),
            Detail.NONE)
        .map(ReportMerger::sumHistories);
  }

  /** Copies the next node's history periodically, so that it outlasts that node's process. */
  public void startHistoryCopies() {
    loop.schedule(COPY_INTERVAL_MILLIS, this::startHistoryCopies);
    for (int nodeId : listSuccessorIds(1)) {
      collectReports(List.of(nodeId), Detail.HISTORY)
          .onValue(
              reports -> {
                LatencyHistory history = reports.getHistory(nodeId);
                if (nodeId == successorNodeId) {
                  history.restoreIntervals(successorHistory);
                }
                successorNodeId = nodeId;
                successorHistory = history;
              });
    }
  }

  /** Returns the nodes whose ids follow the local one cyclically. */
  private List<Integer> listSuccessorIds(int limit) {
    int localNodeId = runtime.getNetwork().getLocalNodeId();
    return nodeIdLister.get().stream()
        .filter(nodeId -> nodeId != localNodeId)
        .sorted(Comparator.comparingLong(nodeId -> Integer.toUnsignedLong(nodeId - localNodeId)))
        .limit(limit)
        .toList();
  }

  private Report createReport(Request request, List<SessionStatus> sessions) {
    int loopCount = runtime.getEventLoops().size();
    Detail detail = request.detail;
    boolean isOverview = detail == Detail.OVERVIEW;
    List<QueryTotals> queries =
        switch (detail) {
          case NONE, HISTORY, LOCKS, INDEX_SCANS -> List.of();
          case OVERVIEW -> QueryTotals.selectRecent(monitor.listQueries(), OVERVIEW_LIMIT);
          case QUERIES -> {
            int share = MAX_LISTED_QUERY_COUNT / loopCount / Math.max(1, nodeIdLister.get().size());
            yield monitor.listQueries().stream()
                .sorted(QueryTotals.BY_TOTAL_TIME)
                .limit(Math.max(share, OVERVIEW_LIMIT))
                .toList();
          }
          case QUERY_RESET -> {
            monitor.resetQueries();
            yield List.of();
          }
        };
    return new Report(
        loopCount,
        isOverview ? selectOldestSessions(sessions) : sessions,
        request.listsSessions
            ? List.of()
            : monitor.getHistory().listIntervals(detail != Detail.NONE),
        queries,
        isOverview ? successorNodeId : 0,
        isOverview ? successorHistory.listIntervals(/* includesErrors= */ true) : List.of(),
        detail == Detail.INDEX_SCANS ? monitor.copyScanCounts() : new TreeMap<>());
  }

  /** The blocker of an old statement is usually among the oldest transactions. */
  private List<SessionStatus> selectOldestSessions(List<SessionStatus> sessions) {
    return Stream.concat(
            streamOldest(
                sessions, session -> session.isActive() ? session.queryStartMicros() : null),
            streamOldest(sessions, SessionStatus::transactionStartMicros))
        .distinct()
        .toList();
  }

  private Stream<SessionStatus> streamOldest(
      List<SessionStatus> sessions, Function<SessionStatus, @Nullable Long> startMicros) {
    ToLongFunction<SessionStatus> sortKey =
        session -> Objects.requireNonNullElse(startMicros.apply(session), Long.MAX_VALUE);
    long maxStartMicros = runtime.getWallClockMicros() - MIN_OVERVIEW_AGE_MICROS;
    return sessions.stream()
        .filter(session -> sortKey.applyAsLong(session) <= maxStartMicros)
        .sorted(Comparator.comparingLong(sortKey))
        .limit(OVERVIEW_LIMIT);
  }

  private Promise<ReportMerger> collectReports(Collection<Integer> nodeIds, Detail detail) {
    return collectReports(nodeIds, new Request(false, detail));
  }

  private Promise<ReportMerger> collectReports(Collection<Integer> nodeIds, Request request) {
    var reports = new ReportMerger();
    return new LoopPoll<>(loop, SERVICE, request)
        .queryNodes(nodeIds, reports::addReport)
        .map(
            unreachableNodeIds -> {
              reports.unreachableNodeIds.addAll(unreachableNodeIds);
              return reports;
            });
  }
}
