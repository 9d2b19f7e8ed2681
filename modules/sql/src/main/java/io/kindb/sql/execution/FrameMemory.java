package io.kindb.sql.execution;

import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.MemoryRefusals;
import io.kindb.runtime.MemoryAccount;
import io.kindb.runtime.MemoryUse;
import io.kindb.runtime.Promise;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one {@link Frame} holds in the accounts of its statement, so that closing the frame releases
 * it. It is a superclass because a frame is opened for each row of a correlated subquery.
 */
public abstract class FrameMemory extends SessionEvaluation {
  /** Operands that add up to the longest string are permitted on every node. */
  private static final long MIN_OPERAND_LIMIT_BYTES = 33 << 20;

  private final StatementExecution execution;
  private @Nullable HeldBatches heldBatches;
  private @Nullable MemoryAccount temporaryValues;
  private long reservedBytes;
  private boolean closed;

  /** The size of the values that were computed for the current batch. */
  private long computedBytes;

  private long heldComputedBytes;

  /** The size of the computed operands that the row function in progress retains. */
  private long operandBytes;

  FrameMemory(StatementExecution execution) {
    super(execution.getServices(), execution.getInvocation().session());
    this.execution = execution;
  }

  void countComputedValue(@Nullable Object value) {
    computedBytes += HeapSizes.estimateValueBytes(value);
    if (computedBytes >= heldComputedBytes + HeldBatches.MIN_COUNTED_BYTES) {
      holdBatch(this, null, computedBytes);
      heldComputedBytes = computedBytes;
    }
  }

  /**
   * Reserves memory for the batch that {@code holder} works on, until it has another or this frame
   * closes. {@code scan} is the operator whose cursor it is, if it is one.
   */
  public void holdBatch(Object holder, @Nullable Operator scan, long sizeBytes) {
    if (heldBatches == null && sizeBytes >= HeldBatches.MIN_COUNTED_BYTES) {
      heldBatches = new HeldBatches(execution.getScanMemory());
    }
    if (heldBatches != null) {
      heldBatches.replaceBatch(holder, scan, sizeBytes);
    }
  }

  /** Returns the size at which batches are no longer joined. */
  long getMaxMergedBytes() {
    return getScanShareBytes() / 4;
  }

  private long getScanShareBytes() {
    return execution.getServices().loop().getMemoryBudget().getLimitBytes(MemoryUse.SCANS);
  }

  /** Returns {@code source}, and reserves the {@code sizeBytes} that it retains until its end. */
  RowSource holdUntilEnd(RowSource source, @Nullable Operator scan, long sizeBytes) {
    if (sizeBytes < HeldBatches.MIN_COUNTED_BYTES) {
      return source;
    }
    var holder = new Object();
    holdBatch(holder, scan, sizeBytes);
    RowSource[] remaining = {source};
    return () ->
        remaining[0]
            .readBatch()
            .map(
                batch -> {
                  if (batch.isEmpty()) {
                    remaining[0] = RowSource.EMPTY;
                    holdBatch(holder, scan, 0);
                  }
                  return batch;
                });
  }

  /** Returns a source of the batch that was just computed, which keeps its values reserved. */
  RowSource holdComputedBatch(List<@Nullable Object[]> batch) {
    long sizeBytes = computedBytes;
    resetComputedBytes();
    return holdUntilEnd(RowSource.ofBatch(Promise.of(batch)), null, sizeBytes);
  }

  /** Releases what the cursors of {@code scan} hold, or everything if it is null. */
  void releaseBatches(@Nullable Operator scan) {
    if (heldBatches != null) {
      heldBatches.releaseBatches(scan);
    }
  }

  void resetComputedBytes() {
    computedBytes = 0;
    heldComputedBytes = 0;
    holdBatch(this, null, 0);
  }

  void reserveMemory(long byteCount) {
    execution.reserveMemory(byteCount);
    reservedBytes += byteCount;
  }

  /** Reserves memory for {@code row} until this frame closes, and returns the row. */
  public @Nullable Object[] reserveRow(@Nullable Object[] row) {
    reserveMemory(HeapSizes.estimateRowBytes(row));
    return row;
  }

  long getReservedBytes() {
    return reservedBytes;
  }

  void releaseRow(@Nullable Object[] row) {
    releaseMemory(HeapSizes.estimateRowBytes(row));
  }

  void releaseMemory(long byteCount) {
    if (closed) {
      return;
    }
    execution.releaseMemory(byteCount);
    reservedBytes -= byteCount;
  }

  @Override
  public void addOperandBytes(long byteCount) {
    boolean isFirst = operandBytes == 0;
    operandBytes += byteCount;
    if (operandBytes > MIN_OPERAND_LIMIT_BYTES
        && byteCount >= HeldBatches.MIN_COUNTED_BYTES
        && !isFirst) {
      long limitBytes = Math.max(MIN_OPERAND_LIMIT_BYTES, getScanShareBytes());
      if (operandBytes > limitBytes) {
        throw MemoryRefusals.createLimitError(MemoryUse.SCANS, limitBytes);
      }
    }
  }

  @Override
  public void reserveTemporaryBytes(long byteCount) {
    if (temporaryValues == null) {
      temporaryValues = execution.getExpressionMemory();
    }
    MemoryRefusals.resizeOrRefuse(
        temporaryValues, Math.max(byteCount, temporaryValues.getSizeBytes()));
  }

  void releaseTemporaryBytes() {
    if (temporaryValues != null) {
      temporaryValues.forceResize(0);
    }
  }

  long getOperandBytes() {
    return operandBytes;
  }

  boolean isClosed() {
    return closed;
  }

  void setOperandBytes(long byteCount) {
    operandBytes = byteCount;
  }

  void releaseAllMemory() {
    closed = true;
    releaseBatches(null);
    execution.releaseMemory(reservedBytes);
    reservedBytes = 0;
  }
}
