package io.kindb.replication.host;

import io.kindb.replication.DiskReport;
import io.kindb.replication.DiskState;
import io.kindb.replication.DiskUsage;
import io.kindb.runtime.EventLoop;
import io.kindb.storage.StorageSize;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the node's disk, sizes the retained WAL, and has storage free the space of deleted keys
 * while the disk is nearly full. Runs on event loop 0.
 */
public final class DiskMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskMonitor.class);
  private static final long INTERVAL_MILLIS = 500;

  // Full compactions take at most a tenth of the time, or half of it while writes are refused.
  private static final int LOW_PAUSE_RATIO = 9;
  private static final int FULL_PAUSE_RATIO = 1;

  private final NodeServices node;
  private final EventLoop loop;
  private @Nullable DiskReport report;
  private Runnable stateListener = () -> {};
  private long retainedWalBytes;

  public DiskMonitor(NodeServices node) {
    this.node = node;
    loop = node.runtime().getEventLoop(0);
  }

  public void start() {
    long reclaimableBytes = Math.max(0, retainedWalBytes - getMinRetainedWalBytes());
    loop.executeBlocking(() -> measureUsage(reclaimableBytes))
        .onValue(
            usage -> {
              recordUsage(usage);
              loop.schedule(INTERVAL_MILLIS, this::start);
            });
  }

  /** Returns null until the first measurement has finished. */
  public @Nullable DiskReport getReport() {
    return report;
  }

  /** Runs {@code listener} after each change of the state. */
  public void setStateListener(Runnable listener) {
    stateListener = listener;
  }

  /** Records how much of the WAL before the checkpoint is kept for members that are behind. */
  void setRetainedWalBytes(long byteCount) {
    retainedWalBytes = byteCount;
  }

  long getRetainedWalBytes() {
    return retainedWalBytes;
  }

  /** The retained WAL may take half of the space that the store could grow by. */
  long computeMaxRetainedWalBytes() {
    long spareBytes =
        report == null
            ? Long.MAX_VALUE
            : report.usage().computeCapacityBytes() - report.usage().dataBytes();
    return Math.clamp(spareBytes / 2, getMinRetainedWalBytes(), node.options().retainedWalBytes());
  }

  /** A node can shed a replica only if it keeps the entries that follow its snapshot. */
  private long getMinRetainedWalBytes() {
    return Math.min(node.options().checkpointWalBytes() / 2, node.options().retainedWalBytes());
  }

  private DiskUsage measureUsage(long reclaimableBytes) {
    StorageSize size = node.storage().measureSize();
    long freeBytes = node.runtime().getDisk().getFreeBytes();
    node.storage().limitCompactionSpace(freeBytes);
    return new DiskUsage(
        size.dataBytes(),
        freeBytes + size.fileBytes() - size.dataBytes() + reclaimableBytes,
        2 * node.options().checkpointWalBytes());
  }

  private void recordUsage(DiskUsage usage) {
    DiskState previous = report == null ? DiskState.SUFFICIENT : report.state();
    DiskState state = usage.computeState(previous);
    report = new DiskReport(state, usage);
    if (state != DiskState.SUFFICIENT) {
      node.storage()
          .startFullCompaction(state == DiskState.FULL ? FULL_PAUSE_RATIO : LOW_PAUSE_RATIO);
    }
    if (state != previous) {
      LOGGER.warn(
          "disk state changed from {} to {}: freeBytes={} dataBytes={}",
          previous,
          state,
          usage.freeBytes(),
          usage.dataBytes());
      stateListener.run();
    }
  }
}
