package io.kindb.sql.bind;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.FromItem;
import io.kindb.sql.ast.Query;
import io.kindb.sql.execution.Effects;
import io.kindb.sql.execution.Subquery;
import io.kindb.sql.expression.BoundArrayComparison;
import io.kindb.sql.expression.BoundComparison;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.sql.expression.ComparisonOperator;
import io.kindb.sql.logical.LogicalPlan;
import io.kindb.sql.logical.LogicalPlan.AggregateNode;
import io.kindb.sql.logical.LogicalPlan.ProjectNode;
import io.kindb.sql.logical.LogicalPlan.WindowNode;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.function.Supplier;

/** Plans one subquery of an expression, and binds the slot through which its value is read. */
final class SubqueryBinder {
  private final BindContext context;
  private final Query query;
  private final BoundQuery plan;
  private final List<BoundExpression> arguments;
  private final Effects effects;
  private final Correlation correlation;

  /** Whether the subquery has a volatile call or a lock. */
  private final boolean isVolatile;

  SubqueryBinder(ClauseBinder clause, Query query) {
    this.query = query;
    context = clause.getContext();
    Environment nested = Environment.createNested(clause);
    Supplier<Effects> recordedEffects = context.recordEffects();
    int earlierEffectCount = context.getEffectCount();
    plan = context.planSubquery(nested, query).resolveUnknownTypes(context);
    correlation = requireNonNull(nested.correlation());
    arguments = nested.getArguments();
    effects = recordedEffects.get();
    isVolatile = context.getEffectCount() > earlierEffectCount;
  }

  BoundExpression bindExists() {
    LogicalPlan rows =
        plan.root() instanceof ProjectNode selectList && isUnneeded(selectList)
            ? selectList.input()
            : plan.root();
    BoundSlot exists = addSubquerySlot(Subquery.Kind.EXISTS, rows, SqlType.BOOLEAN, -1);
    if (query.with().isEmpty() && query.offset() == null && query.lock() == null) {
      context.getSemiJoinKeys().recordKeys(exists, correlation.listEquatedValues(query.body()));
    }
    return exists;
  }

  /**
   * PostgreSQL skips even the effects of a plain query's list, but not those of a FROM subquery.
   */
  private boolean isUnneeded(ProjectNode selectList) {
    boolean isPlain =
        query.body() instanceof Query.Select select
            && select.having() == null
            && query.offset() == null
            && !(selectList.input() instanceof AggregateNode
                || selectList.input() instanceof WindowNode)
            && select.from().stream().allMatch(SubqueryBinder::namesOnlyTables);
    return query.lock() == null
        && (isPlain
            || selectList.expressions().stream().allMatch(context.getSlots()::isRepeatable));
  }

  private static boolean namesOnlyTables(FromItem item) {
    return item instanceof FromItem.Join join
        ? namesOnlyTables(join.left()) && namesOnlyTables(join.right())
        : item instanceof FromItem.Relation;
  }

  /** Must follow {@link #bindScalar}. */
  String getColumnName() {
    return plan.columns().getFirst().name();
  }

  BoundExpression bindScalar() {
    BoundExpression column = getOnlyColumn();
    return addSubquerySlot(Subquery.Kind.SCALAR, plan.root(), column.type(), column.typeModifier());
  }

  BoundExpression bindArray() {
    return addArraySlot(plan.root(), getOnlyColumn().type().getArrayType());
  }

  /** Binds {@code left symbol ANY (subquery)}, or ALL if {@code all}. */
  BoundExpression bindComparison(String symbol, boolean all, BoundExpression left) {
    ComparisonOperator operator = ComparisonOperator.findBySymbol(symbol);
    if (operator == null) {
      throw SqlException.createUnsupported(
          "the operator " + symbol + " with ANY or ALL of a subquery");
    }
    List<BoundExpression> operands =
        context.getComparisons().bindComparison(operator, left, getOnlyColumn()).operands();
    LogicalPlan elements = ProjectNode.of(plan.root(), List.of(operands.getLast()));
    SqlType listType = operands.getLast().type().getListType();
    if (!arguments.isEmpty()
        || operator != (all ? ComparisonOperator.NOT_EQUAL : ComparisonOperator.EQUAL)) {
      return new BoundArrayComparison(
          operator, all, operands.getFirst(), addArraySlot(elements, listType));
    }
    BoundSlot contained =
        context
            .getSlots()
            .addMembership(operands.getFirst(), elements, operands.getLast().type(), effects);
    recordVolatility();
    context.getSemiJoinKeys().recordKeys(contained, List.of(operands.getFirst()));
    return all
        ? new BoundComparison(ComparisonOperator.EQUAL, contained, BoundConstant.FALSE)
        : contained;
  }

  private BoundExpression addArraySlot(LogicalPlan elements, SqlType arrayType) {
    return addSubquerySlot(Subquery.Kind.ARRAY, elements, arrayType, -1);
  }

  private BoundSlot addSubquerySlot(
      Subquery.Kind kind, LogicalPlan rows, SqlType type, int typeModifier) {
    BoundSlot slot =
        context.addSlot(
            new Subquery(kind, context.getSlots().addSubplan(rows), type, arguments, effects),
            type,
            typeModifier);
    recordVolatility();
    if (arguments.isEmpty() || !isVolatile) {
      context.getSemiJoinKeys().recordStableSubquery(slot);
    }
    return slot;
  }

  private void recordVolatility() {
    if (isVolatile) {
      context.getSlots().recordVolatileSubplan();
    }
  }

  private BoundExpression getOnlyColumn() {
    if (plan.columns().size() != 1) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "subquery must return only one column");
    }
    return plan.columns().getFirst().value();
  }
}
