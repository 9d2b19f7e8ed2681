package io.kindb.kvclient;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.RowProjection;
import io.kindb.partition.protocol.LoopScan;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse.Page;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.runtime.ClusterFeature;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Promise;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends a {@link LoopScan} to every event loop of every storage node, for one loop of this one.
 *
 * <p>Invariant (I6): each partition is covered by one confirmed answer, or is listed as omitted.
 */
public final class LoopScanner {
  /** Exceeds the time after which a silent leader is replaced. */
  private static final long BARRIER_CALL_TIMEOUT_MILLIS = 800;

  /**
   * The answers of one round.
   *
   * @param pages null if a loop has had no page. The round has then ended early
   * @param omittedIds the partitions that the caller has to ask by themselves
   */
  public record Result(@Nullable List<Page> pages, IntList omittedIds, long barrierDebtMillis) {}

  private record LoopId(int nodeId, int loopIndex) {}

  private final EventLoop loop;
  private final NodeRuntime runtime;
  private final ClusterView cluster;
  private final ReadConfirmer confirmer;
  private final IntFunction<ReadBatcher> batchers;
  private final Map<LoopId, RosterCopy> rostersByLoopId = new HashMap<>();
  private IntList lastOmittedIds = IntList.of();

  LoopScanner(
      EventLoop loop,
      NodeRuntime runtime,
      ClusterView cluster,
      ReadConfirmer confirmer,
      IntFunction<ReadBatcher> batchers) {
    this.loop = loop;
    this.runtime = runtime;
    this.cluster = cluster;
    this.confirmer = confirmer;
    this.batchers = batchers;
  }

  /** Returns the partitions that the last complete round has omitted. */
  public IntList getLastOmittedIds() {
    return lastOmittedIds;
  }

  /** Never fails. It completes as soon as all partitions are covered. */
  public Promise<Result> scanLoops(
      PartitionRequest.Scan scan, @Nullable RowProjection projection, int partitionCount) {
    var round = new Round(scan, projection, partitionCount);
    if (runtime.getClusterVersion().isActive(ClusterFeature.LOOP_SCANS)) {
      Set<Integer> nodeIds = cluster.getMemberIds();
      rostersByLoopId.keySet().removeIf(id -> !nodeIds.contains(id.nodeId));
      nodeIds.forEach(round::askNode);
    }
    round.finishCall();
    return round.result;
  }

  /**
   * A barrier reads no row, so the disk that has delayed a batch does not delay it. A request for
   * each partition would take longer than a late answer, and no commit waits for that answer.
   */
  private static boolean toleratesSlowNode(ReadTime time) {
    return time instanceof ReadTime.CloseBarrier
        || (time instanceof ReadTime.OpenBarrier open && open.arbiter() != null);
  }

  private final class Round {
    final Promise<Result> result = new Promise<>();

    private final PartitionRequest.Scan scan;
    private final @Nullable RowProjection projection;
    private final int partitionCount;
    private final BitSet coveredIds = new BitSet();
    private final List<Page> pages = new ArrayList<>();
    private long barrierDebtMillis;
    private int openCallCount = 1;

    Round(PartitionRequest.Scan scan, @Nullable RowProjection projection, int partitionCount) {
      this.scan = scan;
      this.projection = projection;
      this.partitionCount = partitionCount;
    }

    void askNode(int nodeId) {
      ReadBatcher batcher = batchers.apply(nodeId);
      if (toleratesSlowNode(scan.time()) ? batcher.isSilent() : !batcher.isAvailable()) {
        return;
      }
      int loopCount = batcher.getLoopCount();
      for (int loopIndex = 0; loopIndex < loopCount; loopIndex++) {
        askLoop(new LoopId(nodeId, loopIndex), loopCount);
      }
    }

    /** The local node's loops are asked last, so that the other nodes work at the same time. */
    private void askLoop(LoopId id, int knownLoopCount) {
      openCallCount++;
      if (id.nodeId == runtime.getNetwork().getLocalNodeId()) {
        loop.executeNextIteration(() -> sendCall(id, knownLoopCount));
      } else {
        sendCall(id, knownLoopCount);
      }
    }

    private void sendCall(LoopId id, int knownLoopCount) {
      RosterCopy known = rostersByLoopId.get(id);
      if (known != null) {
        confirmer.startCall(id.nodeId, known.listRepresentativeIds(), /* allowsLease= */ false);
      }
      ReadConfirmer.CallStart start = confirmer.markStart(/* allowsLease= */ false);
      long timeoutMillis =
          Math.max(
              ReadBatcher.computeTimeoutMillis(loop),
              toleratesSlowNode(scan.time()) ? BARRIER_CALL_TIMEOUT_MILLIS : 0);
      var request = new LoopScan(scan, projection, partitionCount, known == null ? 0 : known.id);
      loop.getMessenger()
          .call(LoopScan.SERVICE, id.nodeId, id.loopIndex, request, timeoutMillis)
          .handle(
              answer -> {
                batchers.apply(id.nodeId).recordAnswer(answer.loopCount());
                for (int index = knownLoopCount;
                    id.loopIndex == 0 && index < answer.loopCount();
                    index++) {
                  askLoop(new LoopId(id.nodeId, index), answer.loopCount());
                }
                RosterCopy roster = updateRoster(id, known, answer);
                return roster
                    .confirmLeaders(confirmer, start, answer.clock())
                    .map(isConfirmed -> isConfirmed && tryAddAnswer(roster, answer));
              },
              _ -> {
                batchers.apply(id.nodeId).suspend();
                return Promise.of(false);
              })
          .onValue(_ -> finishCall());
    }

    private RosterCopy updateRoster(LoopId id, @Nullable RosterCopy known, LoopScan.Answer answer) {
      if (answer.quorums() == null) {
        return requireNonNull(known);
      }
      var roster =
          new RosterCopy(
              answer.rosterId(), answer.quorums(), runtime, loop.getMessenger().getEchoes());
      rostersByLoopId.put(id, roster);
      return roster;
    }

    /** Two loops may both have led a partition during the round, and its keys must count once. */
    private boolean tryAddAnswer(RosterCopy roster, LoopScan.Answer answer) {
      var partitionIds = (BitSet) roster.partitionIds.clone();
      answer.omittedIds().forEach(partitionIds::clear);
      if (partitionIds.isEmpty() || partitionIds.intersects(coveredIds)) {
        return false;
      }
      if (answer.page() == null) {
        result.complete(new Result(null, IntList.of(), barrierDebtMillis));
        return false;
      }
      coveredIds.or(partitionIds);
      pages.add(answer.page());
      barrierDebtMillis = Math.max(barrierDebtMillis, answer.barrierDebtMillis());
      return true;
    }

    void finishCall() {
      if ((--openCallCount == 0 || coveredIds.nextClearBit(1) > partitionCount)
          && !result.isDone()) {
        var omittedIds = new IntArrayList();
        for (int id = coveredIds.nextClearBit(1);
            id <= partitionCount;
            id = coveredIds.nextClearBit(id + 1)) {
          omittedIds.add(id);
        }
        lastOmittedIds = omittedIds;
        result.complete(new Result(List.copyOf(pages), omittedIds, barrierDebtMillis));
      }
    }
  }
}
