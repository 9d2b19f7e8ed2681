package io.kindb.runtime;

/**
 * A leaf of the account tree: the bytes that one statement, operator or buffer holds for a
 * connection. It counts every byte and never waits. One event loop owns each instance.
 */
public final class MemoryAccount {
  /** Up to this size an account is never refused, so a session can always end its transaction. */
  public static final int GUARANTEED_BYTES = 4 << 10;

  private final ConnectionAccount connection;
  private final MemoryUse use;
  private long sizeBytes;
  private boolean closed;

  MemoryAccount(ConnectionAccount connection, MemoryUse use) {
    this.connection = connection;
    this.use = use;
  }

  public ConnectionAccount getConnection() {
    return connection;
  }

  public MemoryUse getUse() {
    return use;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the size above which the account is never granted. */
  public long getLimitBytes() {
    return connection.getBudget().getLimitBytes(use);
  }

  /** Sets the size, or returns false and keeps the previous one. A decrease always succeeds. */
  public boolean tryResize(long byteCount) {
    if (closed || byteCount <= Math.max(sizeBytes, GUARANTEED_BYTES)) {
      forceResize(byteCount);
      return true;
    }
    if (byteCount > getLimitBytes() || !connection.tryAddBytes(use, byteCount - sizeBytes)) {
      return false;
    }
    sizeBytes = byteCount;
    return true;
  }

  /** Sets the size of memory that is already in use and cannot be refused. */
  public void forceResize(long byteCount) {
    if (byteCount != sizeBytes && !closed) {
      connection.addBytes(use, byteCount - sizeBytes);
      sizeBytes = byteCount;
    }
  }

  /** Releases the memory. Work that is still unwinding counts nothing afterwards. */
  public void close() {
    forceResize(0);
    closed = true;
  }
}
