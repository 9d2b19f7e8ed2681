package io.kindb.runtime.core;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import java.util.OptionalInt;

/**
 * Measures the queueing delay of one connection: its round-trip time above the lowest recent one.
 * Each frame carries its send time, and echoes the peer's latest one plus the time since that
 * arrived. Times are microseconds modulo 2^32, so the two monotonic clocks need no common origin.
 * The connection's owner updates it, and any loop may read its measurements.
 */
final class RoundTripMeter {
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  private static final int NO_ECHO = 0;

  /** Over a longer time, the drift between the two clocks would distort the sample. */
  private static final long MAX_ECHO_AGE_NANOS = 1_000_000_000;

  /** Limits the effect of one pause of either process. */
  private static final long MAX_SAMPLE_NANOS = 20_000_000;

  /** The base rises by 1 ms in 10 s, so that it follows a change of the route. */
  private static final long BASE_RISE_DIVISOR = 10_000;

  private static final int SMOOTHING_DIVISOR = 8;

  private volatile boolean hasReceived;
  private int peerSendMicros;
  private volatile long receiveNanos;
  private volatile long baseRoundTripNanos = Long.MAX_VALUE / 2;
  private volatile long queueDelayNanos;

  static void reserveHeader(ByteWriter frame) {
    frame.writeInt(0);
    frame.writeInt(NO_ECHO);
  }

  long getQueueDelayNanos() {
    return queueDelayNanos;
  }

  OptionalInt findBaseRoundTripMillis() {
    return baseRoundTripNanos > MAX_ECHO_AGE_NANOS
        ? OptionalInt.empty()
        : OptionalInt.of((int) (baseRoundTripNanos / 1_000_000));
  }

  /** Returns the recent mean, or a second if none has been measured. */
  long getRoundTripNanos() {
    return Math.min(baseRoundTripNanos, MAX_ECHO_AGE_NANOS) + queueDelayNanos;
  }

  boolean hasReceivedSince(long timeNanos) {
    return hasReceived && receiveNanos - timeNanos >= 0;
  }

  void writeHeader(byte[] frame, int offset, long nowNanos) {
    long ageNanos = nowNanos - receiveNanos;
    boolean canEcho = hasReceived && ageNanos < MAX_ECHO_AGE_NANOS;
    Bytes.setInt(frame, offset, toMicros(nowNanos));
    Bytes.setInt(
        frame, offset + Integer.BYTES, canEcho ? peerSendMicros + toMicros(ageNanos) : NO_ECHO);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the owner writes.
  void readHeader(ByteReader reader, long nowNanos) {
    if (hasReceived) {
      baseRoundTripNanos += (nowNanos - receiveNanos) / BASE_RISE_DIVISOR;
    }
    hasReceived = true;
    receiveNanos = nowNanos;
    peerSendMicros = reader.readInt();
    int echoMicros = reader.readInt();
    long roundTripNanos = 1_000L * (toMicros(nowNanos) - echoMicros);
    if (echoMicros != NO_ECHO && roundTripNanos >= 0) {
      baseRoundTripNanos = Math.min(baseRoundTripNanos, roundTripNanos);
      long sampleNanos = Math.min(roundTripNanos - baseRoundTripNanos, MAX_SAMPLE_NANOS);
      queueDelayNanos += (sampleNanos - queueDelayNanos) / SMOOTHING_DIVISOR;
    }
  }

  private static int toMicros(long nanos) {
    return (int) (nanos / 1_000);
  }
}
