package io.kindb.transaction.audit;

import io.kindb.kvclient.Gateway;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse.Checksum;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Cancellation;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Compares the replicas of each partition by a hash of their whole state at one log index. */
final class ReplicaAudit {
  /** Each partition in progress occupies a worker thread on every replica, in every slice. */
  private static final int CONCURRENT_PARTITION_COUNT = 2;

  /** A replica that is behind or moving at one log index is usually present at a later one. */
  private static final int MAX_ATTEMPT_COUNT = 4;

  private static final int PAUSE_FACTOR = 3;
  private static final long MAX_PAUSE_MILLIS = 1_000;
  private static final long CHECKSUM_TIMEOUT_MILLIS = 30_000;
  private static final long CATCH_UP_TIMEOUT_MILLIS = 2_000;
  private static final long POLL_INTERVAL_MILLIS = 10;

  private final Gateway gateway;
  private final Cancellation cancellation;
  private final AuditTally tally;
  private final Set<Integer> unreachableNodeIds = new HashSet<>();

  ReplicaAudit(Gateway gateway, Cancellation cancellation, AuditTally tally) {
    this.gateway = gateway;
    this.cancellation = cancellation;
    this.tally = tally;
  }

  /** {@code progressListener} runs after each partition. */
  Promise<Unit> run(List<Integer> partitionIds, Runnable progressListener) {
    return Parallel.forEach(
        partitionIds,
        CONCURRENT_PARTITION_COUNT,
        partitionId -> {
          long startMillis = gateway.loop().getMonotonicMillis();
          return checkPartition(partitionId, MAX_ATTEMPT_COUNT)
              .then(
                  _ -> {
                    tally.comparedPartitionCount++;
                    progressListener.run();
                    return pauseIfContended(gateway.loop().getMonotonicMillis() - startMillis);
                  });
        });
  }

  /** Six busy worker threads on each node would take most of the CPU time from its event loops. */
  private Promise<Unit> pauseIfContended(long durationMillis) {
    EventLoop loop = gateway.loop();
    return loop.getScheduler().getLongReads().isContended()
        ? loop.sleep(Math.min(PAUSE_FACTOR * durationMillis, MAX_PAUSE_MILLIS))
        : Promise.done();
  }

  private Promise<Unit> checkPartition(int partitionId, int remainingAttemptCount) {
    cancellation.throwIfCancelled();
    long checksumId = gateway.clock().nextTimestamp();
    List<Integer> nodeIds =
        Arrays.stream(gateway.cluster().getReplicaNodeIds(partitionId)).boxed().toList();
    var answersByNodeId = new TreeMap<Integer, Checksum>();
    return gateway
        .router()
        .sendOrRefuse(partitionId, new PartitionRequest.ComputeChecksum(checksumId))
        .then(
            _ ->
                Parallel.forEach(
                    nodeIds,
                    nodeId -> fetchChecksum(partitionId, nodeId, checksumId, answersByNodeId)))
        .then(
            _ -> {
              Map<Integer, String> checksumsByNodeId = selectComparable(answersByNodeId);
              List<Integer> missingNodeIds =
                  nodeIds.stream().filter(id -> !checksumsByNodeId.containsKey(id)).toList();
              if (checksumsByNodeId.values().stream().distinct().count() > 1) {
                String detail =
                    "Partition %d has different checksums by node: %s."
                        .formatted(partitionId, checksumsByNodeId);
                tally.addFinding(new Finding(Finding.Kind.REPLICA_DIVERGENCE, "", "", "", detail));
              } else if (remainingAttemptCount > 1
                  && !unreachableNodeIds.containsAll(missingNodeIds)) {
                return checkPartition(partitionId, remainingAttemptCount - 1);
              }
              tally.uncheckedReplicaCount += missingNodeIds.size();
              return Promise.done();
            });
  }

  /** A repeated request has several log entries. A replica at an earlier one counts as behind. */
  private static Map<Integer, String> selectComparable(Map<Integer, Checksum> answersByNodeId) {
    long lastProposalId =
        answersByNodeId.values().stream().mapToLong(Checksum::proposalId).max().orElse(0);
    var checksumsByNodeId = new TreeMap<Integer, String>();
    answersByNodeId.forEach(
        (nodeId, answer) -> {
          if (answer.proposalId() == lastProposalId) {
            checksumsByNodeId.put(nodeId, Long.toHexString(answer.value()));
          }
        });
    return checksumsByNodeId;
  }

  private Promise<Unit> fetchChecksum(
      int partitionId, int nodeId, long checksumId, Map<Integer, Checksum> answersByNodeId) {
    if (unreachableNodeIds.contains(nodeId)) {
      return Promise.done();
    }
    EventLoop loop = gateway.loop();
    long deadlineMillis = loop.getMonotonicMillis() + CATCH_UP_TIMEOUT_MILLIS;
    var request = new PartitionRequest.GetChecksum(checksumId);
    return Promise.repeatWhile(
            () ->
                gateway
                    .router()
                    .sendToNode(nodeId, partitionId, request, CHECKSUM_TIMEOUT_MILLIS)
                    .then(
                        response -> {
                          if (response instanceof Checksum checksum) {
                            answersByNodeId.put(nodeId, checksum);
                            return Promise.of(false);
                          }
                          return loop.sleep(POLL_INTERVAL_MILLIS)
                              .map(_ -> loop.getMonotonicMillis() < deadlineMillis);
                        }))
        .reportDefect(loop, "the audit of a replica")
        .recover(
            _ -> {
              unreachableNodeIds.add(nodeId);
              return Promise.done();
            });
  }
}
