package io.kindb.simulator.run;

import io.kindb.kvclient.ClusterView;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.ParticipantLists;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.Step;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.Effect;
import io.kindb.replication.snapshot.SnapshotRequest;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.runtime.CallObserver;
import io.kindb.simulator.runtime.SimulatedNode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Counts rare protocol paths, by observing the calls that nodes serve and their placement. */
final class RarePathCounter implements CallObserver {
  private record StepKey(
      TransactionId cascadeId, int foreignKeyId, long referenceId, ByteBuffer primaryKey) {}

  /** The nodes that first sent and first received a step. */
  private record StepRoute(int sourceNodeId, SimulatedNode server) {}

  private record Placement(int partitionId, Set<Integer> nodeIds) {}

  private static final long PLACEMENT_POLL_MILLIS = 100;

  private final SimulatedCluster cluster;
  private final int partitionCount;
  private final int replicaCount;
  private final RunStatistics statistics;
  private final Map<StepKey, StepRoute> routesByStep = new HashMap<>();
  private final Set<TransactionId> wideIds = new HashSet<>();
  private final Set<TransactionId> recoveredIds = new HashSet<>();
  private final Set<Placement> placements = new HashSet<>();

  RarePathCounter(
      SimulatedCluster cluster, int partitionCount, int replicaCount, RunStatistics statistics) {
    this.cluster = cluster;
    this.partitionCount = partitionCount;
    this.replicaCount = replicaCount;
    this.statistics = statistics;
  }

  /** Must be called before the first move. */
  void start() {
    placements.addAll(listPlacements());
    cluster.getSimulation().addCallObserver(this);
    cluster.addEffectListener(
        effect ->
            countIf(
                (effect instanceof Effect.Cleanup cleanup && !cleanup.ranges().isEmpty())
                    || (effect instanceof Effect.Mutate mutate
                        && !mutate.removedRanges().isEmpty()),
                "path: range deletion on a replica"));
    countMoves();
  }

  @Override
  public void observeCall(
      SimulatedNode server, int sourceNodeId, Object request, Promise<?> response) {
    if (request
        instanceof PartitionRequest.Envelope(int partitionId, PartitionRequest<?> content, _)) {
      switch (content) {
        case PartitionRequest.ApplySteps apply ->
            observeSteps(partitionId, new StepRoute(sourceNodeId, server), apply, response);
        case PartitionRequest.Prepare prepare -> observePrepare(prepare, response);
        case PartitionRequest.RecoverVote(TransactionId id) -> observeRecovery(id, response);
        case PartitionRequest.Pin _ -> statistics.countEvent("path: partition pinned");
        default -> {}
      }
      response.onComplete((value, _) -> countRefusal(value));
    } else if (request instanceof SnapshotRequest.Finish) {
      response.onComplete(
          (value, _) -> countIf(Boolean.TRUE.equals(value), "path: snapshot received in full"));
    }
  }

  private void observeSteps(
      int partitionId, StepRoute route, PartitionRequest.ApplySteps request, Promise<?> response) {
    countIf(request.paced(), "path: cascade steps in a batch of requests");
    var keys = new ArrayList<StepKey>();
    for (Step step : request.steps().decodeSteps()) {
      keys.add(
          new StepKey(
              request.cascade().id(),
              step.foreignKeyId(),
              step.referenceId(),
              ByteBuffer.wrap(step.primaryKey())));
    }
    keys.forEach(key -> routesByStep.putIfAbsent(key, route));
    response.onComplete(
        (value, _) -> {
          if (value instanceof PartitionResponse.StepResults results) {
            for (int index = 0; index < keys.size(); index++) {
              PartitionResponse.StepStatus status = results.statuses().get(index);
              if (status != PartitionResponse.StepStatus.PENDING
                  && status != PartitionResponse.StepStatus.WAITING) {
                countStep(partitionId, route, routesByStep.remove(keys.get(index)));
              }
            }
          }
        });
  }

  private void countStep(int partitionId, StepRoute route, @Nullable StepRoute firstRoute) {
    if (firstRoute != null) {
      ClusterView view = cluster.findClusterView(route.server.getIndex());
      statistics.countEvent("path: cascade step");
      countIf(!firstRoute.equals(route), "path: cascade step across a leader change");
      countIf(
          view != null && view.getReplicaNodeIds(partitionId).length > replicaCount,
          "path: cascade step during a move");
    }
  }

  private void observePrepare(PartitionRequest.Prepare prepare, Promise<?> response) {
    countIf(
        ParticipantLists.isDelegating(prepare.participantIds()) && wideIds.add(prepare.id()),
        "path: transaction with a primary");
    response.onComplete(
        (value, _) ->
            countIf(
                value instanceof PartitionResponse.OutcomeUnknown,
                "path: prepare below the watermark"));
  }

  /** A request that only checks whether a primary has forgotten a commit finds no open vote. */
  private void observeRecovery(TransactionId id, Promise<?> response) {
    response.onComplete(
        (value, _) -> {
          boolean isOpenVote =
              value instanceof PartitionResponse.Prepared
                  || value instanceof PartitionResponse.Aborted;
          if (isOpenVote && recoveredIds.add(id)) {
            statistics.countEvent("path: commit recovery");
            countIf(wideIds.contains(id), "path: commit recovery through a primary");
          }
        });
  }

  private void countRefusal(@Nullable Object response) {
    AbortReason reason =
        response instanceof PartitionResponse.Aborted aborted ? aborted.reason() : null;
    countIf(
        response instanceof PartitionResponse.SenderBehind || reason == AbortReason.SENDER_BEHIND,
        "path: fence refusal, sender behind");
    countIf(
        response instanceof PartitionResponse.PartitionBehind
            || reason == AbortReason.PARTITION_BEHIND,
        "path: fence refusal, partition behind");
  }

  /** Counts each new replica set of a partition once, so a move back is not counted. */
  private void countMoves() {
    listPlacements().forEach(placement -> countIf(placements.add(placement), RunStatistics.MOVE));
    cluster.getSimulation().schedule(PLACEMENT_POLL_MILLIS, this::countMoves);
  }

  /** Returns the replica sets of the partitions that are not moving, in the view of one node. */
  private List<Placement> listPlacements() {
    ClusterView view =
        IntStream.range(0, cluster.getNodeCount())
            .mapToObj(cluster::findClusterView)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    var settled = new ArrayList<Placement>();
    for (int partitionId = 1; view != null && partitionId <= partitionCount; partitionId++) {
      int[] nodeIds = view.getReplicaNodeIds(partitionId);
      if (nodeIds.length == replicaCount) {
        settled.add(
            new Placement(partitionId, Arrays.stream(nodeIds).boxed().collect(Collectors.toSet())));
      }
    }
    return settled;
  }

  private void countIf(boolean condition, String name) {
    if (condition) {
      statistics.countEvent(name);
    }
  }
}
