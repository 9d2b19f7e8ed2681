package io.kindb.kvclient.lock;

import io.kindb.catalog.RowCodec;
import io.kindb.kvclient.RetryException;
import io.kindb.partition.protocol.LockResult;
import io.kindb.partition.protocol.RowLockMode;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A row, or a UNIQUE value's entry prefix, with the mode in which to lock it.
 *
 * @param waitMode the mode that is acquired instead of {@code mode} if that is busy
 * @param resultCheck if not null, throws {@link RetryException} if a result, granted or not, shows
 *     that the row is of no use any more. Neither its lock nor a later one is then waited for.
 * @param readVersion the version that the statement has read. A newer value stays with the lock,
 *     for the statement's later requests.
 */
public record LockTarget(
    byte[] key,
    RowLockMode mode,
    RowLockMode waitMode,
    @Nullable Consumer<LockResult> resultCheck,
    long readVersion) {
  private static final long ANY_VERSION = Long.MAX_VALUE;

  public LockTarget(byte[] key, RowLockMode mode) {
    this(key, mode, mode, null, ANY_VERSION);
  }

  /** Returns whether the lock has to be tried before it is waited for. */
  boolean needsTry() {
    return resultCheck != null || waitMode != mode;
  }

  void checkResult(LockResult result) {
    if (resultCheck != null) {
      resultCheck.accept(result);
    }
  }

  /** Returns what the lock keeps of {@code result}. */
  LockResult trimResult(LockResult result) {
    byte[] value = result.value();
    return value == null || RowCodec.getVersion(value) > readVersion
        ? result
        : result.withValue(null);
  }
}
