package io.kindb.runtime;

import static io.kindb.runtime.Invariants.checkInvariant;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One holder's part of a {@link MemoryBudget}. One event loop owns each instance.
 *
 * <p>A size of up to {@link #UNRESERVED_BYTES} is always granted and touches no shared state. A
 * larger one is rounded up, so a holder that grows row by row seldom does.
 */
public final class MemoryReservation {
  public static final int UNRESERVED_BYTES = 128 << 10;

  private static final int UNIT_BYTES = 32 << 10;
  private static final long CHECK_INTERVAL_MILLIS = 200;

  final MemoryClass memoryClass;

  /** Guarded by the budget. It differs from {@link #sizeBytes} until a wait's grant arrives. */
  long grantedBytes;

  private final MemoryBudget budget;
  private final @Nullable ConnectionAccount owner;
  private long sizeBytes;
  private @Nullable Promise<Unit> pendingGrant;
  private boolean closed;

  MemoryReservation(
      MemoryBudget budget, MemoryClass memoryClass, @Nullable ConnectionAccount owner) {
    this.budget = budget;
    this.owner = owner;
    this.memoryClass = memoryClass;
  }

  public MemoryClass getMemoryClass() {
    return memoryClass;
  }

  public @Nullable ConnectionAccount findOwner() {
    return owner;
  }

  /** Returns the size above which the reservation is never granted. */
  public long getLimitBytes() {
    return memoryClass.isGuaranteed()
        ? Long.MAX_VALUE
        : Math.max(UNRESERVED_BYTES, budget.getShareBytes(memoryClass) / UNIT_BYTES * UNIT_BYTES);
  }

  /** Returns what the budget counts, which is 0 for a small holder. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Sets the size, or returns false and keeps the previous one. A decrease always succeeds. */
  public boolean tryResize(long byteCount) {
    long newSizeBytes = roundSize(byteCount);
    if (newSizeBytes <= sizeBytes) {
      forceResize(byteCount);
      return true;
    }
    checkNotWaiting();
    if (!budget.tryGrow(this, newSizeBytes)) {
      return false;
    }
    setSizeBytes(newSizeBytes);
    return true;
  }

  /** Sets the size of memory that is already in use and cannot be refused. */
  public void forceResize(long byteCount) {
    long newSizeBytes = roundSize(byteCount);
    if (newSizeBytes != sizeBytes) {
      checkNotWaiting();
      setSizeBytes(newSizeBytes);
      budget.setSize(this, newSizeBytes, false);
    }
  }

  /**
   * Completes when the size is at least {@code byteCount}, which must be within the limit. If the
   * reservation is closed first, it completes without a grant.
   *
   * @param waitCheck runs a few times a second, and throws to end the wait; or null
   */
  public Promise<Unit> awaitSize(EventLoop loop, long byteCount, @Nullable Runnable waitCheck) {
    long newSizeBytes = roundSize(byteCount);
    if (newSizeBytes <= sizeBytes) {
      return Promise.done();
    }
    checkNotWaiting();
    var grant = new Promise<Unit>();
    Runnable acceptGrant =
        () -> {
          if (!grant.isDone()) {
            pendingGrant = null;
            setSizeBytes(newSizeBytes);
            grant.complete(Unit.VALUE);
          }
        };
    if (budget.growOrEnqueue(this, newSizeBytes, () -> loop.execute(acceptGrant))) {
      acceptGrant.run();
    } else {
      pendingGrant = grant;
      if (waitCheck != null) {
        scheduleCheck(loop, grant, waitCheck);
      }
    }
    return grant;
  }

  /** Starts {@code work} after {@link #awaitSize}, and closes the reservation when it has ended. */
  public <T> Promise<T> runWithSize(
      EventLoop loop, long byteCount, @Nullable Runnable waitCheck, Supplier<Promise<T>> work) {
    return awaitSize(loop, byteCount, waitCheck).then(_ -> work.get()).andFinally(this::close);
  }

  /** Releases the memory. Work that is still unwinding reserves nothing afterwards. */
  public void close() {
    closed = true;
    Promise<Unit> grant = pendingGrant;
    if (grant == null) {
      forceResize(0);
    } else {
      setSizeBytes(0);
      cancelWait();
      grant.complete(Unit.VALUE);
    }
  }

  private void scheduleCheck(EventLoop loop, Promise<Unit> grant, Runnable waitCheck) {
    loop.schedule(
        CHECK_INTERVAL_MILLIS,
        () -> {
          if (grant.isDone()) {
            return;
          }
          try {
            waitCheck.run();
            scheduleCheck(loop, grant, waitCheck);
          } catch (RuntimeException exception) {
            cancelWait();
            grant.fail(exception);
          }
        });
  }

  /** Also takes back a grant that is on its way to the loop. */
  private void cancelWait() {
    pendingGrant = null;
    budget.setSize(this, sizeBytes, true);
  }

  private void setSizeBytes(long newSizeBytes) {
    if (owner != null) {
      owner.addPooledBytes(newSizeBytes - sizeBytes);
    }
    sizeBytes = newSizeBytes;
  }

  private void checkNotWaiting() {
    checkInvariant(
        pendingGrant == null,
        "a reservation of memoryClass=%s with sizeBytes=%d is resized while it waits",
        memoryClass,
        sizeBytes);
  }

  private long roundSize(long byteCount) {
    return byteCount <= UNRESERVED_BYTES || closed
        ? 0
        : Math.ceilDiv(byteCount, UNIT_BYTES) * UNIT_BYTES;
  }
}
