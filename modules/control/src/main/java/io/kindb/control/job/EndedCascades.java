package io.kindb.control.job;

import io.kindb.kvclient.Gateway;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Waits for the tombstones of the cascades that have ended. They are removed shortly after a delete
 * is acknowledged, and only then does a stream send their rows.
 */
public final class EndedCascades {
  private static final long POLL_MILLIS = 50;

  private EndedCascades() {}

  /** The partitions answer at different times, so a second round confirms which cascades run. */
  public static Promise<Unit> awaitRemoval(Gateway gateway) {
    return awaitTombstones(gateway, /* exemptingRoundCount= */ 2, () -> {});
  }

  /** Also waits for the cascades that are running now. */
  public static Promise<Unit> awaitRunningCascades(Gateway gateway, Runnable cancellationCheck) {
    return awaitTombstones(gateway, /* exemptingRoundCount= */ 0, cancellationCheck);
  }

  /** Ignores a cascade that is running in one of the first {@code exemptingRoundCount} rounds. */
  private static Promise<Unit> awaitTombstones(
      Gateway gateway, int exemptingRoundCount, Runnable cancellationCheck) {
    var awaitedIds = new TreeSet<TransactionId>();
    int[] roundCount = {0};
    return Promise.repeatWhile(
        () ->
            listCascades(gateway)
                .then(
                    round -> {
                      cancellationCheck.run();
                      if (++roundCount[0] == 1) {
                        awaitedIds.addAll(collectCascadeIds(round));
                      }
                      awaitedIds.retainAll(collectCascadeIds(round));
                      if (roundCount[0] <= exemptingRoundCount) {
                        awaitedIds.removeAll(collectRunningIds(round));
                      }
                      return awaitedIds.isEmpty()
                          ? Promise.of(false)
                          : gateway.loop().sleep(POLL_MILLIS).map(_ -> true);
                    }));
  }

  private static Promise<List<PartitionResponse.Tombstones>> listCascades(Gateway gateway) {
    return Parallel.map(
        IntStream.rangeClosed(1, gateway.getLatestSchema().getPartitionCount()).boxed().toList(),
        id -> gateway.router().sendOrRefuse(id, new PartitionRequest.ListTombstones()));
  }

  private static Set<TransactionId> collectCascadeIds(List<PartitionResponse.Tombstones> round) {
    var ids = new TreeSet<TransactionId>();
    round.forEach(response -> ids.addAll(response.cascadeIds()));
    return ids;
  }

  private static Set<TransactionId> collectRunningIds(List<PartitionResponse.Tombstones> round) {
    var ids = new TreeSet<TransactionId>();
    round.forEach(
        response -> response.roots().forEach(root -> ids.add(root.tombstone().cascadeId())));
    return ids;
  }
}
