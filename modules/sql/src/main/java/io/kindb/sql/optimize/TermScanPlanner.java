package io.kindb.sql.optimize;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Column;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Table;
import io.kindb.sql.ddl.InvertedKeys;
import io.kindb.sql.execution.AccessPath;
import io.kindb.sql.execution.KeyPrefix;
import io.kindb.sql.execution.KeyValues;
import io.kindb.sql.execution.TermScan;
import io.kindb.sql.expression.BoundCall;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.IndexTerms;
import io.kindb.sql.logical.JoinTree;
import io.kindb.sql.logical.Predicates;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans the search of a table's GIN indexes. */
record TermScanPlanner(OptimizerContext context, JoinTree.Stored node, Selectivity selectivity) {
  /** No statistics describe terms, and a search is assumed to be selective. */
  private static final double SCOPE_FRACTION = 0.01;

  private static final double TABLE_FRACTION = 0.001;

  /**
   * Returns null if {@code index} serves no condition of {@code restrictions}, which must imply its
   * predicate.
   */
  AccessPathChooser.@Nullable Choice planSearch(
      IndexSchema index, Restrictions restrictions, AccessPath fallback) {
    List<TermScan.Condition> conditions = listConditions(index, restrictions);
    Table table = node.source().table().getTable();
    boolean hasScope = index.getKeyColumns().size() > 1;
    Column scopeColumn =
        hasScope
            ? index.getKeyColumns().getFirst()
            : table.columns().get(table.primaryKeyColumnIds().getFirst());
    Restrictions.Equality equality = restrictions.findEquality(scopeColumn.id());
    KeyPrefix scope =
        equality == null || equality.values() instanceof KeyValues.Null
            ? new KeyPrefix(List.of(), List.of())
            : new KeyPrefix(List.of(scopeColumn), List.of(equality.values()));
    if (conditions.isEmpty() || (hasScope && scope.values().isEmpty())) {
      return null;
    }
    var scan = new TermScan(node.source(), index, scope, conditions, fallback);
    return new AccessPathChooser.Choice(
        scan, List.of(), OrderMatcher.Match.NONE, estimateSearch(scan));
  }

  /** Within a scope, a search beats every scan of that scope, since it reads a part of its rows. */
  private Estimate estimateSearch(TermScan scan) {
    boolean isScoped = !scan.scope().values().isEmpty();
    double searchCount = selectivity.estimateRangeCount(scan.scope());
    double rowCount =
        searchCount
            * selectivity.estimateRangeRows(scan.scope(), 0)
            * Math.pow(
                isScoped ? SCOPE_FRACTION : TABLE_FRACTION, Math.sqrt(scan.conditions().size()));
    double searchCost =
        Estimate.RANGE_COST
            + (scan.spansPartitions()
                ? Estimate.PARTITION_COST * context.getSchema().getPartitionCount()
                : 0);
    return new Estimate(
            1,
            searchCount * searchCost + rowCount * Estimate.INDEX_ROW_COST,
            isScoped ? Estimate.SKEW_COST / 2 : Estimate.SKEW_COST)
        .withRowCount(rowCount);
  }

  List<TermScan.Condition> listConditions(IndexSchema index, Restrictions restrictions) {
    List<BoundExpression> keys =
        context.getIndexes().bindIndex(index.getIndex(), node.range().start()).keys();
    var conditions = new ArrayList<TermScan.Condition>();
    for (IndexTerms terms :
        InvertedKeys.listTerms(requireNonNull(index.getIndex().expressions()))) {
      BoundExpression key = Predicates.removeTextCast(keys.get(terms.keyIndex()));
      for (BoundExpression conjunct : restrictions.getConjuncts()) {
        if (conjunct instanceof BoundCall call && call.operands().size() == 2) {
          boolean isKeyOnLeft = Predicates.removeTextCast(call.operands().getFirst()).equals(key);
          BoundExpression operand = call.operands().get(isKeyOnLeft ? 1 : 0);
          String operator = terms.findOperator(call.function().signature().name(), isKeyOnLeft);
          if (operator != null
              && (isKeyOnLeft || Predicates.removeTextCast(call.operands().getLast()).equals(key))
              && restrictions.isKeyValue(operand)) {
            conditions.add(new TermScan.Condition(terms, operator, operand));
          }
        }
      }
    }
    return conditions;
  }
}
