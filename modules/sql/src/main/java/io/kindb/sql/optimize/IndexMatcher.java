package io.kindb.sql.optimize;

import io.kindb.catalog.Column;
import io.kindb.catalog.IndexSchema;
import io.kindb.sql.ddl.BoundIndex;
import io.kindb.sql.expression.BoundAnd;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundParameter;
import io.kindb.sql.logical.ConditionSimplifier;
import io.kindb.sql.logical.JoinTree;
import io.kindb.sql.logical.Premises;
import io.kindb.sql.type.SqlType;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Relates a statement's conditions on {@code table} to a partial or expression index. */
record IndexMatcher(OptimizerContext context, JoinTree.Stored table, Restrictions restrictions) {
  /** Returns the restrictions on the key's parts, or null if the index may lack a matching row. */
  @Nullable Restrictions matchIndex(IndexSchema index) {
    BoundIndex bound = context.getIndexes().bindIndex(index.getIndex(), table.range().start());
    var premises = new Premises(restrictions.getConjuncts());
    if (!premises.implies(bound.predicate())
        && !premises.implies(
            BoundAnd.combine(
                new ConditionSimplifier(context.getSlots(), context.getGuards())
                    .simplifyConjuncts(List.of(bound.predicate()))))) {
      return null;
    }
    var columns = new HashMap<BoundExpression, Column>();
    List<Column> keyColumns =
        IndexSchema.listKeyColumns(table.source().table().getTable(), index.getIndex());
    for (int position = 0; position < bound.keys().size(); position++) {
      columns.putIfAbsent(bound.keys().get(position), keyColumns.get(position));
    }
    return restrictions.withExpressions(columns);
  }

  /** Returns whether a condition has a parameter where the index may have a constant. */
  boolean needsLiterals(IndexSchema index) {
    BoundIndex bound = context.getIndexes().bindIndex(index.getIndex(), table.range().start());
    BitSet columns =
        context
            .getSlots()
            .collectColumns(
                Stream.concat(
                        bound.keys().stream(), BoundAnd.splitConjuncts(bound.predicate()).stream())
                    .filter(
                        expression ->
                            expression.containsMatch(
                                node ->
                                    node instanceof BoundConstant
                                        && node.type() != SqlType.BOOLEAN))
                    .toList());
    return restrictions.getConjuncts().stream()
        .anyMatch(
            conjunct ->
                conjunct.containsMatch(BoundParameter.class::isInstance)
                    && context.getSlots().collectColumns(List.of(conjunct)).intersects(columns));
  }
}
