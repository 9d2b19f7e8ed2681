package io.kindb.sql.ddl;

import io.kindb.catalog.Index;
import io.kindb.catalog.IndexExpressions;
import io.kindb.sql.expression.BoundAnd;
import io.kindb.sql.expression.BoundCall;
import io.kindb.sql.expression.BoundCast;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundNullTest;
import io.kindb.sql.type.SqlType;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Decides whether a SET NULL step can update a row's entry in an index without failing (I9). */
final class NulledIndexColumns {
  private NulledIndexColumns() {}

  static boolean isSafe(Index index, List<Integer> nulledColumnIds) {
    IndexExpressions expressions = index.expressions();
    if (expressions == null
        || Collections.disjoint(index.columnIds(), nulledColumnIds)
        || ChangedExpressions.affectsIndex(expressions)) {
      return true;
    }
    BoundIndex bound = BoundIndex.bind(BoundIndex.FUNCTIONS, expressions, 0);
    Predicate<BoundExpression> isNulled =
        node -> node instanceof BoundColumn column && nulledColumnIds.contains(column.index());
    boolean leavesIndex =
        BoundAnd.splitConjuncts(bound.predicate()).stream()
            .anyMatch(
                conjunct ->
                    conjunct instanceof BoundNullTest(var operand, boolean negated)
                        && negated
                        && isNulled.test(operand));
    List<BoundExpression> computed =
        Stream.concat(
                bound.keys().stream().filter(key -> !(key instanceof BoundColumn)),
                Stream.of(bound.predicate()))
            .toList();
    boolean canFail =
        computed.stream().anyMatch(expression -> expression.containsMatch(isNulled))
            && computed.stream()
                .anyMatch(expression -> expression.containsMatch(node -> !isInfallible(node)));
    boolean canConflict =
        index.kind() == Index.Kind.UNIQUE
            && (index.hasNullsNotDistinct() || bound.keys().stream().noneMatch(isNulled));
    return leavesIndex || !(canFail || canConflict);
  }

  private static boolean isInfallible(BoundExpression node) {
    return switch (node) {
      case BoundCall call ->
          Set.of("NOT", "IS DISTINCT FROM").contains(call.function().signature().name());
      case BoundCast cast ->
          (cast.type() == SqlType.TEXT && cast.operand().type() == SqlType.VARCHAR)
              || (cast.type() == SqlType.BIGINT && cast.operand().type().isInteger());
      default -> true;
    };
  }
}
