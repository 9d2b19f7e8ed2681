package io.kindb.transaction.audit;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.kvclient.read.PinLocations;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.UnreachableException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Audits the whole database, in slices that run on the nodes that lead their partitions. */
public final class ClusterAuditor {
  /** Each slice returns a digest of all partitions. */
  private static final int MAX_SLICE_COUNT = 64;

  private static final long CALL_TIMEOUT_MILLIS = AuditWorker.POLL_MILLIS + 8_000;
  private static final long PROGRESS_INTERVAL_MILLIS = 5_000;

  private record Assignment(int nodeId, AuditWorker.Slice slice) {}

  private final Gateway gateway;

  public ClusterAuditor(Gateway gateway) {
    this.gateway = gateway;
  }

  /**
   * Fails with SQLSTATE 40001 if a partition is unavailable or no snapshot lasts long enough. Once
   * {@code cancellationCheck} throws, the slices are no longer polled, and so their nodes cancel
   * them. {@code progressListener} gets a message about every 5 s.
   */
  public Promise<AuditReport> audit(Runnable cancellationCheck, Consumer<String> progressListener) {
    return Promise.start(
        () ->
            AuditPass.runBothPasses(
                gateway,
                (partitionIds, mismatches, resultConsumer) ->
                    new Pass(partitionIds, mismatches, cancellationCheck, progressListener)
                        .runSlices(resultConsumer)));
  }

  /** The slices of one {@link AuditPass}. */
  private final class Pass {
    private final List<Integer> partitionIds;
    private final @Nullable EntryDigest mismatches;
    private final Runnable cancellationCheck;
    private final Consumer<String> progressListener;
    private final Map<Long, AuditProgress> progressBySliceId = new TreeMap<>();
    private long lastReportMillis = gateway.loop().getMonotonicMillis();

    Pass(
        List<Integer> partitionIds,
        @Nullable EntryDigest mismatches,
        Runnable cancellationCheck,
        Consumer<String> progressListener) {
      this.partitionIds = partitionIds;
      this.mismatches = mismatches;
      this.cancellationCheck = cancellationCheck;
      this.progressListener = progressListener;
    }

    /** At one snapshot for all slices, concurrent writes cause no missing entry in the digest. */
    Promise<Unit> runSlices(Consumer<SliceResult> resultConsumer) {
      return Auditor.runAttempts(
          gateway,
          schema -> {
            var snapshot = new Snapshot(gateway);
            return new KeyReader(gateway, schema, snapshot, cancellationCheck)
                .pinSnapshot()
                .then(_ -> runSlices(snapshot.getPinLocations(schema.getVersion()), resultConsumer))
                .andFinally(snapshot::close);
          });
    }

    private Promise<Unit> runSlices(PinLocations snapshot, Consumer<SliceResult> resultConsumer) {
      return Parallel.forEach(
          assignSlices(snapshot),
          assignment ->
              runSlice(assignment)
                  .map(
                      result -> {
                        resultConsumer.accept(result);
                        return Unit.VALUE;
                      }));
    }

    private List<Assignment> assignSlices(PinLocations snapshot) {
      var partitionIdsByNodeId = new TreeMap<Integer, List<Integer>>();
      for (int partitionId : partitionIds) {
        partitionIdsByNodeId
            .computeIfAbsent(gateway.router().getLeaderNodeId(partitionId), _ -> new ArrayList<>())
            .add(partitionId);
      }
      var assignments = new ArrayList<Assignment>();
      int index = 0;
      for (var entry : partitionIdsByNodeId.entrySet()) {
        if (index < MAX_SLICE_COUNT) {
          long sliceId = gateway.loop().getRandom().nextLong();
          assignments.add(
              new Assignment(
                  entry.getKey(),
                  new AuditWorker.Slice(sliceId, new ArrayList<>(), mismatches, snapshot)));
        }
        assignments.get(index++ % MAX_SLICE_COUNT).slice().partitionIds().addAll(entry.getValue());
      }
      return assignments;
    }

    /** A slice whose node does not answer starts again on this node. */
    private Promise<SliceResult> runSlice(Assignment assignment) {
      return awaitSlice(assignment.nodeId(), assignment.slice())
          .recover(
              failure ->
                  failure instanceof UnreachableException
                      ? awaitSlice(gateway.network().getLocalNodeId(), assignment.slice())
                      : Promise.failed(failure))
          .reportDefect(gateway.loop(), "the coordination of an audit")
          .recover(
              failure ->
                  Promise.failed(
                      new SqlException(
                          SqlState.SERIALIZATION_FAILURE, String.valueOf(failure.getMessage()))));
    }

    private Promise<SliceResult> awaitSlice(int nodeId, AuditWorker.Slice slice) {
      int shard = slice.partitionIds().getFirst();
      return Promise.repeatUntilPresent(
          () ->
              gateway
                  .router()
                  .interruptOnCancel(
                      gateway
                          .loop()
                          .getMessenger()
                          .call(AuditWorker.SERVICE, nodeId, shard, slice, CALL_TIMEOUT_MILLIS),
                      cancellationCheck)
                  .map(
                      status -> {
                        if (status.error() != null) {
                          throw new SqlException(SqlState.SERIALIZATION_FAILURE, status.error());
                        }
                        if (status.progress() != null) {
                          progressBySliceId.put(slice.id(), status.progress());
                          reportProgressIfDue();
                        }
                        return Optional.ofNullable(status.result());
                      }));
    }

    private void reportProgressIfDue() {
      long nowMillis = gateway.loop().getMonotonicMillis();
      if (nowMillis - lastReportMillis < PROGRESS_INTERVAL_MILLIS) {
        return;
      }
      lastReportMillis = nowMillis;
      AuditProgress total =
          progressBySliceId.values().stream()
              .reduce(AuditProgress.NONE, AuditProgress::addProgress);
      progressListener.accept(
          mismatches == null
              ? "read %d rows and %d of %d partitions, and compared the replicas of %d"
                  .formatted(
                      total.rowCount(),
                      total.scannedCount(),
                      partitionIds.size(),
                      total.comparedCount())
              : "rechecked %d of %d partitions whose index entries did not match"
                  .formatted(total.scannedCount(), partitionIds.size()));
    }
  }
}
