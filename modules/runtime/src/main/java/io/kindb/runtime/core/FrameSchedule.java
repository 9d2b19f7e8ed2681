package io.kindb.runtime.core;

import io.kindb.runtime.Deferrable;
import io.kindb.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Decides when one connection's next frame leaves. Thread-safe.
 *
 * <p>With r urgent messages a second and frames of n, a message waits (n - 1) / 2r on average and
 * bears 1 / n of the {@linkplain CongestionMonitor#getFrameCostNanos cost} c. One more message
 * lowers that sum while n (n + 1) / 2 is below r c. So a rarely used connection waits for nothing.
 */
final class FrameSchedule {
  private static final int DEFERRAL_PER_QUEUE_DELAY = 16;
  private static final long MAX_WAIT_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Deferrable.MAX_DELAY_MILLIS);

  /** The cost of a larger frame depends on its bytes more than on its packets. */
  private static final int MAX_WAITING_FRAME_BYTES = 16 << 10;

  /**
   * While a connection is polled, a message that has to wait does not wake the connection's owner.
   */
  private static final long POLLING_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final CongestionMonitor monitor;
  private final int peerNodeId;
  private final RoundTripMeter meter;
  private final Runnable flush;
  private volatile boolean isPolled;
  private int queuedBytes;
  private int urgentMessageCount;
  private long waitStartNanos;
  private long previousFrameNanos;
  private double urgentMessagesPerNano;
  private long windowStartNanos;
  private int windowUrgentMessageCount;
  private int windowFrameCount;

  /** {@code flush} calls {@link #recordFlush} and sends the connection's frames. */
  FrameSchedule(CongestionMonitor monitor, int peerNodeId, RoundTripMeter meter, Runnable flush) {
    this.monitor = monitor;
    this.peerNodeId = peerNodeId;
    this.meter = meter;
    this.flush = flush;
  }

  /** An empty message only asks for a frame, and so counts only as the first urgent one. */
  synchronized void recordMessage(
      EventLoop senderLoop, boolean isDeferrable, boolean isEmpty, int newQueuedBytes) {
    if ((queuedBytes == 0 || (!isDeferrable && urgentMessageCount == 0)) && monitor.isPacing()) {
      waitStartNanos = senderLoop.getMonotonicNanos();
    }
    urgentMessageCount += isDeferrable || (isEmpty && urgentMessageCount > 0) ? 0 : 1;
    queuedBytes = newQueuedBytes;
  }

  synchronized boolean isDue(long nowNanos) {
    if (queuedBytes == 0) {
      return false;
    } else if (!monitor.isPacing() || queuedBytes >= MAX_WAITING_FRAME_BYTES) {
      return true;
    } else if (urgentMessageCount > 0) {
      return computeWaitNanos(urgentMessageCount, nowNanos - waitStartNanos) == 0;
    }
    long deferralNanos = DEFERRAL_PER_QUEUE_DELAY * meter.getQueueDelayNanos();
    return nowNanos - waitStartNanos >= Math.min(deferralNanos, MAX_WAIT_NANOS);
  }

  /** Returns the time for which one more urgent message would wait. */
  long estimateWaitNanos(long nowNanos) {
    if (!monitor.isPacing()) {
      return 0;
    }
    synchronized (this) {
      return computeWaitNanos(
          urgentMessageCount + 1, urgentMessageCount == 0 ? 0 : nowNanos - waitStartNanos);
    }
  }

  /** Returns whether the frame has left. Called on the connection's owner. */
  boolean flushIfDue(long nowNanos) {
    boolean isDue = !monitor.isPacing() || isDue(nowNanos);
    if (isDue) {
      flush.run();
    }
    return isDue;
  }

  /** Called on the connection's owner. */
  synchronized void recordFlush(long nowNanos) {
    if (queuedBytes > 0) {
      if (windowFrameCount++ == 0) {
        monitor.addToWindow(this);
      }
      monitor.countFrame();
      windowUrgentMessageCount += urgentMessageCount;
      urgentMessageCount = 0;
      queuedBytes = 0;
      previousFrameNanos = nowNanos;
    }
  }

  /** Updates the message rate, and returns the frames since the previous call. */
  synchronized CongestionMonitor.LinkSample finishWindow(long nowNanos) {
    var sample =
        new CongestionMonitor.LinkSample(peerNodeId, windowFrameCount, meter.getQueueDelayNanos());
    urgentMessagesPerNano =
        (double) windowUrgentMessageCount / Math.max(1, Math.abs(nowNanos - windowStartNanos));
    windowStartNanos = nowNanos;
    windowUrgentMessageCount = 0;
    windowFrameCount = 0;
    return sample;
  }

  boolean isPolled() {
    return isPolled;
  }

  /** Returns true if a frame waits and the caller must begin to poll this schedule. */
  synchronized boolean tryStartPolling() {
    if (isPolled || queuedBytes == 0) {
      return false;
    }
    isPolled = true;
    return true;
  }

  /**
   * Returns true if the connection is quiet, after which each message notifies the connection's
   * owner.
   */
  synchronized boolean tryStopPolling(long nowNanos) {
    isPolled =
        queuedBytes > 0 || (monitor.isPacing() && nowNanos - previousFrameNanos < POLLING_NANOS);
    return !isPolled;
  }

  /**
   * Returns the expected remaining wait. TCP acknowledges the second of two small segments in a
   * packet of its own, so a frame costs more until the peer has sent one since the previous.
   */
  private long computeWaitNanos(int urgentCount, long waitedNanos) {
    long costNanos = monitor.getFrameCostNanos();
    int packetCount = meter.hasReceivedSince(previousFrameNanos) ? 1 : 2;
    double batchSize =
        Math.ceil(Math.sqrt(2 * urgentMessagesPerNano * packetCount * costNanos + 0.25) - 0.5);
    if (urgentCount >= batchSize) {
      return 0;
    }
    double timeoutNanos =
        Math.min((batchSize - 1) / urgentMessagesPerNano, (double) MAX_WAIT_NANOS);
    double fillNanos = (batchSize - urgentCount) / urgentMessagesPerNano;
    return (long) Math.clamp(timeoutNanos - waitedNanos, 0, fillNanos);
  }
}
