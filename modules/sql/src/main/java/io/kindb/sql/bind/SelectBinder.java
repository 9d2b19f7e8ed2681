package io.kindb.sql.bind;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Query;
import io.kindb.sql.ast.SortKey;
import io.kindb.sql.execution.RowOrder;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.logical.DerivedTableRewriter;
import io.kindb.sql.logical.DesiredOrder;
import io.kindb.sql.logical.JoinTree;
import io.kindb.sql.logical.LogicalPlan;
import io.kindb.sql.logical.LogicalPlan.FilterNode;
import io.kindb.sql.logical.LogicalPlan.JoinBlock;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans one SELECT block with its ORDER BY, LIMIT and locking clauses. The nodes are, from the
 * bottom: joins, aggregation, HAVING, windows, those of {@link OutputBinder} or {@link LockBinder},
 * and limit.
 */
final class SelectBinder {
  private final BindContext context;
  private final Query query;
  private final Query.Select select;
  private final FromBinder fromBinder;
  private final FromBinder.Items from;
  private final List<BoundExpression> conjuncts;
  private final CallCollector calls;

  private final KeyExpressions keyExpressions;
  private final ClauseBinder binder;
  private final OutputList outputs;

  /** Null at the top level, and if FROM reads the enclosing row, which rules out a semi-join. */
  private final @Nullable Correlation correlation;

  SelectBinder(Environment environment, Query query, Query.Select select) {
    this.query = query;
    this.select = select;
    context = environment.context();
    fromBinder = new FromBinder(environment, query.lock());
    from = fromBinder.bindClause(select.from());
    correlation = environment.getArguments().isEmpty() ? environment.correlation() : null;
    // The first use of a parameter decides its type. PostgreSQL binds the select list, then WHERE,
    // HAVING, ORDER BY and GROUP BY, and the OVER clauses last.
    calls =
        new CallCollector(
            fromBinder.getColumnCount()
                + select.groupBy().size()
                + (select.groupingSets().isEmpty() ? 0 : 1));
    select.windows().forEach(calls.getNamedWindows()::defineWindow);
    select.items().forEach(item -> refuseConditionalSetCalls(item.expression(), false));
    keyExpressions =
        new KeyExpressions(
            Stream.of(
                    select.groupBy(),
                    select.distinctOn(),
                    query.orderBy().stream().map(SortKey::expression).toList())
                .flatMap(List::stream)
                .toList(),
            !select.groupBy().isEmpty());
    binder =
        new ClauseBinder(
            from.scope(), "SELECT", calls, EnumSet.allOf(CallBinder.Kind.class), keyExpressions);
    outputs = new OutputList(binder, binder.bindItems(select.items()));
    keyExpressions.endSelectList();
    conjuncts = new ClauseBinder(from.scope(), "WHERE").bindConjuncts(select.where());
  }

  BoundQuery planSelect() {
    List<BoundExpression> having =
        new ClauseBinder(
                from.scope(),
                "HAVING",
                calls,
                EnumSet.of(CallBinder.Kind.AGGREGATE),
                keyExpressions)
            .bindConjuncts(select.having());
    RowOrder order = outputs.resolveOrder(query.orderBy());
    List<BoundColumn> distinctColumns = resolveDistinctColumns(order);
    List<BoundExpression> keys = select.groupBy().stream().map(this::bindGroupingKey).toList();
    calls.bindDeferredWindows();
    boolean grouped =
        !calls.getAggregates().isEmpty()
            || !select.groupBy().isEmpty()
            || !select.groupingSets().isEmpty()
            || calls.hasGroupingCall()
            || select.having() != null;
    if (!calls.getAggregates().isEmpty() && fromBinder.readsWorkingTable()) {
      throw RecursionState.createInvalidReference("in a query with aggregate functions");
    }
    if (correlation != null
        && calls.isEmpty()
        && select.groupingSets().isEmpty()
        && select.having() == null
        && conjuncts.stream().noneMatch(context.getSlots()::isVolatile)) {
      correlation.recordConjuncts(select, conjuncts);
    }
    boolean plainRows = !grouped && calls.isEmpty();
    LogicalPlan source =
        DerivedTableRewriter.mergeSoleTable(
            context.getSlots(),
            new JoinBlock(
                from.tree(), conjuncts, collectReadColumns(keys, having), DesiredOrder.NONE));
    LogicalPlan plan = grouped ? planGrouping(source, keys, having) : source;
    List<JoinTree.Stored> lockedTables = listLockedTables(plainRows && distinctColumns.isEmpty());
    if (lockedTables.isEmpty()) {
      BitSet readColumns = context.getSlots().collectColumns(outputs.getValues());
      readColumns.or(context.getSlots().collectColumns(calls.listGroupedExpressions()));
      plan =
          new OutputBinder(context, calls, outputs.getValues(), order, distinctColumns)
              .planOutputs(calls.planWindows(plan, readColumns), query.limit() != null);
    } else {
      context.recordRowLock();
      plan =
          new LockBinder(context, from.tree(), lockedTables, conjuncts)
              .planLockedOutputs(
                  plan,
                  fromBinder.getColumnCount(),
                  outputs.getValues(),
                  order,
                  query.limit() != null,
                  Objects.requireNonNull(query.lock()));
    }
    plan = QueryBinder.planLimit(from.scope(), query, plan);
    return BoundQuery.of(plan, outputs.getVisibleColumns());
  }

  /** A set-returning call is evaluated before the expression around it, whatever its condition. */
  private void refuseConditionalSetCalls(Expression expression, boolean isConditional) {
    String functionName =
        expression instanceof Expression.FunctionCall call ? call.name().toString() : "";
    if (isConditional && context.getFunctions().isSetFunction(functionName)) {
      throw SqlException.createUnsupported("a set-returning function in CASE or COALESCE");
    }
    boolean hasConditions =
        expression instanceof Expression.Case || functionName.equals("coalesce");
    for (Expression child : expression.getChildren()) {
      refuseConditionalSetCalls(child, isConditional || hasConditions);
    }
  }

  private BitSet collectReadColumns(List<BoundExpression> keys, List<BoundExpression> having) {
    var expressions = new ArrayList<>(from.tree().listExpressions());
    Stream.of(conjuncts, keys, having, outputs.getValues(), calls.listGroupedExpressions())
        .forEach(expressions::addAll);
    expressions.addAll(calls.listAggregatedExpressions());
    return context.getSlots().collectColumns(expressions);
  }

  private List<BoundColumn> resolveDistinctColumns(RowOrder order) {
    if (select.distinct()) {
      if (outputs.hasHiddenColumns()) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
      }
      return IntStream.range(0, outputs.getValues().size())
          .mapToObj(outputs::getComparableColumn)
          .toList();
    }
    List<BoundColumn> columns =
        select.distinctOn().stream()
            .map(key -> outputs.resolveColumn(key, "DISTINCT ON"))
            .distinct()
            .toList();
    List<Integer> indexes = columns.stream().map(BoundColumn::index).toList();
    if (!order.keys().stream()
        .map(RowOrder.Key::columnIndex)
        .distinct()
        .limit(indexes.size())
        .allMatch(indexes::contains)) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
    }
    return columns;
  }

  private LogicalPlan planGrouping(
      LogicalPlan input, List<BoundExpression> keys, List<BoundExpression> having) {
    var grouping = new Grouping(from, fromBinder.getColumnCount(), keys, select.groupingSets());

    outputs.rewriteValues(grouping::rewriteExpression);
    calls.listGroupedExpressions().forEach(grouping::checkCallArgument);
    return FilterNode.of(
        calls.planAggregates(
            input,
            fromBinder.getColumnCount(),
            keys,
            grouping.getSets(),
            grouping.getGroupedColumns()),
        having.stream().map(grouping::rewriteExpression).toList());
  }

  /** Unlike in ORDER BY, a name means an input column if there is one. */
  private BoundExpression bindGroupingKey(Expression expression) {
    boolean namesOutput =
        expression instanceof Expression.Literal
            || (expression instanceof Expression.ColumnReference reference
                && reference.table() == null
                && Scope.findUniqueColumn(from.scope().columns(), reference.name()) == null);
    int index = namesOutput ? outputs.resolveColumn(expression, "GROUP BY").index() : -1;
    // PostgreSQL keeps equal result columns apart, and Grouping identifies a key by its value.
    if (namesOutput
        && select.groupingSets().size() > 1
        && outputs.getValues().indexOf(outputs.getValues().get(index)) != index) {
      throw SqlException.createUnsupported(
          "a grouping set that names the second of two equal result columns");
    }
    if (namesOutput) {
      context.updateResolvedNames(names -> names.outputIndexesByKey.put(expression, index));
    }
    BoundExpression key =
        index >= 0
            ? outputs.getValues().get(index)
            : context.requireComparable(binder.bindKey(expression));
    BitSet readColumns = context.getSlots().collectColumns(List.of(key));
    if (readColumns.intersects(calls.getSetCallColumns())) {
      throw SqlException.createUnsupported("a set-returning function in GROUP BY");
    }
    if (readColumns.length() > fromBinder.getColumnCount()) {
      throw new SqlException(
          calls.hasWindowColumn(readColumns) ? SqlState.WINDOWING_ERROR : SqlState.GROUPING_ERROR,
          "aggregate and window functions are not allowed in GROUP BY");
    }
    return key;
  }

  private List<JoinTree.Stored> listLockedTables(boolean plainRows) {
    if (query.lock() != null && !plainRows) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "FOR UPDATE is not allowed with DISTINCT, GROUP BY, aggregate, window or set-returning functions");
    }
    return List.copyOf(fromBinder.getLockedTables());
  }
}
