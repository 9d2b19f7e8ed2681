package io.kindb.partition.leader.cascade;

import io.kindb.partition.protocol.PartitionRequest;

/** Bounds the heap of the unanswered paced requests for steps on one event loop. */
public final class PacedStepBudget {
  /** The objects of a request, of its call and of its {@link StepRun}. */
  private static final int REQUEST_OVERHEAD_BYTES = 600;

  private static final int MEMORY_LIMIT_DIVISOR = 2;

  private final long limitBytes;
  private long reservedBytes;

  public PacedStepBudget(CascadeThresholds thresholds) {
    limitBytes = thresholds.memoryLimitBytes() / MEMORY_LIMIT_DIVISOR;
  }

  boolean tryReserveMemory(PartitionRequest.ApplySteps request) {
    if (reservedBytes >= limitBytes) {
      return false;
    }
    reservedBytes += estimateBytes(request);
    return true;
  }

  void releaseMemory(PartitionRequest.ApplySteps request) {
    reservedBytes -= estimateBytes(request);
  }

  private static long estimateBytes(PartitionRequest.ApplySteps request) {
    return (long) REQUEST_OVERHEAD_BYTES + request.steps().encodedSteps().length;
  }
}
