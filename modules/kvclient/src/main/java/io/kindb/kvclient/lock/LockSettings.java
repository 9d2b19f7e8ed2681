package io.kindb.kvclient.lock;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.LockRegistry;

/**
 * A session's settings for lock waits.
 *
 * @param processId identifies the session to {@link LockRegistry#listBlockers}, or is 0
 * @param lockTimeoutMillis the longest wait for one lock, or 0 for no limit
 * @param deadlockTimeoutMillis how long a wait lasts before it is checked for a deadlock
 */
public record LockSettings(int processId, long lockTimeoutMillis, long deadlockTimeoutMillis) {
  public static final LockSettings DEFAULT = new LockSettings(0, 0, 1_000);

  public static SqlException createTimeoutError() {
    return new SqlException(SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
  }
}
