package io.kindb.sql.expression;

import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A typed expression. Two expressions are equal if they have the same structure, which is how GROUP
 * BY and ORDER BY expressions are matched.
 */
public sealed interface BoundExpression
    permits BoundColumn,
        BoundParameter,
        BoundSlot,
        BoundConstant,
        BoundComparison,
        BoundAnd,
        BoundOr,
        BoundNullTest,
        BoundInList,
        BoundArrayComparison,
        BoundCast,
        BoundCall,
        BoundCase,
        BoundSimpleCase,
        BoundSimpleCase.Subject,
        BoundCoalesce,
        BoundExtension {

  SqlType type();

  /** Returns PostgreSQL's {@code atttypmod} of the result, or -1. */
  default int typeModifier() {
    return -1;
  }

  /** Computes the value for {@code row}, or throws a {@link SqlException}. */
  @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context);

  /** Returns the direct subexpressions. */
  default List<BoundExpression> operands() {
    return List.of();
  }

  /** Returns this expression over other operands, of the same number and types. */
  default BoundExpression withOperands(List<BoundExpression> newOperands) {
    return this;
  }

  /** Returns whether this predicate is true, rather than false or null, for {@code row}. */
  default boolean isSatisfied(@Nullable Object[] row, EvaluationContext context) {
    return Boolean.TRUE.equals(evaluate(row, context));
  }

  /** Returns whether this expression or any subexpression satisfies {@code predicate}. */
  default boolean containsMatch(Predicate<BoundExpression> predicate) {
    if (predicate.test(this)) {
      return true;
    }
    for (BoundExpression operand : operands()) {
      if (operand.containsMatch(predicate)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether two evaluations for one row in one statement can differ. */
  default boolean isVolatile() {
    return containsMatch(
        node ->
            node instanceof BoundCall call && call.function().volatility() == Volatility.VOLATILE);
  }

  /**
   * Replaces, from the root down, each subexpression for which {@code replacement} returns
   * non-null. A replacement is not searched further.
   */
  default BoundExpression rewrite(
      Function<BoundExpression, @Nullable BoundExpression> replacement) {
    BoundExpression replaced = replacement.apply(this);
    if (replaced != null) {
      return replaced;
    }
    var newOperands = new ArrayList<BoundExpression>();
    for (BoundExpression operand : operands()) {
      newOperands.add(operand.rewrite(replacement));
    }
    return withOperands(newOperands);
  }

  /** Returns false if the value exists before the evaluation, so that it takes no more memory. */
  default boolean createsValue() {
    return !(this instanceof BoundColumn
        || this instanceof BoundParameter
        || this instanceof BoundConstant);
  }
}
