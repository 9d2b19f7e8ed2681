package io.kindb.sql.optimize;

import io.kindb.catalog.Column;
import io.kindb.sql.execution.KeyPrefix;
import io.kindb.sql.execution.RowOrder;
import io.kindb.sql.execution.RunLimit;
import io.kindb.sql.logical.DesiredOrder;
import io.kindb.sql.logical.JoinTree;
import io.kindb.transaction.ScanRange;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds how far a scan of a key of {@code table} yields {@code desiredOrder}. */
record OrderMatcher(
    OptimizerContext context,
    JoinTree.Stored table,
    Restrictions restrictions,
    DesiredOrder desiredOrder) {
  /**
   * Unless {@code reversedAfter} is null, the later columns need the opposite of {@code direction}.
   */
  record Match(ScanRange.Order direction, Presort presort, @Nullable Column reversedAfter) {
    static final Match NONE = new Match(ScanRange.Order.UNORDERED, Presort.NONE, null);
  }

  Match matchOrder(List<Column> keyColumns, KeyPrefix prefix, boolean allowsReversal) {
    if (desiredOrder.keys().isEmpty()) {
      return Match.NONE;
    }
    List<Integer> prefixIds = prefix.columns().stream().map(Column::id).toList();
    Predicate<Integer> isFixed =
        columnId -> restrictions.isFixed(columnId) || prefixIds.contains(columnId);
    Iterator<Column> columns =
        keyColumns.stream().distinct().filter(column -> !isFixed.test(column.id())).iterator();
    var matchedKeys = new ArrayList<RowOrder.Key>();
    boolean isComplete = true;
    for (RowOrder.Key key : desiredOrder.keys()) {
      int columnId = key.columnIndex() - table.range().start();
      boolean isStored = table.range().contains(key.columnIndex()) && key.type().hasOrderedKey();
      if (isStored && (isFixed.test(columnId) || !columns.hasNext())) {
        continue;
      }
      if (!isStored
          || columns.next().id() != columnId
          || (key.nullsFirst() != key.descending() && !restrictions.excludesNull(columnId))) {
        isComplete = false;
        break;
      }
      matchedKeys.add(key);
    }
    if (matchedKeys.isEmpty()) {
      return Match.NONE;
    }
    // A fixed column that the prefix could not take may precede the first sorted one.
    boolean followsPrefix =
        keyColumns.get(prefixIds.size()).id()
            == matchedKeys.getFirst().columnIndex() - table.range().start();
    return matchDirections(
        matchedKeys, isComplete, prefix.hasMultipleValues(), allowsReversal && followsPrefix);
  }

  private Match matchDirections(
      List<RowOrder.Key> keys, boolean isComplete, boolean hasManyRanges, boolean allowsReversal) {
    RowOrder.Key first = keys.getFirst();
    ScanRange.Order direction =
        first.descending() ? ScanRange.Order.DESCENDING : ScanRange.Order.ASCENDING;
    List<RowOrder.Key> sortedKeys =
        keys.stream().takeWhile(key -> key.descending() == first.descending()).toList();
    var presort =
        new Presort(
            hasManyRanges ? RunLimit.Scope.RANGE : RunLimit.Scope.INPUT,
            isComplete && sortedKeys.size() == keys.size() ? null : new RowOrder(sortedKeys));
    if (presort.isComplete()) {
      return new Match(direction, presort, null);
    }
    if (isComplete
        && !hasManyRanges
        && allowsReversal
        && context.isEnabled(OptimizerOptions.Rewrite.MIXED_DIRECTIONS)
        && desiredOrder.limited()
        && keys.stream().skip(1).allMatch(key -> key.descending() != first.descending())) {
      return new Match(
          direction,
          Presort.COMPLETE,
          table
              .source()
              .table()
              .getTable()
              .columns()
              .get(first.columnIndex() - table.range().start()));
    }
    return desiredOrder.allowsRunLimits() && context.isEnabled(OptimizerOptions.Rewrite.RUN_LIMITS)
        ? new Match(direction, presort, null)
        : Match.NONE;
  }
}
