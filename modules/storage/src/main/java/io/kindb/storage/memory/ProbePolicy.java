package io.kindb.storage.memory;

/**
 * Decides whether the event loop tries a read before it leaves it to a worker. A probe that misses
 * also submits the read to the disk, which costs more than the rest of it. So while most probes
 * miss, only samples are probed.
 */
final class ProbePolicy {
  private static final double MAX_MISS_FRACTION = 0.5;
  private static final int AVERAGED_PROBE_COUNT = 64;
  private static final int READS_PER_SAMPLE = 32;

  private double missFraction;
  private int skippedCount;

  boolean shouldProbe() {
    return missFraction <= MAX_MISS_FRACTION || ++skippedCount % READS_PER_SAMPLE == 0;
  }

  void recordProbe(boolean isMiss) {
    missFraction += ((isMiss ? 1 : 0) - missFraction) / AVERAGED_PROBE_COUNT;
  }
}
