package io.kindb.sql.optimize;

import io.kindb.catalog.Column;
import io.kindb.sql.execution.IndexScan;
import io.kindb.sql.execution.KeyValues;
import io.kindb.sql.execution.SetMembership;
import io.kindb.sql.expression.BoundAnd;
import io.kindb.sql.expression.BoundArrayComparison;
import io.kindb.sql.expression.BoundCall;
import io.kindb.sql.expression.BoundCast;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundComparison;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundInList;
import io.kindb.sql.expression.BoundNullTest;
import io.kindb.sql.expression.BoundOr;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.sql.expression.ComparisonOperator;
import io.kindb.sql.logical.JoinTree;
import io.kindb.sql.logical.Predicates;
import io.kindb.sql.logical.PrefixRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The conditions on the columns of one table that a key or an index can apply. */
final class Restrictions {
  /** {@code column} has one of {@code values}. A row that does so satisfies {@code conjunct}. */
  record Equality(BoundExpression conjunct, Column column, KeyValues values) {}

  /** A column is within {@code bound}. A row that is so satisfies {@code conjunct}. */
  record Range(BoundExpression conjunct, IndexScan.Bound bound) {}

  private final OptimizerContext context;
  private final JoinTree.Stored table;
  private final BitSet availableColumns;
  private final List<BoundExpression> conjuncts;
  private final Map<BoundExpression, Column> expressionColumns;
  private final List<Range> comparisons = new ArrayList<>();
  private final Map<Integer, Equality> equalities = new HashMap<>();
  private final Map<Integer, Range> lowerBounds = new HashMap<>();
  private final Map<Integer, Range> upperBounds = new HashMap<>();

  /** Analyzes {@code conjuncts}. A key value may read only {@code availableColumns}. */
  Restrictions(
      OptimizerContext context,
      JoinTree.Stored table,
      List<BoundExpression> conjuncts,
      BitSet availableColumns) {
    this(context, table, conjuncts, availableColumns, Map.of());
  }

  private Restrictions(
      OptimizerContext context,
      JoinTree.Stored table,
      List<BoundExpression> conjuncts,
      BitSet availableColumns,
      Map<BoundExpression, Column> expressionColumns) {
    this.conjuncts = conjuncts;
    this.expressionColumns = expressionColumns;
    this.context = context;
    this.table = table;
    this.availableColumns = availableColumns;
    conjuncts.forEach(this::addConjunct);
  }

  /** Returns the restrictions in which each key of {@code columns} counts as that column. */
  Restrictions withExpressions(Map<BoundExpression, Column> columns) {
    return new Restrictions(context, table, conjuncts, availableColumns, columns);
  }

  List<BoundExpression> getConjuncts() {
    return conjuncts;
  }

  @Nullable Equality findEquality(int columnId) {
    return equalities.get(columnId);
  }

  /** Returns the equality that {@code conjunct} is, if it is the best one on its column. */
  @Nullable Equality findEqualityOf(BoundExpression conjunct) {
    return equalities.values().stream()
        .filter(equality -> equality.conjunct.equals(conjunct))
        .findFirst()
        .orElse(null);
  }

  /** Returns the restrictions on the same table under {@code newConjuncts}. */
  Restrictions withConjuncts(List<BoundExpression> newConjuncts) {
    return new Restrictions(context, table, newConjuncts, availableColumns, expressionColumns);
  }

  /** Returns whether {@code conjunct} reads only the table and the available columns. */
  boolean canEvaluate(BoundExpression conjunct) {
    BitSet columns = table.getColumns();
    columns.or(availableColumns);
    return context.getSlots().readsOnly(conjunct, columns);
  }

  @Nullable Range findLowerBound(int columnId) {
    return lowerBounds.get(columnId);
  }

  @Nullable Range findUpperBound(int columnId) {
    return upperBounds.get(columnId);
  }

  /** Returns the comparisons with one value, apart from {@code appliedConjuncts}. */
  List<IndexScan.Bound> listComparisons(List<BoundExpression> appliedConjuncts) {
    return comparisons.stream()
        .filter(range -> !appliedConjuncts.contains(range.conjunct))
        .map(Range::bound)
        .toList();
  }

  /**
   * Returns the comparisons that are equivalent to the conjuncts, or null if one conjunct is no
   * comparison of a column with a value.
   */
  @Nullable List<IndexScan.Bound> translateConjuncts() {
    var bounds = new ArrayList<IndexScan.Bound>();
    for (BoundExpression conjunct : conjuncts) {
      Range range =
          comparisons.stream()
              .filter(
                  candidate ->
                      conjunct instanceof BoundComparison && candidate.conjunct.equals(conjunct))
              .findFirst()
              .orElse(null);
      if (range == null) {
        return null;
      }
      bounds.add(range.bound);
    }
    return bounds;
  }

  /** Returns whether all matching rows have the same value in the column. */
  boolean isFixed(int columnId) {
    Equality equality = equalities.get(columnId);
    return equality != null && !(equality.values instanceof KeyValues.Multiple);
  }

  /** Returns whether no matching row has NULL in the column. */
  boolean excludesNull(int columnId) {
    Equality equality = equalities.get(columnId);
    return (equality != null && !(equality.values instanceof KeyValues.Null))
        || lowerBounds.containsKey(columnId)
        || upperBounds.containsKey(columnId)
        || table.source().table().getTable().primaryKeyColumnIds().contains(columnId);
  }

  private void addConjunct(BoundExpression conjunct) {
    switch (conjunct) {
      case BoundComparison(var operator, var left, var right) -> {
        addComparison(conjunct, left, operator, right);
        addComparison(conjunct, right, operator.swapOperands(), left);
      }
      case BoundInList(var operand, var candidates, _)
          when candidates.stream().allMatch(this::isKeyValue) ->
          addEquality(conjunct, operand, new KeyValues.InList(candidates));
      case BoundArrayComparison(var operator, boolean requiresAll, var left, var array)
          when operator == ComparisonOperator.EQUAL && !requiresAll && isKeyValue(array) ->
          addEquality(conjunct, left, new KeyValues.InArray(array));
      case BoundOr(List<BoundExpression> branches) -> addDisjunction(branches);
      case BoundNullTest(var operand, boolean negated) when !negated ->
          addEquality(conjunct, operand, getNullValues(operand));
      case BoundSlot slot
          when context.getSlots().getSlot(slot) instanceof SetMembership membership ->
          addEquality(conjunct, membership.value(), new KeyValues.InArray(membership.elements()));
      case BoundCall call when context.isEnabled(OptimizerOptions.Rewrite.PREFIX_RANGES) ->
          PrefixRange.deriveBounds(call, context.getGuards())
              .forEach(
                  bound ->
                      addComparison(
                          BoundConstant.TRUE, bound.left(), bound.operator(), bound.right()));
      default -> {}
    }
  }

  /** A primary key has no NULL, so its lookup needs no request. */
  private KeyValues getNullValues(BoundExpression operand) {
    Column column = findColumn(operand);
    return column != null
            && table.source().table().getTable().primaryKeyColumnIds().contains(column.id())
        ? new KeyValues.Single(new BoundConstant(null, operand.type()))
        : new KeyValues.Null();
  }

  /**
   * A column that every branch compares with a value has one of those values. One that every branch
   * bounds by the same value, as {@code a > $1 OR (a = $1 AND id > $2)} does, is so bounded.
   */
  private void addDisjunction(List<BoundExpression> branches) {
    List<Restrictions> alternatives =
        branches.stream()
            .map(
                branch ->
                    new Restrictions(
                        context,
                        table,
                        BoundAnd.splitConjuncts(branch),
                        availableColumns,
                        expressionColumns))
            .toList();
    for (Equality first : alternatives.getFirst().equalities.values()) {
      int columnId = first.column.id();
      var values = new ArrayList<BoundExpression>();
      for (Restrictions alternative : alternatives) {
        if (alternative.findEquality(columnId) instanceof Equality(_, _, KeyValues.Single single)) {
          values.add(single.value());
        }
      }
      if (values.size() == branches.size()) {
        equalities.putIfAbsent(
            columnId, new Equality(BoundConstant.TRUE, first.column, new KeyValues.InList(values)));
      }
    }
    for (Restrictions end : List.of(alternatives.getFirst(), alternatives.getLast())) {
      for (Range range : end.lowerBounds.values()) {
        addSharedBound(alternatives, range.bound, ComparisonOperator.GREATER_OR_EQUAL, lowerBounds);
      }
      for (Range range : end.upperBounds.values()) {
        addSharedBound(alternatives, range.bound, ComparisonOperator.LESS_OR_EQUAL, upperBounds);
      }
    }
  }

  private void addSharedBound(
      List<Restrictions> alternatives,
      IndexScan.Bound candidate,
      ComparisonOperator operator,
      Map<Integer, Range> bounds) {
    var shared = new IndexScan.Bound(candidate.column(), operator, candidate.value());
    int excludedOrder = operator.acceptsOrder(1) ? -1 : 1;
    if (alternatives.stream()
        .allMatch(
            alternative ->
                alternative.comparisons.stream()
                    .map(Range::bound)
                    .anyMatch(
                        bound ->
                            bound.column().id() == shared.column().id()
                                && !bound.operator().acceptsOrder(excludedOrder)
                                && context.getGuards().areEqual(bound.value(), shared.value())))) {
      bounds.putIfAbsent(shared.column().id(), new Range(BoundConstant.TRUE, shared));
    }
  }

  private void addComparison(
      BoundExpression conjunct,
      BoundExpression operand,
      ComparisonOperator operator,
      BoundExpression value) {
    Column column = findColumn(operand);
    if (column == null || !isKeyValue(value)) {
      return;
    }
    var range = new Range(conjunct, new IndexScan.Bound(column, operator, value));
    comparisons.add(range);
    switch (operator) {
      case EQUAL -> addEquality(conjunct, operand, new KeyValues.Single(value));
      case GREATER, GREATER_OR_EQUAL -> lowerBounds.putIfAbsent(column.id(), range);
      case LESS, LESS_OR_EQUAL -> upperBounds.putIfAbsent(column.id(), range);
      case NOT_EQUAL -> {}
    }
  }

  private void addEquality(BoundExpression conjunct, BoundExpression operand, KeyValues values) {
    Column column = findColumn(operand);
    if (column != null) {
      equalities.merge(
          column.id(),
          new Equality(conjunct, column, values),
          (old, added) -> rankValues(added.values) < rankValues(old.values) ? added : old);
    }
  }

  /** Fewer values have a lower rank. */
  private static int rankValues(KeyValues values) {
    return switch (values) {
      case KeyValues.Single _, KeyValues.Null _ -> 0;
      case KeyValues.InList list -> list.values().size();
      case KeyValues.InArray(var array) -> Integer.MAX_VALUE - (array instanceof BoundSlot ? 0 : 1);
    };
  }

  private @Nullable Column findColumn(BoundExpression operand) {
    if (!operand.type().hasOrderedKey()) {
      return null;
    }
    if (Predicates.removeTextCast(operand) instanceof BoundColumn column
        && !(operand instanceof BoundCast && expressionColumns.containsKey(operand))
        && table.range().contains(column.index())) {
      return table
          .source()
          .table()
          .getTable()
          .columns()
          .get(column.index() - table.range().start());
    }
    return expressionColumns.isEmpty() ? null : expressionColumns.get(operand);
  }

  boolean isKeyValue(BoundExpression value) {
    return context.getSlots().readsOnly(value, availableColumns)
        && !context.getSlots().isVolatile(value);
  }
}
