package io.kindb.kvclient.read;

import io.kindb.catalog.RowProjection;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.LoopScanner;
import io.kindb.kvclient.PartitionRouter;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.RetryException.Reason;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.PartitionResponse.ReadResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.UnreachableException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends the read requests of one attempt. It records whether a partition has accepted the catalog
 * version, and refuses requests once the attempt is cancelled or must restart.
 */
final class ReadSender {
  private static final int CONFIRMATION_CANDIDATE_COUNT = 8;
  private static final long CONFIRMATION_TIMEOUT_MILLIS = 500;
  private static final long RETRY_INTERVAL_MILLIS = 500;

  private final Gateway gateway;
  private final FenceTag tag;
  private final int partitionCount;
  private final Runnable cancellationCheck;
  private boolean versionConfirmed;
  private boolean restarted;
  private boolean allowsLease;

  ReadSender(Gateway gateway, FenceTag tag, int partitionCount, Runnable cancellationCheck) {
    this.gateway = gateway;
    this.tag = tag;
    this.partitionCount = partitionCount;
    this.cancellationCheck = cancellationCheck;
  }

  FenceTag getTag() {
    return tag;
  }

  int getPartitionCount() {
    return partitionCount;
  }

  boolean isVersionConfirmed() {
    return versionConfirmed;
  }

  void recordConfirmation() {
    versionConfirmed = true;
  }

  /** Barriers never use a lease, since they also serve statements that write. */
  void setLeaseAllowed(boolean isAllowed) {
    allowsLease = isAllowed;
  }

  boolean isRestarted() {
    return restarted;
  }

  void throwIfCancelled() {
    cancellationCheck.run();
  }

  Promise<Unit> confirmVersion() {
    EventLoop loop = gateway.loop();
    long deadlineMillis = loop.getMonotonicMillis() + PartitionRouter.REQUEST_TIMEOUT_MILLIS;
    var request = new PartitionRequest.GetRows(tag, ReadTime.LATEST, List.of());
    return interruptOnCancel(
        Promise.repeatWhile(
            () ->
                gateway
                    .router()
                    .send(
                        selectNearPartition(),
                        request,
                        loop.getMonotonicMillis() + CONFIRMATION_TIMEOUT_MILLIS)
                    .handle(
                        response -> {
                          checkFence(response);
                          return Promise.of(false);
                        },
                        failure ->
                            loop.getMonotonicMillis() < deadlineMillis
                                ? Promise.of(true)
                                : Promise.failed(PartitionRouter.createRefusal(failure)))));
  }

  Promise<LoopScanner.Result> scanLoops(
      PartitionRequest.Scan scan, @Nullable RowProjection projection) {
    cancellationCheck.run();
    return gateway.router().getLoopScanner().scanLoops(scan, projection, partitionCount);
  }

  /**
   * Sends {@code request} to the replica on {@code nodeId}, which need not be the leader. Repeats
   * it for {@code retryMillis} while that node is an unreachable member.
   */
  Promise<ReadResponse> sendToNode(
      int nodeId, int partitionId, PartitionRequest.Read<?> request, long retryMillis) {
    cancellationCheck.run();
    EventLoop loop = gateway.loop();
    long deadlineMillis = loop.getMonotonicMillis() + retryMillis;
    return interruptOnCancel(
            gateway
                .router()
                .sendToNode(nodeId, partitionId, request, PartitionRouter.REQUEST_TIMEOUT_MILLIS))
        .recover(
            failure ->
                failure instanceof UnreachableException
                        && loop.getMonotonicMillis() < deadlineMillis
                        && !gateway.cluster().isNodeDeadOrRemoved(nodeId)
                    ? loop.sleep(RETRY_INTERVAL_MILLIS)
                        .then(
                            _ ->
                                sendToNode(
                                    nodeId,
                                    partitionId,
                                    request,
                                    deadlineMillis - loop.getMonotonicMillis()))
                    : Promise.failed(failure));
  }

  /** Only the first restart of an attempt changes the snapshot, which the next attempt may use. */
  RetryException restart(Runnable snapshotChange) {
    if (!restarted) {
      restarted = true;
      snapshotChange.run();
    }
    return new RetryException(Reason.READ_RESTART);
  }

  Promise<ReadResponse> send(int partitionId, PartitionRequest.Read<?> request) {
    cancellationCheck.run();
    if (restarted) {
      return Promise.failed(new RetryException(Reason.READ_RESTART));
    }
    boolean isPlainRead =
        request.time() instanceof ReadTime.Latest || request.time() instanceof ReadTime.Snapshot;
    return interruptOnCancel(
        gateway.router().sendRead(partitionId, request, allowsLease && isPlainRead));
  }

  <T> Promise<T> interruptOnCancel(Promise<T> wait) {
    return gateway.router().interruptOnCancel(wait, cancellationCheck);
  }

  ReadResponse checkFence(ReadResponse response) {
    if (response instanceof PartitionResponse.FenceRefusal refusal) {
      throw RetryException.forRefusal(refusal);
    }
    versionConfirmed = true;
    return response;
  }

  /** Prefers a partition that this node leads. */
  private int selectNearPartition() {
    int partitionId = 1;
    for (int count = 0; count < CONFIRMATION_CANDIDATE_COUNT; count++) {
      partitionId = 1 + gateway.loop().getRandom().nextInt(partitionCount);
      if (gateway.router().getLeaderNodeId(partitionId) == gateway.network().getLocalNodeId()) {
        break;
      }
    }
    return partitionId;
  }
}
