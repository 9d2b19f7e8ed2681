package io.kindb.sql.plan;

import io.kindb.sql.execution.Aggregate;
import io.kindb.sql.execution.AggregateCall;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.ProjectSet;
import io.kindb.sql.execution.RetainedColumns;
import io.kindb.sql.execution.RowOrder;
import io.kindb.sql.execution.Window;
import io.kindb.sql.execution.WindowFunction;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSetCall;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The aggregate, window and set-returning calls of one query block. Each call gets a column after
 * those of the FROM clause and the grouping keys, and expressions read its result from there.
 */
final class CallCollector {
  private record WindowCall(
      WindowFunction function,
      List<BoundExpression> sortExpressions,
      int partitionKeyCount,
      RowOrder order) {}

  private final Map<AggregateCall, Integer> aggregateIndexes = new LinkedHashMap<>();
  private final Map<WindowCall, Integer> windowIndexes = new LinkedHashMap<>();
  private final Map<BoundSetCall, Integer> setCallIndexes = new LinkedHashMap<>();
  private int ordinalityIndex = -1;
  private int columnCount;

  CallCollector(int firstFreeIndex) {
    columnCount = firstFreeIndex;
  }

  BoundColumn addAggregate(AggregateCall call) {
    return allocateColumn(aggregateIndexes, call, call.aggregate().type());
  }

  BoundColumn addWindow(
      WindowFunction function,
      List<BoundExpression> sortExpressions,
      int partitionKeyCount,
      RowOrder order) {
    SqlType type =
        function instanceof WindowFunction.Aggregation(AggregateCall call)
            ? call.aggregate().type()
            : SqlType.BIGINT;
    return allocateColumn(
        windowIndexes, new WindowCall(function, sortExpressions, partitionKeyCount, order), type);
  }

  BoundColumn addSetCall(BoundSetCall call) {
    return allocateColumn(setCallIndexes, call, call.type());
  }

  BoundExpression addOrdinality() {
    if (setCallIndexes.isEmpty()) {
      return new BoundConstant(1L, SqlType.BIGINT);
    }
    ordinalityIndex = columnCount++;
    return new BoundColumn(ordinalityIndex, SqlType.BIGINT, -1);
  }

  private <T> BoundColumn allocateColumn(Map<T, Integer> indexes, T call, SqlType type) {
    return new BoundColumn(indexes.computeIfAbsent(call, _ -> columnCount++), type, -1);
  }

  Collection<AggregateCall> getAggregates() {
    return aggregateIndexes.keySet();
  }

  boolean isEmpty() {
    return aggregateIndexes.isEmpty() && windowIndexes.isEmpty() && setCallIndexes.isEmpty();
  }

  /** Returns the expressions that the aggregates evaluate for each input row. */
  List<BoundExpression> listAggregatedExpressions() {
    return aggregateIndexes.keySet().stream()
        .flatMap(call -> Stream.concat(call.inputs().stream(), Stream.of(call.filter())))
        .toList();
  }

  /** Returns the expressions that the window and set-returning calls evaluate after grouping. */
  List<BoundExpression> listGroupedExpressions() {
    var expressions = new ArrayList<BoundExpression>();
    for (WindowCall window : windowIndexes.keySet()) {
      expressions.addAll(window.sortExpressions);
      if (window.function instanceof WindowFunction.Aggregation(AggregateCall call)) {
        expressions.addAll(call.inputs());
        expressions.add(call.filter());
      }
    }
    expressions.addAll(listSetCallArguments());
    return expressions;
  }

  List<BoundExpression> listSetCallArguments() {
    return setCallIndexes.keySet().stream().flatMap(call -> call.arguments().stream()).toList();
  }

  /** Returns whether one of {@code columns} holds the result of a window call. */
  boolean hasWindowColumn(BitSet columns) {
    return windowIndexes.values().stream().anyMatch(columns::get);
  }

  /** Returns the columns that hold the results of set-returning calls. */
  BitSet getSetCallColumns() {
    var columns = new BitSet();
    setCallIndexes.values().forEach(columns::set);
    return columns;
  }

  int getColumnCount() {
    return columnCount;
  }

  Operator planAggregates(
      Operator input, int inputColumnCount, List<BoundExpression> keys, BitSet groupedColumns) {
    boolean deterministic =
        Stream.concat(keys.stream(), listAggregatedExpressions().stream())
            .noneMatch(
                expression ->
                    expression.isVolatile()
                        || expression.containsMatch(BoundSlot.class::isInstance));
    return new Aggregate(
        input,
        inputColumnCount,
        keys,
        List.copyOf(aggregateIndexes.keySet()),
        List.copyOf(aggregateIndexes.values()),
        new RetainedColumns(groupedColumns, columnCount),
        deterministic);
  }

  /** {@code readColumns} are those that the calls and the operators above them read. */
  Operator planWindows(Operator input, BitSet readColumns) {
    Operator operator = input;
    for (Map.Entry<WindowCall, Integer> entry : windowIndexes.entrySet()) {
      WindowCall call = entry.getKey();
      operator =
          new Window(
              operator,
              call.function,
              call.sortExpressions,
              call.partitionKeyCount,
              call.order,
              entry.getValue(),
              new RetainedColumns(readColumns, columnCount));
    }
    return operator;
  }

  /** The rows of {@code input} have {@code extraColumnCount} columns after those of the calls. */
  Operator planSetCalls(Operator input, int extraColumnCount) {
    return setCallIndexes.isEmpty()
        ? input
        : new ProjectSet(
            input,
            List.copyOf(setCallIndexes.keySet()),
            List.copyOf(setCallIndexes.values()),
            ordinalityIndex,
            columnCount + extraColumnCount);
  }
}
