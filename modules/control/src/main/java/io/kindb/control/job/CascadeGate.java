package io.kindb.control.job;

import io.kindb.control.SchemaChangeStatus;
import io.kindb.control.metadata.MetadataLeadership;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.control.metadata.MetadataResponse;
import io.kindb.kvclient.Gateway;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The metadata leader's side of {@link CascadeBarrier}: the statements that wait for running
 * cascades before their jobs start.
 */
public final class CascadeGate {
  /** Well below the timeout of a turn, which the statement holds during its first request. */
  private static final long FIRST_WAIT_MILLIS = 300;

  /** A statement that is not asked about for this long was cancelled, or has lost its node. */
  private static final long EXPIRY_MILLIS = 2 * MetadataRequest.MAX_WAIT_MILLIS;

  private static final class Waiter {
    final String statement;
    final PartitionBroadcast broadcast;
    final Promise<Unit> completion;
    long requestMillis;

    Waiter(MetadataRequest.AwaitCascades request, PartitionBroadcast broadcast) {
      this.broadcast = broadcast;
      statement = request.statement();
      completion = broadcast.awaitCascades(request.foreignKeyIds());
    }
  }

  private final Gateway gateway;
  private final MetadataLeadership leadership;
  private final SortedMap<TransactionId, Waiter> waitersByRequestId = new TreeMap<>();

  public CascadeGate(Gateway gateway, MetadataLeadership leadership) {
    this.gateway = gateway;
    this.leadership = leadership;
  }

  public Promise<MetadataResponse> awaitCascades(MetadataRequest.AwaitCascades request) {
    removeExpiredWaiters();
    boolean first = !waitersByRequestId.containsKey(request.requestId());
    Waiter waiter =
        waitersByRequestId.computeIfAbsent(request.requestId(), _ -> createWaiter(request));
    waiter.requestMillis = gateway.loop().getMonotonicMillis();
    return leadership
        .waitUntil(
            waiter.completion::isDone, first ? FIRST_WAIT_MILLIS : MetadataRequest.MAX_WAIT_MILLIS)
        .map(
            completed -> {
              if (!completed) {
                return new MetadataResponse.Pending();
              }
              waitersByRequestId.remove(request.requestId());
              return new MetadataResponse.Done();
            });
  }

  /** Returns the waiting statements, oldest first. */
  public List<SchemaChangeStatus> listWaiters() {
    removeExpiredWaiters();
    return waitersByRequestId.values().stream()
        .map(
            waiter ->
                new SchemaChangeStatus(
                    0, waiter.statement, "waiting", 0, null, waiter.broadcast.describeWait()))
        .toList();
  }

  private Waiter createWaiter(MetadataRequest.AwaitCascades request) {
    var waiter = new Waiter(request, new PartitionBroadcast(leadership, gateway.router()));
    waiter.completion.onComplete((_, _) -> gateway.loop().execute(leadership::signalChange));
    return waiter;
  }

  private void removeExpiredWaiters() {
    long nowMillis = gateway.loop().getMonotonicMillis();
    waitersByRequestId
        .values()
        .removeIf(waiter -> nowMillis - waiter.requestMillis > EXPIRY_MILLIS);
  }
}
