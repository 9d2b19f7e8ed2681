package io.kindb.transaction.audit;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.Gateway;
import io.kindb.runtime.Promise;
import io.kindb.runtime.UnreachableException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Audits the whole database, in slices that run on the nodes that lead their partitions. */
public final class ClusterAuditor {
  /** Each slice pins every partition, because a parent or an index entry can be in any. */
  private static final int MAX_SLICE_COUNT = 64;

  private static final long CALL_TIMEOUT_MILLIS = AuditWorker.POLL_MILLIS + 8_000;

  private record Assignment(int nodeId, AuditWorker.Slice slice) {}

  private final Gateway gateway;

  public ClusterAuditor(Gateway gateway) {
    this.gateway = gateway;
  }

  /**
   * Fails with SQLSTATE 40001 if a partition is unavailable or no snapshot lasts long enough. Once
   * {@code cancellationCheck} throws, the slices are no longer polled, and so their nodes cancel
   * them.
   */
  public Promise<AuditReport> audit(Runnable cancellationCheck) {
    return Promise.start(
        () ->
            AuditPass.runBothPasses(
                gateway.getLatestSchema().getPartitionCount(),
                (partitionIds, mismatches) ->
                    Promise.all(
                        assignSlices(partitionIds, mismatches).stream()
                            .map(assignment -> runSlice(assignment, cancellationCheck))
                            .toList())));
  }

  private List<Assignment> assignSlices(
      List<Integer> partitionIds, @Nullable EntryDigest mismatches) {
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
                entry.getKey(), new AuditWorker.Slice(sliceId, new ArrayList<>(), mismatches)));
      }
      assignments.get(index++ % MAX_SLICE_COUNT).slice().partitionIds().addAll(entry.getValue());
    }
    return assignments;
  }

  /** A slice whose node does not answer starts again on this node. */
  private Promise<SliceResult> runSlice(Assignment assignment, Runnable cancellationCheck) {
    return awaitSlice(assignment.nodeId(), assignment.slice(), cancellationCheck)
        .recover(
            failure ->
                failure instanceof UnreachableException
                    ? awaitSlice(
                        gateway.network().getLocalNodeId(), assignment.slice(), cancellationCheck)
                    : Promise.failed(failure))
        .reportDefect(gateway.loop(), "the coordination of an audit")
        .recover(
            failure ->
                Promise.failed(
                    new SqlException(
                        SqlState.SERIALIZATION_FAILURE, String.valueOf(failure.getMessage()))));
  }

  private Promise<SliceResult> awaitSlice(
      int nodeId, AuditWorker.Slice slice, Runnable cancellationCheck) {
    var results = new ArrayList<SliceResult>(1);
    int shard = slice.partitionIds().getFirst();
    return Promise.repeatWhile(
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
                          if (status.result() != null) {
                            results.add(status.result());
                          }
                          return results.isEmpty();
                        }))
        .map(_ -> results.getFirst());
  }
}
