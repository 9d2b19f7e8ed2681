package io.kindb.cascade;

import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.Parallel;
import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.WorkClass;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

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

  /** The loop of a transaction's primary asks its participants once, for all other loops. */
  private final Map<TransactionId, Promise<List<CascadeAddress>>> waitsByCascadeId =
      new HashMap<>();

  CascadeOverlaps(Gateway gateway) {
    this.gateway = gateway;
  }

  /**
   * Completes when {@code overlaps}, and transitively their overlaps, have finished their steps.
   * Never fails.
   */
  Promise<Unit> awaitOverlaps(List<CascadeAddress> overlaps) {
    return overlaps.isEmpty()
        ? Promise.done()
        : shareWait(waitsByOverlaps, overlaps, () -> awaitTransitively(overlaps));
  }

  /** See {@link CascadeDriver#awaitRoots}. */
  Promise<List<CascadeAddress>> awaitRoots(TransactionId cascadeId, int[] partitionIds) {
    return shareWait(waitsByCascadeId, cascadeId, () -> pollPartitions(cascadeId, partitionIds));
  }

  private static <K, T> Promise<T> shareWait(
      Map<K, Promise<T>> waitsByKey, K key, Supplier<Promise<T>> waitFactory) {
    Promise<T> wait = waitsByKey.get(key);
    if (wait == null) {
      wait = waitFactory.get();
      waitsByKey.put(key, wait);
      wait.onValue(_ -> waitsByKey.remove(key));
    }
    return wait;
  }

  private Promise<Unit> awaitTransitively(List<CascadeAddress> overlaps) {
    var seen = new HashSet<>(overlaps);
    var unawaited = new ArrayDeque<>(overlaps);
    return Promise.repeatWhile(
        () ->
            awaitCascade(unawaited.remove())
                .map(
                    furtherOverlaps -> {
                      furtherOverlaps.stream().filter(seen::add).forEach(unawaited::add);
                      return !unawaited.isEmpty();
                    }));
  }

  private Promise<List<CascadeAddress>> awaitCascade(CascadeAddress cascade) {
    if (cascade.rootPartitionId() == CascadeAddress.ANY_PARTITION) {
      return awaitRoots(cascade.id(), new int[0]);
    }
    PartitionRequest request = cascade.createRequest(POLL_MILLIS);
    return pollOverlaps(() -> gateway.router().send(cascade.getAskedPartitionId(), request));
  }

  private Promise<List<CascadeAddress>> pollPartitions(
      TransactionId cascadeId, int[] partitionIds) {
    var request =
        new PartitionRequest.AwaitSteps(cascadeId, /* atAllParticipants= */ false, POLL_MILLIS);
    boolean asksAll = partitionIds.length == 0;
    IntStream askedIds =
        asksAll
            ? IntStream.rangeClosed(1, gateway.getLatestSchema().getPartitionCount())
            : Arrays.stream(partitionIds);
    return Parallel.map(
            askedIds.boxed().toList(),
            id ->
                pollOverlaps(
                    () ->
                        asksAll
                            ? gateway.router().sendInBackground(id, request, WorkClass.CLEANUP, 0)
                            : gateway.router().send(id, request)))
        .map(lists -> lists.stream().flatMap(List::stream).distinct().toList());
  }

  /** Repeats {@code call} until it yields the overlaps of finished roots. */
  private Promise<List<CascadeAddress>> pollOverlaps(Supplier<Promise<PartitionResponse>> call) {
    var overlaps = new ArrayList<CascadeAddress>(0);
    return Promise.repeatWhile(
            () ->
                call.get()
                    .handle(
                        response -> {
                          if (!(response instanceof PartitionResponse.Overlaps found)) {
                            return delayRetry();
                          }
                          overlaps.addAll(found.overlaps());
                          return Promise.of(false);
                        },
                        _ -> delayRetry()))
        .map(_ -> overlaps);
  }

  private Promise<Boolean> delayRetry() {
    return gateway.loop().sleep(RETRY_DELAY_MILLIS).map(_ -> true);
  }
}
