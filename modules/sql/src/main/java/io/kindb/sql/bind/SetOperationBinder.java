package io.kindb.sql.bind;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Query;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.TypeCoercer;
import io.kindb.sql.logical.LogicalPlan;
import io.kindb.sql.logical.LogicalPlan.AppendNode;
import io.kindb.sql.logical.LogicalPlan.DistinctNode;
import io.kindb.sql.logical.LogicalPlan.ProjectNode;
import io.kindb.sql.logical.LogicalPlan.SetOperationNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/** The two inputs of UNION, INTERSECT or EXCEPT, converted to the types of {@code columns}. */
record SetOperationBinder(
    BindContext context, LogicalPlan left, LogicalPlan right, List<OutputColumn> columns) {
  static BoundQuery planOperation(Environment environment, Query.SetOperation operation) {
    boolean except = operation.operator() == Query.SetOperation.Operator.EXCEPT;
    boolean countsRows =
        operation.all() && operation.operator() != Query.SetOperation.Operator.UNION;
    BoundQuery left = planInput(environment, operation, operation.left(), countsRows);
    BoundQuery right = planInput(environment, operation, operation.right(), countsRows || except);
    return combineInputs(environment.context(), operation, left, right).planOperation(operation);
  }

  static SetOperationBinder combineInputs(
      BindContext context, Query.SetOperation operation, BoundQuery left, BoundQuery right) {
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
          new OutputColumn(
              column.name(),
              new BoundColumn(index, pair.getFirst().type(), TypeCoercer.findCommonModifier(pair)),
              0,
              0,
              0,
              false,
              Objects.equals(column.domain(), right.columns().get(index).domain())
                  ? column.domain()
                  : null));
    }
    return new SetOperationBinder(
        context,
        ProjectNode.of(left.root(), leftValues),
        ProjectNode.of(right.root(), rightValues),
        columns);
  }

  BoundQuery planOperation(Query.SetOperation operation) {
    LogicalPlan plan =
        switch (operation.operator()) {
          case UNION ->
              operation.all()
                  ? new AppendNode(List.of(left, right))
                  : new DistinctNode(new AppendNode(List.of(left, right)), listKeys());
          case INTERSECT, EXCEPT ->
              new SetOperationNode(
                  operation.operator() == Query.SetOperation.Operator.INTERSECT,
                  operation.all() ? left : new DistinctNode(left, listKeys()),
                  right,
                  listKeys());
        };
    return new BoundQuery(plan, columns);
  }

  /** Returns all columns, or throws if one has no equality. */
  List<BoundColumn> listKeys() {
    return columns.stream()
        .map(column -> (BoundColumn) context.requireComparable(column.value()))
        .toList();
  }

  private static BoundQuery planInput(
      Environment environment,
      Query.SetOperation operation,
      Query input,
      boolean excludesRecursion) {
    Supplier<BoundQuery> planner = () -> QueryBinder.planQuery(environment, input);
    return excludesRecursion
        ? environment
            .context()
            .getRecursion()
            .excludeWorkingTable("within " + operation.operator(), planner)
        : planner.get();
  }
}
