package io.kindb.sql.bind;

import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.WindowFrame;
import io.kindb.sql.execution.AggregateCall;
import io.kindb.sql.execution.RetainedColumns;
import io.kindb.sql.execution.RowOrder;
import io.kindb.sql.execution.WindowFunction;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSetCall;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.sql.logical.LogicalPlan;
import io.kindb.sql.logical.LogicalPlan.AggregateNode;
import io.kindb.sql.logical.LogicalPlan.ProjectSetNode;
import io.kindb.sql.logical.LogicalPlan.WindowNode;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The aggregate, window and set-returning calls of one query block. Each call gets a column after
 * those of the FROM clause and the grouping keys, and expressions read its result from there.
 */
final class CallCollector {
  /** A bound OVER clause, whose first {@code partitionKeyCount} keys are those of PARTITION BY. */
  record WindowKeys(
      List<BoundExpression> sortExpressions,
      int partitionKeyCount,
      RowOrder order,
      WindowFrame<BoundExpression> frame) {}

  /** {@code keys} is empty while {@code deferredClause} is not null. */
  private record WindowCall(
      WindowFunction function,
      WindowKeys keys,
      Expression.FunctionCall.@Nullable Window deferredClause) {}

  /**
   * The calls of one kind, each with its column. Equal calls share one, unless they are volatile.
   */
  private static final class CallColumns<T> {
    final List<T> calls = new ArrayList<>();
    final List<Integer> columnIndexes = new ArrayList<>();
    final Map<T, Integer> indexesByCall = new HashMap<>();
  }

  private final CallColumns<AggregateCall> aggregateIndexes = new CallColumns<>();
  private final CallColumns<WindowCall> windowIndexes = new CallColumns<>();
  private final CallColumns<BoundSetCall> setCallIndexes = new CallColumns<>();
  private final Map<Integer, Integer> firstColumnsByRepeatedColumn = new HashMap<>();
  private final Map<Integer, Supplier<WindowKeys>> keyBindersByColumn = new HashMap<>();
  private final NamedWindows namedWindows = new NamedWindows();
  private boolean hasGroupingCall;
  private int ordinalityIndex = -1;
  private int columnCount;

  CallCollector(int firstFreeIndex) {
    columnCount = firstFreeIndex;
  }

  BoundColumn addAggregate(AggregateCall call) {
    return allocateColumn(aggregateIndexes, call, call.aggregate().type(), isVolatile(call));
  }

  BoundExpression addGroupingCall(List<BoundExpression> arguments) {
    hasGroupingCall = true;
    return Grouping.createGroupingCall(arguments);
  }

  boolean hasGroupingCall() {
    return hasGroupingCall;
  }

  NamedWindows getNamedWindows() {
    return namedWindows;
  }

  BoundColumn addWindow(WindowFunction function, WindowKeys keys) {
    return allocateWindowColumn(new WindowCall(function, keys, null));
  }

  /**
   * Adds a call whose {@code clause} must not type a parameter before the query's other clauses.
   */
  BoundColumn addDeferredWindow(
      WindowFunction function,
      Expression.FunctionCall.Window clause,
      Supplier<WindowKeys> keyBinder) {
    var emptyKeys =
        new WindowKeys(List.of(), 0, new RowOrder(List.of()), WindowFrame.createDefault());
    BoundColumn column = allocateWindowColumn(new WindowCall(function, emptyKeys, clause));
    keyBindersByColumn.putIfAbsent(column.index(), keyBinder);
    return column;
  }

  /** Binds the clauses of {@link #addDeferredWindow}, which can add aggregates. */
  void bindDeferredWindows() {
    for (int index = 0; index < windowIndexes.calls.size(); index++) {
      Supplier<WindowKeys> keyBinder =
          keyBindersByColumn.remove(windowIndexes.columnIndexes.get(index));
      if (keyBinder != null) {
        WindowFunction function = windowIndexes.calls.get(index).function;
        windowIndexes.calls.set(index, new WindowCall(function, keyBinder.get(), null));
      }
    }
  }

  private BoundColumn allocateWindowColumn(WindowCall window) {
    WindowFunction function = window.function;
    return allocateColumn(
        windowIndexes,
        window,
        function.type(),
        function.listInputs().stream().anyMatch(BoundExpression::isVolatile));
  }

  BoundColumn addSetCall(BoundSetCall call) {
    return allocateColumn(
        setCallIndexes,
        call,
        call.type(),
        call.arguments().stream().anyMatch(BoundExpression::isVolatile));
  }

  BoundExpression addOrdinality() {
    if (setCallIndexes.calls.isEmpty()) {
      return new BoundConstant(1L, SqlType.BIGINT);
    }
    ordinalityIndex = columnCount++;
    return new BoundColumn(ordinalityIndex, SqlType.BIGINT, -1);
  }

  private <T> BoundColumn allocateColumn(
      CallColumns<T> columns, T call, SqlType type, boolean isVolatile) {
    int callIndex = isVolatile ? -1 : columns.indexesByCall.getOrDefault(call, -1);
    if (callIndex < 0) {
      callIndex = columns.calls.size();
      Integer firstIndex = columns.indexesByCall.putIfAbsent(call, callIndex);
      if (firstIndex != null && !(call instanceof BoundSetCall)) {
        firstColumnsByRepeatedColumn.put(columnCount, columns.columnIndexes.get(firstIndex));
      }
      columns.calls.add(call);
      columns.columnIndexes.add(columnCount++);
    }
    return new BoundColumn(columns.columnIndexes.get(callIndex), type, -1);
  }

  private static boolean isVolatile(AggregateCall call) {
    return call.filter().isVolatile()
        || call.inputs().stream().anyMatch(BoundExpression::isVolatile);
  }

  /**
   * Returns {@code value} in a form in which equal volatile aggregate and window calls compare
   * equal.
   */
  BoundExpression normalizeCalls(BoundExpression value) {
    if (firstColumnsByRepeatedColumn.isEmpty()) {
      return value;
    }
    return value.rewrite(
        node ->
            node instanceof BoundColumn column
                ? new BoundColumn(
                    firstColumnsByRepeatedColumn.getOrDefault(column.index(), column.index()),
                    column.type(),
                    column.typeModifier())
                : null);
  }

  Collection<AggregateCall> getAggregates() {
    return aggregateIndexes.calls;
  }

  boolean isEmpty() {
    return aggregateIndexes.calls.isEmpty()
        && windowIndexes.calls.isEmpty()
        && setCallIndexes.calls.isEmpty();
  }

  /** Returns the expressions that the aggregates evaluate for each input row. */
  List<BoundExpression> listAggregatedExpressions() {
    return aggregateIndexes.calls.stream()
        .flatMap(call -> Stream.concat(call.inputs().stream(), Stream.of(call.filter())))
        .toList();
  }

  /** Returns the expressions that the window and set-returning calls evaluate after grouping. */
  List<BoundExpression> listGroupedExpressions() {
    var expressions = new ArrayList<BoundExpression>();
    for (WindowCall window : windowIndexes.calls) {
      expressions.addAll(window.keys.sortExpressions);
      expressions.addAll(window.function.listInputs());
    }
    expressions.addAll(listSetCallArguments());
    return expressions;
  }

  List<BoundExpression> listSetCallArguments() {
    return setCallIndexes.calls.stream().flatMap(call -> call.arguments().stream()).toList();
  }

  /** Returns whether one of {@code columns} holds the result of a window call. */
  boolean hasWindowColumn(BitSet columns) {
    return windowIndexes.columnIndexes.stream().anyMatch(columns::get);
  }

  /** Returns the columns that hold the results of set-returning calls. */
  BitSet getSetCallColumns() {
    var columns = new BitSet();
    setCallIndexes.columnIndexes.forEach(columns::set);
    return columns;
  }

  int getColumnCount() {
    return columnCount;
  }

  LogicalPlan planAggregates(
      LogicalPlan input,
      int inputColumnCount,
      List<BoundExpression> keys,
      List<BitSet> groupingSets,
      BitSet groupedColumns) {
    boolean deterministic =
        Stream.concat(keys.stream(), listAggregatedExpressions().stream())
            .noneMatch(
                expression ->
                    expression.isVolatile()
                        || expression.containsMatch(BoundSlot.class::isInstance));
    return new AggregateNode(
        input,
        inputColumnCount,
        keys,
        groupingSets,
        List.copyOf(aggregateIndexes.calls),
        List.copyOf(aggregateIndexes.columnIndexes),
        new RetainedColumns(groupedColumns, columnCount),
        deterministic,
        /* inputOrder= */ List.of());
  }

  /** {@code readColumns} are those that the calls and the nodes above them read. */
  LogicalPlan planWindows(LogicalPlan input, BitSet readColumns) {
    LogicalPlan plan = input;
    for (int index = 0; index < windowIndexes.calls.size(); index++) {
      WindowCall call = windowIndexes.calls.get(index);
      plan =
          new WindowNode(
              plan,
              call.function,
              call.keys.sortExpressions,
              call.keys.partitionKeyCount,
              call.keys.order,
              call.keys.frame,
              windowIndexes.columnIndexes.get(index),
              new RetainedColumns(readColumns, columnCount));
    }
    return plan;
  }

  /** The rows of {@code input} have {@code extraColumnCount} columns after those of the calls. */
  LogicalPlan planSetCalls(
      LogicalPlan input, int extraColumnCount, List<BoundExpression> discardedValues) {
    return setCallIndexes.calls.isEmpty()
        ? input
        : new ProjectSetNode(
            input,
            List.copyOf(setCallIndexes.calls),
            List.copyOf(setCallIndexes.columnIndexes),
            ordinalityIndex,
            columnCount + extraColumnCount,
            discardedValues);
  }
}
