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

  /**
   * Starts a run for a sort that keeps {@code keptRowCount} rows. It may omit rows that at least as
   * many others precede in that sort's order.
   */
  default RowSource openForSort(Frame frame, long keptRowCount) {
    return open(frame, NO_LIMIT);
  }

  PlanDescription describe();

  /** As {@link #open}, for the operator above. EXPLAIN ANALYZE measures the run. */
  default RowSource openMeasured(Frame frame, long rowLimit) {
    OperatorProfile profile = frame.getExecution().findProfile();
    return profile == null
        ? open(frame, rowLimit)
        : profile.measureRun(this, () -> open(frame, rowLimit));
  }

  /** As {@link #openExpecting}, for the operator above. */
  default RowSource openMeasuredExpecting(Frame frame, long expectedRowCount) {
    OperatorProfile profile = frame.getExecution().findProfile();
    return profile == null
        ? openExpecting(frame, expectedRowCount)
        : profile.measureRun(this, () -> openExpecting(frame, expectedRowCount));
  }

  /** As {@link #openForSort}, for the operator above. */
  default RowSource openMeasuredForSort(Frame frame, long keptRowCount) {
    OperatorProfile profile = frame.getExecution().findProfile();
    return profile == null
        ? openForSort(frame, keptRowCount)
        : profile.measureRun(this, () -> openForSort(frame, keptRowCount));
  }

  /** As {@link #describe}, for a node that shows the measurements of this operator. */
  default PlanDescription describeMeasured() {
    PlanDescription node = describe();
    return new PlanDescription(
        node.title(), node.details(), node.children(), this, node.conditions());
  }
}
