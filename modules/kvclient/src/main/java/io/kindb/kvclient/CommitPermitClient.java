package io.kindb.kvclient;

import io.kindb.partition.protocol.CommitPermitRequest;
import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit.Action;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Delays a large commit until each node that would lead or follow much of it has granted a permit.
 * One event loop owns each instance.
 *
 * <p>Invariant: permits are requested in the order of node ids, and held for one attempt, which
 * waits for no row lock. So no wait is part of a cycle. A node that does not answer is skipped.
 */
final class CommitPermitClient {
  /** A node's part needs a permit from this size on, and from this fraction of the least budget. */
  private static final long MIN_COUNTED_BYTES = 1 << 20;

  private static final int MIN_COUNTED_BUDGET_DIVISOR = 256;
  private static final long POLL_INTERVAL_MILLIS = 20;
  private static final long RENEWAL_INTERVAL_MILLIS = CommitPermitRequest.LEASE_MILLIS / 5;
  private static final long CALL_TIMEOUT_MILLIS = 2_000;

  private final EventLoop loop;
  private final ClusterView cluster;

  /** The nodes whose latest call has failed. They get requests, but no commit waits for them. */
  private final Set<Integer> unreachableNodeIds = new HashSet<>();

  CommitPermitClient(EventLoop loop, ClusterView cluster) {
    this.loop = loop;
    this.cluster = cluster;
  }

  /** Runs {@code attempt} with its permits. {@code cancellationCheck} throws to end the wait. */
  Promise<CommitOutcome> runAttempt(
      CommitRequest request,
      TransactionId age,
      Runnable cancellationCheck,
      Supplier<Promise<CommitOutcome>> attempt) {
    if (!request.mayExceedBytes(MIN_COUNTED_BYTES)) {
      return attempt.get();
    }
    Promise<Unit> granted = Promise.done();
    var attemptEnd = new Promise<Unit>();
    for (var entry : computeBytesByNodeId(request).entrySet()) {
      var permit = new Permit(entry.getKey(), age, entry.getValue(), attemptEnd);
      granted = granted.then(_ -> permit.acquirePermit(cancellationCheck));
    }
    return granted.then(_ -> attempt.get()).andFinally(() -> attemptEnd.complete(Unit.VALUE));
  }

  /** Omits the nodes whose part needs no permit. */
  private SortedMap<Integer, Long> computeBytesByNodeId(CommitRequest request) {
    var bytesByNodeId = new TreeMap<Integer, Long>();
    for (CommitRequest.Participant participant : request.getParticipants()) {
      long byteCount = request.estimatePrepareBytes(participant);
      for (int nodeId : cluster.getReplicaNodeIds(participant.partitionId())) {
        bytesByNodeId.merge(nodeId, byteCount, Long::sum);
      }
    }
    long budgetBytes =
        Math.min(loop.getMemoryBudget().getCapacityBytes(), cluster.getMinMemoryBudgetBytes());
    long minBytes = Math.max(MIN_COUNTED_BYTES, budgetBytes / MIN_COUNTED_BUDGET_DIVISOR);
    bytesByNodeId.values().removeIf(byteCount -> byteCount < minBytes);
    return bytesByNodeId;
  }

  /** One attempt's lease at one node. */
  private final class Permit {
    private final int nodeId;
    private final TransactionId age;
    private final long byteCount;
    private final Promise<Unit> attemptEnd;

    Permit(int nodeId, TransactionId age, long byteCount, Promise<Unit> attemptEnd) {
      this.nodeId = nodeId;
      this.age = age;
      this.byteCount = byteCount;
      this.attemptEnd = attemptEnd;
    }

    Promise<Unit> acquirePermit(Runnable cancellationCheck) {
      attemptEnd.onValue(_ -> sendAction(Action.RELEASE));
      return Promise.repeatWhile(
              () -> {
                cancellationCheck.run();
                return sendAction(Action.ACQUIRE)
                    .then(
                        mayCommit ->
                            mayCommit
                                ? Promise.of(false)
                                : loop.sleep(POLL_INTERVAL_MILLIS).map(_ -> true));
              })
          .map(
              unit -> {
                scheduleRenewal();
                return unit;
              });
    }

    private void scheduleRenewal() {
      loop.schedule(
          RENEWAL_INTERVAL_MILLIS,
          () -> {
            if (!attemptEnd.isDone()) {
              sendAction(Action.RENEW);
              scheduleRenewal();
            }
          });
    }

    /** Yields whether the node has granted the permit, or is unreachable. */
    private Promise<Boolean> sendAction(Action action) {
      Promise<Boolean> response =
          loop.getMessenger()
              .call(
                  CommitPermitRequest.SERVICE,
                  nodeId,
                  CommitPermitRequest.SHARD,
                  new CommitPermitRequest(age, action, byteCount),
                  CALL_TIMEOUT_MILLIS)
              .handle(
                  isGranted -> {
                    unreachableNodeIds.remove(nodeId);
                    return Promise.of(isGranted);
                  },
                  _ -> {
                    unreachableNodeIds.add(nodeId);
                    return Promise.of(true);
                  });
      return unreachableNodeIds.contains(nodeId) ? Promise.of(true) : response;
    }
  }
}
