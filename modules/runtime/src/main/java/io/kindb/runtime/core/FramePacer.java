package io.kindb.runtime.core;

import java.util.ArrayDeque;

/** Sends the frames of the connections that one loop owns, each when it is due. */
final class FramePacer {
  private static final long POLL_INTERVAL_MILLIS = 1;

  private final AbstractEventLoop loop;
  private final NodeContext context;
  private final ArrayDeque<FrameSchedule> polledSchedules = new ArrayDeque<>();

  FramePacer(AbstractEventLoop loop, NodeContext context) {
    this.loop = loop;
    this.context = context;
  }

  /** Sends the frame of {@code schedule} now, or when it becomes due. */
  void flushOrPoll(FrameSchedule schedule) {
    long nowNanos = loop.getMonotonicNanos();
    context.getCongestionMonitor().finishWindowIfDue(nowNanos, context.isPacingForced());
    if (!schedule.flushIfDue(nowNanos) && schedule.tryStartPolling()) {
      if (polledSchedules.isEmpty()) {
        schedulePoll();
      }
      polledSchedules.add(schedule);
    }
  }

  private void pollSchedules() {
    long nowNanos = loop.getMonotonicNanos();
    context.getCongestionMonitor().finishWindowIfDue(nowNanos, context.isPacingForced());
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
