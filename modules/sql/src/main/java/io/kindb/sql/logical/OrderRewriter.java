package io.kindb.sql.logical;

import io.kindb.sql.execution.RowOrder;
import io.kindb.sql.execution.Slot;
import io.kindb.sql.execution.Subquery;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.sql.logical.LogicalPlan.AggregateNode;
import io.kindb.sql.logical.LogicalPlan.AppendNode;
import io.kindb.sql.logical.LogicalPlan.FilterNode;
import io.kindb.sql.logical.LogicalPlan.JoinBlock;
import io.kindb.sql.logical.LogicalPlan.ProjectNode;
import io.kindb.sql.logical.LogicalPlan.SortNode;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Passes the order and the LIMIT of a query down to the blocks that read its tables. */
public record OrderRewriter(SlotTable slots) {
  /** Returns the rows of {@code input} in {@code order}, which may have no keys. */
  public LogicalPlan createSort(LogicalPlan input, RowOrder order, boolean limited) {
    return createSort(input, order, new DesiredOrder(order.keys(), limited));
  }

  /** As above, if an input that has the {@code desired} order needs no sort. */
  public LogicalPlan createSort(LogicalPlan input, RowOrder order, DesiredOrder desired) {
    LogicalPlan ordered =
        order.keys().isEmpty() && !desired.limited() ? null : pushOrder(input, desired);
    return SortNode.of(Objects.requireNonNullElse(ordered, input), order, ordered != null);
  }

  /** Returns null if no block below {@code plan} can supply {@code order}. */
  private @Nullable LogicalPlan pushOrder(LogicalPlan plan, DesiredOrder order) {
    return switch (plan) {
      case JoinBlock block -> block.withOrder(order);
      case ProjectNode node when !hasEffects(node.expressions()) -> {
        LogicalPlan input = pushTranslatedOrder(node.input(), order, node.expressions()::get);
        yield input == null ? null : new ProjectNode(input, node.expressions());
      }
      case FilterNode node when !hasEffects(List.of(node.predicate())) -> {
        LogicalPlan input = pushOrder(node.input(), order.withoutRunLimits());
        yield input == null ? null : new FilterNode(input, node.predicate());
      }
      case AggregateNode node when order.limited() && !order.keys().isEmpty() ->
          pushThroughGrouping(node, order);
      case AppendNode node when order.allowsRunLimits() && !order.keys().isEmpty() ->
          new AppendNode(
              node.inputs().stream()
                  .map(input -> Objects.requireNonNullElse(pushOrder(input, order), input))
                  .toList());
      default -> null;
    };
  }

  /** All rows of a group are equal in its keys and its retained columns. */
  private @Nullable LogicalPlan pushThroughGrouping(AggregateNode node, DesiredOrder order) {
    if (node.keys().isEmpty() || !node.groupingSets().isEmpty() || !node.deterministic()) {
      return null;
    }
    int keyStart = node.inputColumnCount();
    List<RowOrder.Key> keys =
        translateKeys(
            order.keys(),
            index -> {
              if (index < keyStart) {
                return new BoundColumn(index, SqlType.ANY, -1);
              }
              return index - keyStart < node.keys().size()
                  ? node.keys().get(index - keyStart)
                  : null;
            });
    LogicalPlan input =
        keys == null ? null : pushOrder(node.input(), order.withKeys(keys).withGroups());
    return keys == null || input == null ? null : node.withInput(input, keys);
  }

  private @Nullable LogicalPlan pushTranslatedOrder(
      LogicalPlan input, DesiredOrder order, IntFunction<@Nullable BoundExpression> sources) {
    List<RowOrder.Key> keys = translateKeys(order.keys(), sources);
    return keys == null ? null : pushOrder(input, order.withKeys(keys));
  }

  /** Returns null unless the source of each key's column is a column too. */
  static @Nullable List<RowOrder.Key> translateKeys(
      List<RowOrder.Key> keys, IntFunction<@Nullable BoundExpression> sources) {
    var translated = new ArrayList<RowOrder.Key>();
    for (RowOrder.Key key : keys) {
      if (!(sources.apply(key.columnIndex()) instanceof BoundColumn column)) {
        return null;
      }
      translated.add(
          new RowOrder.Key(column.index(), key.type(), key.descending(), key.nullsFirst()));
    }
    return translated;
  }

  /** Such expressions must be evaluated for all rows, as they are below a sort. */
  private boolean hasEffects(List<BoundExpression> expressions) {
    return expressions.stream()
        .anyMatch(
            expression ->
                expression.isVolatile()
                    || expression.containsMatch(
                        node -> node instanceof BoundSlot slot && hasEffects(slots.getSlot(slot))));
  }

  private boolean hasEffects(Slot slot) {
    return slot.hasSideEffects()
        || (slot instanceof Subquery query && slots.isVolatileSubquery(query))
        || hasEffects(slot.operands());
  }
}
