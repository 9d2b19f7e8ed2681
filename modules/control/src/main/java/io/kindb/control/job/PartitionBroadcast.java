package io.kindb.control.job;

import io.kindb.control.async.Tasks;
import io.kindb.control.metadata.Leadership;
import io.kindb.partition.protocol.Fence;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.txn.PartitionRouter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/** Sends requests to partitions until each has answered as required, or the leadership ends. */
record PartitionBroadcast(Leadership leadership, PartitionRouter router) {
  /** Below the router's call timeout, so that a long drain is not mistaken for a failure. */
  private static final long DRAIN_WAIT_MILLIS = 1_000;

  private static final long RETRY_DELAY_MILLIS = 2;

  /** Clients' requests queue behind these, so thousands at once would delay them by 100 ms. */
  private static final int FENCE_CONCURRENCY = 192;

  /** Each drop deletes up to 200 keys, or a range, on every replica. */
  private static final int DROP_CONCURRENCY = 48;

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

  private Promise<Unit> sendToAll(
      List<Integer> partitionIds,
      int concurrency,
      PartitionRequest request,
      BiPredicate<Integer, PartitionResponse> requirement) {
    return Tasks.runForEach(
        partitionIds,
        concurrency,
        partitionId ->
            Promise.repeatWhile(
                () ->
                    router
                        .send(partitionId, request)
                        .handle(
                            response -> Promise.of(requirement.test(partitionId, response)),
                            _ -> Promise.of(false))
                        .then(
                            satisfied ->
                                satisfied
                                    ? Promise.of(false)
                                    : leadership.sleep(RETRY_DELAY_MILLIS).map(_ -> true))));
  }
}
