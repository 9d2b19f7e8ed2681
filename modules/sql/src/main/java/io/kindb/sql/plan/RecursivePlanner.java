package io.kindb.sql.plan;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Query;
import io.kindb.sql.execution.RecursiveUnion;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans an item of WITH RECURSIVE. While it does so, the item's name stands for its working table.
 */
final class RecursivePlanner implements CommonTable {
  private final Query.CommonTable item;
  private final Environment outer;
  private final PlanContext context;

  /** Null outside the recursive term. */
  private @Nullable List<OutputColumn> workingColumns;

  private int barrierCount;
  private boolean referenced;

  RecursivePlanner(Query.CommonTable item, Environment outer) {
    this.item = item;
    this.outer = outer;
    context = outer.context();
  }

  QueryPlan planItem() {
    Query query = item.query();
    if (!(query.body() instanceof Query.SetOperation union
        && union.operator() == Query.SetOperation.Operator.UNION)) {
      return QueryPlanner.planQuery(outer.addCommonTable(this), query);
    }
    Environment environment = outer.addCommonTable(this).addCommonTables(query.with());
    QueryPlan initial = QueryPlanner.planQuery(environment, union.left());
    QueryPlan resolved =
        new QueryPlan(
            initial.operator(),
            IntStream.range(0, initial.columns().size())
                .mapToObj(index -> describeColumn(initial, index))
                .toList());
    workingColumns = Scope.renameColumns(item.name(), resolved.columns(), item.columnNames());
    barrierCount = context.getRecursion().getBarrierCount();
    QueryPlan step =
        context
            .getRecursion()
            .planRecursiveTerm(() -> QueryPlanner.planQuery(environment, union.right()));
    workingColumns = null;
    if (!referenced) {
      return QueryPlanner.planTrailingClauses(
          environment,
          query,
          SetOperationPlanner.combineInputs(context, union, initial, step).planOperation(union));
    }
    if (!query.orderBy().isEmpty()
        || query.limit() != null
        || query.offset() != null
        || query.lock() != null) {
      throw SqlException.createUnsupported(
          "ORDER BY, LIMIT, OFFSET or FOR UPDATE in a recursive query");
    }
    SetOperationPlanner inputs =
        SetOperationPlanner.combineInputs(
            context, union, initial.resolveUnknownTypes(context), step);
    checkTypes(resolved.columns(), inputs.columns());
    return new QueryPlan(
        new RecursiveUnion(inputs.left(), inputs.right(), union.all() ? null : inputs.listKeys()),
        inputs.columns());
  }

  @Override
  public String getName() {
    return item.name();
  }

  @Override
  public QueryPlan planReference(Environment environment) {
    if (workingColumns == null) {
      throw RecursionState.createInvalidReference("outside the second term of a UNION");
    }
    context.getRecursion().checkReference(barrierCount);
    if (referenced) {
      throw RecursionState.createInvalidReference("more than once");
    }
    referenced = true;
    return new QueryPlan(new RecursiveUnion.WorkingTable(item.name()), workingColumns);
  }

  /** An untyped column is {@code text} in the working table. */
  private static OutputColumn describeColumn(QueryPlan plan, int index) {
    OutputColumn column = plan.columns().get(index);
    return OutputColumn.of(
        column.name(),
        new BoundColumn(
            index, column.type() == SqlType.UNKNOWN ? SqlType.TEXT : column.type(), -1));
  }

  private void checkTypes(List<OutputColumn> initialColumns, List<OutputColumn> columns) {
    for (int index = 0; index < columns.size(); index++) {
      if (initialColumns.get(index).type() != columns.get(index).type()) {
        throw new SqlException(
                SqlState.DATATYPE_MISMATCH,
                "recursive query \"%s\" column %d has type %s in non-recursive term but type %s overall"
                    .formatted(
                        item.name(),
                        index + 1,
                        initialColumns.get(index).type().getSqlName(),
                        columns.get(index).type().getSqlName()))
            .withField(
                SqlException.Field.HINT,
                "Cast the output of the non-recursive term to the correct type.");
      }
    }
  }
}
