package io.kindb.replication;

/**
 * One measurement of a node's disk. The thresholds depend on the node's own data and not on the
 * size of the disk, which other programs may share. See journal/design/full-disks.md.
 *
 * @param dataBytes the size of the store
 * @param freeBytes the free space, including what compactions and retained WAL will release
 * @param baseReserveBytes the space that the node needs without any data
 */
public record DiskUsage(long dataBytes, long freeBytes, long baseReserveBytes) {
  /** The concurrent compactions of a large store write at most about this much. */
  private static final long MAX_COMPACTION_BYTES = 4L << 30;

  private static final double MARGIN_PER_DATA_BYTE = 0.1;

  /** A node leaves a state only half a margin above the threshold at which it has entered it. */
  public DiskState computeState(DiskState previous) {
    double marginBytes = baseReserveBytes / 2.0 + MARGIN_PER_DATA_BYTE * dataBytes;
    double marginCount = computeBytesAboveReserve() / marginBytes;
    if (marginCount < (previous == DiskState.FULL ? 0.5 : 0)) {
      return DiskState.FULL;
    }
    return marginCount < (previous == DiskState.SUFFICIENT ? 1 : 1.5)
        ? DiskState.LOW
        : DiskState.SUFFICIENT;
  }

  /** Returns the free space above the reserve, which is negative on a full disk. */
  public long computeBytesAboveReserve() {
    return freeBytes - baseReserveBytes - Math.min(dataBytes, MAX_COMPACTION_BYTES);
  }

  /** Returns the usage after the store has grown by {@code byteCount}, which may be negative. */
  public DiskUsage addData(long byteCount) {
    return new DiskUsage(dataBytes + byteCount, freeBytes - byteCount, baseReserveBytes);
  }

  /** Returns the size of the store that would leave the reserve and two margins free. */
  public long computeCapacityBytes() {
    long availableBytes = dataBytes + freeBytes - 2 * baseReserveBytes;
    double smallStoreBytes = availableBytes / (2 + 2 * MARGIN_PER_DATA_BYTE);
    double largeStoreBytes =
        (availableBytes - MAX_COMPACTION_BYTES) / (1 + 2 * MARGIN_PER_DATA_BYTE);
    return (long) Math.max(0, Math.max(smallStoreBytes, largeStoreBytes));
  }
}
