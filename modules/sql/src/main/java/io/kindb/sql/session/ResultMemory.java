package io.kindb.sql.session;

import io.kindb.catalog.MemoryRefusals;
import io.kindb.runtime.ConnectionAccount;
import io.kindb.runtime.MemoryAccount;
import io.kindb.runtime.MemoryUse;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The memory of one session's portals and cursors, beyond what their running statements reserve:
 * parameters, plans and the rows of finished statements. It is measured anew after each operation,
 * so no holder has to release anything.
 */
final class ResultMemory {
  private final MemoryAccount account;
  private final List<LongSupplier> holders = new ArrayList<>();

  ResultMemory(ConnectionAccount connection) {
    account = connection.openAccount(MemoryUse.PORTALS);
  }

  void addHolder(LongSupplier retainedBytes) {
    holders.add(retainedBytes);
  }

  /**
   * Throws unless what the holders retain is granted. If that is much, so must be the rows of one
   * more statement, which cannot be refused once it has finished.
   */
  void reserveForNextResult() {
    long retainedBytes = measureBytes();
    long byteCount =
        retainedBytes + (retainedBytes > PlanRun.BUFFER_BYTES / 2 ? PlanRun.BUFFER_BYTES : 0);
    long limitBytes = account.getConnection().getBudget().getLimitBytes(MemoryUse.SCANS);
    if (byteCount > limitBytes) {
      throw MemoryRefusals.createLimitError(MemoryUse.PORTALS, limitBytes);
    }
    MemoryRefusals.resizeOrRefuse(account, byteCount);
  }

  /**
   * Throws unless the unnamed portal is granted. Only the limit of its connection applies to it.
   */
  void reserveForUnnamedPortal() {
    long byteCount = measureBytes();
    if (byteCount - account.getSizeBytes() <= MemoryAccount.GUARANTEED_BYTES) {
      // It may be that of a COMMIT.
      account.forceResize(byteCount);
    } else {
      MemoryRefusals.resizeOrRefuse(account, byteCount);
    }
  }

  /** Counts what the holders retain, and until the next call {@code unsentBytes} of rows. */
  void updateSize(long unsentBytes) {
    account.forceResize(measureBytes() + unsentBytes);
  }

  long getReservedBytes() {
    return account.getSizeBytes();
  }

  void close() {
    account.close();
  }

  private long measureBytes() {
    long byteCount = 0;
    for (LongSupplier holder : holders) {
      byteCount += holder.getAsLong();
    }
    return byteCount;
  }
}
