package io.kindb.sql.plan;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Query;
import io.kindb.sql.execution.Append;
import io.kindb.sql.execution.Distinct;
import io.kindb.sql.execution.HashSetOperation;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.Project;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.TypeCoercer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The two inputs of UNION, INTERSECT or EXCEPT, converted to the types of {@code columns}. */
record SetOperationPlanner(
    PlanContext context, Operator left, Operator right, List<OutputColumn> columns) {
  static QueryPlan planOperation(Environment environment, Query.SetOperation operation) {
    boolean except = operation.operator() == Query.SetOperation.Operator.EXCEPT;
    boolean countsRows =
        operation.all() && operation.operator() != Query.SetOperation.Operator.UNION;
    QueryPlan left = planInput(environment, operation, operation.left(), countsRows);
    QueryPlan right = planInput(environment, operation, operation.right(), countsRows || except);
    return combineInputs(environment.context(), operation, left, right).planOperation(operation);
  }

  static SetOperationPlanner combineInputs(
      PlanContext context, Query.SetOperation operation, QueryPlan left, QueryPlan right) {
    context.countStackedOperator();
    String name = operation.operator().name();
    if (left.columns().size() != right.columns().size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "each " + name + " query must have the same number of columns");
    }
    var leftValues = new ArrayList<BoundExpression>();
    var rightValues = new ArrayList<BoundExpression>();
    var columns = new ArrayList<OutputColumn>();
    for (OutputColumn column : left.columns()) {
      int index = columns.size();
      List<BoundExpression> pair =
          context
              .getCoercer()
              .coerceToCommonType(
                  List.of(column.value(), right.columns().get(index).value()), name);
      leftValues.add(pair.getFirst());
      rightValues.add(pair.getLast());
      columns.add(
          OutputColumn.of(
              column.name(),
              new BoundColumn(
                  index, pair.getFirst().type(), TypeCoercer.findCommonModifier(pair))));
    }
    return new SetOperationPlanner(
        context,
        Project.of(left.operator(), leftValues),
        Project.of(right.operator(), rightValues),
        columns);
  }

  QueryPlan planOperation(Query.SetOperation operation) {
    Operator operator =
        switch (operation.operator()) {
          case UNION ->
              operation.all()
                  ? new Append(List.of(left, right))
                  : new Distinct(new Append(List.of(left, right)), listKeys());
          case INTERSECT, EXCEPT ->
              new HashSetOperation(
                  operation.operator() == Query.SetOperation.Operator.INTERSECT,
                  operation.all() ? left : new Distinct(left, listKeys()),
                  right,
                  listKeys());
        };
    return new QueryPlan(operator, columns);
  }

  /** Returns all columns, or throws if one has no equality. */
  List<BoundColumn> listKeys() {
    return columns.stream()
        .map(column -> (BoundColumn) context.requireComparable(column.value()))
        .toList();
  }

  private static QueryPlan planInput(
      Environment environment,
      Query.SetOperation operation,
      Query input,
      boolean excludesRecursion) {
    Supplier<QueryPlan> planner = () -> QueryPlanner.planQuery(environment, input);
    return excludesRecursion
        ? environment
            .context()
            .getRecursion()
            .excludeWorkingTable("within " + operation.operator(), planner)
        : planner.get();
  }
}
