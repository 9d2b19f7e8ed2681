package io.kindb.runtime;

import java.util.function.LongUnaryOperator;

/**
 * The node's hybrid logical clock. Thread-safe. Every message carries the sender's clock and raises
 * the receiver's before it is handled. The clock never exceeds a bound that is durable on disk, and
 * a restarted node resumes from that bound, so it never goes backwards.
 */
public interface HybridClock {
  /** A timestamp is approximately the Unix time in microseconds shifted left by this amount. */
  int LOGICAL_BITS = 10;

  /** Returns a timestamp greater than every timestamp returned or observed before. */
  long nextTimestamp();

  /**
   * Raises the clock to at least {@code timestamp}, a value in a message or in the log. The clock
   * of the message's frame was higher, so the durable bound covers it.
   */
  void observeTimestamp(long timestamp);

  /**
   * Raises the clock to at least a peer's {@code timestamp}, if the durable bound allows that.
   * Otherwise it starts to extend the bound, and returns false.
   */
  boolean tryObserveTimestamp(long timestamp);

  /** Returns the durable bound from which this process has resumed, or 0 on a new disk. */
  long getRestartTimestamp();

  /**
   * Makes the clock follow what {@code correction} returns for the wall clock, both in Unix
   * microseconds. It must be thread-safe, and be set before the first timestamp.
   */
  void setWallClockCorrection(LongUnaryOperator correction);
}
