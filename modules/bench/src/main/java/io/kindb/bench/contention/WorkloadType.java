package io.kindb.bench.contention;

import io.kindb.bench.model.ViolationLog;

/** The application patterns. */
public enum WorkloadType {
  SEAT_LIMIT,
  TASK_COUNTER,
  DELETE_IF_EMPTY,
  JOB_QUEUE;

  Workload createWorkload(int rowCount, ViolationLog violations) {
    return switch (this) {
      case SEAT_LIMIT -> new SeatLimit(rowCount, violations);
      case TASK_COUNTER -> new TaskCounter(rowCount, violations);
      case DELETE_IF_EMPTY -> new DeleteIfEmpty(rowCount, violations);
      case JOB_QUEUE -> new JobQueue(rowCount, violations);
    };
  }
}
