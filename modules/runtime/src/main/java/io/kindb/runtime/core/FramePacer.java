package io.kindb.runtime.core;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Limits the frames that one loop sends per second. Below the limit a frame leaves at the end of
 * its turn. Above it connections queue, and their frames collect further messages while they wait.
 */
final class FramePacer {
  /** An idle loop can send this much of its allowance at once. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final AbstractEventLoop loop;
  private final long nanosPerFrame;
  private final ArrayDeque<Runnable> queuedFlushes = new ArrayDeque<>();
  private long nextFrameNanos;
  private boolean started;
  private boolean scheduled;

  /**
   * @param maxFramesPerSecond 0 for no limit
   */
  FramePacer(AbstractEventLoop loop, int maxFramesPerSecond) {
    this.loop = loop;
    this.nanosPerFrame =
        maxFramesPerSecond == 0 ? 0 : TimeUnit.SECONDS.toNanos(1) / maxFramesPerSecond;
  }

  /** Runs {@code flush} at the end of the first turn in which the limit allows another frame. */
  void requestFlush(Runnable flush) {
    if (nanosPerFrame == 0) {
      loop.executeAtFlush(flush);
      return;
    }
    queuedFlushes.add(flush);
    if (!scheduled) {
      scheduled = true;
      loop.executeAtFlush(this::runFlushes);
    }
  }

  private void runFlushes() {
    long nowNanos = loop.getMonotonicNanos();
    if (!started || nowNanos - nextFrameNanos > BURST_NANOS) {
      started = true;
      nextFrameNanos = nowNanos - BURST_NANOS;
    }
    while (!queuedFlushes.isEmpty() && nowNanos - nextFrameNanos >= 0) {
      nextFrameNanos += nanosPerFrame;
      queuedFlushes.remove().run();
    }
    scheduled = !queuedFlushes.isEmpty();
    if (scheduled) {
      loop.schedule(1, () -> loop.executeAtFlush(this::runFlushes));
    }
  }
}
