package io.kindb.kvclient.lock;

import io.kindb.catalog.RowCodec;
import io.kindb.kvclient.RetryException;
import io.kindb.partition.protocol.LockResult;
import io.kindb.partition.protocol.RowLockMode;

/**
 * A row, or a UNIQUE value's entry prefix, with the mode in which to lock it.
 *
 * @param waitMode the mode that is acquired instead of {@code mode} if that is busy
 * @param maxVersion a row that is newer is of no use, so its lock is not waited for
 * @param readVersion the version that the statement has read. A newer value stays with the lock,
 *     for the statement's later requests.
 */
public record LockTarget(
    byte[] key, RowLockMode mode, RowLockMode waitMode, long maxVersion, long readVersion) {
  public static final long ANY_VERSION = Long.MAX_VALUE;

  public LockTarget(byte[] key, RowLockMode mode) {
    this(key, mode, mode, ANY_VERSION, ANY_VERSION);
  }

  /** Returns whether the lock has to be tried before it is waited for. */
  boolean needsTry() {
    return maxVersion != ANY_VERSION || waitMode != mode;
  }

  /** Throws {@link RetryException} if {@code result} shows a row that is too new. */
  void checkVersion(LockResult result) {
    byte[] value = result.value();
    if (value != null && RowCodec.getVersion(value) > maxVersion) {
      throw new RetryException(RetryException.Reason.WRITE_CONFLICT);
    }
  }

  /** Returns what the lock keeps of {@code result}. */
  LockResult trimResult(LockResult result) {
    byte[] value = result.value();
    return value == null || RowCodec.getVersion(value) > readVersion
        ? result
        : new LockResult(result.status(), null);
  }
}
