package io.kindb.kvclient;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Row;
import io.kindb.catalog.RowCodec;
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
 * @param readRow the stored version that the caller has read, or null if it compares none
 */
public record LockTarget(
    byte[] key,
    RowLockMode mode,
    RowLockMode waitMode,
    @Nullable Consumer<LockResult> resultCheck,
    @Nullable Row readRow) {
  public LockTarget(byte[] key, RowLockMode mode) {
    this(key, mode, mode, null, null);
  }

  public LockTarget(Row readRow, RowLockMode mode) {
    this(readRow.key(), mode, mode, null, readRow);
  }

  /** Returns whether the lock has to be tried before it is waited for. */
  public boolean needsTry() {
    return resultCheck != null || waitMode != mode;
  }

  public void checkResult(LockResult result) {
    if (resultCheck != null) {
      resultCheck.accept(result);
    }
  }

  /** Returns the result of a held lock, with a value only if that is newer than {@code readRow}. */
  public LockResult trimResult(LockResult result) {
    return hasNewerValue(result) ? result : result.withValue(null);
  }

  /** Returns whether {@code result} has locked another row that took the key of {@code readRow}. */
  public boolean isReplacement(LockResult result) {
    return result.isLocked()
        && hasNewerValue(result)
        && !Row.hasSameLineage(
            RowCodec.getCreationStamp(requireNonNull(result.value())),
            requireNonNull(readRow).creationStamp());
  }

  private boolean hasNewerValue(LockResult result) {
    byte[] value = result.value();
    return value != null && readRow != null && RowCodec.getVersion(value) > readRow.version();
  }
}
