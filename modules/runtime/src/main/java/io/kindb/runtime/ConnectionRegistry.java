package io.kindb.runtime;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The connections that hold a base reservation of a node's {@link MemoryBudget}. Thread-safe. */
public final class ConnectionRegistry {
  /** A connection's size at one time. {@code terminator} may run on any thread. */
  record Entry(long sizeBytes, Runnable terminator) {}

  /** The heap for base reservations, beyond a quarter of the budget's capacity. */
  private static final long MIN_BASE_RESERVE_BYTES = 16 << 20;

  private final Map<ConnectionAccount, Runnable> terminatorsByAccount = new LinkedHashMap<>();
  private final long maxConnectionCount;

  ConnectionRegistry(long capacityBytes) {
    maxConnectionCount =
        (MIN_BASE_RESERVE_BYTES + capacityBytes / 4) / ConnectionAccount.BASE_BYTES;
  }

  public long getMaxConnectionCount() {
    return maxConnectionCount;
  }

  /**
   * Takes the base reservation of {@code account} until it closes, or returns false.
   *
   * @param terminator ends the connection to free its memory. It may run on any thread, repeatedly
   */
  public synchronized boolean tryAddConnection(ConnectionAccount account, Runnable terminator) {
    if (terminatorsByAccount.size() >= maxConnectionCount) {
      return false;
    }
    terminatorsByAccount.put(account, terminator);
    return true;
  }

  synchronized void removeConnection(ConnectionAccount account) {
    terminatorsByAccount.remove(account);
  }

  synchronized List<Entry> listLargestFirst() {
    return terminatorsByAccount.entrySet().stream()
        .map(entry -> new Entry(entry.getKey().getSizeBytes(), entry.getValue()))
        .sorted(Comparator.comparingLong(Entry::sizeBytes).reversed())
        .toList();
  }
}
