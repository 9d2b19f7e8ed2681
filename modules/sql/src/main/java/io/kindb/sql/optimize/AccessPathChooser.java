package io.kindb.sql.optimize;

import io.kindb.catalog.Column;
import io.kindb.catalog.Index;
import io.kindb.catalog.IndexExpressions;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Table;
import io.kindb.sql.execution.AccessPath;
import io.kindb.sql.execution.IndexScan;
import io.kindb.sql.execution.KeyLookup;
import io.kindb.sql.execution.KeyPrefix;
import io.kindb.sql.execution.KeyValues;
import io.kindb.sql.execution.RowOrder;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.logical.DesiredOrder;
import io.kindb.sql.logical.JoinTree;
import io.kindb.transaction.ScanRange;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the key or index through which a table is read. */
final class AccessPathChooser {
  /** The assumed number of rows in a table. */
  static final double TABLE_ROWS = 1e6;

  private static final double FIRST_COLUMN_SELECTIVITY = 1e-4;
  private static final double LATER_COLUMN_SELECTIVITY = 0.1;
  private static final double BOUND_SELECTIVITY = 0.3;
  private static final double VALUES_PER_LIST = 10;
  private static final double PREDICATE_SELECTIVITY = 0.3;
  private static final double INDEX_COST_FACTOR = 1.5;
  private static final double ORDERED_COST_FACTOR = 0.5;
  private static final double ORDERED_AND_LIMITED_COST_FACTOR = 0.2;

  /**
   * One way to read the table.
   *
   * @param appliedConjuncts those that every row from {@code path} satisfies
   * @param ordered true if the rows arrive in the desired order
   */
  record Choice(
      AccessPath path,
      List<BoundExpression> appliedConjuncts,
      boolean ordered,
      double rowCount,
      double cost) {}

  private final OptimizerContext context;
  private final JoinTree.Stored node;
  private final Table table;
  private final Restrictions restrictions;
  private final DesiredOrder desiredOrder;

  AccessPathChooser(
      OptimizerContext context,
      JoinTree.Stored node,
      Restrictions restrictions,
      DesiredOrder desiredOrder) {
    this.context = context;
    this.node = node;
    this.restrictions = restrictions;
    this.desiredOrder = desiredOrder;
    table = node.source().table().getTable();
  }

  Choice choosePath() {
    Choice best = createChoice(null);
    var matcher = new IndexMatcher(context, node, restrictions);
    boolean needsLiterals = false;
    for (IndexSchema index : node.source().table().getIndexes()) {
      if (holdsAllMatchingRows(index.getIndex()) && !index.isStale()) {
        Restrictions matched =
            index.getIndex().isPlain() ? restrictions : matcher.matchIndex(index);
        Choice choice =
            matched == null
                ? best
                : new AccessPathChooser(context, node, matched, desiredOrder).createChoice(index);
        best = choice.cost < best.cost ? choice : best;
        needsLiterals |= !index.getIndex().isPlain() && matcher.needsLiterals(index);
      }
    }
    if (needsLiterals && best.rowCount > VALUES_PER_LIST) {
      context.getIndexes().recordLiteralPreference();
    }
    return best;
  }

  /** The predicate of a partial index is tested separately. */
  private boolean holdsAllMatchingRows(Index index) {
    return context.getSchema().canScanIndex(index)
        && (index.kind() != Index.Kind.REVERSE
            || index.columnIds().stream().allMatch(restrictions::excludesNull));
  }

  /** The key of an index ends with the primary key. */
  private Choice createChoice(@Nullable IndexSchema index) {
    List<Column> columns =
        Stream.concat(
                index == null ? Stream.empty() : index.getKeyColumns().stream(),
                table.primaryKeyColumnIds().stream().map(table.columns()::get))
            .toList();
    List<Integer> columnIds = columns.stream().map(Column::id).toList();
    var applied = new ArrayList<BoundExpression>();
    KeyPrefix prefix = matchPrefix(index, columns, applied);
    int prefixLength = prefix.values().size();
    double listFactor = prefix.hasMultipleValues() ? VALUES_PER_LIST : 1;
    if (index == null && prefixLength == columnIds.size()) {
      return new Choice(
          new KeyLookup(node.source(), prefix),
          applied,
          !prefix.hasMultipleValues(),
          listFactor,
          0.1 * listFactor);
    }
    int nextColumnId = prefixLength < columnIds.size() ? columnIds.get(prefixLength) : -1;
    IndexScan.Bound lowerBound = applyBound(restrictions.findLowerBound(nextColumnId), applied);
    IndexScan.Bound upperBound = applyBound(restrictions.findUpperBound(nextColumnId), applied);
    ScanRange.Order order =
        prefix.hasMultipleValues() ? ScanRange.Order.UNORDERED : matchOrder(columnIds);
    double rowCount =
        listFactor
            * estimatePrefixRows(index, prefix)
            * (isPartial(index) ? PREDICATE_SELECTIVITY : 1)
            * Math.pow(BOUND_SELECTIVITY, applied.size() - prefixLength);
    boolean ordered = order != ScanRange.Order.UNORDERED;
    double orderFactor =
        desiredOrder.limited() ? ORDERED_AND_LIMITED_COST_FACTOR : ORDERED_COST_FACTOR;
    double cost =
        Math.max(1, rowCount)
            * (index == null ? 1 : INDEX_COST_FACTOR)
            * (ordered ? orderFactor : 1);
    return new Choice(
        new IndexScan(node.source(), index, prefix, lowerBound, upperBound, order),
        applied,
        ordered,
        rowCount,
        cost);
  }

  private KeyPrefix matchPrefix(
      @Nullable IndexSchema index, List<Column> columns, List<BoundExpression> applied) {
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

  private static double estimatePrefixRows(@Nullable IndexSchema index, KeyPrefix prefix) {
    List<KeyValues> values =
        index == null
            ? prefix.values()
            : prefix.values().stream().limit(index.getKeyColumns().size()).toList();
    if (values.isEmpty()) {
      return TABLE_ROWS;
    }
    Index.Kind kind = index == null ? null : index.getIndex().kind();
    if (index != null
        && kind == Index.Kind.UNIQUE
        && values.size() == index.getKeyColumns().size()
        && !values.contains(new KeyValues.Null())) {
      return 1;
    }
    boolean readsAllPartitions =
        kind == Index.Kind.LOCAL
            || values.getFirst() instanceof KeyValues.Null
            || prefix.columns().getFirst().type().dataType().hasFewValues();
    double selectivity = readsAllPartitions ? LATER_COLUMN_SELECTIVITY : FIRST_COLUMN_SELECTIVITY;
    return TABLE_ROWS * selectivity * Math.pow(LATER_COLUMN_SELECTIVITY, values.size() - 1);
  }

  /** Returns the direction in which a scan yields the desired order, or UNORDERED. */
  private ScanRange.Order matchOrder(List<Integer> keyColumnIds) {
    Iterator<Integer> columnIds =
        keyColumnIds.stream()
            .distinct()
            .filter(columnId -> !restrictions.isFixed(columnId))
            .iterator();
    ScanRange.Order order = ScanRange.Order.UNORDERED;
    for (RowOrder.Key key : desiredOrder.keys()) {
      int columnId = key.columnIndex() - node.range().start();
      if (!node.range().contains(key.columnIndex()) || !key.type().hasOrderedKey()) {
        return ScanRange.Order.UNORDERED;
      }
      if (restrictions.isFixed(columnId) || !columnIds.hasNext()) {
        continue;
      }
      ScanRange.Order keyOrder =
          key.descending() ? ScanRange.Order.DESCENDING : ScanRange.Order.ASCENDING;
      boolean nullOrderMatches =
          key.nullsFirst() == key.descending() || restrictions.excludesNull(columnId);
      if (columnIds.next() != columnId
          || !nullOrderMatches
          || (order != ScanRange.Order.UNORDERED && order != keyOrder)) {
        return ScanRange.Order.UNORDERED;
      }
      order = keyOrder;
    }
    return order;
  }
}
