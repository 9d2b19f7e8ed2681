package io.kindb.control.job;

import io.kindb.catalog.Keys;
import io.kindb.control.async.Tasks;
import io.kindb.control.metadata.Leadership;
import io.kindb.partition.protocol.Fence;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.txn.PartitionRouter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends requests to partitions until each has answered as required, or the leadership ends. */
final class PartitionBroadcast {
  /** Below the router's call timeout, so that a long drain is not mistaken for a failure. */
  private static final long DRAIN_WAIT_MILLIS = 1_000;

  private static final long RETRY_DELAY_MILLIS = 2;

  /** Clients' requests queue behind these, so thousands at once would delay them by 100 ms. */
  private static final int FENCE_CONCURRENCY = 192;

  /** Each drop deletes up to 200 keys, or a range, on every replica. */
  private static final int DROP_CONCURRENCY = 48;

  private final Leadership leadership;
  private final PartitionRouter router;

  /** The last unsatisfactory answer of each partition that is still asked; null if it gave none. */
  private final NavigableMap<Integer, @Nullable PartitionResponse> obstaclesByPartitionId =
      new TreeMap<>();

  PartitionBroadcast(Leadership leadership, PartitionRouter router) {
    this.leadership = leadership;
    this.router = router;
  }

  /** Returns one thing that the requests in progress wait for, or null if there is none. */
  @Nullable String describeWait() {
    var obstacle = obstaclesByPartitionId.firstEntry();
    if (obstacle == null) {
      return null;
    }
    return switch (obstacle.getValue()) {
      case PartitionResponse.FenceStatus status when status.cascadeTableId() != 0 ->
          describeCascade(status.cascadeTableId());
      case PartitionResponse.FenceStatus _ ->
          "a transaction that is committing in partition " + obstacle.getKey();
      case PartitionResponse.Tombstones(var roots) ->
          describeCascade(Keys.getRelationId(roots.getFirst().tombstone().rowKey()));
      case null, default -> "a leader of partition " + obstacle.getKey();
    };
  }

  /** Waits for the cascades that are running now and follow one of {@code foreignKeyIds}. */
  Promise<Unit> awaitCascades(List<Integer> foreignKeyIds) {
    var keyIds = new HashSet<>(foreignKeyIds);
    var rootsByPartitionId = new TreeMap<Integer, List<PartitionResponse.TombstoneStatus>>();
    return sendToAll(
            listPartitionIds(),
            FENCE_CONCURRENCY,
            new PartitionRequest.ListTombstones(),
            (partitionId, response) -> {
              if (!(response instanceof PartitionResponse.Tombstones(var roots))) {
                return false;
              }
              rootsByPartitionId.put(
                  partitionId,
                  roots.stream()
                      .filter(root -> root.tombstone().followsAny(keyIds::contains))
                      .toList());
              return true;
            })
        .then(
            _ ->
                Tasks.runForEach(
                    rootsByPartitionId.entrySet(),
                    FENCE_CONCURRENCY,
                    entry -> awaitRoots(entry.getKey(), entry.getValue())));
  }

  List<Integer> listPartitionIds() {
    int partitionCount = leadership.getState().image().topology().getPartitionCount();
    return IntStream.rangeClosed(1, partitionCount).boxed().toList();
  }

  /**
   * Installs {@code version}, closes its predecessor, and waits until that has drained. The version
   * before the predecessor has drained everywhere already, and is retired by the same request.
   */
  Promise<Unit> rollOutVersion(long version) {
    var fence = new Fence(version - 1, version, version);
    // Only the partitions that have not drained at the first request get one that waits.
    var drainingIds = new ArrayList<Integer>();
    return advanceFence(
            listPartitionIds(),
            fence,
            0,
            (partitionId, status) -> status.drained() || drainingIds.add(partitionId))
        .then(
            _ ->
                advanceFence(
                    drainingIds, fence, DRAIN_WAIT_MILLIS, (_, status) -> status.drained()));
  }

  /** Makes {@code version}, which is rolled out, the only live one. */
  Promise<Unit> retirePredecessor(long version) {
    return advanceFence(
        listPartitionIds(), new Fence(version, version, version), 0, (_, _) -> true);
  }

  /** Brings the router's knowledge of the partitions' leaders up to date. */
  Promise<Unit> findLeaders(List<Integer> partitionIds) {
    return advanceFence(partitionIds, Fence.INITIAL, 0, (_, _) -> true);
  }

  Promise<Unit> dropRelations(List<Integer> relationIds) {
    if (relationIds.isEmpty()) {
      return Promise.done();
    }
    var request =
        new PartitionRequest.DropRelations(
            relationIds.stream().mapToInt(Integer::intValue).toArray());
    return sendToAll(
        listPartitionIds(),
        DROP_CONCURRENCY,
        request,
        (_, response) -> response instanceof PartitionResponse.Done);
  }

  private Promise<Unit> advanceFence(
      List<Integer> partitionIds,
      Fence fence,
      long drainWaitMillis,
      BiPredicate<Integer, PartitionResponse.FenceStatus> requirement) {
    return sendToAll(
        partitionIds,
        FENCE_CONCURRENCY,
        new PartitionRequest.AdvanceFence(fence, drainWaitMillis),
        (partitionId, response) ->
            response instanceof PartitionResponse.FenceStatus status
                && status.fence().advanceTo(fence).equals(status.fence())
                && requirement.test(partitionId, status));
  }

  private Promise<Unit> awaitRoots(int partitionId, List<PartitionResponse.TombstoneStatus> roots) {
    return Tasks.runForEach(
        roots,
        1,
        root -> {
          var request =
              new PartitionRequest.AwaitRows(
                  List.of(root.tombstone().rowKey()), true, DRAIN_WAIT_MILLIS);
          obstaclesByPartitionId.put(partitionId, new PartitionResponse.Tombstones(List.of(root)));
          return sendUntil(partitionId, request, PartitionResponse.Done.class::isInstance);
        });
  }

  private String describeCascade(int tableId) {
    return leadership.getState().image().catalog().tables().stream()
        .filter(table -> table.id() == tableId)
        .map(table -> "a cascade from table \"%s\"".formatted(table.name()))
        .findFirst()
        .orElse("a cascade from a table that is being dropped");
  }

  private Promise<Unit> sendToAll(
      List<Integer> partitionIds,
      int concurrency,
      PartitionRequest request,
      BiPredicate<Integer, PartitionResponse> requirement) {
    return Tasks.runForEach(
        partitionIds,
        concurrency,
        partitionId ->
            sendUntil(partitionId, request, response -> requirement.test(partitionId, response)));
  }

  private Promise<Unit> sendUntil(
      int partitionId, PartitionRequest request, Predicate<PartitionResponse> requirement) {
    return Promise.repeatWhile(
        () ->
            router
                .send(partitionId, request)
                .handle(
                    response -> {
                      if (!requirement.test(response)) {
                        return delayRetry(partitionId, response);
                      }
                      obstaclesByPartitionId.remove(partitionId);
                      return Promise.of(false);
                    },
                    _ -> delayRetry(partitionId, null)));
  }

  private Promise<Boolean> delayRetry(int partitionId, @Nullable PartitionResponse response) {
    if (!(response instanceof PartitionResponse.TimedOut)) {
      obstaclesByPartitionId.put(partitionId, response);
    }
    return leadership.sleep(RETRY_DELAY_MILLIS).map(_ -> true);
  }
}
