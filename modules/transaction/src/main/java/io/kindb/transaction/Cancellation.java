package io.kindb.transaction;

import io.kindb.catalog.SqlException;
import org.jspecify.annotations.Nullable;

/**
 * Stops a statement at its next read, wait or retry. A commit that has been sent is not
 * interrupted. Not thread-safe.
 */
public final class Cancellation {
  private @Nullable SqlException cause;
  private long timeoutMillis = Long.MAX_VALUE;

  /** Announces that the statement will be cancelled {@code newTimeoutMillis} after its start. */
  public void setTimeoutMillis(long newTimeoutMillis) {
    timeoutMillis = newTimeoutMillis;
  }

  /** Returns {@link Long#MAX_VALUE} if the statement has no timeout. */
  public long getTimeoutMillis() {
    return timeoutMillis;
  }

  /** Makes the statement fail with {@code error}. */
  public void cancel(SqlException error) {
    cause = error;
  }

  public boolean isCancelled() {
    return cause != null;
  }

  public void throwIfCancelled() {
    if (cause != null) {
      throw cause;
    }
  }
}
