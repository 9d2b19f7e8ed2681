package io.kindb.control.job;

import io.kindb.control.async.Tasks;
import io.kindb.control.metadata.Leadership;
import io.kindb.partition.protocol.Fence;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.txn.PartitionRouter;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Sends requests to partitions until each has answered as required, or the leadership ends. */
record PartitionBroadcast(Leadership leadership, PartitionRouter router) {
  /** Below the router's call timeout, so that a long drain is not mistaken for a failure. */
  private static final long DRAIN_WAIT_MILLIS = 1_000;

  private static final long RETRY_DELAY_MILLIS = 2;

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
    return advanceFence(
        listPartitionIds(), fence, DRAIN_WAIT_MILLIS, PartitionResponse.FenceStatus::drained);
  }

  /** Makes {@code version}, which is rolled out, the only live one. */
  Promise<Unit> retirePredecessor(long version) {
    return advanceFence(listPartitionIds(), new Fence(version, version, version), 0, _ -> true);
  }

  /** Brings the router's knowledge of the partitions' leaders up to date. */
  Promise<Unit> findLeaders(List<Integer> partitionIds) {
    return advanceFence(partitionIds, Fence.INITIAL, 0, _ -> true);
  }

  Promise<Unit> dropRelations(List<Integer> relationIds) {
    if (relationIds.isEmpty()) {
      return Promise.done();
    }
    var request =
        new PartitionRequest.DropRelations(
            relationIds.stream().mapToInt(Integer::intValue).toArray());
    return sendToAll(listPartitionIds(), request, PartitionResponse.Done.class::isInstance);
  }

  private Promise<Unit> advanceFence(
      List<Integer> partitionIds,
      Fence fence,
      long drainWaitMillis,
      Predicate<PartitionResponse.FenceStatus> requirement) {
    return sendToAll(
        partitionIds,
        new PartitionRequest.AdvanceFence(fence, drainWaitMillis),
        response ->
            response instanceof PartitionResponse.FenceStatus status
                && status.fence().advanceTo(fence).equals(status.fence())
                && requirement.test(status));
  }

  private Promise<Unit> sendToAll(
      List<Integer> partitionIds,
      PartitionRequest request,
      Predicate<PartitionResponse> requirement) {
    return Tasks.runForEach(
        partitionIds,
        partitionIds.size(),
        partitionId ->
            Promise.repeatWhile(
                () ->
                    router
                        .send(partitionId, request)
                        .map(requirement::test)
                        .recover(_ -> Promise.of(false))
                        .then(
                            satisfied ->
                                satisfied
                                    ? Promise.of(false)
                                    : leadership.sleep(RETRY_DELAY_MILLIS).map(_ -> true))));
  }
}
