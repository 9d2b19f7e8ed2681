package io.kindb.sql.optimize;

import io.kindb.sql.execution.HashInput;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.expression.BoundComparison;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.ComparisonOperator;
import io.kindb.sql.logical.JoinTree;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The conditions of a hash join, divided into equalities between its two sides and the rest. */
final class HashJoinKeys {
  private final OptimizerContext context;
  private final BitSet leftColumns;
  private final JoinTree right;
  private final List<BoundExpression> leftKeys = new ArrayList<>();
  private final List<BoundExpression> rightKeys = new ArrayList<>();
  private final List<BoundExpression> otherConditions = new ArrayList<>();

  HashJoinKeys(
      OptimizerContext context,
      BitSet leftColumns,
      JoinTree right,
      List<BoundExpression> conditions) {
    this.context = context;
    this.leftColumns = leftColumns;
    this.right = right;
    for (BoundExpression condition : conditions) {
      boolean isKey =
          condition instanceof BoundComparison(var operator, var first, var second)
              && operator == ComparisonOperator.EQUAL
              && !context.getSlots().isVolatile(condition)
              && (tryAddKey(first, second) || tryAddKey(second, first));
      if (!isKey) {
        otherConditions.add(condition);
      }
    }
  }

  private boolean tryAddKey(BoundExpression leftKey, BoundExpression rightKey) {
    if (!context.getSlots().readsOnly(leftKey, leftColumns)
        || !context.getSlots().readsOnly(rightKey, right.getColumns())) {
      return false;
    }
    leftKeys.add(leftKey);
    rightKeys.add(rightKey);
    return true;
  }

  HashInput createInput(Operator rightRows) {
    return new HashInput(rightRows, right.range(), leftKeys, rightKeys);
  }

  List<BoundExpression> getOtherConditions() {
    return otherConditions;
  }
}
