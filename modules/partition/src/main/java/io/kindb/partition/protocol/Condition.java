package io.kindb.partition.protocol;

import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.RowCodec;
import io.kindb.catalog.Schema;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import io.kindb.storage.StorageReader;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What must hold for a partition to vote yes. It is locked until the outcome is applied. */
public sealed interface Condition {
  /** The value of an optional field that imposes no requirement. */
  long ANY = 0;

  byte[] key();

  /** Returns the commit lock that the condition takes. */
  LockMode mode();

  /** Returns the row lock that no other transaction may be blocking, or null if there is none. */
  @Nullable RowLockMode rowLockMode();

  /** There is neither a row nor a tombstone at {@code key}. */
  @Tag(1)
  record RowAbsent(byte[] key, LockMode mode) implements Condition {
    @Override
    public @Nullable RowLockMode rowLockMode() {
      return mode == LockMode.EXCLUSIVE ? RowLockMode.INSERT : null;
    }
  }

  /**
   * The row exists, and has this version and key stamp.
   *
   * @param stampColumnIds if not null, {@code keyStamp} is {@link Row#computeStamp} of these
   *     columns
   * @param move the row's new primary key, if the transaction gives it one
   */
  @Tag(2)
  record RowLive(
      byte[] key,
      LockMode mode,
      long version,
      long keyStamp,
      RowLockMode rowLockMode,
      @Since(4) @Nullable List<Integer> stampColumnIds,
      @Since(4) @Nullable RowMove move)
      implements Condition {
    public RowLive(
        byte[] key, LockMode mode, long version, long keyStamp, RowLockMode rowLockMode) {
      this(key, mode, version, keyStamp, rowLockMode, null, null);
    }

    /** Returns the stamp of {@code storedValue} that must equal {@code keyStamp}. */
    public long computeStamp(Schema schema, byte[] storedValue) {
      return stampColumnIds == null
          ? RowCodec.getKeyStamp(storedValue)
          : schema
              .getTable(Keys.getRelationId(key))
              .getRowCodec()
              .decodeRow(key, storedValue)
              .computeStamp(stampColumnIds);
    }
  }

  /** No entry starts with {@code key}, apart from {@code ignoredEntryKeys}. */
  @Tag(3)
  record NoEntries(byte[] key, List<byte[]> ignoredEntryKeys) implements Condition {
    @Override
    public LockMode mode() {
      return LockMode.EXCLUSIVE;
    }

    @Override
    public RowLockMode rowLockMode() {
      return RowLockMode.INSERT;
    }

    /** Returns whether {@code storage} has an entry that is not ignored. */
    public boolean isViolatedIn(StorageReader storage) {
      var ignoredKeys = new TreeSet<byte[]>(Bytes.ORDER);
      ignoredKeys.addAll(ignoredEntryKeys);
      return !ignoredKeys.containsAll(
          storage.scanKeys(key, Bytes.computePrefixEnd(key), ignoredKeys.size() + 1));
    }
  }
}
