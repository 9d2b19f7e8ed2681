package io.kindb.sql.execution;

import io.kindb.runtime.MemoryUse;
import io.kindb.runtime.Promise;
import java.util.List;

/**
 * Runs {@code setPlan} if the results of {@code sets}, which only that plan reads, are small.
 * Otherwise it runs {@code probePlan}, which holds no set. So a wrong estimate costs time, but does
 * not exceed the statement's memory.
 */
public record SemiJoinSwitch(List<Subquery> sets, Operator setPlan, Operator probePlan)
    implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {
    return RowSource.defer(selectPlan(frame).map(plan -> plan.openMeasured(frame, rowLimit)));
  }

  @Override
  public RowSource openExpecting(Frame frame, long expectedRowCount) {
    return RowSource.defer(
        selectPlan(frame).map(plan -> plan.openMeasuredExpecting(frame, expectedRowCount)));
  }

  @Override
  public RowSource openForSort(Frame frame, long keptRowCount) {
    return RowSource.defer(
        selectPlan(frame).map(plan -> plan.openMeasuredForSort(frame, keptRowCount)));
  }

  private Promise<Operator> selectPlan(Frame frame) {
    StatementExecution execution = frame.getExecution();
    long maxBytes =
        execution.getServices().loop().getMemoryBudget().getLimitBytes(MemoryUse.SORTS)
            / 4
            / sets.size();
    return Promise.all(sets.stream().map(set -> set.tryComputeSet(execution, maxBytes)).toList())
        .map(computed -> computed.contains(false) ? probePlan : setPlan);
  }

  @Override
  public PlanDescription describe() {
    return setPlan.describe();
  }
}
