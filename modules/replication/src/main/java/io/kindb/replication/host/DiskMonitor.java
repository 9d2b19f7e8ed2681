package io.kindb.replication.host;

import io.kindb.replication.DiskReport;
import io.kindb.replication.DiskState;
import io.kindb.replication.DiskUsage;
import io.kindb.replication.ReplicationOptions;
import io.kindb.replication.snapshot.DiskMeasurement;
import io.kindb.replication.snapshot.DiskReservations;
import io.kindb.replication.snapshot.OverdraftFile;
import io.kindb.runtime.Disk;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Unit;
import io.kindb.storage.Storage;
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
  private final DiskReservations reservations;
  private final OverdraftFile overdraftFile;
  private Runnable stateListener = () -> {};
  private DiskState loggedState = DiskState.SUFFICIENT;
  private long retainedWalBytes;

  /** Blocks to save the baseline of a full disk, before any catch-up is admitted. */
  public DiskMonitor(NodeServices node, OverdraftFile overdraftFile) {
    this.node = node;
    this.overdraftFile = overdraftFile;
    loop = node.runtime().getEventLoop(0);
    reservations = node.diskReservations();
    overdraftFile.saveBaselineBytes(reservations.findBaselineBytes());
  }

  /** Blocks. */
  public static DiskMeasurement measureDisk(
      Disk disk, Storage storage, ReplicationOptions options) {
    return new DiskMeasurement(
        storage.measureSize(), disk.getFreeBytes(), 2 * options.checkpointWalBytes());
  }

  public void start() {
    long reclaimableBytes = Math.max(0, retainedWalBytes - getMinRetainedWalBytes());
    loop.executeBlocking(() -> updateMeasurement(reclaimableBytes))
        .onValue(
            _ -> {
              handleReport(getReport());
              loop.schedule(INTERVAL_MILLIS, this::start);
            });
  }

  public DiskReport getReport() {
    return reservations.getReport();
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

  /**
   * The retained WAL may take half of the space that the store could grow by, unless a snapshot or
   * a catch-up waits for that space.
   */
  long computeMaxRetainedWalBytes() {
    DiskUsage usage = reservations.getReport().usage();
    long spareBytes =
        reservations.isWalSpaceNeeded() ? 0 : usage.computeCapacityBytes() - usage.dataBytes();
    return Math.clamp(spareBytes / 2, getMinRetainedWalBytes(), node.options().retainedWalBytes());
  }

  /** A node can shed a replica only if it keeps the entries that follow its snapshot. */
  private long getMinRetainedWalBytes() {
    return Math.min(node.options().checkpointWalBytes() / 2, node.options().retainedWalBytes());
  }

  private Unit updateMeasurement(long reclaimableBytes) {
    reservations.beginMeasurement();
    reservations.finishMeasurement(
        measureDisk(node.runtime().getDisk(), node.storage(), node.options()), reclaimableBytes);
    node.storage().limitCompactionSpace(Math.max(0, reservations.computeUnreservedBytes()));
    overdraftFile.saveBaselineBytes(reservations.findBaselineBytes());
    return Unit.VALUE;
  }

  private void handleReport(DiskReport report) {
    DiskUsage usage = report.usage();
    DiskState state = report.state();
    DiskState previous = loggedState;
    loggedState = state;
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
