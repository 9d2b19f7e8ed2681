package io.kindb.sql.logical;

import io.kindb.sql.ast.FromItem;
import io.kindb.sql.execution.ColumnRange;
import io.kindb.sql.execution.Effects;
import io.kindb.sql.execution.TableSource;
import io.kindb.sql.expression.BoundExpression;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** A FROM clause whose names are resolved, and whose join order and access paths are still open. */
public sealed interface JoinTree {
  ColumnRange range();

  /** A stored table. */
  record Stored(TableSource source, ColumnRange range) implements JoinTree {}

  /**
   * Computed rows. If there are {@code arguments}, they are computed for each row that has those.
   *
   * @param isRepeatable whether {@code plan} has no effect and no volatile call, and reads an
   *     enclosing row only through {@code arguments}
   */
  record Derived(
      LogicalPlan plan,
      List<BoundExpression> arguments,
      ColumnRange range,
      Effects effects,
      boolean isRepeatable)
      implements JoinTree {
    public Derived(LogicalPlan plan, List<BoundExpression> arguments, ColumnRange range) {
      this(plan, arguments, range, Effects.NONE, /* isRepeatable= */ true);
    }
  }

  /** A join. A RIGHT join is a LEFT one with its sides swapped. */
  record Joined(
      FromItem.Join.Type type, JoinTree left, JoinTree right, List<BoundExpression> conditions)
      implements JoinTree {
    @Override
    public ColumnRange range() {
      ColumnRange leftRange = left.range();
      ColumnRange rightRange = right.range();
      return new ColumnRange(
          Math.min(leftRange.start(), rightRange.start()),
          Math.max(leftRange.end(), rightRange.end()));
    }
  }

  /** Returns the join conditions and lateral arguments. */
  default List<BoundExpression> listExpressions() {
    return switch (this) {
      case Stored _ -> List.of();
      case Derived derived -> derived.arguments;
      case Joined join ->
          Stream.of(join.left.listExpressions(), join.right.listExpressions(), join.conditions)
              .flatMap(List::stream)
              .toList();
    };
  }

  default BitSet getColumns() {
    ColumnRange range = range();
    var columns = new BitSet();
    columns.set(range.start(), range.end());
    return columns;
  }

  /** Returns whether the rows are the same in any frame, and computing them has no effect. */
  default boolean isSelfContained(SlotTable slots) {
    return hasOnlyRepeatableTables()
        && listExpressions().stream()
            .noneMatch(
                expression ->
                    slots.readsArgument(expression)
                        || slots.isVolatile(expression)
                        || slots.hasEffects(expression));
  }

  default boolean hasOnlyRepeatableTables() {
    return switch (this) {
      case Stored _ -> true;
      case Derived derived -> derived.isRepeatable;
      case Joined join ->
          join.left.hasOnlyRepeatableTables() && join.right.hasOnlyRepeatableTables();
    };
  }

  /**
   * Moves the conditions of the inner joins that no outer join extends with NULL to {@code
   * conjuncts}.
   */
  default JoinTree extractConditions(List<BoundExpression> conjuncts) {
    if (!(this instanceof Joined join) || join.type == FromItem.Join.Type.FULL) {
      return this;
    }
    JoinTree left = join.left.extractConditions(conjuncts);
    if (join.type != FromItem.Join.Type.INNER) {
      return new Joined(join.type, left, join.right, join.conditions);
    }
    JoinTree right = join.right.extractConditions(conjuncts);
    conjuncts.addAll(join.conditions);
    return new Joined(join.type, left, right, List.of());
  }
}
