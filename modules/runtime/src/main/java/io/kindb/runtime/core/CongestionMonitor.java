package io.kindb.runtime.core;

import io.kindb.runtime.core.CongestionEstimator.LinkSample;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/**
 * Sets the cost of one node's frames, from the samples of all its connections. Thread-safe. See
 * journal/design/pacing-controller.md.
 *
 * <p>While the {@link CongestionEstimator} reports no delay, frames are free: each loop sends its
 * own at the end of its turn, and no message is relayed. Otherwise the node <i>paces</i>, and its
 * loops share one connection to each peer. The <i>cost</i> of a frame is the delay that it causes
 * to other messages. Each {@link FrameSchedule} and the {@link Overlay} spend up to that much
 * latency to save one.
 */
public final class CongestionMonitor {
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** With fewer peers, the messages of one turn share frames without waiting. */
  private static final int MIN_PEER_COUNT = 9;

  private static final int COST_PER_DELAY = 4;
  private static final int LINK_DELAY_DIVISOR = 8;

  /** Sharing outlasts the congestion, since each change of connection may reorder messages. */
  private static final long SHARING_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final CongestionEstimator estimator = new CongestionEstimator();
  private final Queue<FrameSchedule> windowSchedules = new ConcurrentLinkedQueue<>();
  private volatile long windowStartNanos;
  private volatile long delayNanos;
  private volatile long linkDelayNanos;
  private volatile boolean areConnectionsShared;
  private long lastCongestionNanos;

  boolean isPacing() {
    return delayNanos > 0;
  }

  boolean areConnectionsShared() {
    return areConnectionsShared;
  }

  /** Returns the part of a round trip that is due to the frame rate. */
  long getDelayNanos() {
    return delayNanos;
  }

  long getLinkDelayNanos() {
    return linkDelayNanos;
  }

  long getFrameCostNanos() {
    return COST_PER_DELAY * delayNanos;
  }

  long getWindowStartNanos() {
    return windowStartNanos;
  }

  /** Called for the first frame of {@code schedule} in each window. */
  void addToWindow(FrameSchedule schedule) {
    windowSchedules.add(schedule);
  }

  /** {@code longestGapNanos} is an upper bound of this process's pauses in the window. */
  void finishWindowIfDue(long nowNanos, long longestGapNanos, boolean isPacingForced) {
    if (isWindowOver(nowNanos)) {
      synchronized (this) {
        if (isWindowOver(nowNanos)) {
          finishWindow(nowNanos, longestGapNanos, isPacingForced);
        }
      }
    }
  }

  private boolean isWindowOver(long nowNanos) {
    return Math.abs(nowNanos - windowStartNanos) >= WINDOW_NANOS;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // The caller holds the lock.
  private void finishWindow(long nowNanos, long longestGapNanos, boolean isPacingForced) {
    long durationNanos = Math.abs(nowNanos - windowStartNanos);
    windowStartNanos = nowNanos;
    List<LinkSample> samples = new ArrayList<>();
    for (int count = windowSchedules.size(); count > 0; count--) {
      samples.add(windowSchedules.remove().finishWindow(nowNanos));
    }
    boolean hasManyPeers =
        samples.stream().mapToInt(LinkSample::peerNodeId).distinct().count() >= MIN_PEER_COUNT;
    long medianNanos = CongestionEstimator.computeMedianDelayNanos(samples);
    linkDelayNanos += ((hasManyPeers ? medianNanos : 0) - linkDelayNanos) / LINK_DELAY_DIVISOR;
    if (isPacingForced) {
      delayNanos = medianNanos;
    } else if (hasManyPeers) {
      delayNanos = estimator.estimateDelayNanos(samples, durationNanos, longestGapNanos);
    } else {
      delayNanos = 0;
    }
    if (isPacing()) {
      lastCongestionNanos = nowNanos;
    }
    areConnectionsShared =
        isPacingForced
            || isPacing()
            || (areConnectionsShared && nowNanos - lastCongestionNanos < SHARING_NANOS);
  }
}
