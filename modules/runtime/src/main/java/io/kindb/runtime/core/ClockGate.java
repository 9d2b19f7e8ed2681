package io.kindb.runtime.core;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.HybridClock;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Passes one connection's frames on, in order, once the node's clock has observed theirs. A frame
 * whose clock is above the durable bound waits here, so that the event loop does not wait for the
 * disk. While {@link #MAX_QUEUED_BYTES} wait, further frames are dropped.
 */
final class ClockGate {
  private static final int MAX_QUEUED_BYTES = 1 << 20;
  private static final long POLL_MILLIS = 1;

  private final EventLoop loop;
  private final HybridClock clock;
  private final Consumer<byte[]> frameHandler;
  private final ArrayDeque<byte[]> queuedFrames = new ArrayDeque<>(0);
  private long queuedBytes;

  ClockGate(EventLoop loop, HybridClock clock, Consumer<byte[]> frameHandler) {
    this.loop = loop;
    this.clock = clock;
    this.frameHandler = frameHandler;
  }

  /** {@code frame} starts with its sender's clock. */
  void addFrame(byte[] frame) {
    if (queuedFrames.isEmpty()) {
      if (tryObserveClock(frame)) {
        frameHandler.accept(frame);
        return;
      }
      loop.schedule(POLL_MILLIS, this::releaseFrames);
    }
    if (queuedBytes < MAX_QUEUED_BYTES) {
      queuedFrames.add(frame);
      queuedBytes += frame.length;
    }
  }

  void discardFrames() {
    queuedFrames.clear();
    queuedBytes = 0;
  }

  private void releaseFrames() {
    while (!queuedFrames.isEmpty()) {
      if (!tryObserveClock(queuedFrames.getFirst())) {
        loop.schedule(POLL_MILLIS, this::releaseFrames);
        return;
      }
      byte[] frame = queuedFrames.remove();
      queuedBytes -= frame.length;
      frameHandler.accept(frame);
    }
  }

  private boolean tryObserveClock(byte[] frame) {
    return clock.tryObserveTimestamp(new ByteReader(frame).readLong());
  }
}
