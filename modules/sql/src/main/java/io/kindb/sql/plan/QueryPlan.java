package io.kindb.sql.plan;

import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.Project;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A planned query. The operator's rows start with the values of {@code columns}. A column is the
 * literal or parameter itself while its type is unknown, so that its consumer can decide the type.
 */
record QueryPlan(Operator operator, List<OutputColumn> columns) {
  /** Returns the plan for an operator whose rows start with the values of {@code outputs}. */
  static QueryPlan of(Operator operator, List<OutputColumn> outputs) {
    return new QueryPlan(
        operator,
        IntStream.range(0, outputs.size())
            .mapToObj(
                index ->
                    outputs.get(index).type() == SqlType.UNKNOWN
                        ? outputs.get(index)
                        : outputs.get(index).moveTo(index))
            .toList());
  }

  /** Returns the plan that computes {@code outputs} from each row of {@code input}. */
  static QueryPlan project(Operator input, List<OutputColumn> outputs) {
    return of(Project.of(input, outputs.stream().map(OutputColumn::value).toList()), outputs);
  }

  /** Gives the type {@code text} to each column whose type is unknown. */
  QueryPlan resolveUnknownTypes(PlanContext context) {
    return project(
        operator,
        columns.stream()
            .map(column -> column.withValue(context.getCoercer().resolveUnknown(column.value())))
            .toList());
  }

  List<BoundExpression> getValues() {
    return columns.stream().map(OutputColumn::value).toList();
  }
}
