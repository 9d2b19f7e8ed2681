package io.kindb.runtime.netty;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Divides the file descriptors of a process among the ports that clients can reach. The remainder,
 * at least 256 plus an eighth, is left to storage and to authenticated peers.
 *
 * @param descriptorLimit the {@code RLIMIT_NOFILE} of the process
 */
public record ConnectionLimits(long descriptorLimit) {
  private static final int MIN_RESERVED_COUNT = 256;
  private static final int MIN_UNBOUNDED_STORAGE_LIMIT = 16_384;
  private static final int MAX_SESSION_COUNT = 16_384;
  private static final int MAX_HANDSHAKE_COUNT = 1_024;
  private static final int MAX_HTTP_CONNECTION_COUNT = 256;

  /** Reads the soft limit, which the JVM has raised to the hard limit at its start. */
  public static ConnectionLimits readProcessLimits() {
    return new ConnectionLimits(
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount()
            : Long.MAX_VALUE);
  }

  /** Returns the limit on the sockets without a session of the SQL port, and of the peer port. */
  public int getMaxHandshakeCount() {
    return Math.clamp(descriptorLimit / 16, 1, MAX_HANDSHAKE_COUNT);
  }

  public int getMaxHttpConnectionCount() {
    return Math.min(getMaxHandshakeCount(), MAX_HTTP_CONNECTION_COUNT);
  }

  /**
   * Returns how many storage files may stay open: half of the reserved descriptors. A high limit
   * gives {@link Integer#MAX_VALUE}, because a bound costs each read a lookup.
   */
  public int getMaxStorageFileCount() {
    return descriptorLimit >= MIN_UNBOUNDED_STORAGE_LIMIT
        ? Integer.MAX_VALUE
        : (int) getReservedCount() / 2;
  }

  public int getMaxSessionCount() {
    long otherSocketCount = 2L * getMaxHandshakeCount() + getMaxHttpConnectionCount();
    return Math.clamp(
        descriptorLimit - getReservedCount() - otherSocketCount, 1, MAX_SESSION_COUNT);
  }

  private long getReservedCount() {
    return MIN_RESERVED_COUNT + descriptorLimit / 8;
  }
}
