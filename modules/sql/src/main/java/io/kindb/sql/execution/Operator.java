package io.kindb.sql.execution;

/** A node of a plan. It is immutable; the state of one run is in the source that it opens. */
public interface Operator {
  long NO_LIMIT = Long.MAX_VALUE;

  /** Starts a run whose consumer uses at most the first {@code rowLimit} rows. */
  RowSource open(Frame frame, long rowLimit);

  /** Starts a run whose consumer probably needs {@code expectedRowCount} rows, but may read all. */
  default RowSource openExpecting(Frame frame, long expectedRowCount) {
    return open(frame, NO_LIMIT);
  }

  PlanDescription describe();
}
