package io.kindb.kvclient;

import io.kindb.replication.ReadQuorum;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.HybridClock;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Lets an echo confirm the reads that one event loop sends shortly after the echoed frame. A leader
 * that the follower elects later waits for longer than that before it serves.
 *
 * <p>On rarely used links this saves a fifth of the frames and of the median latency. It is off by
 * default, because a query can return outdated rows if the gateway's monotonic clock stops or is a
 * sixth slower than a node's. Turn it on where machines are never suspended. See
 * journal/design/echoes.md.
 */
final class ReadLeases {
  private static final long DURATION_NANOS =
      TimeUnit.MILLISECONDS.toNanos(ReadQuorum.CEILING_LEAD_MILLIS) * 5 / 6;
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final double COVERAGE_GAIN = 1.0 / 64;
  private static final double MIN_COVERAGE = 0.75;

  /** Every frame with a clock above {@code timestamp} was sent after {@code monotonicNanos}. */
  private record ClockSample(long monotonicNanos, long timestamp) {}

  private final EventLoop loop;
  private final HybridClock clock;
  private final ArrayDeque<ClockSample> samples = new ArrayDeque<>();
  private double coverage;

  ReadLeases(EventLoop loop, HybridClock clock) {
    this.loop = loop;
    this.clock = clock;
  }

  /** Returns the timestamp above which an echo is a lease for a read that is sent now. */
  long getLeaseTimestamp() {
    long nowNanos = loop.getMonotonicNanos();
    while (!samples.isEmpty() && nowNanos - samples.getFirst().monotonicNanos > DURATION_NANOS) {
      samples.remove();
    }
    if (samples.isEmpty() || nowNanos - samples.getLast().monotonicNanos >= SAMPLE_INTERVAL_NANOS) {
      samples.add(new ClockSample(nowNanos, clock.nextTimestamp()));
    }
    return samples.getFirst().timestamp;
  }

  /** Records whether a read has had its leases when it was sent. */
  void recordRead(boolean wasCovered) {
    coverage += COVERAGE_GAIN * ((wasCovered ? 1 : 0) - coverage);
  }

  /** Returns whether the links are used so often that a read will probably find its leases. */
  boolean coversMostReads() {
    return coverage >= MIN_COVERAGE;
  }
}
