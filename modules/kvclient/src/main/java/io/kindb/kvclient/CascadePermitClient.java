package io.kindb.kvclient;

import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit;
import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit.Action;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Waits for the permit of one transaction's large cascade, and holds it until the commit has passed
 * it to the leaders of the roots.
 */
public final class CascadePermitClient {
  /** With two, a single giant cascade blocks no delete. */
  private static final int MIN_PERMIT_COUNT = 2;

  private static final int NODES_PER_PERMIT = 4;
  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final long REQUEST_TIMEOUT_MILLIS = 30_000;

  /** After an abort, the permit is kept this long for the transaction's next attempt. */
  private static final long RETENTION_MILLIS = 5_000;

  private final Gateway gateway;
  private final TransactionId age;

  /** Null while the transaction neither holds nor awaits a permit. */
  private @Nullable Promise<Unit> grant;

  private long releaseMillis;
  private long waitMillis;

  public CascadePermitClient(Gateway gateway, TransactionId age) {
    this.gateway = gateway;
    this.age = age;
  }

  /**
   * Sends one {@code action}, and yields whether the transaction {@code age} then holds a permit.
   */
  public static Promise<Boolean> sendAction(
      Gateway gateway, TransactionId age, int holderId, Action action, long timeoutMillis) {
    int permitCount = action == Action.ACQUIRE ? computePermitCount(gateway) : 0;
    return gateway
        .router()
        .send(
            UpdateCascadePermit.PARTITION_ID,
            new UpdateCascadePermit(age, holderId, action, permitCount),
            gateway.loop().getMonotonicMillis() + timeoutMillis)
        .reportDefect(gateway.loop(), "a request for a cascade permit")
        .map(response -> response instanceof PartitionResponse.Done);
  }

  private static int computePermitCount(Gateway gateway) {
    long nodeCount =
        IntStream.rangeClosed(1, gateway.getLatestSchema().getPartitionCount())
            .flatMap(partitionId -> Arrays.stream(gateway.cluster().getReplicaNodeIds(partitionId)))
            .distinct()
            .count();
    return Math.max(MIN_PERMIT_COUNT, (int) nodeCount / NODES_PER_PERMIT);
  }

  /** Returns the total time for which the transaction has waited for a permit. */
  public long getWaitMillis() {
    return waitMillis;
  }

  /**
   * Runs {@code attempt}, which commits {@code request}. If that needs a permit, waits for one and
   * runs it once more. The request's conditions and locks keep its checks valid meanwhile.
   */
  public Promise<CommitOutcome> runCommit(
      CommitRequest request, Supplier<Promise<CommitOutcome>> attempt, Runnable cancellationCheck) {
    if (grant != null) {
      return runWithPermit(request, attempt, cancellationCheck);
    }
    return attempt
        .get()
        .then(
            outcome ->
                outcome instanceof CommitOutcome.Aborted aborted
                        && aborted.reason() == AbortReason.CASCADE_PERMIT_REQUIRED
                    ? runAfterRefusal(request, attempt, cancellationCheck)
                    : Promise.of(outcome));
  }

  /** The refusing partition may have most of the descendants of a small delete. */
  private Promise<CommitOutcome> runAfterRefusal(
      CommitRequest request, Supplier<Promise<CommitOutcome>> attempt, Runnable cancellationCheck) {
    if (!request.favorRefusingPartition()) {
      return runWithPermit(request, attempt, cancellationCheck);
    }
    return attempt
        .get()
        .then(
            outcome ->
                outcome instanceof CommitOutcome.Aborted
                    ? runWithPermit(request, attempt, cancellationCheck)
                    : Promise.of(outcome));
  }

  private Promise<CommitOutcome> runWithPermit(
      CommitRequest request, Supplier<Promise<CommitOutcome>> attempt, Runnable cancellationCheck) {
    long startMillis = gateway.loop().getMonotonicMillis();
    releaseMillis = Long.MAX_VALUE;
    Promise<CommitOutcome> outcome =
        gateway
            .router()
            .interruptOnCancel(grant != null ? grant : startPolling(), cancellationCheck)
            .then(
                _ -> {
                  waitMillis += gateway.loop().getMonotonicMillis() - startMillis;
                  request.addCascadePermit();
                  return attempt.get();
                });
    outcome.onComplete(
        (result, _) ->
            releaseMillis =
                gateway.loop().getMonotonicMillis()
                    + (result instanceof CommitOutcome.Aborted
                        ? RETENTION_MILLIS
                        : POLL_INTERVAL_MILLIS));
    return outcome;
  }

  /** Completes when the permit is granted, or its partition is unavailable. */
  private Promise<Unit> startPolling() {
    var granted = new Promise<Unit>();
    grant = granted;
    Promise.repeatWhile(
            () -> pollPermit(granted).map(_ -> gateway.loop().getMonotonicMillis() < releaseMillis))
        .onValue(
            _ -> {
              grant = null;
              sendGatewayAction(Action.RELEASE);
            });
    return granted;
  }

  private Promise<Unit> pollPermit(Promise<Unit> granted) {
    return sendGatewayAction(granted.isDone() ? Action.RENEW : Action.ACQUIRE)
        .recover(_ -> Promise.of(true))
        .then(
            mayCommit -> {
              if (mayCommit) {
                granted.complete(Unit.VALUE);
              }
              return gateway.loop().sleep(POLL_INTERVAL_MILLIS);
            });
  }

  private Promise<Boolean> sendGatewayAction(Action action) {
    return sendAction(
        gateway, age, UpdateCascadePermit.GATEWAY_HOLDER_ID, action, REQUEST_TIMEOUT_MILLIS);
  }
}
