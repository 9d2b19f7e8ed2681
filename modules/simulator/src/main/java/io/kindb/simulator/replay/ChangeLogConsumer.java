package io.kindb.simulator.replay;

import io.kindb.kvclient.PartitionRouter;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.runtime.Simulation;
import java.util.random.RandomGenerator;

/**
 * Follows the row changes of one partition through random nodes, in small pages, and passes them to
 * an {@link AppliedChangeChecker}. It starts again when it loses its hold.
 */
public final class ChangeLogConsumer {

  private static final long MAX_PAUSE_MILLIS = 1_000;

  /** A request through a node that crashes is never answered. */
  private static final long REQUEST_TIMEOUT_MILLIS = 5_000;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final AppliedChangeChecker checker;
  private final int partitionId;

  /** Is 0 without a hold. */
  private long cursor;

  private long holderId = 1;
  private boolean stopped;
  private boolean released;

  public ChangeLogConsumer(
      SimulatedCluster cluster, AppliedChangeChecker checker, int partitionId) {
    this.cluster = cluster;
    this.checker = checker;
    this.partitionId = partitionId;
    simulation = cluster.getSimulation();
  }

  /** Completes after {@link #stop}, when the hold is released. */
  public Promise<Unit> start() {
    return Promise.repeatWhile(() -> sendNextRequest().map(_ -> !released));
  }

  public void stop() {
    stopped = true;
  }

  private Promise<Unit> sendNextRequest() {
    var response = new Promise<PartitionResponse>();
    RandomGenerator random = simulation.getRandom();
    PartitionRequest<?> request = drawRequest(random);
    int nodeIndex = random.nextInt(cluster.getNodeCount());
    boolean isReady = cluster.isReady(nodeIndex);
    simulation.schedule(
        isReady ? REQUEST_TIMEOUT_MILLIS : 0,
        () -> response.complete(new PartitionResponse.TimedOut()));
    if (isReady) {
      EventLoop loop = cluster.getMachine(nodeIndex).getProcess().getEventLoop(0);
      PartitionRouter router = cluster.getNode(nodeIndex).getGateway(loop).router();

      loop.execute(
          () ->
              router
                  .send(partitionId, request)
                  .onComplete(
                      (value, _) -> {
                        if (value != null) {
                          simulation.schedule(0, () -> response.complete(value));
                        }
                      }));
    }
    return response.then(value -> handleResponse(request, value));
  }

  private PartitionRequest<?> drawRequest(RandomGenerator random) {
    if (stopped) {
      return new PartitionRequest.ReleaseLogHold(holderId);
    }
    if (cursor == 0) {
      return new PartitionRequest.AcquireLogHold(holderId, /* needsRows= */ true);
    }
    return random.nextInt(8) == 0
        ? new PartitionRequest.AdvanceLogHold(holderId, cursor)
        : new PartitionRequest.ReadChanges(holderId, cursor, 1 << random.nextInt(6, 18));
  }

  private Promise<Unit> handleResponse(PartitionRequest<?> request, PartitionResponse response) {
    long pauseMillis = simulation.getRandom().nextLong(MAX_PAUSE_MILLIS);
    switch (response) {
      case PartitionResponse.LogHeld(long timestamp) -> cursor = timestamp;
      case PartitionResponse.LogUnavailable _ -> {
        cursor = 0;
        holderId++;
      }
      case PartitionResponse.Done _ ->
          released = request instanceof PartitionRequest.ReleaseLogHold;
      case PartitionResponse.Changes page -> {
        checker.recordPage(partitionId, cursor, page);
        cursor = page.resolvedTimestamp();
        pauseMillis = page.hasMore() ? 0 : pauseMillis;
      }
      default -> {}
    }
    var paused = new Promise<Unit>();
    simulation.schedule(pauseMillis, () -> paused.complete(Unit.VALUE));
    return paused;
  }
}
