package io.kindb.sql.optimize;

import io.kindb.catalog.Column;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.TableSchema;
import io.kindb.sql.execution.Filter;
import io.kindb.sql.execution.IndexScan;
import io.kindb.sql.execution.KeyLookup;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.RowConstraints;
import io.kindb.sql.execution.Update;
import io.kindb.sql.execution.UpdateByKey;
import io.kindb.sql.expression.BoundAnd;
import io.kindb.sql.expression.BoundCall;
import io.kindb.sql.expression.BoundCast;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.ImmutableExpressions;
import io.kindb.sql.logical.JoinTree;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Recognizes an UPDATE that the partition of its one row can evaluate. */
final class PatchPlanner {
  private final OptimizerContext context;
  private final JoinTree.Stored node;
  private final TableSchema table;

  PatchPlanner(OptimizerContext context, JoinTree.Stored node) {
    this.context = context;
    this.node = node;
    table = node.source().table();
  }

  /** Returns an {@link UpdateByKey} if {@code update} qualifies, and otherwise {@code update}. */
  Operator planPatch(Update update) {
    Operator input = update.input();
    List<BoundExpression> conjuncts = List.of();
    if (input instanceof Filter filter) {
      input = filter.input();
      conjuncts = BoundAnd.splitConjuncts(filter.predicate());
    }
    if (!(input instanceof KeyLookup lookup)
        || lookup.key().hasMultipleValues()
        || !context.getSlots().listSlots().isEmpty()
        || table.getTable().state() != ElementState.PUBLIC) {
      return update;
    }
    List<IndexScan.Bound> conditions =
        new Restrictions(context, node, conjuncts, new BitSet()).translateConjuncts();
    if (conditions == null
        || !update.constraints().checks().stream().allMatch(PatchPlanner::holdsForAllRows)) {
      return update;
    }
    var assignments = new ArrayList<UpdateByKey.Assignment>();
    for (Column column : table.getTable().columns()) {
      BoundExpression value = update.newValues().get(column.id());
      if (column.state() != ElementState.DROPPED && !isColumn(value, column)) {
        UpdateByKey.Assignment assignment =
            isUnconstrained(column) ? matchAssignment(column, value) : null;
        if (assignment == null) {
          return update;
        }
        assignments.add(assignment);
      }
    }
    return new UpdateByKey(lookup, conditions, assignments, update);
  }

  /** Any other check can refuse even an update that assigns none of its columns. */
  private static boolean holdsForAllRows(RowConstraints.Check check) {
    return check.constraint().validated()
        && check.constraint().state() == ElementState.PUBLIC
        && ImmutableExpressions.isImmutable(check.condition());
  }

  private boolean isUnconstrained(Column column) {
    return !table.isIndexed(column.id())
        && column.generation() == null
        && table.getTable().checks().stream()
            .noneMatch(check -> check.columnIds().contains(column.id()));
  }

  private UpdateByKey.@Nullable Assignment matchAssignment(Column column, BoundExpression value) {
    if (isIndependentOfRow(value)) {
      return new UpdateByKey.Assignment(column, UpdateByKey.Kind.SET, value);
    }
    // The partition tests the column's range, which covers the cast of a wider sum.
    BoundExpression sum =
        value instanceof BoundCast cast
                && isInteger(cast)
                && cast.type().getLength() <= cast.operand().type().getLength()
            ? cast.operand()
            : value;
    if (!(sum instanceof BoundCall call)
        || !isInteger(call)
        || call.operands().size() != 2
        || !call.operands().stream().allMatch(PatchPlanner::isInteger)
        || !isColumn(call.operands().getFirst(), column)
        || !isIndependentOfRow(call.operands().getLast())) {
      return null;
    }
    return switch (call.function().signature().name()) {
      case "+" ->
          new UpdateByKey.Assignment(column, UpdateByKey.Kind.ADD, call.operands().getLast());
      case "-" ->
          new UpdateByKey.Assignment(column, UpdateByKey.Kind.SUBTRACT, call.operands().getLast());
      default -> null;
    };
  }

  private boolean isIndependentOfRow(BoundExpression value) {
    return context.getSlots().readsOnly(value, new BitSet())
        && !context.getSlots().isVolatile(value);
  }

  private static boolean isColumn(BoundExpression value, Column column) {
    return value instanceof BoundColumn reference && reference.index() == column.id();
  }

  private static boolean isInteger(BoundExpression value) {
    return value.type() == SqlType.SMALLINT
        || value.type() == SqlType.INTEGER
        || value.type() == SqlType.BIGINT;
  }
}
