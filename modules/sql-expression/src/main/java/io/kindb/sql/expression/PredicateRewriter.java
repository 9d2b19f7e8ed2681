package io.kindb.sql.expression;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Expression.And;
import io.kindb.sql.ast.Expression.Between;
import io.kindb.sql.ast.Expression.BinaryOperation;
import io.kindb.sql.ast.Expression.InList;
import io.kindb.sql.ast.Expression.IsDistinct;
import io.kindb.sql.ast.Expression.Not;
import io.kindb.sql.ast.Expression.Or;
import io.kindb.sql.ast.Expression.RowConstructor;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rewrites BETWEEN, negated predicates and predicates over rows into simpler ones. */
public final class PredicateRewriter {
  private PredicateRewriter() {}

  /** Returns an equivalent of {@code node}, or null if the binder handles it directly. */
  public static @Nullable Expression rewrite(
      Expression node, UnaryOperator<RowConstructor> starExpander) {
    return switch (node) {
      case Between(var operand, var low, var high, boolean negated) -> {
        var range =
            new And(
                List.of(
                    new BinaryOperation(">=", operand, low),
                    new BinaryOperation("<=", operand, high)));
        yield negated ? new Not(range) : range;
      }
      case InList(var operand, var values, boolean negated) when negated ->
          new Not(new InList(operand, values, false));
      case InList(RowConstructor row, var values, _) ->
          new Or(
              values.stream()
                  .<Expression>map(value -> new BinaryOperation("=", row, value))
                  .toList());
      case IsDistinct(var left, var right, boolean negated) when negated ->
          new Not(new IsDistinct(left, right, false));
      case IsDistinct(RowConstructor left, RowConstructor right, _) ->
          new Or(
              pairFields(
                  starExpander.apply(left),
                  starExpander.apply(right),
                  (leftField, rightField) -> new IsDistinct(leftField, rightField, false)));
      case BinaryOperation(String operator, RowConstructor left, RowConstructor right) ->
          rewriteRowComparison(operator, starExpander.apply(left), starExpander.apply(right));
      default -> null;
    };
  }

  private static @Nullable Expression rewriteRowComparison(
      String operator, RowConstructor left, RowConstructor right) {
    List<Expression> comparisons =
        pairFields(
            left,
            right,
            (leftField, rightField) -> new BinaryOperation(operator, leftField, rightField));
    return switch (operator) {
      case "=" -> new And(comparisons);
      case "<>" -> new Or(comparisons);
      case "<", "<=", ">", ">=" -> {
        // (a, b) < (c, d) becomes a <= c AND (a < c OR b < d), whose first term can bound a scan.
        String strictOperator = operator.substring(0, 1);
        Expression result = comparisons.getLast();
        for (int index = comparisons.size() - 2; index >= 0; index--) {
          Expression leftField = getFieldValue(left, index);
          Expression rightField = getFieldValue(right, index);
          var decided =
              new Or(List.of(new BinaryOperation(strictOperator, leftField, rightField), result));
          result =
              new And(
                  List.of(
                      new BinaryOperation(strictOperator + "=", leftField, rightField), decided));
        }
        yield result;
      }
      default -> null;
    };
  }

  /** An inner row is compared as one value, so a COALESCE hides it from a further rewrite. */
  private static Expression getFieldValue(RowConstructor row, int index) {
    Expression field = row.fields().get(index);
    return field instanceof RowConstructor
        ? Expression.FunctionCall.of("coalesce", List.of(field))
        : field;
  }

  private static List<Expression> pairFields(
      RowConstructor left,
      RowConstructor right,
      BiFunction<Expression, Expression, Expression> combiner) {
    if (left.fields().size() != right.fields().size()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "unequal number of entries in row expressions");
    }
    if (left.fields().isEmpty()) {
      throw SqlException.createUnsupported("a comparison of rows of zero length");
    }
    return IntStream.range(0, left.fields().size())
        .mapToObj(index -> combiner.apply(getFieldValue(left, index), getFieldValue(right, index)))
        .toList();
  }
}
