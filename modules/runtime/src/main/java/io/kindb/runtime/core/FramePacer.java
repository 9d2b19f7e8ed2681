package io.kindb.runtime.core;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Sets the cost of the frames of one I/O loop, and sends those that have waited. See
 * journal/design/pacing-controller.md.
 *
 * <p>While the {@link CongestionEstimator} reports no delay, frames are free: each leaves at the
 * end of its turn, and no message is relayed. Otherwise the loop <i>paces</i>. The <i>cost</i> of a
 * frame is the delay that it causes to other messages, and each {@link FrameSchedule} and the
 * {@link Overlay} spend up to that much latency to save one.
 */
final class FramePacer {
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** With fewer peers, the messages of one turn share frames without waiting. */
  private static final int MIN_PEER_COUNT = 9;

  private static final long POLL_INTERVAL_MILLIS = 1;

  private final AbstractEventLoop loop;
  private final NodeContext context;
  private final CongestionEstimator estimator = new CongestionEstimator();
  private final ArrayDeque<FrameSchedule> polledSchedules = new ArrayDeque<>();
  private final List<FrameSchedule> windowSchedules = new ArrayList<>();
  private long windowStartNanos;
private long lastActivityNanos;
private long longestGapNanos;
  private volatile long congestionDelayNanos;

  FramePacer(AbstractEventLoop loop, NodeContext context) {
    this.loop = loop;
    this.context = context;
  }

  /** Thread-safe. */
  boolean isPacing() {
    return congestionDelayNanos > 0;
  }

  /** Returns the part of a round trip that is due to the frame rate. Thread-safe. */
  long getCongestionDelayNanos() {
    return congestionDelayNanos;
  }

  /** Thread-safe. */
  long getFrameCostNanos() {
    return (long) (Tuning.cost * congestionDelayNanos);
  }

  /** Sends the frame of {@code schedule} now, or when it becomes due. */
  void flushOrPoll(FrameSchedule schedule) {
    long nowNanos = loop.getMonotonicNanos();
    finishWindowIfDue(nowNanos);
    schedule.flushIfDue(nowNanos);
    if (isPacing() && schedule.tryStartPolling()) {
      if (polledSchedules.isEmpty()) {
        schedulePoll();
      }
      polledSchedules.add(schedule);
    }
  }

  /** Called for the first frame of {@code schedule} in each window. */
  void addToWindow(FrameSchedule schedule) {
    windowSchedules.add(schedule);
  }

  private void finishWindowIfDue(long nowNanos) {
    longestGapNanos = Math.max(longestGapNanos, nowNanos - lastActivityNanos);
lastActivityNanos = nowNanos;
long durationNanos = Math.abs(nowNanos - windowStartNanos);
    if (durationNanos < WINDOW_NANOS) {
      return;
    }
    List<CongestionEstimator.LinkSample> samples =
        windowSchedules.stream().map(schedule -> schedule.finishWindow(nowNanos)).toList();
    windowSchedules.clear();
    windowStartNanos = nowNanos;
    if (context.isPacingForced()) {
      congestionDelayNanos = CongestionEstimator.computeMedianDelayNanos(samples);
    } else if (samples.size() * context.getIoLoops().size() >= MIN_PEER_COUNT) {
      congestionDelayNanos = estimator.estimateDelayNanos(samples, durationNanos, longestGapNanos);
      if (Tuning.fixed >= 0) {
        congestionDelayNanos = (long) (Tuning.fixed * 1e6);
      }
    } else {
      congestionDelayNanos = 0;
    }
longestGapNanos = 0;
  }

  private void pollSchedules() {
    long nowNanos = loop.getMonotonicNanos();
    finishWindowIfDue(nowNanos);
    for (int count = polledSchedules.size(); count > 0; count--) {
      FrameSchedule schedule = polledSchedules.remove();
      schedule.flushIfDue(nowNanos);
      if (!schedule.tryStopPolling(nowNanos)) {
        polledSchedules.add(schedule);
      }
    }
    if (!polledSchedules.isEmpty()) {
      schedulePoll();
    }
  }

  private void schedulePoll() {
    loop.schedule(POLL_INTERVAL_MILLIS, () -> loop.executeAtFlush(this::pollSchedules));
  }
}
