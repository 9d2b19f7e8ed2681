package io.kindb.transaction.buffer;

import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.MemoryRefusals;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.CommitRequest;
import io.kindb.runtime.ConnectionAccount;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.MemoryAccount;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.MemoryUse;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The size limits of one transaction, and the memory that it has reserved for its writes. */
public final class TransactionSize {
  /** The most rows, whatever the memory, whose commit ends within its timeouts. */
  private static final int MAX_ROW_COUNT = 3_000_000;

  /** The most bytes of keys and encoded rows that one transaction may write. */
  private static final long MAX_BYTE_COUNT = 1L << 30;

  /** Keeps the request to one partition below the size limit of a message. */
  private static final long MAX_PREPARE_BYTES = 240 << 20;

  private static final long HEAP_BYTES_PER_ROW = 400;

  /**
   * The locks and checks of a row take as much heap again. For this many rows that is left to the
   * heap outside the share.
   */
  private static final int BASE_ROW_COUNT = 300_000;

  /** Fewer new rows than this survive a young collection in a short pause. */
  private static final int ROWS_PER_COLLECTION = 65_536;

  private static final long HEAP_BYTES_PER_ENCODED_BYTE = 3;

  /** At the gateway and the leader together. The estimate for a row includes one lock. */
  private static final long HEAP_BYTES_PER_LOCK = 300;

  /**
   * A third of a lock's heap at the gateway, so these locks are refused only when they would fill
   * the whole budget. The transaction's next check counts them in full.
   */
  private static final long RESERVED_BYTES_PER_ANCESTOR_LOCK = 64;

  /**
   * The heap of index entries and decoded values by which a transaction may exceed its share. It
   * then reserves the whole share, which at most two transactions of a node can do at a time.
   */
  private static final long MAX_EXCESS_BYTES = 16 << 20;

  /**
   * The heap of about seven short entries, or of twenty short strings beyond the estimate for a
   * row.
   */
  private static final long MAX_EXCESS_BYTES_PER_ROW = 640;

  private static final long MAX_WAIT_MILLIS = 30_000;

  private final EventLoop loop;
  private final LongSupplier minBudgetBytes;
  private @Nullable ConnectionAccount account;

  /** Counts the writes while they are too small for {@link #reservation}. */
  private @Nullable MemoryAccount smallWrites;

  private @Nullable MemoryReservation reservation;
  private long heapBytes;
  private long lockCount;
  private long collectedRowCount;
  private long heapBytesAtLastWait;
  private long largestBatchBytes;
  private boolean released;

  TransactionSize(EventLoop loop, LongSupplier minBudgetBytes) {
    this.minBudgetBytes = minBudgetBytes;
    this.loop = loop;
  }

  void setAccount(@Nullable ConnectionAccount account) {
    this.account = account;
  }

  /** Throws SQLSTATE 54000 unless a check on {@code loop} may hold {@code keyCount} keys. */
  public static void checkLookupSize(EventLoop loop, long keyCount) {
    if (keyCount > BASE_ROW_COUNT) {
      long limitBytes = loop.getMemoryBudget().getShareBytes(MemoryClass.WRITE_BUFFERS);
      if (estimateRowBytes(keyCount) > limitBytes) {
        throw MemoryRefusals.createWriteLimitError(limitBytes);
      }
    }
  }

  /** Throws SQLSTATE 54000 if {@code request} is too large for one of its partitions. */
  public static void checkPrepareSizes(CommitRequest request) {
    if (request.estimateMaxPrepareBytes() > MAX_PREPARE_BYTES) {
      throw createLimitError("%d bytes in one partition".formatted(MAX_PREPARE_BYTES));
    }
  }

  private static long estimateRowBytes(long rowCount) {
    return (rowCount + Math.max(0, rowCount - BASE_ROW_COUNT)) * HEAP_BYTES_PER_ROW;
  }

  /** Returns the heap of a decoded row, beyond what a write of {@code payload} itself counts. */
  public static long estimateDecodedBytes(@Nullable Row row, byte @Nullable [] payload) {
    if (row == null) {
      return 0;
    }
    long countedBytes = HEAP_BYTES_PER_ROW + (payload == null ? 0 : payload.length);
    long rowBytes = HeapSizes.estimateRowBytes(row.values());
    long wastedBytes = payload == null ? MemoryBudget.estimateWastedBytes(rowBytes) : 0;
    return Math.max(0, rowBytes + wastedBytes - countedBytes);
  }

  /**
   * Allows the transaction to grow to this total size, or throws.
   *
   * @param otherHeapBytes the heap of its decoded rows and searched entries
   * @param entryBytes the encoded size of the index entries that it commits
   */
  void reserve(long rowCount, long byteCount, long otherHeapBytes, long entryBytes) {
    checkRowCeiling(rowCount);
    if (rowCount >= collectedRowCount + ROWS_PER_COLLECTION) {
      collectedRowCount = rowCount;
      loop.getMemoryBudget().requestYoungCollection();
    }
    if (byteCount > MAX_BYTE_COUNT) {
      throw createLimitError("%d bytes".formatted(MAX_BYTE_COUNT));
    }
    long entryHeapBytes = entryBytes * HEAP_BYTES_PER_ENCODED_BYTE;
    heapBytes =
        estimateWriteBytes(rowCount, byteCount)
            + otherHeapBytes
            + entryHeapBytes
            + Math.max(0, lockCount - rowCount) * HEAP_BYTES_PER_LOCK;
    if (heapBytes > Math.max(MemoryReservation.UNRESERVED_BYTES, getReservedBytes()) && !released) {
      long maxExcessBytes = Math.min(MAX_EXCESS_BYTES, rowCount * MAX_EXCESS_BYTES_PER_ROW);
      long requiredBytes = heapBytes - Math.min(entryHeapBytes + otherHeapBytes, maxExcessBytes);
      checkSmallestNode(requiredBytes);
      MemoryRefusals.resizeOrRefuse(
          getReservation(), Math.clamp(getReservation().getLimitBytes(), requiredBytes, heapBytes));
    }
    resizeSmallWrites(released || getReservedBytes() > 0 ? 0 : heapBytes);
  }

  static long estimateWriteBytes(long rowCount, long byteCount) {
    return estimateRowBytes(rowCount) + byteCount * HEAP_BYTES_PER_ENCODED_BYTE;
  }

  /** Throws SQLSTATE 54000 if {@code rowCount} rows cannot fit, however narrow they are. */
  void checkRowCount(long rowCount) {
    checkRowCeiling(rowCount);
    checkHeapBytes(estimateRowBytes(rowCount));
  }

  /** Throws SQLSTATE 54000 if {@code byteCount} exceeds the share of this or the smallest node. */
  void checkHeapBytes(long byteCount) {
    long limitBytes = loop.getMemoryBudget().getShareBytes(MemoryClass.WRITE_BUFFERS);
    if (byteCount > limitBytes) {
      throw MemoryRefusals.createWriteLimitError(limitBytes);
    }
    checkSmallestNode(byteCount);
  }

  private static void checkRowCeiling(long rowCount) {
    if (rowCount > MAX_ROW_COUNT) {
      throw createLimitError("%d rows".formatted(MAX_ROW_COUNT));
    }
  }

  private void resizeSmallWrites(long byteCount) {
    if (smallWrites == null && account != null && byteCount > MemoryAccount.GUARANTEED_BYTES) {
      smallWrites = account.openAccount(MemoryUse.SMALL_WRITES);
    }
    if (smallWrites != null) {
      MemoryRefusals.resizeOrRefuse(smallWrites, byteCount);
    }
  }

  /** Raises the reservation to the size for {@code count} locks on ancestors, or throws 40001. */
  void reserveAncestorLocks(int count) {
    long lockBytes = count * RESERVED_BYTES_PER_ANCESTOR_LOCK;
    if (lockBytes > Math.max(MemoryReservation.UNRESERVED_BYTES, getReservedBytes()) && !released) {
      MemoryRefusals.resizeOrRefuse(
          getReservation(), Math.min(lockBytes, getReservation().getLimitBytes()));
    }
  }

  /** A replica holds all writes to its partition, and any node may have or get one. */
  private void checkSmallestNode(long requiredBytes) {
    long limitBytes = MemoryClass.WRITE_BUFFERS.computeShareBytes(minBudgetBytes.getAsLong());
    if (requiredBytes > limitBytes) {
      throw MemoryRefusals.createWriteLimitError(limitBytes)
          .withField(SqlException.Field.DETAIL, "The node with the least memory sets this limit.");
    }
  }

  /**
   * Completes when a load's next batch is unlikely to be refused: twice the largest so far is
   * reserved. {@code cancellationCheck} throws to end the wait.
   */
  Promise<Unit> awaitBatchMemory(Runnable cancellationCheck) {
    largestBatchBytes = Math.max(largestBatchBytes, heapBytes - heapBytesAtLastWait);
    heapBytesAtLastWait = heapBytes;
    if (released) {
      return Promise.done();
    }
    long deadlineMillis = loop.getMonotonicMillis() + MAX_WAIT_MILLIS;
    return getReservation()
        .awaitSize(
            loop,
            Math.min(heapBytes + 2 * largestBatchBytes, getReservation().getLimitBytes()),
            () -> {
              cancellationCheck.run();
              if (loop.getMonotonicMillis() > deadlineMillis) {
                throw MemoryRefusals.createWriteRefusal();
              }
            });
  }

  long getReservedBytes() {
    return reservation == null ? 0 : reservation.getSizeBytes();
  }

  /** Sets the number of row locks that later calls of {@link #reserve} count. */
  void setLockCount(long count) {
    lockCount = count;
  }

  /** A statement that is still unwinding reserves nothing afterwards. */
  void release() {
    released = true;
    resizeSmallWrites(0);
    if (reservation != null) {
      reservation.close();
    }
  }

  private MemoryReservation getReservation() {
    if (reservation == null) {
      reservation =
          (account != null ? account : loop.createConnectionAccount())
              .createReservation(MemoryClass.WRITE_BUFFERS);
    }
    return reservation;
  }

  private static SqlException createLimitError(String limit) {
    return new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED, "transaction exceeds the size limit of " + limit)
        .withField(SqlException.Field.HINT, "Split the work into smaller transactions.");
  }
}
