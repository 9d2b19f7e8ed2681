package io.kindb.replication.host;

import io.kindb.replication.snapshot.SnapshotFile;
import io.kindb.replication.store.CheckpointStore;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.LoopCalls;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.StorageSession;
import java.util.List;

/**
 * Bounds the WAL and the work of a restart. It runs on event loop 0, one checkpoint at a time.
 *
 * <p>A checkpoint notes the WAL's durable position, lets every loop save its changed groups,
 * flushes storage once, and publishes that position. Only then are segments and snapshot files
 * reclaimed.
 */
public final class Checkpointer {
  private static final double MIN_LIMIT_FRACTION = 0.5;

  private final NodeServices node;
  private final EventLoop loop;
  private final List<LoopHost> hosts;
  private final DiskMonitor diskMonitor;
  private long checkpointPosition;
  private long checkpointMillis;

  /**
   * The random fraction of both limits at which the next checkpoint starts. The replicas of a group
   * log the same bytes, and would otherwise all flush at once.
   */
  private double limitFraction;

  public Checkpointer(
      NodeServices node, List<LoopHost> hosts, DiskMonitor diskMonitor, long checkpointPosition) {
    this.diskMonitor = diskMonitor;
    this.node = node;
    this.loop = node.runtime().getEventLoop(0);
    this.hosts = hosts;
    this.checkpointPosition = checkpointPosition;
  }

  public void start() {
    checkpointMillis = loop.getMonotonicMillis();
    limitFraction = loop.getRandom().nextDouble(MIN_LIMIT_FRACTION, 1);
    scheduleCheck();
  }

  private void scheduleCheck() {
    loop.schedule(node.options().heartbeatIntervalMillis(), this::checkpointIfDue);
  }

  private void checkpointIfDue() {
    long position = node.wal().getDurablePosition();
    long replayBytes = position - checkpointPosition;
    for (LoopHost host : hosts) {
      replayBytes += host.getSlots().services.snapshotLoader.getLoadedBytes();
    }
    boolean isIntervalOver =
        loop.getMonotonicMillis() - checkpointMillis
            >= limitFraction * node.options().checkpointIntervalMillis();
    long retainedBytes = diskMonitor.getRetainedWalBytes();
    if (replayBytes >= limitFraction * node.options().checkpointWalBytes()
        || (replayBytes + retainedBytes > 0 && isIntervalOver)
        || retainedBytes > 2 * diskMonitor.computeMaxRetainedWalBytes()) {
      runCheckpoint(position).onValue(_ -> start());
    } else {
      scheduleCheck();
    }
  }

  private Promise<Unit> runCheckpoint(long position) {
    checkpointPosition = position;
    return loop.executeBlocking(node.wal()::getStartPosition)
        .then(
            walStartPosition ->
                LoopCalls.callAll(
                    node.runtime(),
                    index -> LoopCheckpoint.run(hosts.get(index).getSlots(), walStartPosition)))
        .then(results -> finishCheckpoint(position, results));
  }

  private Promise<Unit> finishCheckpoint(long position, List<LoopCheckpoint.Result> results) {
    long neededPosition = position;
    for (LoopCheckpoint.Result result : results) {
      neededPosition = Math.min(neededPosition, result.oldestNeededPosition());
    }
    long reclaimPosition =
        Math.max(neededPosition, position - diskMonitor.computeMaxRetainedWalBytes());
    StorageSession session = node.storage().getSession(loop);
    CheckpointStore.putReplayPosition(session, position);
    session.submit();
    return loop.executeBlocking(
            () -> {
              node.storage().flush();
              CheckpointStore.publishReplayPosition(node.runtime().getDisk(), position);
              node.wal().reclaimSegments(reclaimPosition);
              results.forEach(result -> result.obsoleteFiles().forEach(this::deleteSnapshotFile));
              return Unit.VALUE;
            })
        .andFinally(() -> diskMonitor.setRetainedWalBytes(position - reclaimPosition));
  }

  private void deleteSnapshotFile(SnapshotFile file) {
    file.delete();
    node.diskReservations().recordDeletion(file.getFileId());
  }
}
