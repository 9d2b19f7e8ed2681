package io.kindb.sql.expression;

import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.ValueOrder;
import org.jspecify.annotations.Nullable;

/** The six comparison operators. */
public enum ComparisonOperator {
  EQUAL("="),
  NOT_EQUAL("<>"),
  LESS("<"),
  LESS_OR_EQUAL("<="),
  GREATER(">"),
  GREATER_OR_EQUAL(">=");

  private final String symbol;

  ComparisonOperator(String symbol) {
    this.symbol = symbol;
  }

  public static @Nullable ComparisonOperator findBySymbol(String symbol) {
    for (ComparisonOperator operator : values()) {
      if (operator.symbol.equals(symbol)) {
        return operator;
      }
    }
    return symbol.equals("!=") ? NOT_EQUAL : null;
  }

  public String getSymbol() {
    return symbol;
  }

  /** Returns the operator that gives the same result for swapped operands. */
  public ComparisonOperator swapOperands() {
    return switch (this) {
      case EQUAL, NOT_EQUAL -> this;
      case LESS -> GREATER;
      case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
      case GREATER -> LESS;
      case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
    };
  }

  /** Returns the operator that gives the opposite result. */
  public ComparisonOperator negate() {
    return switch (this) {
      case EQUAL -> NOT_EQUAL;
      case NOT_EQUAL -> EQUAL;
      case LESS -> GREATER_OR_EQUAL;
      case LESS_OR_EQUAL -> GREATER;
      case GREATER -> LESS_OR_EQUAL;
      case GREATER_OR_EQUAL -> LESS;
    };
  }

  /** Compares two values of {@code type}. Yields null if either is null. */
  public @Nullable Boolean apply(
      SqlType type, @Nullable Object left, @Nullable Object right, EvaluationContext context) {
    if (left == null || right == null) {
      return null;
    }
    ValueLimits.recordComparison(type, left, right, context);
    return acceptsOrder(ValueOrder.compare(type, left, right));
  }

  /** Applies the operator to {@code order}, the result of a three-way comparison. */
  public boolean acceptsOrder(int order) {
    return switch (this) {
      case EQUAL -> order == 0;
      case NOT_EQUAL -> order != 0;
      case LESS -> order < 0;
      case LESS_OR_EQUAL -> order <= 0;
      case GREATER -> order > 0;
      case GREATER_OR_EQUAL -> order >= 0;
    };
  }
}
