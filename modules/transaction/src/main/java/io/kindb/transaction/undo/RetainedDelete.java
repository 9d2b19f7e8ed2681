package io.kindb.transaction.undo;

import io.kindb.kvclient.Gateway;
import io.kindb.partition.protocol.DeletePage;
import io.kindb.partition.protocol.DeleteSummary;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;

/** Reads a delete from the partitions' own logs. */
final class RetainedDelete implements DeleteSource {
  private static final long POLL_MILLIS = 2_000;

  private final Gateway gateway;
  private final TransactionId id;
  private final Retries retries;
  private final SortedMap<Integer, DeleteSummary> summariesByPartitionId = new TreeMap<>();
  private boolean isExpired;

  private RetainedDelete(Gateway gateway, TransactionId id, Retries retries) {
    this.gateway = gateway;
    this.id = id;
    this.retries = retries;
  }

  /**
   * Waits for the cascades of the delete. Yields nothing if a partition no longer has its pages.
   */
  static Promise<Optional<DeleteSource>> openDelete(
      Gateway gateway, TransactionId id, Retries retries) {
    var delete = new RetainedDelete(gateway, id, retries);
    int partitionCount = gateway.getLatestSchema().getPartitionCount();
    return Promise.repeatWhile(delete::awaitSteps)
        .then(_ -> Parallel.forEachPartition(partitionCount, delete::readSummary))
        .map(_ -> delete.isExpired ? Optional.empty() : Optional.of(delete));
  }

  @Override
  public SortedMap<Integer, DeleteSummary> getSummaries() {
    return summariesByPartitionId;
  }

  @Override
  public Promise<PartitionResponse.DeletePages> readPages(
      int partitionId, long afterPageId, SortedSet<Integer> tableIds) {
    return sendRequest(
        partitionId,
        new PartitionRequest.ReadDeletePages(id, afterPageId, tableIds, DeletePage.MAX_BYTES));
  }

  /** Yields whether a step may be left. */
  private Promise<Boolean> awaitSteps() {
    var request =
        new PartitionRequest.AwaitSteps(
            id, /* atAllParticipants= */ false, POLL_MILLIS, /* atAllPartitions= */ true);
    return sendRequest(1, request).map(response -> response instanceof PartitionResponse.TimedOut);
  }

  private Promise<Unit> readSummary(int partitionId) {
    return sendRequest(
            partitionId,
            new PartitionRequest.ListDeletes(id, /* maxBytes= */ 0, /* limitsRoots= */ true))
        .map(
            response -> {
              isExpired |= id.timestamp() < response.startTimestamp();
              response.deletes().stream()
                  .filter(summary -> summary.deleteId().equals(id))
                  .forEach(summary -> summariesByPartitionId.put(partitionId, summary));
              return Unit.VALUE;
            });
  }

  private <R extends PartitionResponse> Promise<R> sendRequest(
      int partitionId, PartitionRequest<R> request) {
    return retries.runOperation(() -> gateway.router().sendOrRefuse(partitionId, request));
  }
}
