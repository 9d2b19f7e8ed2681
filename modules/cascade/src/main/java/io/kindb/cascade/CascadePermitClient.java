package io.kindb.cascade;

import io.kindb.kvclient.Gateway;
import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit;
import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit.Action;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Acquires, renews and releases the permit of one large cascade. */
final class CascadePermitClient {
  /** With two, a single giant cascade blocks no delete. */
  private static final int MIN_PERMIT_COUNT = 2;

  private static final int NODES_PER_PERMIT = 4;
  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final long REQUEST_TIMEOUT_MILLIS = 30_000;

  private final Gateway gateway;
  private final TransactionId age;
  private final int permitCount;
  private final Promise<Unit> granted = new Promise<>();
  private final Promise<Unit> released = new Promise<>();

  CascadePermitClient(Gateway gateway, TransactionId age) {
    this.gateway = gateway;
    this.age = age;
    long nodeCount =
        IntStream.rangeClosed(1, gateway.getLatestSchema().getPartitionCount())
            .flatMap(partitionId -> Arrays.stream(gateway.cluster().getReplicaNodeIds(partitionId)))
            .distinct()
            .count();
    permitCount = Math.max(MIN_PERMIT_COUNT, (int) nodeCount / NODES_PER_PERMIT);
  }

  /**
   * Completes when the permit is granted, or its partition is unavailable. Holds it until {@code
   * isReleased}.
   */
  Promise<Unit> acquirePermit(BooleanSupplier isReleased) {
    Promise.repeatWhile(
            () -> isReleased.getAsBoolean() ? Promise.of(false) : pollPermit().map(_ -> true))
        .onValue(
            _ -> sendAction(Action.RELEASE).onComplete((_, _) -> released.complete(Unit.VALUE)));
    return granted;
  }

  /** Completes when the release has been answered, or has failed and is left to the lease. */
  Promise<Unit> awaitRelease() {
    return released;
  }

  private Promise<Unit> pollPermit() {
    return sendAction(granted.isDone() ? Action.RENEW : Action.ACQUIRE)
        .map(response -> response instanceof PartitionResponse.Done)
        .recover(_ -> Promise.of(true))
        .then(
            mayCommit -> {
              if (mayCommit) {
                granted.complete(Unit.VALUE);
              }
              return gateway.loop().sleep(POLL_INTERVAL_MILLIS);
            });
  }

  private Promise<PartitionResponse> sendAction(Action action) {
    return gateway
        .router()
        .send(
            UpdateCascadePermit.PARTITION_ID,
            new UpdateCascadePermit(age, action, permitCount),
            gateway.loop().getMonotonicMillis() + REQUEST_TIMEOUT_MILLIS)
        .reportDefect(gateway.loop(), "a request for a cascade permit");
  }
}
