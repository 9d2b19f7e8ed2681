package io.kindb.sql.bind;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Query;
import io.kindb.sql.execution.RowOrder;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.logical.LogicalPlan;
import io.kindb.sql.logical.LogicalPlan.LimitNode;
import io.kindb.sql.logical.LogicalPlan.ProjectNode;
import io.kindb.sql.logical.LogicalPlan.ValuesNode;
import io.kindb.sql.logical.OrderRewriter;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans a query of any form: SELECT, VALUES or a set operation, with its WITH items. */
final class QueryBinder {
  private static final BoundConstant NO_BOUND = new BoundConstant(null, SqlType.BIGINT);

  private QueryBinder() {}

  static BoundQuery planQuery(Environment enclosing, Query query) {
    Environment environment = enclosing.addCommonTables(query.with());
    return switch (query.body()) {
      case Query.Select select -> new SelectBinder(environment, query, select).planSelect();
      case Query.Values values ->
          planTrailingClauses(environment, query, planValues(environment, values));
      case Query.SetOperation operation ->
          planTrailingClauses(
              environment, query, SetOperationBinder.planOperation(environment, operation));
    };
  }

  static LogicalPlan planLimit(Scope scope, Query query, LogicalPlan input) {
    if (query.limit() == null && query.offset() == null) {
      return input;
    }
    return new LimitNode(
        input,
        bindRowCount(scope, query.limit(), "LIMIT"),
        bindRowCount(scope, query.offset(), "OFFSET"));
  }

  static BoundExpression bindRowCount(Scope scope, @Nullable Expression expression, String clause) {
    if (expression == null) {
      return NO_BOUND;
    }
    BoundExpression count =
        new ClauseBinder(scope, clause).bindArgument(expression, SqlType.BIGINT, clause);
    if (!scope.environment().context().getSlots().collectColumns(List.of(count)).isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "argument of " + clause + " must not contain variables");
    }
    return count;
  }

  static BoundQuery planTrailingClauses(Environment environment, Query query, BoundQuery body) {
    if (query.lock() != null) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "FOR UPDATE is not allowed with VALUES, UNION, INTERSECT or EXCEPT");
    }
    var outputs =
        new OutputList(
            new ClauseBinder(new Scope(environment, List.of(), body.columns()), "ORDER BY"),
            body.columns());
    RowOrder order = outputs.resolveOrder(query.orderBy());
    if (query.body() instanceof Query.SetOperation && outputs.hasHiddenColumns()) {
      throw SqlException.createUnsupported(
          "an expression in the ORDER BY of UNION, INTERSECT or EXCEPT");
    }
    LogicalPlan sorted =
        new OrderRewriter(environment.context().getSlots())
            .createSort(
                ProjectNode.of(body.root(), outputs.getValues()), order, query.limit() != null);
    return new BoundQuery(planLimit(Scope.createEmpty(environment), query, sorted), body.columns());
  }

  private static BoundQuery planValues(Environment environment, Query.Values values) {
    var binder = new ClauseBinder(Scope.createEmpty(environment), "VALUES");
    List<List<BoundExpression>> rows =
        values.rows().stream().<List<BoundExpression>>map(_ -> new ArrayList<>()).toList();
    var columns = new ArrayList<OutputColumn>();
    for (int index = 0; index < values.rows().getFirst().size(); index++) {
      int columnIndex = index;
      List<BoundExpression> bound =
          values.rows().stream().map(row -> binder.bindExpression(row.get(columnIndex))).toList();
      Iterator<BoundExpression> coerced =
          environment.context().getCoercer().coerceToCommonType(bound, "VALUES").iterator();
      rows.forEach(row -> row.add(coerced.next()));
      columns.add(
          OutputColumn.of(
              "column" + (index + 1),
              new BoundColumn(index, rows.getFirst().getLast().type(), -1)));
    }
    return new BoundQuery(new ValuesNode(rows), columns);
  }
}
