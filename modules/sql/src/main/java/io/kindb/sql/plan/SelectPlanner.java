package io.kindb.sql.plan;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Query;
import io.kindb.sql.ast.SortKey;
import io.kindb.sql.execution.Filter;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.RowOrder;
import io.kindb.sql.execution.Sort;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans one SELECT block with its ORDER BY, LIMIT and locking clauses. The operators are, from the
 * bottom: joins, aggregation, HAVING, windows, those of {@link OutputPlanner} or {@link
 * LockPlanner}, and limit.
 */
final class SelectPlanner {
  private final PlanContext context;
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

  SelectPlanner(Environment environment, Query query, Query.Select select) {
    this.query = query;
    this.select = select;
    context = environment.context();
    fromBinder = new FromBinder(environment, query.lock());
    from = fromBinder.bindClause(select.from());
    correlation = environment.getArguments().isEmpty() ? environment.correlation() : null;
    // The first use of a parameter decides its type. PostgreSQL binds the select list, then WHERE,
    // HAVING, ORDER BY and GROUP BY, and the OVER clauses last.
    calls = new CallCollector(fromBinder.getColumnCount() + select.groupBy().size());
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

  QueryPlan planSelect() {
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
        !calls.getAggregates().isEmpty() || !select.groupBy().isEmpty() || select.having() != null;
    if (!calls.getAggregates().isEmpty() && fromBinder.readsWorkingTable()) {
      throw RecursionState.createInvalidReference("in a query with aggregate functions");
    }
    if (correlation != null
        && calls.isEmpty()
        && calls.getAggregates().isEmpty()
        && select.having() == null
        && conjuncts.stream().noneMatch(context::isVolatile)) {
      correlation.recordConjuncts(select, conjuncts);
    }
    boolean plainRows = !grouped && calls.isEmpty();
    JoinPlanner.Partial source =
        planSource(
            collectReadColumns(keys, having),
            plainRows ? translateOrder(order) : DesiredOrder.NONE);
    boolean ordered = source.ordered() && plainRows && !translateOrder(order).keys().isEmpty();
    Operator operator = grouped ? planGrouping(source.operator(), keys, having) : source.operator();
    List<JoinTree.Stored> lockedTables = listLockedTables(plainRows && distinctColumns.isEmpty());
    if (lockedTables.isEmpty()) {
      BitSet readColumns = context.collectColumns(outputs.getValues());
      readColumns.or(context.collectColumns(calls.listGroupedExpressions()));
      operator =
          new OutputPlanner(context, calls, outputs.getValues(), order, distinctColumns)
              .planOutputs(
                  calls.planWindows(operator, readColumns), ordered, query.limit() != null);
    } else {
      context.recordRowLock();
      operator =
          new LockPlanner(context, from.tree(), lockedTables, conjuncts)
              .planLockedOutputs(
                  operator,
                  fromBinder.getColumnCount(),
                  outputs.getValues(),
                  order,
                  ordered,
                  Objects.requireNonNull(query.lock()));
    }
    operator = QueryPlanner.planLimit(from.scope(), query, operator);
    return QueryPlan.of(operator, outputs.getVisibleColumns());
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

  /** Plans the FROM and WHERE clauses, in a way that lets an enclosing query add conjuncts. */
  private JoinPlanner.Partial planSource(BitSet readColumns, DesiredOrder order) {
    var planner = new JoinPlanner(context, fromBinder.getColumnCount(), readColumns);
    JoinPlanner.Partial source = planner.planTree(from.tree(), conjuncts, order);
    if (!(from.tree() instanceof JoinTree.Derived)) {
      // The enclosing query asks once for each join order that it considers.
      var sourcesByFilter = new HashMap<List<BoundExpression>, Operator>();
      context.addReplanner(
          source.operator(),
          filters ->
              sourcesByFilter.computeIfAbsent(
                  filters,
                  _ -> {
                    JoinPlanner.Partial filtered =
                        planner.planTree(
                            from.tree(),
                            Stream.concat(conjuncts.stream(), filters.stream()).toList(),
                            order);
                    return source.ordered() && !filtered.ordered()
                        ? Sort.of(filtered.operator(), new RowOrder(order.keys()))
                        : filtered.operator();
                  }));
    }
    return source;
  }

  private BitSet collectReadColumns(List<BoundExpression> keys, List<BoundExpression> having) {
    var expressions = new ArrayList<>(from.tree().listExpressions());
    Stream.of(conjuncts, keys, having, outputs.getValues(), calls.listGroupedExpressions())
        .forEach(expressions::addAll);
    expressions.addAll(calls.listAggregatedExpressions());
    return context.collectColumns(expressions);
  }

  /** Expresses an order of the outputs in terms of the FROM clause, if all its keys are columns. */
  private DesiredOrder translateOrder(RowOrder order) {
    List<BoundExpression> values = outputs.getValues();
    var keys = new ArrayList<RowOrder.Key>();
    for (RowOrder.Key key : order.keys()) {
      if (!(values.get(key.columnIndex()) instanceof BoundColumn column)) {
        return DesiredOrder.NONE;
      }
      keys.add(new RowOrder.Key(column.index(), key.type(), key.descending(), key.nullsFirst()));
    }
    return new DesiredOrder(keys, query.limit() != null);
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

  private Operator planGrouping(
      Operator input, List<BoundExpression> keys, List<BoundExpression> having) {
    var grouping = new Grouping(from, fromBinder.getColumnCount(), keys);
    Operator extremeRows =
        keys.isEmpty()
            ? new ExtremumPlanner(context, from.tree(), conjuncts).planInput(calls.getAggregates())
            : null;
    outputs.rewriteValues(grouping::rewriteExpression);
    calls.listGroupedExpressions().forEach(grouping::rewriteExpression);
    return Filter.of(
        calls.planAggregates(
            Objects.requireNonNullElse(extremeRows, input),
            fromBinder.getColumnCount(),
            keys,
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
    BoundExpression key =
        index >= 0
            ? outputs.getValues().get(index)
            : context.requireComparable(binder.bindKey(expression));
    BitSet readColumns = context.collectColumns(List.of(key));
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
