package io.kindb.cascade;

import io.kindb.kvclient.Gateway;
import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse.Overlaps;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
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
  private static final int WAVE_PAUSE_DIVISOR = 32;
  private static final long MAX_WAVE_PAUSE_MILLIS = 250;

  private final Gateway gateway;

  /** The tombstones of a cascade mostly have the same overlaps, so they share one wait. */
  private final Map<List<CascadeAddress>, Promise<Unit>> waitsByOverlaps = new HashMap<>();

  /** The loop of a transaction's primary asks its participants once, for all other loops. */
  private final Map<TransactionId, Promise<List<CascadeAddress>>> waitsByCascadeId =
      new HashMap<>();

  private final Map<TransactionId, Promise<List<CascadeAddress>>> spillWaitsByCascadeId =
      new HashMap<>();

  CascadeOverlaps(Gateway gateway) {
    this.gateway = gateway;
  }

  /** See {@link CascadeDriver#awaitOverlaps}. */
  Promise<Unit> awaitOverlaps(List<CascadeAddress> overlaps) {
    return overlaps.isEmpty()
        ? Promise.done()
        : shareWait(waitsByOverlaps, overlaps, () -> awaitTransitively(overlaps));
  }

  /** See {@link CascadeDriver#awaitRoots}. */
  Promise<List<CascadeAddress>> awaitRoots(TransactionId cascadeId, int[] partitionIds) {
    return shareWait(
        waitsByCascadeId,
        cascadeId,
        () -> pollPartitions(cascadeId, partitionIds).map(CascadeOverlaps::mergeOverlaps));
  }

  /**
   * A pending tombstone can spill others in a partition that has already answered. So all
   * partitions are asked in <i>waves</i>, until two consecutive waves count the same batches.
   * Between those, no root and no pending tombstone had steps left, and only such steps start
   * others.
   */
  Promise<List<CascadeAddress>> awaitSpilledSteps(TransactionId cascadeId) {
    return shareWait(spillWaitsByCascadeId, cascadeId, () -> runWaves(cascadeId));
  }

  private Promise<List<CascadeAddress>> runWaves(TransactionId cascadeId) {
    var overlaps = new LinkedHashSet<CascadeAddress>();
    long[] previousBatchCount = {-1};
    long startMillis = gateway.loop().getMonotonicMillis();
    return Promise.repeatWhile(
            () ->
                pauseWaves(startMillis)
                    .then(_ -> pollPartitions(cascadeId, new int[0]))
                    .map(
                        responses -> {
                          overlaps.addAll(mergeOverlaps(responses));
                          // No partition's count decreases before the cascade is complete.
                          long batchCount =
                              responses.stream().mapToLong(Overlaps::spilledBatchCount).sum();
                          boolean changed = batchCount != previousBatchCount[0];
                          previousBatchCount[0] = batchCount;
                          return changed;
                        }))
        .map(_ -> List.copyOf(overlaps));
  }

  /** A long chain has a pending tombstone in few partitions, so each wave would end at once. */
  private Promise<Unit> pauseWaves(long startMillis) {
    long ageMillis = gateway.loop().getMonotonicMillis() - startMillis;
    long pauseMillis = Math.min(ageMillis / WAVE_PAUSE_DIVISOR, MAX_WAVE_PAUSE_MILLIS);
    return pauseMillis == 0 ? Promise.done() : gateway.loop().sleep(pauseMillis);
  }

  private static List<CascadeAddress> mergeOverlaps(List<Overlaps> responses) {
    return responses.stream().flatMap(response -> response.overlaps().stream()).distinct().toList();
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
      return cascade.spilled()
          ? awaitSpilledSteps(cascade.id())
          : awaitRoots(cascade.id(), new int[0]);
    }
    return pollOverlaps(cascade.getAskedPartitionId(), cascade.createRequest(POLL_MILLIS))
        .map(Overlaps::overlaps);
  }

  /** Asks every partition if {@code partitionIds} is empty. */
  private Promise<List<Overlaps>> pollPartitions(TransactionId cascadeId, int[] partitionIds) {
    // A replica can lead before its node has a catalog version.
    if (partitionIds.length == 0 && gateway.cluster().getSchemas().findLatestSchema() == null) {
      return Promise.repeatWhile(
              () ->
                  delayRetry().map(_ -> gateway.cluster().getSchemas().findLatestSchema() == null))
          .then(_ -> pollPartitions(cascadeId, partitionIds));
    }
    var request =
        new PartitionRequest.AwaitSteps(
            cascadeId, /* atAllParticipants= */ false, POLL_MILLIS, /* atAllPartitions= */ false);
    IntStream askedIds =
        partitionIds.length == 0
            ? IntStream.rangeClosed(1, gateway.getLatestSchema().getPartitionCount())
            : Arrays.stream(partitionIds);
    return Parallel.map(askedIds.boxed().toList(), id -> pollOverlaps(id, request));
  }

  /** Repeats {@code request} until it yields the overlaps of finished steps. */
  private Promise<Overlaps> pollOverlaps(int partitionId, PartitionRequest.AwaitSteps request) {
    var result = new Promise<Overlaps>();
    return Promise.repeatWhile(
            () ->
                gateway
                    .router()
                    .send(partitionId, request)
                    .handle(
                        response -> {
                          if (!(response instanceof Overlaps found)) {
                            return delayRetry();
                          }
                          result.complete(found);
                          return Promise.of(false);
                        },
                        _ -> delayRetry()))
        .then(_ -> result);
  }

  private Promise<Boolean> delayRetry() {
    return gateway.loop().sleep(RETRY_DELAY_MILLIS).map(_ -> true);
  }
}
