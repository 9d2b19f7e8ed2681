package io.kindb.runtime.core;

import io.kindb.runtime.Deferrable;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Decides when the frames of one loop leave. See journal/design/packets.md and
 * journal/design/overlay.md.
 *
 * <p>With few peers, or few messages and short queues, a frame leaves at the end of its turn.
 * Otherwise nearly every message would be a packet, and the loop <i>paces</i>. A frame then has a
 * <i>cost</i>, the delay that it causes to other messages, which is estimated from the queueing
 * delay. It leaves once the time since the previous frame, multiplied by the number of its messages
 * that are not {@link Deferrable}, reaches that cost. So a rarely used connection waits for
 * nothing, a busy one sends batches, and all send fewer frames as the network's queues grow.
 *
 * <p>TCP acknowledges the second of two small segments in a packet of its own. So a frame costs
 * more until the peer has sent one since the previous, and the two ends of a busy connection
 * alternate.
 */
final class FramePacer {
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MIN_MESSAGES_PER_SECOND = 1_000;

  /** At this queueing delay a loop paces at any message rate, which a saturated network limits. */
  private static final long CONGESTED_QUEUE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** With fewer peers, the messages of one turn share frames without waiting. */
  private static final int MIN_PEER_COUNT = 9;

  private static final int COST_PER_QUEUE_DELAY = 6;

  /** Bounds the wait on a connection whose frames have a single message. */
  private static final int MAX_INTERVAL_PER_QUEUE_DELAY = 4;

  private static final int MAX_UNANSWERED_INTERVAL_PER_QUEUE_DELAY = 6;
  private static final int DEFERRAL_PER_QUEUE_DELAY = 16;
  private static final long MAX_DEFERRAL_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Deferrable.MAX_DELAY_MILLIS);

  /** A frame can wait only for a timer, so a lower cost is ignored. */
  private static final long TICK_MILLIS = 1;

  /** The cost of a larger frame depends on its bytes more than on its packets. */
  private static final int MAX_WAITING_FRAME_BYTES = 16 << 10;

  private final AbstractEventLoop loop;
  private final NodeContext context;
  private final ArrayDeque<Schedule> waitingSchedules = new ArrayDeque<>();
  private final IntOpenHashSet windowPeerNodeIds = new IntOpenHashSet();
  private long windowStartNanos;
  private long windowMessageCount;
  private long windowFrameCount;
  private long windowQueueDelayNanos;
  private boolean isPacing;
  private long queueDelayNanos;
  private long costNanos;
  private long unansweredCostNanos;

  FramePacer(AbstractEventLoop loop, NodeContext context) {
    this.loop = loop;
    this.context = context;
  }

  /** Returns the mean queueing delay of the last window's frames, or 0 unless the loop paces. */
  long getQueueDelayNanos() {
    return queueDelayNanos;
  }

  /**
   * Returns the longest round trip to a relay that is shorter than the cost of the frames that it
   * saves, or 0 if frames are too cheap for any relay.
   */
  long getRelayBudgetNanos() {
    return context.isPacingForced() ? Long.MAX_VALUE : costNanos;
  }

  /** {@code flush} sends the connection's frame, and then calls {@link Schedule#recordFrame}. */
  Schedule createSchedule(int peerNodeId, RoundTripMeter meter, Runnable flush) {
    return new Schedule(peerNodeId, meter, flush);
  }

  private void finishWindow(long nowNanos) {
    long messagesPerSecond =
        TimeUnit.SECONDS.toNanos(windowMessageCount) / (nowNanos - windowStartNanos);
    long meanQueueDelayNanos = windowQueueDelayNanos / windowFrameCount;
    isPacing =
        context.isPacingForced()
            || (windowPeerNodeIds.size() >= MIN_PEER_COUNT
                && (messagesPerSecond >= MIN_MESSAGES_PER_SECOND
                    || meanQueueDelayNanos >= CONGESTED_QUEUE_DELAY_NANOS));
    queueDelayNanos = isPacing ? meanQueueDelayNanos : 0;
    costNanos = COST_PER_QUEUE_DELAY * queueDelayNanos;
    costNanos = costNanos < TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS) ? 0 : costNanos;
    // The fuller the frames are, the sooner the peer has one.
    unansweredCostNanos = costNanos * windowMessageCount / windowFrameCount;
    windowPeerNodeIds.clear();
    windowStartNanos = nowNanos;
    windowMessageCount = 0;
    windowFrameCount = 0;
    windowQueueDelayNanos = 0;
  }

  private void checkWaitingSchedules() {
    long nowNanos = loop.getMonotonicNanos();
    for (int count = waitingSchedules.size(); count > 0; count--) {
      Schedule schedule = waitingSchedules.remove();
      if (schedule.isDue(nowNanos)) {
        schedule.isWaiting = false;
        schedule.flush.run();
      } else {
        waitingSchedules.add(schedule);
      }
    }
    if (!waitingSchedules.isEmpty()) {
      scheduleTick();
    }
  }

  private void scheduleTick() {
    loop.schedule(TICK_MILLIS, () -> loop.executeAtFlush(this::checkWaitingSchedules));
  }

  /** The departure time of one connection's next frame. */
  final class Schedule {
    private final int peerNodeId;
    private final RoundTripMeter meter;
    private final Runnable flush;
    private final Runnable checkTask = this::check;
    private int messageCount;
    private int urgentMessageCount;
    private int frameSizeBytes;
    private long firstMessageNanos;
    private long previousFrameNanos;
    private boolean isCheckRequested;
    private boolean isWaiting;

    private Schedule(int peerNodeId, RoundTripMeter meter, Runnable flush) {
      this.peerNodeId = peerNodeId;
      this.meter = meter;
      this.flush = flush;
    }

    void recordMessage(boolean isDeferrable, int newFrameSizeBytes) {
      if (messageCount++ == 0) {
        firstMessageNanos = loop.getMonotonicNanos();
      }
      urgentMessageCount += isDeferrable ? 0 : 1;
      frameSizeBytes = newFrameSizeBytes;
      requestCheck();
    }

    /** A frame from the peer lowers the cost of the waiting one. */
    void recordInput() {
      if (isWaiting) {
        requestCheck();
      }
    }

    long estimateWaitNanos(long nowNanos) {
      return isPacing ? Math.max(0, computeDueNanos(urgentMessageCount + 1) - nowNanos) : 0;
    }

    private void requestCheck() {
      if (!isCheckRequested) {
        isCheckRequested = true;
        loop.executeAtFlush(checkTask);
      }
    }

    void recordFrame(long nowNanos) {
      windowPeerNodeIds.add(peerNodeId);
      windowMessageCount += messageCount;
      windowFrameCount++;
      // The queue of a slow peer says nothing about the cost of frames to the others.
      windowQueueDelayNanos +=
          context.getNetwork().isNodeAvoided(peerNodeId)
              ? Math.min(meter.getQueueDelayNanos(), queueDelayNanos)
              : meter.getQueueDelayNanos();
      if (Math.abs(nowNanos - windowStartNanos) >= WINDOW_NANOS) {
        finishWindow(nowNanos);
      }
      messageCount = 0;
      urgentMessageCount = 0;
      previousFrameNanos = nowNanos;
    }

    private void check() {
      isCheckRequested = false;
      if (!isPacing || isDue(loop.getMonotonicNanos())) {
        flush.run();
      } else if (!isWaiting) {
        isWaiting = true;
        if (waitingSchedules.isEmpty()) {
          scheduleTick();
        }
        waitingSchedules.add(this);
      }
    }

    private boolean isDue(long nowNanos) {
      if (messageCount == 0 || frameSizeBytes >= MAX_WAITING_FRAME_BYTES) {
        return true;
      }
      if (urgentMessageCount > 0) {
        return nowNanos - computeDueNanos(urgentMessageCount) >= 0;
      }
      long deferralNanos = DEFERRAL_PER_QUEUE_DELAY * meter.getQueueDelayNanos();
      return nowNanos - firstMessageNanos >= Math.min(deferralNanos, MAX_DEFERRAL_NANOS);
    }

    private long computeDueNanos(int urgentCount) {
      long intervalNanos =
          meter.hasReceivedSince(previousFrameNanos)
              ? Math.min(costNanos / urgentCount, MAX_INTERVAL_PER_QUEUE_DELAY * queueDelayNanos)
              : Math.min(
                  unansweredCostNanos / urgentCount,
                  MAX_UNANSWERED_INTERVAL_PER_QUEUE_DELAY * queueDelayNanos);
      return previousFrameNanos + Math.min(intervalNanos, MAX_DEFERRAL_NANOS);
    }
  }
}
