package io.kindb.partition.leader;

import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.HybridClock;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;

/**
 * Converts hybrid timestamps to one event loop's monotonic time. A difference of two timestamps is
 * no duration: it jumps when any node's clock steps forward, and afterwards stays near zero until
 * real time has caught up. But timestamps always increase, so samples show when the clock passed
 * each.
 */
public final class ClockHistory {
  private static final int MAX_SAMPLE_COUNT = 2_048;

  private final EventLoop loop;
  private final HybridClock clock;
  private final TreeMap<Long, Long> millisByTimestamp = new TreeMap<>();

  public ClockHistory(EventLoop loop, HybridClock clock) {
    this.loop = loop;
    this.clock = clock;
    sampleClock();
  }

  /** When the history is full, its older half loses every second sample. */
  public void sampleClock() {
    millisByTimestamp.put(clock.nextTimestamp(), loop.getMonotonicMillis());
    if (millisByTimestamp.size() == MAX_SAMPLE_COUNT) {
      Iterator<Long> timestamps = millisByTimestamp.keySet().iterator();
      for (int count = 0; count < MAX_SAMPLE_COUNT / 4; count++) {
        timestamps.next();
        timestamps.next();
        timestamps.remove();
      }
    }
  }

  /** Returns the time since the attempt {@code id} began. */
  public long computeAgeMillis(TransactionId id) {
    long startMillis = computeStartMillis(id);
    return loop.getMonotonicMillis() - startMillis;
  }

  /**
   * Returns when the attempt {@code id} began. The timestamps only place it between two samples, or
   * before the start of the process. The estimates from the two samples differ after a step of the
   * clock, and their mean errs by at most half the interval.
   */
  long computeStartMillis(TransactionId id) {
    Map.Entry<Long, Long> later = millisByTimestamp.ceilingEntry(id.timestamp());
    if (later == null) {
      later = Map.entry(clock.nextTimestamp(), loop.getMonotonicMillis());
    }
    long backwardMillis = later.getValue() - subtractTimestamps(later.getKey(), id.timestamp());
    Map.Entry<Long, Long> earlier = millisByTimestamp.lowerEntry(id.timestamp());
    if (earlier == null) {
      return backwardMillis;
    }
    long forwardMillis = earlier.getValue() + subtractTimestamps(id.timestamp(), earlier.getKey());
    return (Math.max(backwardMillis, earlier.getValue())
            + Math.min(forwardMillis, later.getValue()))
        / 2;
  }

  /** Returns the difference in milliseconds, or 0 if it is negative. */
  private static long subtractTimestamps(long laterTimestamp, long earlierTimestamp) {
    return (Math.max(0, laterTimestamp - earlierTimestamp) >> HybridClock.LOGICAL_BITS) / 1_000;
  }
}
