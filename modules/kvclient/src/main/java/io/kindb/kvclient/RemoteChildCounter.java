package io.kindb.kvclient;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.partition.leader.admission.DescendantCounter;
import io.kindb.partition.protocol.PartitionRequest.CountChildren;
import io.kindb.partition.protocol.PartitionResponse.ChildCount;
import io.kindb.runtime.Promise;
import java.util.Optional;

/**
 * Sends the requests of a {@link DescendantCounter}. It waits for an election, but skips a
 * partition that stays without a leader, so that an outage makes no small delete wait for a permit.
 */
public record RemoteChildCounter(Gateway gateway) implements DescendantCounter.Source {
  private static final long ELECTION_WAIT_MILLIS = 1_500;

  @Override
  public Promise<Optional<ChildCount>> countChildren(
      int partitionId, CountChildren request, boolean awaitsElection) {
    long waitMillis = awaitsElection ? ELECTION_WAIT_MILLIS : 0;
    PartitionRouter router = gateway.router();
    return router
        .interruptOnCancel(
            router.send(partitionId, request), () -> throwIfUnavailable(partitionId, waitMillis))
        .handle(
            response -> Promise.of(Optional.of(response)),
            failure ->
                isUnavailable(partitionId, waitMillis)
                    ? Promise.of(Optional.empty())
                    : Promise.failed(failure));
  }

  private boolean isUnavailable(int partitionId, long waitMillis) {
    return gateway.router().isLeaderMissingFor(partitionId, waitMillis);
  }

  private void throwIfUnavailable(int partitionId, long waitMillis) {
    if (isUnavailable(partitionId, waitMillis)) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "partition %d has no reachable leader".formatted(partitionId));
    }
  }
}
