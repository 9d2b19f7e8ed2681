package io.kindb.partition.protocol;

import io.kindb.runtime.Tag;
import java.util.List;

/** What must hold for a partition to vote yes. It is locked until the outcome is applied. */
public sealed interface Condition {
  /** The value of an optional field that imposes no requirement. */
  long ANY = 0;

  byte[] key();

  LockMode mode();

  /** There is neither a row nor a tombstone at {@code key}. */
  @Tag(1)
  record RowAbsent(byte[] key, LockMode mode) implements Condition {}

  /** The row exists, has this version and key stamp, and is still under this intent. */
  @Tag(2)
  record RowLive(byte[] key, LockMode mode, long version, long keyStamp, long intentToken)
      implements Condition {}

  /** No entry starts with {@code key}, apart from {@code ignoredEntryKeys}. */
  @Tag(3)
  record NoEntries(byte[] key, List<byte[]> ignoredEntryKeys) implements Condition {
    @Override
    public LockMode mode() {
      return LockMode.EXCLUSIVE;
    }
  }
}
