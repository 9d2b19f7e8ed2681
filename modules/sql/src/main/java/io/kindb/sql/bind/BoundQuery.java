package io.kindb.sql.bind;

import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.logical.LogicalPlan;
import io.kindb.sql.logical.LogicalPlan.ProjectNode;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A planned query. The plan's rows start with the values of {@code columns}. A column is the
 * literal or parameter itself while its type is unknown, so that its consumer can decide the type.
 */
record BoundQuery(LogicalPlan root, List<OutputColumn> columns) {
  /** Returns the plan for a plan whose rows start with the values of {@code outputs}. */
  static BoundQuery of(LogicalPlan plan, List<OutputColumn> outputs) {
    return new BoundQuery(
        plan,
        IntStream.range(0, outputs.size())
            .mapToObj(
                index ->
                    outputs.get(index).type() == SqlType.UNKNOWN
                        ? outputs.get(index)
                        : outputs.get(index).moveTo(index))
            .toList());
  }

  /** Returns the plan that computes {@code outputs} from each row of {@code input}. */
  static BoundQuery project(LogicalPlan input, List<OutputColumn> outputs) {
    return of(ProjectNode.of(input, outputs.stream().map(OutputColumn::value).toList()), outputs);
  }

  /** Gives the type {@code text} to each column whose type is unknown. */
  BoundQuery resolveUnknownTypes(BindContext context) {
    return project(
        root,
        columns.stream()
            .map(column -> column.withValue(context.getCoercer().resolveUnknown(column.value())))
            .toList());
  }

  List<BoundExpression> getValues() {
    return columns.stream().map(OutputColumn::value).toList();
  }
}
