package io.kindb.control.job;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Keys;
import io.kindb.control.metadata.MetadataCommand;
import io.kindb.control.metadata.MetadataLeadership;
import io.kindb.kvclient.PartitionRouter;
import io.kindb.partition.protocol.Fence;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends requests to partitions until each has answered as required, or the leadership ends. */
final class PartitionBroadcast {
  /** Below the router's call timeout, so that a long drain is not mistaken for a failure. */
  private static final long DRAIN_WAIT_MILLIS = 1_000;

  private static final long RETRY_DELAY_MILLIS = 2;
  private static final long CASCADE_POLL_MILLIS = 20;

  /** Clients' requests queue behind these, so thousands at once would delay them by 100 ms. */
  static final int FENCE_CONCURRENCY = 192;

  /** Each drop deletes up to 200 keys, or a range, on every replica. */
  private static final int DROP_CONCURRENCY = 48;

  private final MetadataLeadership leadership;
  private final PartitionRouter router;
  private final IntPredicate isOptional;

  /** What each partition that is still being asked has last been waiting for. */
  private final NavigableMap<Integer, String> obstaclesByPartitionId = new TreeMap<>();

  private Promise<Unit> lossReport = Promise.done();

  PartitionBroadcast(MetadataLeadership leadership, PartitionRouter router) {
    this(leadership, router, _ -> false);
  }

  /** A request to a partition that {@code isOptional} is not repeated if it reaches no leader. */
  PartitionBroadcast(
      MetadataLeadership leadership, PartitionRouter router, IntPredicate isOptional) {
    this.isOptional = isOptional;
    this.leadership = leadership;
    this.router = router;
  }

  /** Returns one thing that the requests in progress wait for, or null if there is none. */
  @Nullable String describeWait() {
    return obstaclesByPartitionId.isEmpty() ? null : obstaclesByPartitionId.firstEntry().getValue();
  }

  /**
   * Waits until the cascades that are running now no longer follow any of {@code foreignKeyIds}.
   */
  Promise<Unit> awaitCascades(List<Integer> foreignKeyIds) {
    var keyIds = new HashSet<>(foreignKeyIds);
    var cascadeIdsByPartitionId = new HashMap<Integer, List<TransactionId>>();
    var request = new PartitionRequest.ListTombstones();
    // Every partition is asked once before any is polled, so later cascades do not count.
    return sendToAll(
            listPartitionIds(),
            FENCE_CONCURRENCY,
            request,
            (partitionId, roots) -> {
              cascadeIdsByPartitionId.put(
                  partitionId, streamRoots(roots, keyIds).map(Tombstone::cascadeId).toList());
              return true;
            })
        .then(
            _ ->
                Parallel.forEach(
                    listPartitionIds(),
                    FENCE_CONCURRENCY,
                    id -> pollRoots(id, requireNonNull(cascadeIdsByPartitionId.get(id)), keyIds)));
  }

  List<Integer> listPartitionIds() {
    int partitionCount = leadership.getState().image().topology().getPartitionCount();
    return IntStream.rangeClosed(1, partitionCount).boxed().toList();
  }

  /**
   * Installs {@code version}, closes its predecessor, and waits until that has drained. The version
   * before the predecessor has drained everywhere already, and is retired by the same request. A
   * version that {@code hasBackfill} also needs {@link #completeVersion}.
   */
  Promise<Unit> rollOutVersion(long version, boolean hasBackfill) {
    Fence fence = createFence(version - 1, version, hasBackfill ? version - 1 : version, 0);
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

  /** Records that the backfills of {@code version} have ended, which admits its successor. */
  Promise<Unit> completeVersion(long version) {
    return advanceAllFences(createFence(0, version, version, 0));
  }

  /**
   * Makes {@code version}, which is rolled out, the only live one. If it {@code endsAllJobs}, its
   * relations are recorded as complete.
   */
  Promise<Unit> retirePredecessor(long version, boolean endsAllJobs) {
    int nextId = endsAllJobs ? leadership.getState().image().catalog().nextId() : 0;
    return advanceAllFences(createFence(version, version, version, nextId));
  }

  Promise<Long> fetchMaxInstalledVersion() {
    return fetchFences()
        .map(fences -> fences.values().stream().mapToLong(Fence::installedVersion).max().orElse(0));
  }

  /** Yields the fences by partition id. */
  Promise<NavigableMap<Integer, Fence>> fetchFences() {
    var fences = new TreeMap<Integer, Fence>();
    return advanceFence(
            listPartitionIds(),
            Fence.INITIAL,
            0,
            (partitionId, status) -> {
              fences.put(partitionId, status.fence());
              return true;
            })
        .map(_ -> fences);
  }

  /**
   * Records that the incomplete relations of each of {@code fences}, by partition id, are repaired.
   */
  Promise<Unit> recordRepairs(NavigableMap<Integer, Fence> fences) {
    return Parallel.forEach(
        fences.entrySet(),
        FENCE_CONCURRENCY,
        entry ->
            advanceFence(
                List.of(entry.getKey()),
                entry.getValue().createRepairedFence(),
                0,
                (_, _) -> true));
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
    return sendToAll(listPartitionIds(), DROP_CONCURRENCY, request, (_, _) -> true);
  }

  private static Fence createFence(
      long minStepVersion, long version, long completedVersion, int idBound) {
    return new Fence(minStepVersion, version, version).withCompletion(completedVersion, idBound);
  }

  private Promise<Unit> advanceAllFences(Fence fence) {
    return advanceFence(listPartitionIds(), fence, 0, (_, _) -> true);
  }

  private Promise<Unit> advanceFence(
      List<Integer> partitionIds,
      Fence fence,
      long drainWaitMillis,
      BiPredicate<Integer, PartitionResponse.FenceStatus> requirement) {
    Catalog previous = leadership.getState().image().previousCatalog();
    int previousNextId = previous == null || fence.completedVersion() == 0 ? 0 : previous.nextId();
    return sendToAll(
        partitionIds,
        FENCE_CONCURRENCY,
        new PartitionRequest.AdvanceFence(fence, drainWaitMillis, previousNextId),
        (partitionId, status) -> {
          reportUndetectedLoss(status.fence());
          return status.fence().advanceTo(fence).equals(status.fence())
              && requirement.test(partitionId, status);
        });
  }

  /** Only a restore starts a repair, and a store cannot report a rollback at the block level. */
  private void reportUndetectedLoss(Fence fence) {
    if (fence.hasPendingRepair()
        && lossReport.isDone()
        && !leadership.getState().hasUnresolvedRestore()) {
      lossReport = leadership.propose(new MetadataCommand.RecordRestore());
    }
  }

  private Promise<Unit> pollRoots(
      int partitionId, List<TransactionId> cascadeIds, Set<Integer> keyIds) {
    return cascadeIds.isEmpty()
        ? Promise.done()
        : sendUntil(
            partitionId,
            new PartitionRequest.ListTombstones(),
            CASCADE_POLL_MILLIS,
            roots ->
                streamRoots(roots, keyIds)
                    .filter(root -> cascadeIds.contains(root.cascadeId()))
                    .findFirst()
                    .map(root -> describeCascade(Keys.getRelationId(root.rowKey()))));
  }

  private static Stream<Tombstone> streamRoots(
      PartitionResponse.Tombstones roots, Set<Integer> keyIds) {
    return roots.roots().stream()
        .map(PartitionResponse.TombstoneStatus::tombstone)
        .filter(root -> root.followsAny(keyIds::contains));
  }

  private String describeObstacle(int partitionId, PartitionResponse response) {
    if (!(response instanceof PartitionResponse.FenceStatus status)) {
      return describeLeader(partitionId);
    }
    return status.cascadeTableId() != 0
        ? describeCascade(status.cascadeTableId())
        : "a transaction that is committing in partition " + partitionId;
  }

  private static String describeLeader(int partitionId) {
    return "a leader of partition " + partitionId;
  }

  private String describeCascade(int tableId) {
    return leadership.getState().image().catalog().tables().stream()
        .filter(table -> table.id() == tableId)
        .map(table -> "a cascade from table \"%s\"".formatted(table.name()))
        .findFirst()
        .orElse("a cascade from a table that is being dropped");
  }

  private <R extends PartitionResponse> Promise<Unit> sendToAll(
      List<Integer> partitionIds,
      int concurrency,
      PartitionRequest<R> request,
      BiPredicate<Integer, R> requirement) {
    return Parallel.forEach(
        partitionIds,
        concurrency,
        partitionId ->
            sendUntil(
                partitionId,
                request,
                RETRY_DELAY_MILLIS,
                response ->
                    requirement.test(partitionId, response)
                        ? Optional.empty()
                        : Optional.of(describeObstacle(partitionId, response))));
  }

  /**
   * Repeats {@code request} until {@code obstacleFinder} finds nothing to wait for in its response.
   */
  private <R extends PartitionResponse> Promise<Unit> sendUntil(
      int partitionId,
      PartitionRequest<R> request,
      long delayMillis,
      Function<R, Optional<String>> obstacleFinder) {
    return Promise.repeatWhile(
        () ->
            router
                .send(partitionId, request)
                .handle(
                    response -> Promise.of(obstacleFinder.apply(response)),
                    _ ->
                        Promise.of(
                            Optional.of(describeLeader(partitionId))
                                .filter(_ -> !isOptional.test(partitionId))))
                .then(
                    obstacle -> {
                      obstaclesByPartitionId.compute(partitionId, (_, _) -> obstacle.orElse(null));
                      return obstacle.isEmpty()
                          ? Promise.of(false)
                          : leadership.sleep(delayMillis).map(_ -> true);
                    }));
  }
}
