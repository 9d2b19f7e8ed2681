package io.kindb.runtime.core;

import io.kindb.runtime.core.CongestionEstimator.LinkSample;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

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

  /**
   * A window ends early at this multiple of the previous one's frames. The backlog of a sudden load
   * would otherwise depend on the point of the window at which it began.
   */
  private static final int MAX_FRAME_COUNT_GROWTH = 4;

  /** Fewer frames do not show a backlog yet. */
  private static final int MIN_FRAME_LIMIT = 400;

  private static final int COST_PER_DELAY = 5;
  private static final int LINK_DELAY_DIVISOR = 8;

  private static final double MESSAGE_RATE_GAIN = 0.25;

  /** Sharing outlasts the congestion, since each change of connection may reorder messages. */
  private static final long SHARING_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final CongestionEstimator estimator = new CongestionEstimator();
  private final Queue<FrameSchedule> windowSchedules = new ConcurrentLinkedQueue<>();
  private final AtomicInteger remainingFrameCount = new AtomicInteger(MIN_FRAME_LIMIT);
  private volatile long windowStartNanos;
  private volatile long delayNanos;
  private volatile long linkDelayNanos;
  private volatile double urgentMessagesPerNano;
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

  /**
   * Returns the longest round trip to a relay that is worth the frame that it saves. The value is
   * random, so that the relayed share of the messages grows steadily with the cost. It is at most
   * half the mean interval between the messages to one of {@code nodeCount} nodes, since a direct
   * link with frequent messages fills its frames sooner than a relay forwards them.
   */
  long drawRelayBudgetNanos(RandomGenerator random, int nodeCount) {
    long currentDelayNanos = delayNanos;
    return currentDelayNanos == 0
        ? 0
        : (long)
            Math.min(
                currentDelayNanos * random.nextDouble(1, 3), nodeCount / urgentMessagesPerNano / 2);
  }

  long getWindowStartNanos() {
    return windowStartNanos;
  }

  void countFrame() {
    remainingFrameCount.decrementAndGet();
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
    return Math.abs(nowNanos - windowStartNanos) >= WINDOW_NANOS || remainingFrameCount.get() <= 0;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // The caller holds the lock.
  private void finishWindow(long nowNanos, long longestGapNanos, boolean isPacingForced) {
    long durationNanos = Math.abs(nowNanos - windowStartNanos);
    windowStartNanos = nowNanos;
    List<LinkSample> samples = new ArrayList<>();
    double messagesPerNano = 0;
    for (int count = windowSchedules.size(); count > 0; count--) {
      FrameSchedule schedule = windowSchedules.remove();
      samples.add(schedule.finishWindow(nowNanos));
      messagesPerNano += schedule.getUrgentMessagesPerNano();
    }
    long frameCount =
        CongestionEstimator.countFrames(samples) * WINDOW_NANOS / Math.max(1, durationNanos);
    remainingFrameCount.set(
        Math.clamp(MAX_FRAME_COUNT_GROWTH * frameCount, MIN_FRAME_LIMIT, Integer.MAX_VALUE));
    urgentMessagesPerNano += MESSAGE_RATE_GAIN * (messagesPerNano - urgentMessagesPerNano);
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
