package io.kindb.runtime.core;

import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.CorruptDataException;
import io.kindb.runtime.Disk;
import io.kindb.runtime.HybridClock;
import io.kindb.runtime.UnknownFormatException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * A hybrid clock whose upper bound is kept on disk.
 *
 * <p>Invariant: no timestamp is returned or observed above the durable bound. The bound is extended
 * in the background well before the clock reaches it, and further while the disk is slow. If the
 * disk stalls or the wall clock jumps, the clock stops following the wall clock just below the
 * bound, and only counts. A caller blocks on the disk only if {@link #COUNTING_RANGE} is used up.
 */
public final class BoundedHybridClock implements HybridClock {
  private static final String FILE_NAME = "clock";
  private static final int FORMAT_VERSION = 1;
  private static final int FILE_BYTES = 1 + 2 * Long.BYTES;
  private static final long WALL_CLOCK_MARGIN = 4_000_000L << LOGICAL_BITS;

  /** A longer one shows a wrong wall clock, for which no restart waits. */
  private static final long MAX_RESTART_LEAD = 2 * WALL_CLOCK_MARGIN;

  /** Smaller than the other margin, because each restart advances the clock by the margin. */
  private static final long TIMESTAMP_MARGIN = 500_000L << LOGICAL_BITS;

  /** The margin is at least this many times the duration of the previous extension. */
  private static final int MARGIN_PER_WRITE_DURATION = 8;

  private static final long MAX_MARGIN = 60_000_000L << LOGICAL_BITS;

  /** About 100 million timestamps below the bound, which the clock enters only by counting. */
  private static final long COUNTING_RANGE = 100_000L << LOGICAL_BITS;

  private final Disk disk;
  private final LongSupplier uncorrectedMicros;
  private volatile LongSupplier wallClockMicros;
  private final Executor blockingExecutor;
  private final long initialBound;
  private final AtomicLong lastTimestamp;
  private final AtomicLong requestedTimestamp = new AtomicLong();
  private final AtomicBoolean extensionScheduled = new AtomicBoolean();
  private long timestampMargin = TIMESTAMP_MARGIN;
  private volatile long durableBound;
  private volatile long extensionThreshold;

  /** Blocks on the disk. */
  public BoundedHybridClock(Disk disk, LongSupplier wallClockMicros, Executor blockingExecutor) {
    this.disk = disk;
    uncorrectedMicros = wallClockMicros;
    this.wallClockMicros = wallClockMicros;
    this.blockingExecutor = blockingExecutor;
    this.initialBound = readBound(disk);
    this.durableBound = initialBound;
    this.lastTimestamp = new AtomicLong(durableBound);
    extendBound();
  }

  @Override
  public long nextTimestamp() {
    long physical = wallClockMicros.getAsLong() << LOGICAL_BITS;
    long timestamp =
        lastTimestamp.accumulateAndGet(
            Math.min(physical, durableBound - COUNTING_RANGE),
            (last, now) -> Math.max(last + 1, now));
    requestBound(Math.max(physical, timestamp));
    ensureBoundCovers(timestamp);
    return timestamp;
  }

  @Override
  public void observeTimestamp(long timestamp) {
    if (timestamp > lastTimestamp.get()) {
      lastTimestamp.accumulateAndGet(timestamp, Math::max);
    }
    requestBound(timestamp);
    ensureBoundCovers(timestamp);
  }

  @Override
  public boolean tryObserveTimestamp(long timestamp) {
    if (timestamp > durableBound - COUNTING_RANGE) {
      requestBound(timestamp);
      return false;
    }
    observeTimestamp(timestamp);
    return true;
  }

  @Override
  public void setWallClockCorrection(LongUnaryOperator correction) {
    wallClockMicros = () -> correction.applyAsLong(uncorrectedMicros.getAsLong());
  }

  @Override
  public long getRestartTimestamp() {
    return initialBound;
  }

  /**
   * Returns how long the wall clock needs to reach the bound from which a restart has resumed.
   * Until then the clock would only count, and its timestamps would name no time. Returns 0 for a
   * lead above {@link #MAX_RESTART_LEAD}.
   */
  public long computeRestartDelayMicros() {
    long lead = initialBound - (wallClockMicros.getAsLong() << LOGICAL_BITS);
    return lead > MAX_RESTART_LEAD ? 0 : Math.max(0, lead >> LOGICAL_BITS);
  }

  /** Starts an extension in the background if {@code timestamp} is near the bound or above it. */
  private void requestBound(long timestamp) {
    if (timestamp <= extensionThreshold) {
      return;
    }
    requestedTimestamp.accumulateAndGet(timestamp, Math::max);
    if (extensionScheduled.compareAndSet(false, true)) {
      blockingExecutor.execute(
          () -> {
            extendBound();
            extensionScheduled.set(false);
          });
    }
  }

  private void ensureBoundCovers(long timestamp) {
    if (timestamp > durableBound) {
      extendBound();
    }
  }

  private synchronized void extendBound() {
    long physical = wallClockMicros.getAsLong() << LOGICAL_BITS;
    long timestamp = Math.max(physical, Math.max(lastTimestamp.get(), requestedTimestamp.get()));
    if (timestamp <= extensionThreshold) {
      return;
    }
    long bound =
        Math.max(durableBound, Math.max(physical + WALL_CLOCK_MARGIN, timestamp + timestampMargin));
    var writer = new ByteWriter();
    writer.writeByte(FORMAT_VERSION);
    writer.writeLong(bound);
    writer.writeLong(~bound);
    disk.replaceFile(FILE_NAME, writer.toByteArray());
    durableBound = bound;
    extensionThreshold = timestamp + (bound - timestamp) / 4;
    long writeDuration = (wallClockMicros.getAsLong() << LOGICAL_BITS) - physical;
    timestampMargin =
        MARGIN_PER_WRITE_DURATION
            * Math.clamp(
                writeDuration,
                TIMESTAMP_MARGIN / MARGIN_PER_WRITE_DURATION,
                MAX_MARGIN / MARGIN_PER_WRITE_DURATION);
  }

  private static long readBound(Disk disk) {
    byte[] content = disk.readFile(FILE_NAME);
    if (content == null) {
      return 0;
    }
    // The complement does not cover the version, so a later format must have another length.
    if (content.length < FILE_BYTES
        || (content.length == FILE_BYTES && content[0] != FORMAT_VERSION)
        || Bytes.getLong(content, 1) != ~Bytes.getLong(content, 1 + Long.BYTES)) {
      throw new CorruptDataException("file \"" + FILE_NAME + "\" is corrupt");
    }
    UnknownFormatException.checkVersion("file " + FILE_NAME, content[0] & 0xFF, FORMAT_VERSION);
    return Bytes.getLong(content, 1);
  }
}
