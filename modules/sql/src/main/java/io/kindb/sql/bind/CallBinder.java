package io.kindb.sql.bind;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.SortKey;
import io.kindb.sql.ddl.StoredExpressions;
import io.kindb.sql.execution.AggregateCall;
import io.kindb.sql.execution.RowOrder;
import io.kindb.sql.execution.SleepCall;
import io.kindb.sql.execution.Slot;
import io.kindb.sql.execution.WindowFunction;
import io.kindb.sql.expression.BoundAggregate;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.sql.expression.CastContext;
import io.kindb.sql.expression.ExpressionBinder;
import io.kindb.sql.expression.OrderedSetAggregates;
import io.kindb.sql.logical.SlotTable;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds the calls whose values operators compute: aggregate, window and set-returning functions.
 *
 * @param clause names the clause in errors
 */
record CallBinder(Scope scope, String clause, CallCollector calls, Set<Kind> allowedKinds) {
  /** The kinds of calls, each with the error for a clause that does not allow it. */
  enum Kind {
    AGGREGATE("aggregate", SqlState.GROUPING_ERROR),
    WINDOW("window", SqlState.WINDOWING_ERROR),
    SET_RETURNING("set-returning", SqlState.FEATURE_NOT_SUPPORTED);

    private final String label;
    private final SqlState sqlState;

    Kind(String label, SqlState sqlState) {
      this.label = label;
      this.sqlState = sqlState;
    }
  }

  private static final String AGGREGATE_ARGUMENTS = "aggregate function arguments";

  /** Binds {@code call}, or returns null if it is that of a scalar function. */
  @Nullable BoundExpression bindCall(Expression.FunctionCall call, ExpressionBinder binder) {
    String name = call.name().toString();
    BindContext context = scope.environment().context();
    if (context.getFunctions().isVolatile(name)) {
      context.countEffect();
    }
    if (name.equals("set_config")) {
      context.recordSettingChange();
    }
    if (call.withinGroup() && !context.getFunctions().isAggregate(name)) {
      throw SqlException.createUnsupported(name + " WITHIN GROUP");
    }
    if (call.window() != null) {
      if (clause.equals(AGGREGATE_ARGUMENTS)) {
        throw new SqlException(
            SqlState.GROUPING_ERROR,
            "aggregate function calls cannot contain window function calls");
      }
      context.countStackedOperator();
      return bindWindow(
          call,
          calls.getNamedWindows().resolveWindow(call.window()),
          createArgumentBinder(Kind.WINDOW));
    }
    if (name.equals("grouping")) {
      return bindGrouping(call, binder);
    }
    if (context.getFunctions().isAggregate(name)) {
      return bindAggregateAtItsLevel(call);
    }
    if (context.getFunctions().isSetFunction(name)) {
      checkNoAggregateClause(call);
      return calls.addSetCall(
          context
              .getCalls()
              .resolveSetCall(name, bindArguments(call, createArgumentBinder(Kind.SET_RETURNING))));
    }
    if (call.name().toString().equals("pg_sleep") && call.arguments().size() == 1) {
      checkNoAggregateClause(call);
      BoundExpression seconds =
          context
              .getCoercer()
              .coerce(
                  binder.bindAll(call.arguments()).getFirst(),
                  SqlType.DOUBLE,
                  CastContext.IMPLICIT);
      return context.addSlot(new SleepCall(List.of(seconds)), SqlType.VOID, -1);
    }
    BoundExpression signalCall = SignalBinder.bindCall(call, context, binder);
    if (signalCall != null) {
      return signalCall;
    }
    BoundExpression replicationCall = ReplicationBinder.bindCall(call, context, binder);
    if (replicationCall != null) {
      return replicationCall;
    }
    BoundExpression lockCall = AdvisoryLockBinder.bindCall(call, context, binder);
    BoundExpression builtInCall =
        lockCall != null ? lockCall : SequenceBinder.bindCall(call, context, binder);
    return builtInCall != null
        ? builtInCall
        : context
            .getRoutines()
            .bindCall(
                call,
                binder,
                setCall -> {
                  checkAllowed(Kind.SET_RETURNING);
                  return calls.addSetCall(setCall);
                });
  }

  /** GROUPING of only the columns of enclosing queries belongs to one of those. */
  private BoundExpression bindGrouping(Expression.FunctionCall call, ExpressionBinder binder) {
    BindContext context = scope.environment().context();
    Correlation correlation = scope.environment().correlation();
    if (correlation != null) {
      context.countRebinding();
      Runnable rollback = correlation.createRollback();
      boolean isOuter =
          readsOnlyOuterColumns(
              context, bindArguments(call, new ClauseBinder(scope, AGGREGATE_ARGUMENTS)));
      rollback.run();
      if (isOuter) {
        return correlation.bindOuterAggregate(call);
      }
    }
    List<BoundExpression> arguments = binder.bindAll(call.arguments());
    checkAllowed(Kind.AGGREGATE);
    return calls.addGroupingCall(arguments);
  }

  /** An aggregate that reads only the columns of enclosing queries belongs to one of those. */
  private BoundExpression bindAggregateAtItsLevel(Expression.FunctionCall call) {
    Correlation correlation = scope.environment().correlation();
    if (correlation == null) {
      return calls.addAggregate(bindAggregate(call, createArgumentBinder(Kind.AGGREGATE)));
    }
    BindContext context = scope.environment().context();
    Runnable rollback = correlation.createRollback();
    AggregateCall aggregate = bindAggregate(call, new ClauseBinder(scope, AGGREGATE_ARGUMENTS));
    List<BoundExpression> inputs =
        Stream.concat(aggregate.inputs().stream(), Stream.of(aggregate.filter())).toList();
    if (readsOnlyOuterColumns(context, inputs)) {
      // Nested calls are bound twice at each level, so their number must be limited.
      context.countRebinding();
      rollback.run();
      return correlation.bindOuterAggregate(call);
    }
    checkAllowed(Kind.AGGREGATE);
    return calls.addAggregate(aggregate);
  }

  private void checkAllowed(Kind kind) {
    if (!allowedKinds.contains(kind)) {
      throw new SqlException(kind.sqlState, kind.label + " functions are not allowed in " + clause);
    }
  }

  /**
   * Checks that the clause allows {@code kind}. Its arguments may hold the kinds computed before
   * it.
   */
  private ClauseBinder createArgumentBinder(Kind kind) {
    checkAllowed(kind);
    Set<Kind> earlierKinds = EnumSet.copyOf(allowedKinds);
    earlierKinds.removeIf(other -> other.compareTo(kind) >= 0);
    return new ClauseBinder(scope, kind.label + " function arguments", calls, earlierKinds);
  }

  private static List<BoundExpression> bindArguments(
      Expression.FunctionCall call, ClauseBinder binder) {
    return call.arguments().stream().map(binder::bindExpression).toList();
  }

  static void checkNoAggregateClause(Expression.FunctionCall call) {
    if (call.star() || call.distinct() || !call.orderBy().isEmpty() || call.filter() != null) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, call.name() + " is not an aggregate function");
    }
  }

  private static AggregateCall bindAggregate(Expression.FunctionCall call, ClauseBinder binder) {
    BindContext context = binder.getContext();
    if (call.withinGroup() || OrderedSetAggregates.NAMES.contains(call.name().toString())) {
      return bindOrderedSet(call, binder);
    }
    List<BoundExpression> arguments = bindArguments(call, binder);
    BoundAggregate aggregate =
        context.getCalls().resolveAggregate(call.name().toString(), arguments);
    if (arguments.isEmpty() && !call.star()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          call.name() + "(*) must be used to call a parameterless aggregate function");
    }
    var inputs = new ArrayList<>(aggregate.arguments());
    if (call.distinct()) {
      inputs.forEach(context::requireComparable);
    }
    RowOrder order = appendSortKeys(call.orderBy(), binder, inputs);
    BoundExpression filter = bindFilter(call, binder);
    List<BoundExpression> sortKeys = inputs.subList(arguments.size(), inputs.size());
    if (call.distinct()
        && IntStream.range(0, sortKeys.size())
            .anyMatch(
                index ->
                    !arguments.contains(sortKeys.get(index))
                        && !call.arguments().contains(call.orderBy().get(index).expression()))) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
    }
    if (call.distinct() && aggregate.collectsInputs()) {
      var keys = new ArrayList<>(order.keys());
      for (int index = 0; index < arguments.size(); index++) {
        keys.add(new RowOrder.Key(index, inputs.get(index).type(), false, false));
      }
      order = new RowOrder(keys);
    }
    return new AggregateCall(aggregate, inputs, call.distinct(), order, filter);
  }

  private static BoundExpression bindFilter(Expression.FunctionCall call, ClauseBinder binder) {
    return call.filter() == null
        ? BoundConstant.TRUE
        : binder.bindArgument(call.filter(), SqlType.BOOLEAN, "FILTER");
  }

  /** The sorted value of WITHIN GROUP becomes the aggregate's last argument. */
  private static AggregateCall bindOrderedSet(Expression.FunctionCall call, ClauseBinder binder) {
    String name = call.name().toString();
    if (!call.withinGroup() || !OrderedSetAggregates.NAMES.contains(name)) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION,
          "aggregate %s does not exist %s WITHIN GROUP"
              .formatted(name, call.withinGroup() ? "with" : "without"));
    }
    SlotTable slots = binder.getContext().getSlots();
    var arguments = new ArrayList<>(bindArguments(call, binder));
    if (call.orderBy().size() != 1
        || !slots.collectColumns(arguments).isEmpty()
        || arguments.stream().anyMatch(slots::isVolatile)) {
      throw SqlException.createUnsupported(
          "WITHIN GROUP with several sort keys, or with a direct argument that varies");
    }
    arguments.addAll(bindSortKeys(call.orderBy(), binder));
    BoundAggregate aggregate = binder.getContext().getCalls().resolveAggregate(name, arguments);
    return new AggregateCall(
        aggregate,
        aggregate.arguments(),
        /* distinct= */ false,
        createOrder(call.orderBy(), aggregate.arguments()),
        bindFilter(call, binder));
  }

  private static boolean readsOnlyOuterColumns(
      BindContext context, List<BoundExpression> expressions) {
    return context.getSlots().collectColumns(expressions).isEmpty()
        && readsOuterColumn(context, expressions);
  }

  private static boolean readsOuterColumn(BindContext context, List<BoundExpression> expressions) {
    return expressions.stream()
        .anyMatch(
            expression ->
                expression.containsMatch(
                    node ->
                        node instanceof BoundSlot slot
                            && (context.getSlots().getSlot(slot) instanceof Slot.Argument
                                || readsOuterColumn(
                                    context, context.getSlots().getSlot(slot).operands()))));
  }

  private BoundExpression bindWindow(
      Expression.FunctionCall call, Expression.FunctionCall.Window window, ClauseBinder binder) {
    if (hasParameterOrSubquery(window)) {
      return calls.addDeferredWindow(
          bindWindowFunction(call, binder), window, () -> bindWindowKeys(window, binder));
    }
    CallCollector.WindowKeys keys = bindWindowKeys(window, binder);
    return calls.addWindow(bindWindowFunction(call, binder), keys);
  }

  /** A subquery counts because the nodes of its parameters are not among its children. */
  private static boolean hasParameterOrSubquery(Expression.FunctionCall.Window window) {
    return Stream.concat(
            window.partitionBy().stream(), window.orderBy().stream().map(SortKey::expression))
        .flatMap(StoredExpressions::streamNodes)
        .anyMatch(
            node ->
                node instanceof Expression.Parameter
                    || node instanceof Expression.Exists
                    || node instanceof Expression.ScalarSubquery
                    || node instanceof Expression.ArraySubquery
                    || node instanceof Expression.SubqueryComparison);
  }

  private static CallCollector.WindowKeys bindWindowKeys(
      Expression.FunctionCall.Window window, ClauseBinder binder) {
    List<SortKey> keys =
        Stream.concat(
                window.partitionBy().stream().map(key -> new SortKey(key, false, false)),
                window.orderBy().stream())
            .toList();
    // As in PostgreSQL, ORDER BY gives a repeated parameter its type.
    var sortExpressions = new ArrayList<>(bindSortKeys(window.orderBy(), binder));
    sortExpressions.addAll(0, bindSortKeys(keys.subList(0, window.partitionBy().size()), binder));
    RowOrder order = createOrder(keys, sortExpressions);
    return new CallCollector.WindowKeys(
        sortExpressions,
        window.partitionBy().size(),
        order,
        WindowBinder.bindFrame(window, binder));
  }

  private static WindowFunction bindWindowFunction(
      Expression.FunctionCall call, ClauseBinder binder) {
    String name = call.name().toString();
    if (binder.getContext().getFunctions().isAggregate(name)) {
      if (call.distinct() || !call.orderBy().isEmpty()) {
        throw SqlException.createUnsupported(
            "DISTINCT or ORDER BY in the arguments of a window function");
      }
      return new WindowFunction.Aggregation(bindAggregate(call, binder));
    }
    checkNoAggregateClause(call);
    return WindowBinder.bindPositionalCall(name, bindArguments(call, binder), binder.getContext());
  }

  /** Appends the expressions of {@code keys} to {@code values}, and returns their order there. */
  private static RowOrder appendSortKeys(
      List<SortKey> keys, ClauseBinder binder, List<BoundExpression> values) {
    values.addAll(bindSortKeys(keys, binder));
    return createOrder(keys, values);
  }

  private static List<BoundExpression> bindSortKeys(List<SortKey> keys, ClauseBinder binder) {
    return keys.stream()
        .map(key -> binder.getContext().requireComparable(binder.bindExpression(key.expression())))
        .toList();
  }

  /** Returns the order by {@code keys}, whose expressions are the last of {@code values}. */
  private static RowOrder createOrder(List<SortKey> keys, List<BoundExpression> values) {
    var orderKeys = new ArrayList<RowOrder.Key>();
    for (SortKey key : keys) {
      int index = values.size() - keys.size() + orderKeys.size();
      orderKeys.add(
          new RowOrder.Key(index, values.get(index).type(), key.descending(), key.nullsFirst()));
    }
    return new RowOrder(orderKeys);
  }
}
