package io.kindb.sql.bind;

import io.kindb.sql.execution.RowOrder;
import io.kindb.sql.execution.Subquery;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.sql.logical.LogicalPlan;
import io.kindb.sql.logical.LogicalPlan.DistinctNode;
import io.kindb.sql.logical.LogicalPlan.ProjectNode;
import io.kindb.sql.logical.OrderRewriter;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Plans the set-returning calls, projection, sort and DISTINCT of a SELECT block.
 *
 * <p>As in PostgreSQL, a query with ORDER BY <i>postpones</i> some values that are no sort or
 * DISTINCT keys until after both steps: volatile ones, set-returning ones unless a key is one too,
 * and subqueries if there is a LIMIT. They are so computed in output order, and not beyond the
 * limit.
 */
record OutputBinder(
    BindContext context,
    CallCollector calls,
    List<BoundExpression> values,
    RowOrder order,
    List<BoundColumn> distinctColumns) {
  private static final BoundConstant UNUSED_COLUMN = new BoundConstant(null, SqlType.ANY);

  LogicalPlan planOutputs(LogicalPlan input, boolean limited) {
    var keyIndexes = new BitSet();
    order.keys().forEach(key -> keyIndexes.set(key.columnIndex()));
    distinctColumns.forEach(column -> keyIndexes.set(column.index()));
    boolean postponesSetCalls = keyIndexes.stream().noneMatch(this::returnsSet);
    var postponedIndexes = new BitSet();
    if (!order.keys().isEmpty()) {
      IntStream.range(0, values.size())
          .filter(index -> !keyIndexes.get(index))
          .filter(
              index ->
                  returnsSet(index) ? postponesSetCalls : isPostponed(values.get(index), limited))
          .forEach(postponedIndexes::set);
    }
    if (postponedIndexes.isEmpty()) {
      return planKeys(ProjectNode.of(planSetCalls(input, 0, _ -> true), values), 0, limited);
    }
    return postponesSetCalls
        ? planFinalValues(
            planSetCalls(
                planSortedRows(input, postponedIndexes, limited, true),
                values.size(),
                postponedIndexes::get),
            postponedIndexes)
        : planFinalValues(
            planSortedRows(
                planSetCalls(input, 0, index -> !postponedIndexes.get(index)),
                postponedIndexes,
                limited,
                false),
            postponedIndexes);
  }

  /**
   * If each set-returning call is a whole item of the select list, PostgreSQL evaluates the other
   * items, which {@code isAdjacent} selects by index, once more at the end of each set.
   */
  private LogicalPlan planSetCalls(
      LogicalPlan input, int extraColumnCount, IntPredicate isAdjacent) {
    if (calls.getSetCallColumns().isEmpty()) {
      return input;
    }
    boolean hasNestedCall =
        IntStream.range(0, values.size())
            .anyMatch(index -> returnsSet(index) && !(values.get(index) instanceof BoundColumn));
    return calls.planSetCalls(
        input,
        extraColumnCount,
        hasNestedCall
            ? List.of()
            : IntStream.range(0, values.size())
                .filter(isAdjacent)
                .mapToObj(values::get)
                .filter(value -> isPostponed(value, /* limited= */ false))
                .toList());
  }

  /** The rows hold the input columns that are still needed, followed by the outputs so far. */
  private LogicalPlan planSortedRows(
      LogicalPlan input, BitSet postponedIndexes, boolean limited, boolean postponesSetCalls) {
    BitSet readColumns =
        context.getSlots().collectColumns(postponedIndexes.stream().mapToObj(values::get).toList());
    if (postponesSetCalls) {
      readColumns.or(context.getSlots().collectColumns(calls.listSetCallArguments()));
      readColumns.andNot(calls.getSetCallColumns());
    }
    var expressions = new ArrayList<BoundExpression>();
    for (int index = 0; index < calls.getColumnCount(); index++) {
      expressions.add(
          readColumns.get(index) ? new BoundColumn(index, SqlType.ANY, -1) : UNUSED_COLUMN);
    }
    for (int index = 0; index < values.size(); index++) {
      expressions.add(postponedIndexes.get(index) ? UNUSED_COLUMN : values.get(index));
    }
    return planKeys(ProjectNode.of(input, expressions), calls.getColumnCount(), limited);
  }

  private LogicalPlan planFinalValues(LogicalPlan input, BitSet postponedIndexes) {
    var expressions = new ArrayList<BoundExpression>();
    for (int index = 0; index < values.size(); index++) {
      BoundExpression value = values.get(index);
      expressions.add(
          postponedIndexes.get(index)
              ? value
              : new BoundColumn(
                  calls.getColumnCount() + index, value.type(), value.typeModifier()));
    }
    return ProjectNode.of(input, expressions);
  }

  /** Sorts and deduplicates rows whose outputs start at column {@code offset}. */
  private LogicalPlan planKeys(LogicalPlan input, int offset, boolean limited) {
    List<RowOrder.Key> keys =
        order.keys().stream()
            .map(
                key ->
                    new RowOrder.Key(
                        offset + key.columnIndex(), key.type(), key.descending(), key.nullsFirst()))
            .toList();
    LogicalPlan sorted =
        new OrderRewriter(context.getSlots()).createSort(input, new RowOrder(keys), limited);
    List<BoundColumn> columns =
        distinctColumns.stream()
            .map(
                column ->
                    new BoundColumn(offset + column.index(), column.type(), column.typeModifier()))
            .toList();
    return columns.isEmpty()
        ? sorted
        : new DistinctNode(sorted, columns, Set.copyOf(columns).size() < values.size());
  }

  private boolean returnsSet(int index) {
    return context
        .getSlots()
        .collectColumns(List.of(values.get(index)))
        .intersects(calls.getSetCallColumns());
  }

  private boolean isPostponed(BoundExpression value, boolean limited) {
    return value.isVolatile()
        || value.containsMatch(
            node ->
                node instanceof BoundSlot slot
                    && (context.getSlots().getSlot(slot).hasSideEffects()
                        || (context.getSlots().getSlot(slot) instanceof Subquery subquery
                            && (limited || subquery.effects().locksRows()))));
  }
}
