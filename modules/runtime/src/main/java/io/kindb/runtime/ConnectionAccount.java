package io.kindb.runtime;

/**
 * The sum of one client connection's {@link MemoryAccount}s. One event loop owns each instance.
 *
 * <p>Its first {@link #BASE_CREDIT_BYTES} are part of the base reservation. The next {@link
 * #SMALL_BYTES} come from the node's reserve for small work, which large work cannot take, and the
 * rest from the capacity that it shares with the pools.
 */
public final class ConnectionAccount {
  /** Reserved at connect. The objects of an idle connection take about half of it. */
  static final int BASE_BYTES = 8 << 10;

  private static final int BASE_CREDIT_BYTES = BASE_BYTES / 2;

  /** Holds a full input queue together with a batch of rows. */
  private static final int SMALL_BYTES = 512 << 10;

  private final LoopAccount loop;
  private long usedBytes;
  private long pooledBytes;

  ConnectionAccount(LoopAccount loop) {
    this.loop = loop;
  }

  public MemoryBudget getBudget() {
    return loop.getBudget();
  }

  public MemoryAccount openAccount(MemoryUse use) {
    return new MemoryAccount(this, use);
  }

  /** Returns a reservation in a pool that also counts toward this connection's size. */
  public MemoryReservation createReservation(MemoryClass memoryClass) {
    return new MemoryReservation(getBudget(), memoryClass, this);
  }

  /** Another thread may read a stale size. */
  public long getSizeBytes() {
    return usedBytes + pooledBytes;
  }

  /** Returns whether {@code extraBytes} would be refused even on an otherwise idle node. */
  public boolean exceedsLimit(long extraBytes) {
    return getSizeBytes() + extraBytes > getBudget().getAdmissionLimitBytes();
  }

  /** Returns the base reservation. Each account is closed by its holder. */
  public void close() {
    getBudget().getConnections().removeConnection(this);
  }

  void addPooledBytes(long extraBytes) {
    pooledBytes += extraBytes;
  }

  boolean tryAddBytes(MemoryUse use, long extraBytes) {
    if (exceedsLimit(extraBytes)
        || !loop.tryAcquireCredit(
            use, computeSmallDelta(extraBytes), computeLargeDelta(extraBytes))) {
      return false;
    }
    addBytes(use, extraBytes);
    return true;
  }

  void addBytes(MemoryUse use, long extraBytes) {
    loop.addBytes(use, extraBytes, computeSmallDelta(extraBytes), computeLargeDelta(extraBytes));
    usedBytes += extraBytes;
  }

  private long computeSmallDelta(long extraBytes) {
    long excessBytes = usedBytes - BASE_CREDIT_BYTES;
    return (long) Math.clamp(excessBytes + extraBytes, 0, SMALL_BYTES)
        - Math.clamp(excessBytes, 0, SMALL_BYTES);
  }

  private long computeLargeDelta(long extraBytes) {
    long excessBytes = usedBytes - BASE_CREDIT_BYTES - SMALL_BYTES;
    return Math.max(0, excessBytes + extraBytes) - Math.max(0, excessBytes);
  }
}
