package io.kindb.sql.bind;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Query;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.logical.LogicalPlan.RecursiveUnionNode;
import io.kindb.sql.logical.LogicalPlan.WorkingTableNode;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans an item of WITH RECURSIVE. While it does so, the item's name stands for its working table.
 */
final class RecursiveBinder implements CommonTable {
  private final Query.CommonTable item;
  private final Environment outer;
  private final BindContext context;

  /** Null outside the recursive term. */
  private @Nullable List<OutputColumn> workingColumns;

  private int barrierCount;
  private boolean referenced;

  RecursiveBinder(Query.CommonTable item, Environment outer) {
    this.item = item;
    this.outer = outer;
    context = outer.context();
  }

  BoundQuery planItem(Query query) {
    if (!(query.body() instanceof Query.SetOperation union
        && union.operator() == Query.SetOperation.Operator.UNION)) {
      return QueryBinder.planQuery(outer.addCommonTable(this), query);
    }
    Environment environment = outer.addCommonTable(this).addCommonTables(query.with());
    BoundQuery initial = QueryBinder.planQuery(environment, union.left());
    BoundQuery resolved =
        new BoundQuery(
            initial.root(),
            IntStream.range(0, initial.columns().size())
                .mapToObj(index -> describeColumn(initial, index))
                .toList());
    workingColumns = Scope.renameColumns(item.name(), resolved.columns(), item.columnNames());
    barrierCount = context.getRecursion().getBarrierCount();
    BoundQuery step =
        context
            .getRecursion()
            .planRecursiveTerm(() -> QueryBinder.planQuery(environment, union.right()));
    workingColumns = null;
    if (!referenced) {
      return QueryBinder.planTrailingClauses(
          environment,
          query,
          SetOperationBinder.combineInputs(context, union, initial, step).planOperation(union));
    }
    if (!query.orderBy().isEmpty()
        || query.limit() != null
        || query.offset() != null
        || query.lock() != null) {
      throw SqlException.createUnsupported(
          "ORDER BY, LIMIT, OFFSET or FOR UPDATE in a recursive query");
    }
    SetOperationBinder inputs =
        SetOperationBinder.combineInputs(
            context, union, initial.resolveUnknownTypes(context), step);
    checkTypes(resolved.columns(), inputs.columns());
    return new BoundQuery(
        new RecursiveUnionNode(
            inputs.left(), inputs.right(), union.all() ? null : inputs.listKeys()),
        inputs.columns());
  }

  @Override
  public String getName() {
    return item.name();
  }

  @Override
  public BoundQuery planReference(Environment environment) {
    if (workingColumns == null) {
      throw RecursionState.createInvalidReference("outside the second term of a UNION");
    }
    context.getRecursion().checkReference(barrierCount);
    if (referenced) {
      throw RecursionState.createInvalidReference("more than once");
    }
    referenced = true;
    return new BoundQuery(new WorkingTableNode(item.name()), workingColumns);
  }

  /** An untyped column is {@code text} in the working table. */
  private static OutputColumn describeColumn(BoundQuery plan, int index) {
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
