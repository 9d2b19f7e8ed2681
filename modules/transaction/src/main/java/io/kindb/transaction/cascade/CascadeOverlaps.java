package io.kindb.transaction.cascade;

import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.Parallel;
import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.WorkClass;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Waits for overlaps on behalf of the tombstones of one event loop.
 *
 * <p>A step cannot wait for a tombstone that it has not created: the rows may form a cycle, and the
 * other tombstone may need the step's share of a window. Instead the step reports that tombstone's
 * cascade as an <i>overlap</i>, which passes from each tombstone to its creator, up to a root. A
 * tombstone stays until the roots of its overlaps, and of theirs, have finished their steps. No
 * step waits for that, so the wait cannot deadlock.
 */
final class CascadeOverlaps {
  private static final long POLL_MILLIS = 2_000;
  private static final long RETRY_DELAY_MILLIS = 20;

  private final Gateway gateway;

  /** The tombstones of a cascade mostly have the same overlaps, so they share one wait. */
  private final Map<List<CascadeAddress>, Promise<Unit>> waitsByOverlaps = new HashMap<>();

  CascadeOverlaps(Gateway gateway) {
    this.gateway = gateway;
  }

  /**
   * Completes when {@code overlaps}, and transitively their overlaps, have finished their steps.
   * Never fails.
   */
  Promise<Unit> awaitOverlaps(List<CascadeAddress> overlaps) {
    if (overlaps.isEmpty()) {
      return Promise.done();
    }
    Promise<Unit> wait = waitsByOverlaps.get(overlaps);
    if (wait == null) {
      wait = awaitTransitively(overlaps);
      waitsByOverlaps.put(overlaps, wait);
      wait.onValue(_ -> waitsByOverlaps.remove(overlaps));
    }
    return wait;
  }

  private Promise<Unit> awaitTransitively(List<CascadeAddress> overlaps) {
    var seen = new HashSet<>(overlaps);
    var unawaited = new ArrayDeque<>(overlaps);
    Consumer<CascadeAddress> overlapConsumer =
        overlap -> {
          if (seen.add(overlap)) {
            unawaited.add(overlap);
          }
        };
    int partitionCount = gateway.getLatestSchema().getPartitionCount();
    return Promise.repeatWhile(
        () -> {
          CascadeAddress cascade = unawaited.remove();
          return Parallel.forEach(
                  cascade.listRootPartitionIds(partitionCount),
                  partitionId ->
                      Promise.repeatWhile(() -> pollRoots(cascade, partitionId, overlapConsumer)))
              .map(_ -> !unawaited.isEmpty());
        });
  }

  /** Yields whether to ask again. Otherwise the roots' overlaps go to {@code overlapConsumer}. */
  private Promise<Boolean> pollRoots(
      CascadeAddress cascade, int partitionId, Consumer<CascadeAddress> overlapConsumer) {
    var request = new PartitionRequest.AwaitSteps(cascade.id(), POLL_MILLIS);
    Promise<PartitionResponse> result =
        cascade.rootPartitionId() == CascadeAddress.ANY_PARTITION
            ? gateway.router().sendInBackground(partitionId, request, WorkClass.CLEANUP, 0)
            : gateway.router().send(partitionId, request);
    return result.handle(
        response -> {
          if (!(response instanceof PartitionResponse.Overlaps(List<CascadeAddress> overlaps))) {
            return delayRetry();
          }
          overlaps.forEach(overlapConsumer);
          return Promise.of(false);
        },
        _ -> delayRetry());
  }

  private Promise<Boolean> delayRetry() {
    return gateway.loop().sleep(RETRY_DELAY_MILLIS).map(_ -> true);
  }
}
