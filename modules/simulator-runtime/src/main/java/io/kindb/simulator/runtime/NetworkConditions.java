package io.kindb.simulator.runtime;

/**
 * How the simulated network treats each frame. Frames of one connection arrive in order, except
 * reordered frames and duplicates, which are delayed by up to {@link #MAX_REORDER_MICROS} and
 * {@code maxDuplicateDelayMicros} respectively.
 */
public record NetworkConditions(
    long minDelayMicros,
    long maxDelayMicros,
    double lossProbability,
    double duplicateProbability,
    double reorderProbability,
    long maxDuplicateDelayMicros) {
  public static final long MAX_REORDER_MICROS = 200_000;
  public static final NetworkConditions RELIABLE = new NetworkConditions(100, 1_000, 0, 0, 0, 0);
  public static final NetworkConditions UNRELIABLE =
      new NetworkConditions(100, 5_000, 0.02, 0.02, 0.05, MAX_REORDER_MICROS);
}
