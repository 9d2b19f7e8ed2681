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
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Makes a cascade's completion cover the descendants that other cascades are deleting.
 *
 * <p>A step that finds another cascade's tombstone cannot wait for it: two cascades may each hold a
 * row that the other needs. Instead the step is done once that <i>overlap</i> is replicated at a
 * root of its own cascade. The root is complete when its overlaps, and theirs, have finished their
 * steps. No step waits for a root, so that wait cannot deadlock.
 */
final class CascadeOverlaps {
  private static final long POLL_MILLIS = 2_000;
  private static final long RETRY_DELAY_MILLIS = 20;

  private final Gateway gateway;
  private final CascadeAddress cascade;
  private final Map<CascadeAddress, Promise<Unit>> recordsByOverlap = new HashMap<>();

  CascadeOverlaps(Gateway gateway, CascadeAddress cascade) {
    this.gateway = gateway;
    this.cascade = cascade;
  }

  /** Completes when {@code overlaps} are replicated at a root. Never fails. */
  Promise<Unit> recordOverlaps(List<CascadeAddress> overlaps) {
    return Parallel.forEach(
        overlaps,
        overlap ->
            recordsByOverlap.computeIfAbsent(
                overlap,
                _ ->
                    sendToRoots(
                        cascade,
                        new PartitionRequest.AddOverlap(cascade.id(), overlap),
                        PartitionResponse.Done.class::isInstance,
                        () -> true)));
  }

  /**
   * Completes when {@code overlaps}, and transitively their overlaps, have finished their steps, or
   * when {@code isNeeded} turns false. Never fails.
   */
  Promise<Unit> awaitOverlaps(List<CascadeAddress> overlaps, BooleanSupplier isNeeded) {
    var seen = new HashSet<>(overlaps);
    var unawaited = new ArrayDeque<>(overlaps);
    Predicate<PartitionResponse> acceptResponse =
        response -> {
          if (!(response instanceof PartitionResponse.Overlaps(List<CascadeAddress> further))) {
            return false;
          }
          further.stream().filter(seen::add).forEach(unawaited::add);
          return true;
        };
    return Promise.repeatWhile(
        () -> {
          CascadeAddress overlap = unawaited.remove();
          var request = new PartitionRequest.AwaitSteps(overlap.id(), POLL_MILLIS);
          return sendToRoots(overlap, request, acceptResponse, isNeeded)
              .map(_ -> !unawaited.isEmpty() && isNeeded.getAsBoolean());
        });
  }

  /** Repeats {@code request} at each root partition of {@code target} until it is accepted. */
  private Promise<Unit> sendToRoots(
      CascadeAddress target,
      PartitionRequest request,
      Predicate<PartitionResponse> acceptResponse,
      BooleanSupplier isNeeded) {
    return Parallel.forEach(
        target.listRootPartitionIds(gateway.getLatestSchema().getPartitionCount()),
        partitionId ->
            Promise.repeatWhile(
                () ->
                    sendRequest(target, partitionId, request)
                        .handle(
                            response ->
                                acceptResponse.test(response)
                                    ? Promise.of(false)
                                    : delayRetry(isNeeded),
                            _ -> delayRetry(isNeeded))));
  }

  private Promise<PartitionResponse> sendRequest(
      CascadeAddress target, int partitionId, PartitionRequest request) {
    return target.rootPartitionId() == CascadeAddress.ANY_PARTITION
        ? gateway.router().sendInBackground(partitionId, request, WorkClass.CLEANUP, 0)
        : gateway.router().send(partitionId, request);
  }

  private Promise<Boolean> delayRetry(BooleanSupplier isNeeded) {
    return gateway.loop().sleep(RETRY_DELAY_MILLIS).map(_ -> isNeeded.getAsBoolean());
  }
}
