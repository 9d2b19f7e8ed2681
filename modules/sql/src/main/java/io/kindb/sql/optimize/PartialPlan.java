package io.kindb.sql.optimize;

import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.RunLimit;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.logical.DesiredOrder;
import java.util.BitSet;
import java.util.List;

/** A plan for the tables of a block that have {@code columns}. */
record PartialPlan(
    Operator operator,
    BitSet columns,
    List<BoundExpression> pendingConjuncts,
    Presort presort,
    Estimate estimate) {
  PartialPlan withOperator(Operator newOperator, Presort newPresort) {
    return new PartialPlan(newOperator, columns, pendingConjuncts, newPresort, estimate);
  }

  /** Adds the {@link RunLimit} that {@code presort} permits, if that has {@code scope}. */
  PartialPlan limitRuns(RunLimit.Scope scope) {
    return presort.scope() == scope && !presort.isComplete()
        ? withOperator(new RunLimit(operator, scope, presort.tieOrder()), presort)
        : this;
  }

  double computeCost(DesiredOrder order) {
    return presort.computeCost(estimate, order);
  }
}
