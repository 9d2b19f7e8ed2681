package io.kindb.sql.activity;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Service;
import io.kindb.runtime.UnreachableException;
import io.kindb.runtime.codec.RecordCodec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Asks every event loop of every node for its activity, and answers for one loop. */
public final class ActivityCollector {
  private static final long TIMEOUT_MILLIS = 1_000;
  private static final int SAMPLE_NODE_COUNT = 16;
  private static final Service<Request, Report> SERVICE =
      new Service<>(90, RecordCodec.create(Request.class), RecordCodec.create(Report.class));

  /** Asks for the sessions, or else for the latency history. */
  record Request(boolean listsSessions) {}

  record Report(
      int loopCount, List<SessionStatus> sessions, List<LatencyHistory.Interval> intervals) {}

  /**
   * The sessions by process id, apart from those of {@code unreachableNodeIds}.
   *
   * @param isComplete whether every unreachable node is dead or removed
   */
  public record SessionList(
      List<SessionStatus> sessions, SortedSet<Integer> unreachableNodeIds, boolean isComplete) {}

  private final EventLoop loop;
  private final Supplier<Collection<Integer>> nodeIdLister;
  private final IntPredicate isNodeDeadOrRemoved;

  /** Registers a handler on {@code loop}, which is one of the node's {@code loopCount}. */
  public ActivityCollector(
      EventLoop loop,
      int loopCount,
      Supplier<Collection<Integer>> nodeIdLister,
      IntPredicate isNodeDeadOrRemoved,
      ActivityMonitor monitor,
      Supplier<Promise<List<SessionStatus>>> sessionLister) {
    this.loop = loop;
    this.isNodeDeadOrRemoved = isNodeDeadOrRemoved;
    this.nodeIdLister = nodeIdLister;
    loop.getMessenger()
        .serve(
            SERVICE,
            (_, request) ->
                request.listsSessions
                    ? sessionLister.get().map(found -> new Report(loopCount, found, List.of()))
                    : Promise.of(
                        new Report(loopCount, List.of(), monitor.getHistory().listIntervals())));
  }

  public Promise<SessionList> listSessions() {
    var sessions = new ArrayList<SessionStatus>();
    return collectReports(
            nodeIdLister.get(), new Request(true), report -> sessions.addAll(report.sessions))
        .map(
            unreachableNodeIds -> {
              sessions.sort(Comparator.comparingInt(SessionStatus::processId));
              return new SessionList(
                  sessions,
                  unreachableNodeIds,
                  unreachableNodeIds.stream().allMatch(isNodeDeadOrRemoved::test));
            });
  }

  /** Yields the sum over the nodes that answer. */
  public Promise<LatencyHistory> collectHistory() {
    return collectHistory(nodeIdLister.get());
  }

  /** Yields the sum over the nodes whose ids follow {@code localNodeId} cyclically, at most 16. */
  public Promise<LatencyHistory> collectSampleHistory(int localNodeId) {
    return collectHistory(
        nodeIdLister.get().stream()
            .filter(nodeId -> nodeId != localNodeId)
            .sorted(
                Comparator.comparingLong(nodeId -> Integer.toUnsignedLong(nodeId - localNodeId)))
            .limit(SAMPLE_NODE_COUNT)
            .toList());
  }

  private Promise<LatencyHistory> collectHistory(Collection<Integer> nodeIds) {
    var total = new LatencyHistory();
    return collectReports(
            nodeIds, new Request(false), report -> report.intervals.forEach(total::addInterval))
        .map(_ -> total);
  }

  /** Yields the nodes of which some loop did not answer. */
  private Promise<SortedSet<Integer>> collectReports(
      Collection<Integer> nodeIds, Request request, Consumer<Report> consumer) {
    SortedSet<Integer> unreachableNodeIds = new TreeSet<>();
    var queries = new ArrayList<Promise<Boolean>>();
    for (int nodeId : nodeIds) {
      queries.add(
          queryNode(nodeId, request, consumer)
              .recover(
                  failure ->
                      failure instanceof UnreachableException
                          ? Promise.of(unreachableNodeIds.add(nodeId))
                          : Promise.failed(failure)));
    }
    return Promise.all(queries).map(_ -> unreachableNodeIds);
  }

  /** The first loop's answer tells how many others there are. */
  private Promise<Boolean> queryNode(int nodeId, Request request, Consumer<Report> consumer) {
    return queryLoop(nodeId, 0, request)
        .then(
            first -> {
              consumer.accept(first);
              return Promise.all(
                  IntStream.range(1, first.loopCount)
                      .mapToObj(loopIndex -> queryLoop(nodeId, loopIndex, request))
                      .toList());
            })
        .map(
            others -> {
              others.forEach(consumer);
              return true;
            });
  }

  private Promise<Report> queryLoop(int nodeId, int loopIndex, Request request) {
    return loop.getMessenger().call(SERVICE, nodeId, loopIndex, request, TIMEOUT_MILLIS);
  }
}
