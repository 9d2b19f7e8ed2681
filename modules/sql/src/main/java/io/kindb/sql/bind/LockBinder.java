package io.kindb.sql.bind;

import io.kindb.catalog.Table;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.sql.ast.FromItem;
import io.kindb.sql.ast.Query;
import io.kindb.sql.execution.RowLocker;
import io.kindb.sql.execution.RowOrder;
import io.kindb.sql.expression.BoundAnd;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.sql.logical.DesiredOrder;
import io.kindb.sql.logical.JoinTree;
import io.kindb.sql.logical.LogicalPlan;
import io.kindb.sql.logical.LogicalPlan.LockRowsNode;
import io.kindb.sql.logical.LogicalPlan.ProjectNode;
import io.kindb.sql.logical.OrderRewriter;
import io.kindb.sql.type.SqlType;
import io.kindb.transaction.WaitPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Plans the locking of rows: for a locking clause, and for the target of an UPDATE or DELETE. */
final class LockBinder {
  private final List<JoinTree.Stored> tables;
  private final RowLocker locker;
  private final OrderRewriter orders;

  /**
   * Locks {@code tables} for the rows of {@code tree} that satisfy the {@code conjuncts} of WHERE.
   */
  LockBinder(
      BindContext context,
      JoinTree tree,
      List<JoinTree.Stored> tables,
      List<BoundExpression> conjuncts) {
    this.tables = tables;
    orders = new OrderRewriter(context.getSlots());
    var conditions = new ArrayList<BoundExpression>();
    var outerJoins = new ArrayList<RowLocker.OuterJoin>();
    collectJoins(tree, conditions, outerJoins);
    conditions.addAll(conjuncts);
    locker =
        new RowLocker(
            tables.stream()
                .map(table -> new RowLocker.LockedTable(table.source().table(), table.range()))
                .toList(),
            outerJoins,
            BoundAnd.combine(conditions),
            conditions.stream()
                .map(context.getSemiJoinKeys()::listKeys)
                .flatMap(List::stream)
                .toList());
  }

  RowLocker getLocker() {
    return locker;
  }

  /**
   * Sorts and locks the rows of {@code input}, which has {@code columnCount} columns, and computes
   * {@code values} from the locked versions. As in PostgreSQL, a row that has changed keeps its
   * position.
   *
   * @param order the order of {@code values}
   */
  LogicalPlan planLockedOutputs(
      LogicalPlan input,
      int columnCount,
      List<BoundExpression> values,
      RowOrder order,
      boolean limited,
      Query.RowLock clause) {
    var outputs = new ArrayList<>(values);
    LogicalPlan rows = input;
    if (!order.keys().isEmpty()) {
      var columns = new ArrayList<BoundExpression>();
      IntStream.range(0, columnCount)
          .forEach(index -> columns.add(new BoundColumn(index, SqlType.ANY, -1)));
      var keys = new ArrayList<RowOrder.Key>();
      for (RowOrder.Key key : order.keys()) {
        BoundExpression value = values.get(key.columnIndex());
        if (value.isVolatile() || value.containsMatch(BoundSlot.class::isInstance)) {
          outputs.set(
              key.columnIndex(),
              new BoundColumn(columns.size(), value.type(), value.typeModifier()));
        }
        int keyIndex = value instanceof BoundColumn column ? column.index() : columns.size();
        keys.add(new RowOrder.Key(keyIndex, key.type(), key.descending(), key.nullsFirst()));
        if (keyIndex == columns.size()) {
          columns.add(value);
        }
      }
      var desired = new DesiredOrder(List.copyOf(keys), limited);
      addTieBreakers(keys);
      rows = orders.createSort(ProjectNode.of(input, columns), new RowOrder(keys), desired);
    }
    return ProjectNode.of(
        new LockRowsNode(
            rows, locker, selectMode(clause), selectPolicy(clause), !order.keys().isEmpty()),
        outputs);
  }

  /** Equal rows are locked in the order of their primary keys, by every statement. */
  private void addTieBreakers(List<RowOrder.Key> keys) {
    for (JoinTree.Stored stored : tables) {
      Table table = stored.source().table().getTable();
      for (int columnId : table.primaryKeyColumnIds()) {
        BoundColumn column =
            BoundColumn.ofKey(table.columns().get(columnId), stored.range().start());
        keys.add(new RowOrder.Key(column.index(), column.type(), false, false));
      }
    }
  }

  /** Only the joins above a locked table can change their result. */
  private void collectJoins(
      JoinTree tree, List<BoundExpression> conditions, List<RowLocker.OuterJoin> outerJoins) {
    if (tree instanceof JoinTree.Joined join
        && tables.stream().anyMatch(table -> join.range().contains(table.range().start()))) {
      collectJoins(join.left(), conditions, outerJoins);
      collectJoins(join.right(), conditions, outerJoins);
      if (join.type() == FromItem.Join.Type.INNER) {
        conditions.addAll(join.conditions());
      } else {
        outerJoins.add(
            new RowLocker.OuterJoin(BoundAnd.combine(join.conditions()), join.right().range()));
      }
    }
  }

  private static RowLockMode selectMode(Query.RowLock clause) {
    return switch (clause.strength()) {
      case UPDATE -> RowLockMode.FOR_UPDATE;
      case NO_KEY_UPDATE -> RowLockMode.FOR_NO_KEY_UPDATE;
      case SHARE -> RowLockMode.SHARE;
      case KEY_SHARE -> RowLockMode.KEY_SHARE;
    };
  }

  private static WaitPolicy selectPolicy(Query.RowLock clause) {
    return switch (clause.waitOption()) {
      case WAIT -> WaitPolicy.WAIT;
      case NOWAIT -> WaitPolicy.NOWAIT;
      case SKIP_LOCKED -> WaitPolicy.SKIP_LOCKED;
    };
  }
}
