package io.kindb.sql.logical;

import io.kindb.catalog.IndexSchema;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.sql.ast.WindowFrame;
import io.kindb.sql.execution.AggregateCall;
import io.kindb.sql.execution.CopyFrom;
import io.kindb.sql.execution.RetainedColumns;
import io.kindb.sql.execution.RowConstraints;
import io.kindb.sql.execution.RowLocker;
import io.kindb.sql.execution.RowOrder;
import io.kindb.sql.execution.Upsert;
import io.kindb.sql.execution.WindowFunction;
import io.kindb.sql.expression.BoundAnd;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSetCall;
import io.kindb.sql.system.VirtualTable;
import io.kindb.transaction.WaitPolicy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a statement computes, before access paths and join orders are chosen. A node is immutable.
 * Unless it says otherwise, its components mean what they do in the operator of the same name.
 */
public sealed interface LogicalPlan {
  /**
   * The rows of a FROM clause that satisfy {@code conjuncts}.
   *
   * @param readColumns those that any expression of the query block reads
   */
  record JoinBlock(
      JoinTree tree, List<BoundExpression> conjuncts, BitSet readColumns, DesiredOrder order)
      implements LogicalPlan {
    public int getColumnCount() {
      return tree.range().end();
    }

    public JoinBlock withConjuncts(List<BoundExpression> newConjuncts) {
      return new JoinBlock(tree, newConjuncts, readColumns, order);
    }

    JoinBlock withOrder(DesiredOrder newOrder) {
      return new JoinBlock(tree, conjuncts, readColumns, newOrder);
    }

    /** See {@link JoinTree#extractConditions}. */
    public JoinBlock hoistConditions() {
      var conditions = new ArrayList<BoundExpression>();
      JoinTree bareTree = tree.extractConditions(conditions);
      conditions.addAll(conjuncts);
      return new JoinBlock(bareTree, conditions, readColumns, order);
    }
  }

  record ValuesNode(List<List<BoundExpression>> rows) implements LogicalPlan {
    public static final ValuesNode ONE_EMPTY_ROW = new ValuesNode(List.of(List.of()));
  }

  record VirtualScanNode(VirtualTable table) implements LogicalPlan {}

  record WorkingTableNode(String name) implements LogicalPlan {}

  /** A WITH item. All its references are one instance, which no rewrite copies. */
  record MaterializeNode(String name, LogicalPlan definition) implements LogicalPlan {}

  record FilterNode(LogicalPlan input, BoundExpression predicate) implements LogicalPlan {
    public static LogicalPlan of(LogicalPlan input, List<BoundExpression> predicates) {
      return predicates.isEmpty() ? input : new FilterNode(input, BoundAnd.combine(predicates));
    }
  }

  record ProjectNode(LogicalPlan input, List<BoundExpression> expressions) implements LogicalPlan {
    /** Returns {@code input} itself if its rows already start with {@code expressions}. */
    public static LogicalPlan of(LogicalPlan input, List<BoundExpression> expressions) {
      for (int index = 0; index < expressions.size(); index++) {
        if (!(expressions.get(index) instanceof BoundColumn column && column.index() == index)) {
          return new ProjectNode(input, List.copyOf(expressions));
        }
      }
      return input;
    }
  }

  /** If {@code isBlockOrder}, {@link OrderRewriter} has passed the order to the blocks below. */
  record SortNode(LogicalPlan input, RowOrder order, boolean isBlockOrder) implements LogicalPlan {
    public static LogicalPlan of(LogicalPlan input, RowOrder order, boolean isBlockOrder) {
      return order.keys().isEmpty() ? input : new SortNode(input, order, isBlockOrder);
    }
  }

  record LimitNode(LogicalPlan input, BoundExpression count, BoundExpression offset)
      implements LogicalPlan {}

  /** With {@code hasOtherColumns}, as for DISTINCT ON, it matters which of equal rows is first. */
  record DistinctNode(LogicalPlan input, List<BoundColumn> columns, boolean hasOtherColumns)
      implements LogicalPlan {
    public DistinctNode(LogicalPlan input, List<BoundColumn> columns) {
      this(input, columns, /* hasOtherColumns= */ false);
    }
  }

  /** {@code inputOrder} is the order that the block below desires, and may have no keys. */
  record AggregateNode(
      LogicalPlan input,
      int inputColumnCount,
      List<BoundExpression> keys,
      List<BitSet> groupingSets,
      List<AggregateCall> calls,
      List<Integer> resultIndexes,
      RetainedColumns retained,
      boolean deterministic,
      List<RowOrder.Key> inputOrder)
      implements LogicalPlan {
    AggregateNode withInput(LogicalPlan newInput, List<RowOrder.Key> newInputOrder) {
      return new AggregateNode(
          newInput,
          inputColumnCount,
          keys,
          groupingSets,
          calls,
          resultIndexes,
          retained,
          deterministic,
          newInputOrder);
    }
  }

  record WindowNode(
      LogicalPlan input,
      WindowFunction function,
      List<BoundExpression> sortExpressions,
      int partitionKeyCount,
      RowOrder order,
      WindowFrame<BoundExpression> windowFrame,
      int resultIndex,
      RetainedColumns retained)
      implements LogicalPlan {
    WindowNode withInput(LogicalPlan newInput) {
      return new WindowNode(
          newInput,
          function,
          sortExpressions,
          partitionKeyCount,
          order,
          windowFrame,
          resultIndex,
          retained);
    }
  }

  record ProjectSetNode(
      LogicalPlan input,
      List<BoundSetCall> calls,
      List<Integer> resultIndexes,
      int ordinalityIndex,
      int columnCount,
      List<BoundExpression> discardedValues)
      implements LogicalPlan {}

  record AppendNode(List<LogicalPlan> inputs) implements LogicalPlan {}

  /** INTERSECT ALL, or else EXCEPT ALL. */
  record SetOperationNode(
      boolean intersect, LogicalPlan left, LogicalPlan right, List<BoundColumn> columns)
      implements LogicalPlan {}

  record RecursiveUnionNode(
      LogicalPlan initial, LogicalPlan step, @Nullable List<BoundColumn> distinctColumns)
      implements LogicalPlan {}

  record LockRowsNode(
      LogicalPlan input, RowLocker locker, RowLockMode mode, WaitPolicy policy, boolean ordered)
      implements LogicalPlan {}

  record InsertNode(LogicalPlan input, RowConstraints constraints) implements LogicalPlan {}

  record UpsertNode(
      LogicalPlan input,
      RowConstraints constraints,
      List<Optional<IndexSchema>> arbiters,
      Upsert.@Nullable Action action)
      implements LogicalPlan {}

  /** Updates each row of the first table of {@code source} once, however often it is joined. */
  record UpdateNode(
      JoinBlock source,
      RowLocker locker,
      RowConstraints constraints,
      List<BoundExpression> newValues,
      boolean returnsRows)
      implements LogicalPlan {}

  /** Deletes each row of the first table of {@code source}. */
  record DeleteNode(JoinBlock source, RowLocker locker, boolean returnsRows)
      implements LogicalPlan {}

  /** COPY FROM has no input and leaves nothing to choose. */
  record CopyFromNode(CopyFrom operator) implements LogicalPlan {}
}
