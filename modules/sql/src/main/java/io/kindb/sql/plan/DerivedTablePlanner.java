package io.kindb.sql.plan;

import io.kindb.sql.execution.Aggregate;
import io.kindb.sql.execution.Append;
import io.kindb.sql.execution.Distinct;
import io.kindb.sql.execution.Filter;
import io.kindb.sql.execution.LockRows;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.Project;
import io.kindb.sql.execution.Slot;
import io.kindb.sql.execution.Sort;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundComparison;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundInList;
import io.kindb.sql.expression.BoundSlot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Keeps a derived table from reading and computing what the enclosing query discards. As in
 * PostgreSQL, a select-list expression then raises no error for a row that the enclosing WHERE
 * excludes, or in a column that nothing reads.
 */
record DerivedTablePlanner(PlanContext context, JoinTree.Derived table) {
  /** Returns those of {@code conjuncts} that {@link #planRows} can apply. */
  List<BoundExpression> selectConjuncts(List<BoundExpression> conjuncts) {
    // A lateral table runs in a frame of its own, which lacks the enclosing frame's slots.
    return conjuncts.stream()
        .filter(
            conjunct ->
                context.readsOnly(conjunct, table.getColumns())
                    && !context.collectColumns(List.of(conjunct)).isEmpty()
                    && isRepeatable(conjunct)
                    && (table.arguments().isEmpty()
                        || !conjunct.containsMatch(BoundSlot.class::isInstance)))
        .toList();
  }

  /**
   * Returns the table's rows that satisfy {@code conjuncts}. Only {@code readColumns} need values.
   */
  Operator planRows(List<BoundExpression> conjuncts, BitSet readColumns) {
    int offset = table.range().start();
    List<BoundExpression> predicates =
        conjuncts.stream()
            .map(
                conjunct ->
                    replaceColumns(
                        conjunct,
                        column ->
                            new BoundColumn(
                                column.index() - offset, column.type(), column.typeModifier())))
            .toList();
    return pushFilter(
        pruneColumns(table.operator(), readColumns.get(offset, table.range().end())), predicates);
  }

  private Operator pushFilter(Operator operator, List<BoundExpression> predicates) {
    if (predicates.isEmpty()) {
      return operator;
    }
    Function<List<BoundExpression>, Operator> replanner = context.findReplanner(operator);
    if (replanner != null) {
      return replanner.apply(predicates);
    }
    return switch (operator) {
      case Sort sort -> new Sort(pushFilter(sort.input(), predicates), sort.order());
      case Append append ->
          new Append(append.inputs().stream().map(input -> pushFilter(input, predicates)).toList());
      case Distinct distinct -> {
        BitSet keyColumns = context.collectColumns(List.copyOf(distinct.columns()));
        List<BoundExpression> pushed =
            predicates.stream()
                .filter(predicate -> context.readsOnly(predicate, keyColumns))
                .toList();
        yield Filter.of(
            new Distinct(pushFilter(distinct.input(), pushed), distinct.columns()),
            predicates.stream().filter(predicate -> !pushed.contains(predicate)).toList());
      }
      case Project project -> pushThroughProjection(project, predicates);

      case Filter filter -> pushThroughFilter(filter, predicates);
      case Aggregate aggregate -> pushThroughGrouping(aggregate, predicates);
      case LockRows locking ->
          new LockRows(
              pushFilter(locking.input(), predicates),
              locking.locker().addConditions(predicates),
              locking.mode(),
              locking.policy(),
              locking.ordered());
      default -> Filter.of(operator, predicates);
    };
  }

  /**
   * Only a predicate on copied columns and constants moves down. Substituting computed values would
   * evaluate them twice, and could double a predicate's size at each level.
   */
  private Operator pushThroughProjection(Project project, List<BoundExpression> predicates) {
    var pushed = new ArrayList<BoundExpression>();
    var kept = new ArrayList<BoundExpression>();
    for (BoundExpression predicate : predicates) {
      if (context.collectColumns(List.of(predicate)).stream()
          .mapToObj(project.expressions()::get)
          .allMatch(value -> value instanceof BoundColumn || value instanceof BoundConstant)) {
        pushed.add(replaceColumns(predicate, column -> project.expressions().get(column.index())));
      } else {
        kept.add(predicate);
      }
    }
    return Filter.of(new Project(pushFilter(project.input(), pushed), project.expressions()), kept);
  }

  /**
   * The filter may guard a predicate against an error, so only comparisons of columns with key
   * values pass it.
   */
  private Operator pushThroughFilter(Filter filter, List<BoundExpression> predicates) {
    Map<Boolean, List<BoundExpression>> passing =
        predicates.stream()
            .collect(
                Collectors.partitioningBy(
                    predicate ->
                        isRepeatable(filter.predicate())
                            && predicate.operands().stream()
                                .allMatch(operand -> operand.operands().isEmpty())
                            && (predicate instanceof BoundComparison
                                || predicate instanceof BoundInList)));
    return Filter.of(
        new Filter(
            pushFilter(filter.input(), passing.getOrDefault(true, List.of())), filter.predicate()),
        passing.getOrDefault(false, List.of()));
  }

  /** A predicate on grouping columns removes whole groups, so it can precede the aggregation. */
  private Operator pushThroughGrouping(Aggregate aggregate, List<BoundExpression> predicates) {
    var keyColumns = new BitSet();
    for (int index = 0; index < aggregate.keys().size(); index++) {
      keyColumns.set(
          aggregate.inputColumnCount() + index, aggregate.keys().get(index) instanceof BoundColumn);
    }
    List<BoundExpression> pushed =
        keyColumns.isEmpty()
            ? List.of()
            : predicates.stream()
                .filter(predicate -> context.readsOnly(predicate, keyColumns))
                .toList();
    Operator input =
        pushFilter(
            aggregate.input(),
            pushed.stream()
                .map(
                    predicate ->
                        replaceColumns(
                            predicate,
                            column ->
                                aggregate
                                    .keys()
                                    .get(column.index() - aggregate.inputColumnCount())))
                .toList());
    return Filter.of(
        aggregate.withInput(input),
        predicates.stream().filter(predicate -> !pushed.contains(predicate)).toList());
  }

  private Operator pruneColumns(Operator operator, BitSet readColumns) {
    return switch (operator) {
      case Sort sort -> {
        var sortColumns = (BitSet) readColumns.clone();
        sort.order().keys().forEach(key -> sortColumns.set(key.columnIndex()));
        yield new Sort(pruneColumns(sort.input(), sortColumns), sort.order());
      }
      case Append append ->
          new Append(
              append.inputs().stream().map(input -> pruneColumns(input, readColumns)).toList());
      case Project project -> {
        var values = new ArrayList<>(project.expressions());
        for (int index = 0; index < values.size(); index++) {
          BoundExpression value = values.get(index);
          if (!readColumns.get(index) && !(value instanceof BoundColumn) && isRepeatable(value)) {
            values.set(index, new BoundConstant(null, value.type()));
          }
        }
        yield new Project(pruneColumns(project.input(), context.collectColumns(values)), values);
      }
      default -> operator;
    };
  }

  private boolean isRepeatable(BoundExpression expression) {
    return !expression.isVolatile()
        && !expression.containsMatch(
            node ->
                node instanceof BoundSlot slot && context.getSlot(slot) instanceof Slot.Deferred);
  }

  private static BoundExpression replaceColumns(
      BoundExpression expression, Function<BoundColumn, BoundExpression> replacement) {
    return expression.rewrite(
        node -> node instanceof BoundColumn column ? replacement.apply(column) : null);
  }
}
