package io.kindb.transaction.constraint;

import io.kindb.catalog.Row;
import io.kindb.catalog.RowCodec;
import io.kindb.catalog.Schema;
import io.kindb.kvclient.LockTarget;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.lock.LockContext;
import io.kindb.kvclient.lock.TransactionLocks;
import io.kindb.kvclient.lock.TransactionLocks.OnConflict;
import io.kindb.partition.protocol.LockResult;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The row locks of a transaction, as one attempt at a statement uses them. */
public final class AttemptLocks {
  private final Supplier<TransactionLocks> locks;
  private final @Nullable TransactionLocks blockLocks;
  private final LockContext context;

  private final boolean locking;
  private final Predicate<byte[]> hasAwaitedRow;

  /**
   * Creates the view. {@code locks} is not called until a lock is needed.
   *
   * @param blockLocks null unless the transaction is a batch of a column backfill
   * @param locking whether the attempt locks all that it writes or references, and waits for those
   *     locks. Otherwise only its commit finds the locks of other transactions.
   */
  public AttemptLocks(
      Supplier<TransactionLocks> locks,
      @Nullable TransactionLocks blockLocks,
      LockContext context,
      boolean locking,
      Predicate<byte[]> hasAwaitedRow) {
    this.hasAwaitedRow = hasAwaitedRow;
    this.locks = locks;
    this.blockLocks = blockLocks;
    this.context = context;
    this.locking = locking;
  }

  public boolean isLocking() {
    return locking;
  }

  int getLockCount() {
    return locks.get().getCountedLockCount();
  }

  boolean isHeld(LockTarget target) {
    return locks.get().isHeld(target);
  }

  /**
   * Returns whether the block of a backfill batch holds this lock. The batch then needs neither the
   * lock nor a condition: its values count only if the block commits, which verifies the lock.
   */
  boolean isHeldByBlock(byte[] key, RowLockMode mode) {
    return blockLocks != null && blockLocks.isHeld(new LockTarget(key, mode));
  }

  /** Returns whether an earlier attempt at the statement has waited for a writer of the row. */
  boolean hasAwaitedRow(byte[] key) {
    return hasAwaitedRow.test(key);
  }

  /** See {@link TransactionLocks#acquireLocks}. */
  public Promise<List<LockResult>> acquireLocks(List<LockTarget> targets, OnConflict onConflict) {
    return locks.get().acquireLocks(context, targets, onConflict);
  }

  /** See {@link TransactionLocks#probeLocks}. */
  public Promise<List<LockResult>> probeLocks(List<LockTarget> targets) {
    return locks.get().probeLocks(context, targets);
  }

  /** See {@link TransactionLocks#downgradeLocks}. */
  public Promise<Unit> downgradeLocks(long mark, Predicate<byte[]> isWritten) {
    return locks.get().downgradeLocks(context, mark, isWritten);
  }

  /**
   * Waits for {@code targets} if the attempt is locking, and otherwise acts as {@link
   * #lockOrRetry}.
   */
  Promise<List<LockResult>> acquireLocks(List<LockTarget> targets) {
    return locking ? acquireLocks(targets, OnConflict.WAIT) : lockOrRetry(targets);
  }

  /** Fails with a {@link RetryException} that names the first busy target, instead of waiting. */
  Promise<List<LockResult>> lockOrRetry(List<LockTarget> targets) {
    return lockOrRetry(targets, RetryException::forLock);
  }

  Promise<List<LockResult>> lockOrRetry(
      List<LockTarget> targets, Function<LockTarget, RetryException> createRetry) {
    return acquireLocks(targets, OnConflict.STOP)
        .map(
            results -> {
              for (int index = 0; index < results.size(); index++) {
                if (results.get(index).status() == LockResult.Status.BUSY) {
                  throw createRetry.apply(targets.get(index));
                }
              }
              return results;
            });
  }

  /** Returns whether a lock shows that the row {@code key} exists until the transaction ends. */
  boolean isKnownLive(byte[] key) {
    return locking && locks.get().isHeld(new LockTarget(key, RowLockMode.KEY_SHARE));
  }

  /**
   * Returns whether a lock shows that no stored row has the primary key or UNIQUE value {@code
   * key}.
   */
  boolean isKnownFree(byte[] key) {
    return locking && locks.get().isReservedAndFree(key);
  }

  /**
   * Returns whether {@code result}, for a target that names {@code row}, has the version of that
   * row.
   */
  static boolean hasSameVersion(LockResult result, Row row) {
    return result.isLocked()
        && (result.value() == null || RowCodec.getVersion(result.value()) == row.version());
  }

  /** As {@link Edges#hasSamePath}, for the {@code result} of a target that names {@code row}. */
  static boolean hasSamePath(
      Schema schema, LockResult result, Row row, List<Integer> otherColumnIds) {
    byte[] value = result.value();
    return result.isLocked()
        && (value == null
            || RowCodec.getVersion(value) <= row.version()
            || Edges.hasSamePath(schema, row, value, otherColumnIds));
  }
}
