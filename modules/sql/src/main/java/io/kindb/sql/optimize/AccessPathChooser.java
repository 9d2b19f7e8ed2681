package io.kindb.sql.optimize;

import io.kindb.catalog.Column;
import io.kindb.catalog.Index;
import io.kindb.catalog.IndexExpressions;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Table;
import io.kindb.sql.execution.AccessPath;
import io.kindb.sql.execution.IndexScan;
import io.kindb.sql.execution.IndexUnion;
import io.kindb.sql.execution.KeyLookup;
import io.kindb.sql.execution.KeyPrefix;
import io.kindb.sql.execution.KeyValues;
import io.kindb.sql.expression.BoundAnd;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundOr;
import io.kindb.sql.logical.Conjuncts;
import io.kindb.sql.logical.DesiredOrder;
import io.kindb.sql.logical.JoinTree;
import io.kindb.sql.logical.Predicates;
import io.kindb.transaction.ScanRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the key or index through which a table is read. */
final class AccessPathChooser {

  private static final double PREDICATE_FRACTION = 0.3;

  /** A path with more rows is worth planning again with the statement's literals. */
  private static final double MAX_GENERIC_ROW_COUNT = 9;

  /** Each row of a union is tested against the predicates of all earlier branches. */
  private static final int MAX_UNION_BRANCH_COUNT = 32;

  private static final int MAX_COMPARED_UNION_COUNT = 4;

  /**
   * One way to read the table.
   *
   * @param appliedConjuncts those that every row from {@code path} satisfies
   */
  record Choice(
      AccessPath path,
      List<BoundExpression> appliedConjuncts,
      OrderMatcher.Match order,
      Estimate estimate) {}

  private final OptimizerContext context;
  private final JoinTree.Stored node;
  private final Table table;
  private final Selectivity selectivity;
  private final int columnCount;
  private final boolean isLookup;

  /**
   * {@code columnCount} is that of the block. {@code isLookup} is true for the right side of a
   * join.
   */
  AccessPathChooser(
      OptimizerContext context, JoinTree.Stored node, int columnCount, boolean isLookup) {
    this.context = context;
    this.node = node;
    this.columnCount = columnCount;
    this.isLookup = isLookup;
    table = node.source().table().getTable();
    selectivity = new Selectivity(context, node.source().table());
  }

  Choice choosePath(Restrictions restrictions, DesiredOrder order) {
    Stream<Choice> unions =
        restrictions.getConjuncts().stream()
            .filter(
                conjunct ->
                    context.isEnabled(OptimizerOptions.Rewrite.INDEX_UNIONS)
                        && conjunct instanceof BoundOr
                        && conjunct.operands().size() <= MAX_UNION_BRANCH_COUNT
                        && context
                            .getSlots()
                            .collectColumns(List.of(conjunct))
                            .intersects(node.getColumns()))
            .limit(MAX_COMPARED_UNION_COUNT)
            .map(disjunction -> createUnion(restrictions, disjunction));
    Choice best =
        selectCheapest(
            Stream.concat(Stream.of(chooseIndex(restrictions, order)), unions).toList(), order);
    // A path that does not apply a subquery leaves it to a filter, so its cost decides nothing.
    return new Choice(
        best.path,
        best.appliedConjuncts,
        best.order,
        context
            .addSubqueryCosts(best.estimate.withRowCount(1), best.appliedConjuncts)
            .withRowCount(best.estimate.rowCount()));
  }

  private Choice selectCheapest(List<Choice> choices, DesiredOrder order) {
    Choice best =
        Collections.min(
            choices,
            Comparator.comparingDouble(
                choice -> choice.order.presort().computeCost(choice.estimate, order)));
    if (!choices.stream().allMatch(other -> dominates(best, other))) {
      context.recordComparison();
    }
    return best;
  }

  /** Returns whether {@code choice} is good enough beside {@code other} under any statistics. */
  private static boolean dominates(Choice choice, Choice other) {
    return choice.path instanceof KeyLookup
        || (choice.path instanceof IndexScan scan && scan.hasUniquePrefix())
        || (choice.appliedConjuncts.containsAll(other.appliedConjuncts)
            && (choice.order.presort().isComplete()
                || other.order.presort().equals(Presort.NONE)
                || other.order.presort().equals(choice.order.presort())));
  }

  private Choice chooseIndex(Restrictions restrictions, DesiredOrder order) {
    var choices = new ArrayList<>(List.of(createChoice(null, restrictions, order)));
    var matcher = new IndexMatcher(context, node, restrictions);
    boolean needsLiterals = false;
    var searches = new LinkedHashMap<IndexSchema, Restrictions>(0);
    for (IndexSchema index : node.source().table().getIndexes()) {
      if (holdsAllMatchingRows(index.getIndex(), restrictions) && !index.isStale()) {
        Restrictions matched =
            index.getIndex().isPlain() ? restrictions : matcher.matchIndex(index);
        if (matched != null && index.getIndex().isInverted()) {
          searches.put(index, matched);
        } else if (matched != null) {
          choices.add(createChoice(index, matched, order));
        }
        needsLiterals |= !index.getIndex().isPlain() && matcher.needsLiterals(index);
      }
    }
    Choice scan = selectCheapest(choices, order);
    searches.forEach(
        (index, matched) ->
            Stream.ofNullable(
                    new TermScanPlanner(context, node, selectivity)
                        .planSearch(index, matched, scan.path))
                .forEach(choices::add));
    Choice best = searches.isEmpty() ? scan : selectCheapest(choices, order);
    if (needsLiterals
        && best.path instanceof IndexScan
        && best.estimate.rowCount() > MAX_GENERIC_ROW_COUNT) {
      context.getIndexes().recordLiteralPreference();
    }
    return best;
  }

  /** The path of a branch may also use the conjuncts beside {@code disjunction}. */
  private Choice createUnion(Restrictions restrictions, BoundExpression disjunction) {
    var predicates = new Predicates(context.getSlots());
    var branches = new ArrayList<IndexUnion.Branch>();
    List<BoundExpression> otherConjuncts =
        Conjuncts.removeAll(restrictions.getConjuncts(), List.of(disjunction));
    var estimate = new Estimate(0, 0, 0);
    boolean isExact = true;
    for (BoundExpression branch : disjunction.operands()) {
      List<BoundExpression> conjuncts =
          BoundAnd.splitConjuncts(branch).stream()
              .filter(
                  conjunct ->
                      restrictions.canEvaluate(conjunct)
                          && (predicates.isInfallible(conjunct)
                              || (conjunct.equals(branch) && isSearchCondition(branch))))
              .toList();
      isExact &= conjuncts.size() == BoundAnd.splitConjuncts(branch).size();
      Choice choice =
          chooseIndex(
              restrictions.withConjuncts(Conjuncts.concat(conjuncts, otherConjuncts)),
              DesiredOrder.NONE);
      branches.add(new IndexUnion.Branch(choice.path, BoundAnd.combine(conjuncts)));
      estimate =
          estimate
              .addRuns(1, choice.estimate)
              .withRowCount(estimate.rowCount() + choice.estimate.rowCount());
    }
    return new Choice(
        new IndexUnion(branches, node.range(), columnCount),
        isExact ? List.of(disjunction) : List.of(),
        OrderMatcher.Match.NONE,
        estimate);
  }

  /** Such a condition can fail, but a union tests whole branches in their written order. */
  private boolean isSearchCondition(BoundExpression branch) {
    var restrictions = new Restrictions(context, node, List.of(branch), new BitSet());
    return node.source().table().getIndexes().stream()
        .anyMatch(
            index ->
                index.getIndex().isInverted()
                    && !new TermScanPlanner(context, node, selectivity)
                        .listConditions(index, restrictions)
                        .isEmpty());
  }

  /** The predicate of a partial index is tested separately. */
  private boolean holdsAllMatchingRows(Index index, Restrictions restrictions) {
    return context.getSchema().canScanIndex(index)
        && (index.kind() != Index.Kind.REVERSE
            || index.columnIds().stream().allMatch(restrictions::excludesNull));
  }

  /** The key of an index ends with the primary key. */
  private Choice createChoice(
      @Nullable IndexSchema index, Restrictions restrictions, DesiredOrder desiredOrder) {
    List<Column> columns =
        Stream.concat(
                index == null ? Stream.empty() : index.getKeyColumns().stream(),
                table.primaryKeyColumnIds().stream().map(table.columns()::get))
            .toList();
    var applied = new ArrayList<BoundExpression>();
    KeyPrefix prefix = matchPrefix(index, columns, restrictions, applied);
    int prefixLength = prefix.values().size();
    if (index == null && prefixLength == columns.size()) {
      double keyCount = selectivity.estimateRangeCount(prefix);
      boolean isOrdered =
          !prefix.hasMultipleValues()
              && desiredOrder.keys().stream()
                  .allMatch(key -> node.range().contains(key.columnIndex()));
      return new Choice(
          new KeyLookup(node.source(), prefix),
          applied,
          new OrderMatcher.Match(
              ScanRange.Order.UNORDERED, isOrdered ? Presort.COMPLETE : Presort.NONE, null),
          new Estimate(1, keyCount * Estimate.KEY_COST, 0).withRowCount(keyCount));
    }
    int nextColumnId = prefixLength < columns.size() ? columns.get(prefixLength).id() : -1;
    IndexScan.Bound lowerBound = applyBound(restrictions.findLowerBound(nextColumnId), applied);
    IndexScan.Bound upperBound = applyBound(restrictions.findUpperBound(nextColumnId), applied);
    OrderMatcher.Match order =
        desiredOrder.isGrouped() && !canSortGroups(index, prefix)
            ? OrderMatcher.Match.NONE
            : new OrderMatcher(context, node, restrictions, desiredOrder)
                .matchOrder(columns, prefix, !isLookup);
    var scan =
        new IndexScan(node.source(), index, prefix, lowerBound, upperBound, order.direction());
    return new Choice(
        scan, applied, order, estimateScan(scan, applied, order.presort(), desiredOrder));
  }

  /** If a page of groups has most of the table, an unordered scan reads it far faster. */
  private boolean canSortGroups(@Nullable IndexSchema index, KeyPrefix prefix) {
    return context.isEnabled(OptimizerOptions.Rewrite.SORTED_GROUPS)
        && (index == null
            || !prefix.values().isEmpty()
            || NodeEstimator.LIMIT_ROW_COUNT
                    * selectivity.estimateValueFraction(index.getKeyColumns().getFirst())
                < 1);
  }

  private Estimate estimateScan(
      IndexScan scan, List<BoundExpression> applied, Presort presort, DesiredOrder order) {
    int boundCount = applied.size() - scan.prefix().values().size();
    boolean isUnique = scan.hasUniquePrefix();
    double rangeCount = selectivity.estimateRangeCount(scan.prefix());
    double rangeRowCount =
        isUnique
            ? 1
            : selectivity.estimateRangeRows(scan.prefix(), boundCount)
                * (isPartial(scan.index()) ? PREDICATE_FRACTION : 1);
    double rowCount =
        scan.prefix().hasMultipleValues()
            ? Math.min(
                rangeCount * rangeRowCount, Selectivity.FILTER_FRACTION * selectivity.getRowCount())
            : rangeRowCount;
    double cost =
        rangeCount
                * (Estimate.RANGE_COST
                    + (scan.spansPartitions()
                        ? Estimate.PARTITION_COST * context.getSchema().getPartitionCount()
                        : 0))
            + rowCount * getRowCost(scan);
    double skewCost =
        Estimate.SKEW_COST
            + Estimate.SKEW_PROBABILITY
                * presort.computeCost(
                    new Estimate(
                        1, selectivity.estimateLargestRangeRows(scan.prefix(), boundCount), 0),
                    order);
    return new Estimate(1, cost, isUnique ? 0 : skewCost).withRowCount(rowCount);
  }

  private static double getRowCost(IndexScan scan) {
    if (scan.spansPartitions() && scan.order() != ScanRange.Order.UNORDERED) {
      return Estimate.MERGED_ROW_COST;
    }
    return scan.index() == null ? 1 : Estimate.INDEX_ROW_COST;
  }

  private KeyPrefix matchPrefix(
      @Nullable IndexSchema index,
      List<Column> columns,
      Restrictions restrictions,
      List<BoundExpression> applied) {
    boolean nullable = index != null && index.getIndex().kind() != Index.Kind.REVERSE;
    var prefix = new KeyPrefix(new ArrayList<>(), new ArrayList<>());
    for (Column column : columns) {
      int columnId = column.id();
      Restrictions.Equality equality = restrictions.findEquality(columnId);
      if (equality == null
          || (equality.values() instanceof KeyValues.Null
              && (!nullable || table.primaryKeyColumnIds().contains(columnId)))
          || !prefix.canAppend(equality.values())) {
        break;
      }
      prefix.columns().add(column);
      prefix.values().add(equality.values());
      applied.add(equality.conjunct());
    }
    return prefix;
  }

  private static IndexScan.@Nullable Bound applyBound(
      Restrictions.@Nullable Range range, List<BoundExpression> applied) {
    if (range == null) {
      return null;
    }
    applied.add(range.conjunct());
    return range.bound();
  }

  private static boolean isPartial(@Nullable IndexSchema index) {
    IndexExpressions expressions = index == null ? null : index.getIndex().expressions();
    return expressions != null && expressions.predicate() != null;
  }
}
