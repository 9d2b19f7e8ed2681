package io.kindb.sql.logical;

import io.kindb.sql.execution.Slot;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundComparison;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundInList;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.sql.logical.LogicalPlan.AggregateNode;
import io.kindb.sql.logical.LogicalPlan.AppendNode;
import io.kindb.sql.logical.LogicalPlan.DistinctNode;
import io.kindb.sql.logical.LogicalPlan.FilterNode;
import io.kindb.sql.logical.LogicalPlan.JoinBlock;
import io.kindb.sql.logical.LogicalPlan.LockRowsNode;
import io.kindb.sql.logical.LogicalPlan.ProjectNode;
import io.kindb.sql.logical.LogicalPlan.SortNode;
import io.kindb.sql.logical.LogicalPlan.WindowNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps a derived table from reading and computing what the enclosing query discards. As in
 * PostgreSQL, a select-list expression then raises no error for a row that the enclosing WHERE
 * excludes, or in a column that nothing reads.
 */
public record DerivedTableRewriter(SlotTable slots, JoinTree.Derived table) {
  /** Replaces a {@code block} that reads one derived table with that table's plan. */
  public static LogicalPlan mergeSoleTable(SlotTable slots, JoinBlock block) {
    if (!(block.tree() instanceof JoinTree.Derived table)
        || !table.arguments().isEmpty()
        || block.conjuncts().stream().anyMatch(slots::readsOnlyOuterColumns)) {
      return block;
    }
    var rewriter = new DerivedTableRewriter(slots, table);
    List<BoundExpression> pushed = rewriter.selectConjuncts(block.conjuncts());
    Map<Boolean, List<BoundExpression>> keptByVolatility =
        Conjuncts.removeAll(block.conjuncts(), pushed).stream()
            .collect(Collectors.partitioningBy(slots::isVolatile));
    return FilterNode.of(
        FilterNode.of(
            rewriter.planRows(pushed, block.readColumns()),
            keptByVolatility.getOrDefault(false, List.of())),
        keptByVolatility.getOrDefault(true, List.of()));
  }

  /** Returns those of {@code conjuncts} that {@link #planRows} can apply. */
  public List<BoundExpression> selectConjuncts(List<BoundExpression> conjuncts) {
    // A lateral table runs in a frame of its own, which lacks the enclosing frame's slots.
    return conjuncts.stream()
        .filter(
            conjunct ->
                slots.readsOnly(conjunct, table.getColumns())
                    && !slots.collectColumns(List.of(conjunct)).isEmpty()
                    && isRepeatable(conjunct)
                    && (table.arguments().isEmpty()
                        || !conjunct.containsMatch(BoundSlot.class::isInstance)))
        .toList();
  }

  /**
   * Returns the table's rows that satisfy {@code conjuncts}. Only {@code readColumns} need values.
   */
  public LogicalPlan planRows(List<BoundExpression> conjuncts, BitSet readColumns) {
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
        pruneColumns(table.plan(), readColumns.get(offset, table.range().end())), predicates);
  }

  private LogicalPlan pushFilter(LogicalPlan plan, List<BoundExpression> predicates) {
    if (predicates.isEmpty()) {
      return plan;
    }

    return switch (plan) {
      case JoinBlock block ->
          block.tree() instanceof JoinTree.Derived
              ? FilterNode.of(block, predicates)
              : new JoinBlock(
                  block.tree(),
                  Stream.concat(block.conjuncts().stream(), predicates.stream()).toList(),
                  block.readColumns(),
                  block.order());
      case SortNode sort ->
          new SortNode(pushFilter(sort.input(), predicates), sort.order(), sort.isBlockOrder());
      case AppendNode append ->
          new AppendNode(
              append.inputs().stream().map(input -> pushFilter(input, predicates)).toList());
      case DistinctNode distinct -> {
        BitSet keyColumns = slots.collectColumns(List.copyOf(distinct.columns()));
        List<BoundExpression> pushed =
            predicates.stream()
                .filter(predicate -> slots.readsOnly(predicate, keyColumns))
                .toList();
        yield FilterNode.of(
            new DistinctNode(
                pushFilter(distinct.input(), pushed),
                distinct.columns(),
                distinct.hasOtherColumns()),
            predicates.stream().filter(predicate -> !pushed.contains(predicate)).toList());
      }
      case ProjectNode project -> pushThroughProjection(project, predicates);

      case FilterNode filter -> pushThroughFilter(filter, predicates);
      case AggregateNode aggregate when aggregate.groupingSets().isEmpty() ->
          pushThroughGrouping(aggregate, predicates);
      case WindowNode window -> pushThroughWindow(window, predicates);
      case LockRowsNode locking ->
          new LockRowsNode(
              pushFilter(locking.input(), predicates),
              locking.locker().addConditions(predicates),
              locking.mode(),
              locking.policy(),
              locking.ordered());
      default -> FilterNode.of(plan, predicates);
    };
  }

  /**
   * Only a predicate on copied columns and constants moves down. Substituting computed values would
   * evaluate them twice, and could double a predicate's size at each level.
   */
  private LogicalPlan pushThroughProjection(ProjectNode project, List<BoundExpression> predicates) {
    var pushed = new ArrayList<BoundExpression>();
    var kept = new ArrayList<BoundExpression>();
    for (BoundExpression predicate : predicates) {
      if (slots.collectColumns(List.of(predicate)).stream()
          .mapToObj(project.expressions()::get)
          .allMatch(value -> value instanceof BoundColumn || value instanceof BoundConstant)) {
        pushed.add(replaceColumns(predicate, column -> findSource(project, column)));
      } else {
        kept.add(predicate);
      }
    }
    return FilterNode.of(
        new ProjectNode(pushFilter(project.input(), pushed), project.expressions()), kept);
  }

  /** A projection can copy a column without knowing its type, which its reader does know. */
  private static BoundExpression findSource(ProjectNode project, BoundColumn column) {
    BoundExpression source = project.expressions().get(column.index());
    return source instanceof BoundColumn copied && copied.type() != column.type()
        ? new BoundColumn(copied.index(), column.type(), column.typeModifier())
        : source;
  }

  /**
   * Returns whether a filter that moves into {@code plan} can change which of several equal rows
   * its DISTINCT ON keeps or its window numbers first, since the filter can change the access path.
   */
  static boolean resolvesTies(LogicalPlan plan) {
    return switch (plan) {
      case DistinctNode node -> node.hasOtherColumns() || resolvesTies(node.input());
      case WindowNode _ -> true;
      case JoinBlock block -> resolvesTies(block.tree());
      case AppendNode node -> node.inputs().stream().anyMatch(DerivedTableRewriter::resolvesTies);
      case SortNode node -> resolvesTies(node.input());
      case ProjectNode node -> resolvesTies(node.input());
      case FilterNode node -> resolvesTies(node.input());
      case AggregateNode node -> resolvesTies(node.input());
      case LockRowsNode node -> resolvesTies(node.input());
      default -> false;
    };
  }

  private static boolean resolvesTies(JoinTree tree) {
    return switch (tree) {
      case JoinTree.Stored _ -> false;
      case JoinTree.Derived derived -> resolvesTies(derived.plan());
      case JoinTree.Joined join -> resolvesTies(join.left()) || resolvesTies(join.right());
    };
  }

  /**
   * The filter may guard a predicate against an error, so only comparisons of columns with key
   * values pass it.
   */
  private LogicalPlan pushThroughFilter(FilterNode filter, List<BoundExpression> predicates) {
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
    return FilterNode.of(
        new FilterNode(
            pushFilter(filter.input(), passing.getOrDefault(true, List.of())), filter.predicate()),
        passing.getOrDefault(false, List.of()));
  }

  /** A predicate on grouping columns removes whole groups, so it can precede the aggregation. */
  private LogicalPlan pushThroughGrouping(
      AggregateNode aggregate, List<BoundExpression> predicates) {
    var keyColumns = new BitSet();
    for (int index = 0; index < aggregate.keys().size(); index++) {
      keyColumns.set(
          aggregate.inputColumnCount() + index, aggregate.keys().get(index) instanceof BoundColumn);
    }
    List<BoundExpression> pushed =
        keyColumns.isEmpty()
            ? List.of()
            : predicates.stream()
                .filter(predicate -> slots.readsOnly(predicate, keyColumns))
                .toList();
    LogicalPlan input =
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
    return FilterNode.of(
        aggregate.withInput(input, aggregate.inputOrder()),
        predicates.stream().filter(predicate -> !pushed.contains(predicate)).toList());
  }

  private LogicalPlan pushThroughWindow(WindowNode window, List<BoundExpression> predicates) {
    var rewriter = new WindowRewriter(slots, window);
    List<BoundExpression> pushed =
        predicates.stream().filter(rewriter::readsOnlyPartitionKeys).toList();
    List<BoundExpression> kept = Conjuncts.removeAll(predicates, pushed);
    return FilterNode.of(
        window.withInput(rewriter.limitInput(pushFilter(window.input(), pushed), kept)), kept);
  }

  private LogicalPlan pruneColumns(LogicalPlan plan, BitSet readColumns) {
    return switch (plan) {
      case SortNode sort -> {
        var sortColumns = (BitSet) readColumns.clone();
        sort.order().keys().forEach(key -> sortColumns.set(key.columnIndex()));
        yield new SortNode(
            pruneColumns(sort.input(), sortColumns), sort.order(), sort.isBlockOrder());
      }
      case AppendNode append ->
          new AppendNode(
              append.inputs().stream().map(input -> pruneColumns(input, readColumns)).toList());
      case ProjectNode project -> {
        var values = new ArrayList<>(project.expressions());
        for (int index = 0; index < values.size(); index++) {
          BoundExpression value = values.get(index);
          if (!readColumns.get(index)
              && !(value instanceof BoundColumn)
              && !value.isVolatile()
              && !slots.hasEffects(value)) {
            values.set(index, new BoundConstant(null, value.type()));
          }
        }
        yield new ProjectNode(pruneColumns(project.input(), slots.collectColumns(values)), values);
      }
      default -> plan;
    };
  }

  private boolean isRepeatable(BoundExpression expression) {
    return !expression.isVolatile()
        && !expression.containsMatch(
            node -> node instanceof BoundSlot slot && slots.getSlot(slot) instanceof Slot.Deferred);
  }

  private static BoundExpression replaceColumns(
      BoundExpression expression, Function<BoundColumn, BoundExpression> replacement) {
    return expression.rewrite(
        node -> node instanceof BoundColumn column ? replacement.apply(column) : null);
  }
}
