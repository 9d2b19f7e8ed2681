package io.kindb.kvclient;

import static io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit.MAX_STEP_COUNT;

import io.kindb.partition.leader.admission.DescendantCounter;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit;
import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit.Action;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Admits one transaction's large cascade: counts its steps once, waits for a permit of that weight,
 * and holds it until the commit has passed it to the leaders of the roots.
 */
public final class CascadePermitClient {
  /** With two, a single giant cascade blocks no delete. */
  private static final int MIN_PERMIT_COUNT = 2;

  private static final int NODES_PER_PERMIT = 4;
  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final long REQUEST_TIMEOUT_MILLIS = 30_000;

  /** After an abort, the permit is kept this long for the transaction's next attempt. */
  private static final long RETENTION_MILLIS = 5_000;

  private static final DescendantCounter.Limits COUNT_LIMITS =
      new DescendantCounter.Limits(MAX_STEP_COUNT, /* narrowRoundCount= */ 256);

  private final Gateway gateway;
  private final TransactionId age;

  /** Null while the transaction neither holds nor awaits a permit. */
  private @Nullable Promise<Unit> grant;

  /** The weight of the permit, or 0 until it has been counted. */
  private int stepCount;

  private long releaseMillis;
  private long waitMillis;

  public CascadePermitClient(Gateway gateway, TransactionId age) {
    this.gateway = gateway;
    this.age = age;
  }

  /** Yields whether the transaction of {@code update} holds a permit afterwards. */
  public static Promise<Boolean> sendUpdate(
      Gateway gateway, UpdateCascadePermit update, long timeoutMillis) {
    long deadlineMillis = gateway.loop().getMonotonicMillis() + timeoutMillis;
    return gateway
        .router()
        .send(UpdateCascadePermit.PARTITION_ID, update, deadlineMillis)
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

  /** Returns the total time for which the transaction has counted, or waited for a permit. */
  public long getWaitMillis() {
    return waitMillis;
  }

  /**
   * Runs {@code attempt}, which commits {@code request}. If that needs a permit, waits for one and
   * runs it once more. The request's conditions and locks keep its checks valid meanwhile.
   */
  public Promise<CommitOutcome> runCommit(
      CommitRequest request, Supplier<Promise<CommitOutcome>> attempt, Runnable cancellationCheck) {
    if (stepCount > 0) {
      return runWithPermit(request, attempt, cancellationCheck);
    }
    return attempt
        .get()
        .then(
            outcome ->
                outcome instanceof CommitOutcome.Aborted aborted
                        && aborted.reason() == AbortReason.CASCADE_PERMIT_REQUIRED
                    ? countSteps(request, cancellationCheck)
                        .then(_ -> runWithPermit(request, attempt, cancellationCheck))
                    : Promise.of(outcome));
  }

  private Promise<Unit> countSteps(CommitRequest request, Runnable cancellationCheck) {
    long startMillis = gateway.loop().getMonotonicMillis();
    var rootKeys = new ArrayList<byte[]>();
    for (CommitRequest.Participant participant : request.getParticipants()) {
      rootKeys.addAll(
          DescendantCounter.listRootKeys(
              gateway.getLatestSchema(), participant.writes(), MAX_STEP_COUNT - rootKeys.size()));
    }
    DescendantCounter.Count count =
        gateway
            .descendantCounter()
            .startCount(
                rootKeys,
                COUNT_LIMITS,
                /* contactsLeaves= */ false,
                new RemoteChildCounter(gateway));
    return gateway
        .router()
        .interruptOnCancel(count.awaitResult(), cancellationCheck)
        .andFinally(count::stop)
        .map(
            result -> {
              stepCount = Math.max(1, result.stepCount());
              waitMillis += gateway.loop().getMonotonicMillis() - startMillis;
              return Unit.VALUE;
            });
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
    var update =
        new UpdateCascadePermit(
            age,
            UpdateCascadePermit.GATEWAY_HOLDER_ID,
            action,
            action == Action.ACQUIRE ? computePermitCount(gateway) : 0,
            stepCount);
    return sendUpdate(gateway, update, REQUEST_TIMEOUT_MILLIS);
  }
}
